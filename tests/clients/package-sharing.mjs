// The stories of package.mjs in which an app shares or changes what the package gave it for one stream.

import assert from "node:assert/strict"
import { Shape, ShapeStream } from "@electric-sql/client"
import { Gate } from "./package-page.mjs"
import { assertPresent, controlsOf, followVisibly, servePages, slowHeaders, story } from "./package-story.mjs"
import { until } from "./until.mjs"

/** Follows a stream that is made from exactly these options. */
function follow(page, options) {
  const stream = new ShapeStream(options)
  const shape = new Shape(stream)
  const followed = { stream, get version() { return shape.currentRows[0]?.version } }
  page.streams.add(followed)
  return followed
}

const WRAPPERS = {
  "called at once": (channel) => (...request) => (channel.fetchClient ?? fetch)(...request),
  "called as a method after a wait": (channel) => async (url, init) => channel.fetchClient(url, await init),
}

for (const [name, wrap] of Object.entries(WRAPPERS)) {
  story(`a function that is read for each request and ${name} is one stream's`, async (page) => {
    servePages(page)
    const controls = await controlsOf({ stream: new ShapeStream({ ...page.options("b"), fetchClient: wrap(page.channel) }) })
    assert(!controls.includes("must-refetch"))
    await assertPresent(page, page.follow("a"), "it is absent")
  }, { ways: ["shared"] })
}

for (const [name, tables, more] of [["two shapes", "ab"], ["one shape twice", "bb"], ["one shape twice with another parser", "bb", { parser: {} }]]) {
  story(`one copy of the options serves ${name}`, async (page) => {
    const copy = { ...page.options("a"), ...more }
    for (const table of tables) follow(page, { ...copy, params: { ...copy.params, table } })
    for (let commits = 0; commits < 3; commits++) await page.agrees()
  })
}

/** Each makes the options of two streams from one copy. */
const PAIRS = {
  "other headers": (copy) => [copy, { ...copy, headers: {} }],
  "another parser": (copy) => [copy, { ...copy, parser: {} }],
  "the same copy of the parser": (copy) => Array(2).fill({ ...copy, parser: { ...copy.parser } }),
}

/** Follows b, and then the table. Both must be given the next change. */
async function followPair(page, name, table) {
  const [first, second] = PAIRS[name]({ ...page.options("b") })
  follow(page, first)
  await page.agrees()
  const later = follow(page, { ...second, params: { ...second.params, table } })
  await until("its rows", () => later.version)
  await page.agrees()
  assert.deepEqual(page.torn, [], "the first stream was left behind")
}

for (const [name, table] of Object.keys(PAIRS).flatMap((name) => [[name, "a"], [name, "b"]])) {
  story(`one copy of the options serves b, and then ${table} with ${name}`, (page) => followPair(page, name, table), { ways: ["attached"] })
}

// Its requests are those of one stream that was paused and resumed while it made its first headers.
story("known issue: one copy serves a shape twice", async (page) => {
  const pair = PAIRS["another parser"]({ ...page.options("b") }).map((options) => follow(page, options))
  const announced = new Promise((resolve) => page.channel.onCheckpoint(resolve))
  await announced
  assert(pair.every(({ version }) => version), "the first stream was left behind")
}, { ways: ["attached"] })

/** Both of a stream's loops ask for its first sync, as two streams would that share its function. */
async function splitFirstRequest(page) {
  const [{ headers, hold }, versions] = [slowHeaders(), []]
  const [gate, b] = [hold(), followVisibly(page, "b", { headers })]
  b.stream.subscribe((messages) => messages.forEach(({ value }) => value && versions.push(value.version)))
  page.node.holdFrames()
  await gate.reached
  b.setVisibility("hidden")
  b.setVisibility("visible")
  await until("the new loop's request", () => page.node.requests.length === 1)
  gate.open()
  await until("the old loop's", () => page.node.requests.length === 2)
  await page.settle()
  while (page.node.releaseCheckpoint());
  await until("its rows", () => b.version)
  page.node.commit()
  await until("the change", () => b.version === "2")
  assert.deepEqual(versions, ["1", "2"], "it was given a row twice")
}

story("a stream whose two loops both ask for its first sync is given it once", splitFirstRequest, { ways: ["attached"] })

story("known issue: two loops are both given a first sync", splitFirstRequest, { ways: ["own"] })

/** Makes a stream while a listener holds up another that has the same copy. Returns it, and the gate of that listener. */
async function beginDuringListener(page, table) {
  const [copy, listener] = [{ ...page.options("b") }, new Gate()]
  const first = follow(page, copy)
  await page.agrees()
  first.stream.subscribe(() => listener.pass())
  page.node.commit()
  await listener.reached
  return [follow(page, { ...copy, params: { ...copy.params, table } }), listener]
}

for (const table of ["a", "b"]) {
  story(`a stream of ${table} is not taken for one of b that has the same copy, and whose listener runs`, async (page) => {
    const [second, listener] = await beginDuringListener(page, table)
    await until("its rows", () => second.version)
    await page.misses("b")
    listener.open()
    await page.agrees()
  })
}

// Its request is the one with which the client in `pglite-sync` starts again after an error in the app's own code.
story("known issue: a function's second stream is told to refetch", async (page) => {
  const [second] = await beginDuringListener(page, "b")
  assert(!(await controlsOf(second)).includes("must-refetch"), "a new stream was told to refetch")
}, { ways: ["own"] })

story("a stream whose options were given more headers is answered", async (page) => {
  const options = page.options("b")
  follow(page, { ...options, headers: { ...options.headers, more: "true" } })
  for (let commits = 0; commits < 3; commits++) await page.agrees()
}, { ways: ["attached"] })

story("a stream keeps the app's parser", async (page) => {
  const parser = { int4: Number }
  assert.equal(new ShapeStream(page.options("b", { parser })).options.parser.int4, parser.int4)
}, { ways: ["attached"] })
