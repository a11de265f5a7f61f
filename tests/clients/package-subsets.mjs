// The stories of package.mjs in which the subsets of one stream must agree, and those that need TanStack DB.

import assert from "node:assert/strict"
import { ShapeStream } from "@electric-sql/client"
import { createCollection, createLiveQueryCollection, eq } from "@tanstack/db"
import { electricCollectionOptions } from "@tanstack/electric-db-collection"
import { Gate } from "./package-page.mjs"
import { assertPresent, story } from "./package-story.mjs"
import { until } from "./until.mjs"

const metadata = { xmin: "0", xmax: "0", xip_list: [], database_lsn: "0", snapshot_mark: 1 }

/** Has `answer` see each of the table's requests first. It is given the parameters, and may return a response. */
function intercept({ node }, table, answer) {
  const fetch = node.fetch.bind(node)
  node.fetch = async (url, init) => {
    const query = new URL(url).searchParams
    return (query.get("table") === table && (await answer(query))) || fetch(url, init)
  }
}

function collectionOf(shapeOptions, syncMode) {
  return createCollection(electricCollectionOptions({ shapeOptions, syncMode, getKey: () => "row", startSync: true }))
}

function queryOf(collection, column, value) {
  const query = createLiveQueryCollection((q) => q.from({ row: collection }).where(({ row }) => eq(row[column], value)))
  query.subscribeChanges(() => {})
  return query
}

for (const areTogether of [false, true]) {
  story(`subsets that are sent ${areTogether ? "together" : "in turn"} before the first page agree about a row`, async (page) => {
    const [firstPage, asked] = [new Gate(), new Set()]
    intercept(page, "b", async (query) => {
      if (!query.has("subset__where")) return firstPage.pass()
      // A node reads at the offset, or else at its head, and the row changes all the time.
      const position = query.get("offset") === "-1" ? ++page.node.version : parseInt(query.get("offset"))
      asked.add(query.get("subset__where"))
      const row = { ...page.node.row(""), value: { owner: "", kind: "row", version: `${position}` } }
      const headers = { "electric-handle": "b", "electric-offset": `${position}_0`, "electric-schema": "{}" }
      return Response.json({ metadata: { ...metadata, position: `${position}` }, data: [row] }, { headers })
    })
    const rows = collectionOf(page.options("b"), "progressive")
    const first = queryOf(rows, "owner", "")
    if (!areTogether) await until("the first subset", () => first.size === 1)
    const second = queryOf(rows, "kind", "row")
    await until("both subsets", () => first.size === 1 && second.size === 1 && asked.size > 1)
    assert.equal(page.node.version, 2, "they were read at different positions")
    firstPage.open()
    await second.preload()
    for (const collection of [first, second, rows]) await collection.cleanup()
  })
}

story("a subset is read where its stream is once that is up to date, and at the head if it has not begun", async (page) => {
  const offsets = []
  intercept(page, "b", (query) => void (query.has("subset__where") && offsets.push(query.get("offset"))))
  const stream = new ShapeStream(page.options("b"))
  for (let subsets = 0; subsets < 2; subsets++) await stream.fetchSnapshot({ where: "true" })
  stream.subscribe(() => {})
  await until("its rows", () => stream.isUpToDate)
  await stream.fetchSnapshot({ where: "true" })
  assert.deepEqual(offsets, ["-1", "-1", "1_0"])
})

story("another stream of the shape does not change the expired handle of a stream's first subsets", async (page) => {
  const [offer, seen] = [new Gate(), []]
  intercept(page, "b", async (query) => {
    const [subset, handle] = [query.get("subset__where"), query.get("handle")]
    if (subset === "mine") seen.push(query.get("expired_handle"))
    if (subset === "mine" && !handle) await offer.pass()
    if (!subset || handle?.endsWith("confirmed")) return undefined
    return Response.json([], { status: 409, headers: { "electric-handle": `${subset}.${handle ? "confirmed" : "offered"}` } })
  })
  const [mine, other] = [0, 1].map(() => page.follow("b", { log: "changes_only", offset: "now" }))
  const subset = mine.stream.requestSnapshot({ where: "mine" })
  await offer.reached
  await other.stream.requestSnapshot({ where: "other" })
  offer.open()
  await subset
  assert.deepEqual(seen, [null, null, "mine.offered"])
}, { ways: ["attached", "own"] })

for (const pause of ["a subset", "a hidden page"]) {
  story(`a collection that is cleaned up during ${pause} is not absent, and can start again`, async (page) => {
    let setVisibility
    const runtimeVisibility = { subscribe: (listener) => ((setVisibility = listener), () => {}) }
    const [a, reply] = [page.follow("a"), new Gate()]
    intercept(page, "b", (query) => query.has("subset__where") && reply.pass())
    const rows = collectionOf(page.options("b", { runtimeVisibility }), "on-demand")
    await until("it has joined", () => (page.node.commit(), page.last?.shapes.length === 2))
    if (pause === "a subset") await (rows._sync.loadSubset({ limit: 1 })?.catch?.(() => {}), reply.reached)
    else setVisibility("hidden")
    await rows.cleanup()
    reply.open()
    await assertPresent(page, a, "a collection that was cleaned up is still absent")
    rows.startSyncImmediate()
    await until("it has joined again", () => (page.node.commit(), page.last.shapes.length === 2))
    await assertPresent(page, a, "it is absent")
    await rows.cleanup()
  }, { ways: ["attached"] })
}

story("a collection that is refused and stops is not absent", async (page) => {
  const a = page.follow("a")
  const rows = collectionOf(page.options("b"), "eager")
  await rows.preload()
  page.node.refuse("b", 403)
  await assertPresent(page, a, "a collection that has stopped is still absent")
  await rows.cleanup()
}, { ways: ["attached"] })
