// The stories of package.mjs in which a PGlite is told to refetch while one of its transactions waits for the database.

import assert from "node:assert/strict"
import { PGlite } from "@electric-sql/pglite"
import { electricSync } from "@electric-sql/pglite-sync"
import { HOUR, refetchUnfinished, servePages, story } from "./package-story.mjs"
import { until } from "./until.mjs"

/** Syncs a shape that also has a row of version 0. Then it keeps the database busy, and delivers version 2. */
async function queueChange(page, prepare = refetchUnfinished) {
  const { node } = page
  const fetch = node.fetch.bind(node)
  node.fetch = async (url, init) => {
    const response = await fetch(url, init)
    const offset = new URL(url).searchParams.get("offset")
    if (!response.ok) return response
    const fixed = { key: "fixed", value: { owner: "", version: "0" }, headers: { operation: "insert" } }
    // The node gives its row in every response, and a PGlite must have it only once.
    const controls = (await response.json()).filter(({ headers }) => headers.control)
    return Response.json([...(offset === "-1" ? [fixed, node.row("")] : []), ...controls], response)
  }
  const local = await PGlite.create({ extensions: { electric: electricSync() } })
  await local.exec("CREATE TABLE b (version text, owner text)")
  const versions = async () => (await local.query("SELECT version FROM b ORDER BY 1")).rows.map(({ version }) => Number(version))
  async function open() {
    await prepare(local)
    return local.electric.syncShapeToTable({ shape: page.options("b"), table: "b", primaryKey: ["version"], shapeKey: "b" })
  }
  const sync = await open()
  await until("its rows", async () => (await versions()).includes(1))
  const release = await new Promise((begun) => local.transaction(() => new Promise(begun)))
  node.commit()
  await until("its listener", () => page.last?.position >= 2)
  return { local, versions, open, sync, release }
}

/** Returns when the stream has been told, and has had time to read the rows. */
async function orderRefetch(page, { stream }) {
  const told = new Promise((resolve) => stream.subscribe(([{ headers }]) => headers.control === "must-refetch" && resolve()))
  page.node.refusals.b = 409
  page.node.links.forEach((link) => link.checkpoint())
  delete page.node.refusals.b
  await told
  await page.settle()
}

async function refetchWhileBusy(page, prepare) {
  const { local, versions, sync, release } = await queueChange(page, prepare)
  page.node.version++
  await orderRefetch(page, sync)
  release()
  await until("its rows", async () => (await versions()).includes(3))
  assert.deepEqual(await versions(), [0, 3], "a row from before the refetch was kept")
  await local.close()
}

story("a busy PGlite keeps no row from before a refetch", refetchWhileBusy, { patience: HOUR, ways: ["attached"] })

story("nor does it if the refetch has pages", (page) => (servePages(page), refetchWhileBusy(page)), { patience: HOUR, ways: ["own"] })

// The package cannot wait for a PGlite that it has not been given, and so passes on what the node sends.
story("known issue: a busy PGlite keeps a row", (page) => refetchWhileBusy(page, () => {}), { patience: HOUR, ways: ["attached"] })

story("a PGlite that is closed after a refetch at the position of a waiting transaction has every row", async (page) => {
  const { local, versions, open, sync, release } = await queueChange(page)
  const closed = local.transaction(async () => sync.unsubscribe())
  await orderRefetch(page, sync)
  release()
  await closed
  const { stream } = await open()
  await until("it is up to date", () => stream.isUpToDate)
  await page.agrees()
  await until("its rows", async () => (await versions()).includes(3))
  assert.deepEqual(await versions(), [0, 2, 3])
  await local.close()
}, { patience: HOUR, ways: ["attached"] })

/** Has two streams of the old client begin a refetch while a PGlite is in a transaction. */
async function refetchBesideTransaction(page) {
  const [local, streams] = [await PGlite.create(), ["a", "b"].map((table) => page.follow(table, { isOld: true }))]
  await refetchUnfinished(local)
  await page.agrees()
  let ended
  const release = await new Promise((begun) => (ended = local.transaction(() => new Promise(begun))))
  page.node.refusals = { a: 409, b: 409 }
  page.node.commit()
  page.node.refusals = {}
  await until("they are told", () => streams.every(({ version }) => version === undefined))
  await page.settle()
  return { local, streams, release, ended }
}

story("a PGlite can be closed after a transaction for which refetches wait", async (page) => {
  const { local, release, ended } = await refetchBesideTransaction(page)
  release()
  await ended
  await local.close()
  await page.agrees()
}, { patience: HOUR, ways: ["attached"] })

story("one that is closed during it holds up no refetch", async (page) => {
  const { local } = await refetchBesideTransaction(page)
  await local.close()
  await page.agrees()
}, { patience: HOUR, ways: ["attached"] })

story("a refetch that waits for a transaction fails when the channel is closed", async (page) => {
  const { local, streams } = await refetchBesideTransaction(page)
  page.channel.close()
  await until("they are told", () => streams.every(({ stream }) => stream.error?.status === 400))
  await local.close()
}, { patience: HOUR, ways: ["attached"] })

// The library's own transactions may be queued behind it, and must run before it is given the rows.
story("known issue: a transaction that waits for a refetch never ends", async (page) => {
  const { streams } = await refetchBesideTransaction(page)
  page.follow("c")
  await until("a later stream is up to date", () => page.last.shapes.length > 0 && page.last.position >= page.node.version)
  assert(streams.every(({ version }) => version), "the refetch waits for the transaction")
}, { patience: HOUR, ways: ["attached"] })
