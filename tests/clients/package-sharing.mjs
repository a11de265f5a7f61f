// The stories of package.mjs in which an app shares or changes what the package gave it for one stream.

import assert from "node:assert/strict"
import { Shape, ShapeStream } from "@electric-sql/client"
import { Gate, OldShapeStream } from "./package-page.mjs"
import { assertPresent, controlsOf, followVisibly, servePages, slowHeaders, story } from "./package-story.mjs"
import { until } from "./until.mjs"

/** Follows a stream that is made from exactly these options. */
function follow(page, options, Stream = ShapeStream) {
  const stream = new Stream(options)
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
story("one copy serves two streams of a shape that begin together, although one has another parser", async (page) => {
  const pair = PAIRS["another parser"]({ ...page.options("b") }).map((options) => follow(page, options))
  const announced = new Promise((resolve) => page.channel.onCheckpoint(resolve))
  await announced
  assert(pair.every(({ version }) => version), "the first stream was left behind")
}, { ways: ["attached"] })

/** Both of a stream's loops ask for its first sync, as two streams would that share its function. */
async function splitFirstRequest(page, params) {
  const [{ headers, hold }, versions] = [slowHeaders(), []]
  const [gate, b] = [hold(), followVisibly(page, "b", { headers, params })]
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

story("a stream whose two loops both ask for its first sync is given it once", (page) => splitFirstRequest(page))

story("so it is if their parameters differ", (page) => {
  let calls = 0
  return splitFirstRequest(page, { isSecond: () => `${++calls === 2}` })
})

for (const isLive of [false, true]) {
  story(`a ${isLive ? "live" : "first"} request that is tried again after another loop was answered brings nothing twice`, async (page) => {
    const [options, versions, retry] = [{ ...page.options("b") }, [], new Gate()]
    let [setVisibility, isHeld] = [undefined, !isLive]
    // It stands in for a back-off, which no pause ends if another loop has asked since.
    async function fetchClient(url, init) {
      if (isHeld) await ((isHeld = false), retry.pass())
      return (0, options.fetchClient)(url, { ...init, signal: new AbortController().signal })
    }
    const runtimeVisibility = { subscribe: (listener) => ((setVisibility = listener), () => {}) }
    const followed = follow(page, { ...options, fetchClient, runtimeVisibility })
    followed.stream.subscribe((messages) => messages.forEach(({ value }) => value && versions.push(value.version)))
    if (isLive) await page.agrees().then(() => ((isHeld = true), page.node.commit()))
    await retry.reached
    setVisibility("hidden")
    setVisibility("visible")
    await page.agrees()
    retry.open()
    await page.settle()
    for (let commits = 0; commits < 3; commits++) await page.agrees()
    assert.deepEqual(versions, [...new Set(versions)], "it was given a row twice")
  })
}

story("streams that share a function are served if the app's code copies each response", async (page) => {
  const options = { ...page.options("b") }
  async function fetchClient(...request) {
    const response = await (0, options.fetchClient)(...request)
    return new Response(await response.arrayBuffer(), response)
  }
  for (let streams = 0; streams < 2; streams++) follow(page, { ...options, fetchClient })
  await page.agrees()
})

for (const state of ["in a listener", "paused"]) {
  for (const resumes of [false, true]) {
    story(`a ${resumes ? "resumed" : "new"} stream with another parser does not replace one of its copy that is ${state}`, async (page) => {
      const [copy, listener] = [{ ...page.options("b") }, new Gate()]
      let setVisibility
      const first = follow(page, { ...copy, runtimeVisibility: { subscribe: (it) => ((setVisibility = it), () => {}) } })
      await page.agrees()
      const place = resumes ? { handle: first.stream.shapeHandle, offset: first.stream.lastOffset } : {}
      const stall = () => (first.stream.subscribe(() => listener.pass()), page.node.commit(), listener.reached)
      await (state === "paused" ? setVisibility("hidden") : stall())
      const second = follow(page, { ...copy, ...place, parser: {} })
      await until("its rows", () => second.version)
      await page.misses("b")
      listener.open()
      setVisibility("visible")
      await page.agrees()
    }, { ways: ["attached"] })
  }
}

/** Makes a stream while a listener holds up another that has the same copy. Returns it, and the gate of that listener. */
async function beginDuringListener(page, table, Stream) {
  const [copy, listener] = [{ ...page.options("b") }, new Gate()]
  const first = follow(page, copy, Stream)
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

async function beginWithoutRefetch(page, Stream) {
  const [second] = await beginDuringListener(page, "b", Stream)
  assert(!(await controlsOf(second)).includes("must-refetch"), "a new stream was told to refetch")
}

story("a function's second stream does not refetch beside one that is up to date", beginWithoutRefetch)

// Its request is the one with which the client in `pglite-sync` starts again after an error in the app's own code.
story("known issue: a function's second stream is told to refetch", (page) => beginWithoutRefetch(page, OldShapeStream), { ways: ["own"] })

// Its request is the one that the first would make if it had dropped its place, as it may after so many pauses.
story("known issue: a second stream of one copy replaces one that was often paused in its sync", async (page) => {
  const [copy, listener] = [{ ...page.options("b") }, new Gate()]
  servePages(page)
  const first = follow(page, copy)
  first.stream.subscribe(() => listener.pass())
  await listener.reached
  // Each loop that a resume begins calls these.
  for (let loops = 0; loops < 5; loops++) Object.values(copy.headers).forEach((header) => header())
  const second = follow(page, { ...copy, parser: {} })
  await until("its rows", () => (page.node.commit(), second.version > 2 && page.last?.position > 2))
  assert(page.last.absent.length > 0, "the first stream was left behind")
}, { ways: ["attached"] })

/** Two requests of one stream wait in the app's own code. The first is told to ask again, and the second is taken for its reply. */
story("known issue: a request that the app's code holds up is taken for a new stream's", async (page) => {
  const [options, versions, held] = [page.options("b"), [], [new Gate(), new Gate()]]
  let [setVisibility, calls] = [undefined, 0]
  async function fetchClient(url, init) {
    await held[calls++]?.pass()
    const response = await (0, options.fetchClient)(url, { ...init, signal: new AbortController().signal })
    if (!response.headers.get("electric-offset")) await (held[1].open(), new Promise(() => {}))
    return response
  }
  const runtimeVisibility = { subscribe: (listener) => ((setVisibility = listener), () => {}) }
  const { stream } = follow(page, { ...options, fetchClient, runtimeVisibility })
  stream.subscribe((messages) => messages.forEach(({ value }) => value && versions.push(value.version)))
  for (const gate of held) await gate.reached.then(() => ["hidden", "visible"].forEach((state) => setVisibility(state)))
  await until("its rows", () => versions.length > 0)
  held[0].open()
  await held[1].opened
  await until("an answer", () => page.node.requests.length > 1).then(() => page.settle())
  await until("a change", () => (page.node.commit(), versions.at(-1) > 2))
  assert.deepEqual(versions, [...new Set(versions)], "it was given a row twice")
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
