// The stories of package.mjs in which a stream begins another loop of requests, or starts again.

import assert from "node:assert/strict"
import { setImmediate as nextTask } from "node:timers/promises"
import { ShapeStream } from "@electric-sql/client"
import { PGlite } from "@electric-sql/pglite"
import { electricSync } from "@electric-sql/pglite-sync"
import { Gate } from "./package-page.mjs"
import { HOUR, assertPresent, controlsOf, followVisibly, refetchUnfinished, servePages, slowHeaders, story } from "./package-story.mjs"
import { until } from "./until.mjs"

/** Has a stream run two loops, and then pauses it, which ends one of them. */
async function loseLoop(page, others) {
  let setVisibility
  const runtimeVisibility = { subscribe: (listener) => ((setVisibility = listener), () => {}) }
  page.follow("a")
  others.forEach((table) => page.follow(table))
  const b = page.follow("b", { runtimeVisibility })
  await page.agrees()
  const gate = b.stall()
  page.node.commit()
  await gate.reached
  page.node.commit()
  await page.settle()
  setVisibility("hidden")
  setVisibility("visible")
  await page.settle()
  gate.open()
  // Electric's client now runs two loops, and the next pause reaches only one.
  await page.settle()
  await until("it counts once", () => (page.node.commit(), page.last.shapes.length === 2 + others.length && page.last.absent.length === 0))
  setVisibility("hidden")
  const { version } = page.node
  await until("both end", () => (page.node.commit(), page.last.position >= version + 3))
  setVisibility("visible")
  await assertPresent(page, b, "a stream that was paused is still absent")
}

story("a stream that has come to run two loops is one again after its next pause", (page) => loseLoop(page, []))

story("it is also one again if the shape has another stream", (page) => loseLoop(page, ["b"]))

/** Tells the streams that are on the channel to refetch, and refuses none of the requests that follow. */
function orderRefetch({ node }, table) {
  node.refuse(table, 409)
  node.refuse(table, undefined)
}

/** Pauses and resumes a stream while its listener is given a change, or else a `must-refetch`. */
async function splitLoop(page, followed, { refetch = false, beforePause } = {}) {
  const gate = new Gate()
  const isAwaited = ({ headers }) => (refetch ? headers.control === "must-refetch" : headers.operation)
  followed.stream.subscribe((messages) => messages.some(isAwaited) && gate.pass())
  if (refetch) orderRefetch(page, "b")
  else page.node.commit()
  await gate.reached
  beforePause?.()
  followed.setVisibility("hidden")
  followed.setVisibility("visible")
  return gate
}

story("a stream that runs two loops is given each change once", async (page) => {
  const [b, versions] = [followVisibly(page, "b"), []]
  await page.agrees()
  const gate = await splitLoop(page, b)
  await page.settle()
  gate.open()
  await page.agrees()
  b.stream.subscribe((messages) => messages.forEach(({ value }) => value && versions.push(value.version)))
  for (let commits = 0; commits < 3; commits++) await page.agrees()
  assert.deepEqual(versions, [...new Set(versions)])
}, { patience: HOUR })

story("a second loop is not taken for another stream whose listener runs", async (page) => {
  page.follow("a")
  const [b, other] = [followVisibly(page, "b"), page.follow("b")]
  await page.agrees()
  const stalled = other.stall()
  const gate = await splitLoop(page, b)
  await page.settle()
  gate.open()
  await page.settle()
  await page.misses("b")
  stalled.open()
  await page.agrees()
})

story("a loop that outlasts a pause does not answer for the new one, whose changes still wait for the listeners", async (page) => {
  page.follow("a")
  const b = followVisibly(page, "b")
  await page.agrees()
  // The listeners are given three responses, each by a loop of its own, and are let go one by one.
  const gates = [new Gate(), new Gate()]
  let calls = 0
  b.stream.subscribe(() => gates[calls++]?.pass())
  page.node.commit()
  await gates[0].reached
  for (let pauses = 0; pauses < 2; pauses++) {
    page.node.commit()
    await page.settle()
    b.setVisibility("hidden")
    b.setVisibility("visible")
    await page.settle()
  }
  for (const gate of gates) {
    gate.open()
    await page.settle()
  }
  await page.agrees()
}, { patience: HOUR })

/** Lets loops finish their headers one by one, while a listener has a change. */
async function askDuringListener(page, followed, gates) {
  const listener = new Gate()
  followed.stream.subscribe((messages) => messages.some(({ headers }) => headers.operation) && listener.pass())
  page.node.commit()
  await listener.reached
  for (const gate of gates) {
    const earlier = page.asked.length
    gate.open()
    await until("its request", () => page.asked.length > earlier)
    await page.settle()
  }
  assert(page.agreed < page.node.version, "a checkpoint was announced while a listener ran")
  listener.open()
  await page.agrees()
}

for (const count of [1, 2, 5]) {
  story(`${count} loops that outlast pauses do not answer for another, whose listener runs`, async (page) => {
    const [{ headers, hold }, gates] = [slowHeaders(), []]
    const b = followVisibly(page, "b", { headers })
    await page.agrees()
    while (gates.length < count) {
      gates.push(hold())
      page.node.commit()
      await gates.at(-1).reached
      b.setVisibility("hidden")
      b.setVisibility("visible")
      await page.agrees()
    }
    await askDuringListener(page, b, gates)
  }, { patience: HOUR })
}

/** No request is under way at the pause, and none has a cursor, so only a stamp shows that there are two loops. */
async function outlastFirstSync(page, isFirstRequest) {
  const { headers, hold } = slowHeaders()
  let gate = isFirstRequest ? hold() : undefined
  servePages(page, () => void (gate ??= hold()))
  const b = followVisibly(page, "b", { headers })
  await until("its headers", () => gate)
  await gate.reached
  b.setVisibility("hidden")
  b.setVisibility("visible")
  await page.agrees()
  await askDuringListener(page, b, [gate])
}

for (const request of ["first", "second"]) {
  const name = `a loop whose ${request} request outlasts a first sync does not answer for another`
  story(name, (page) => outlastFirstSync(page, request === "first"), { patience: HOUR })
}

for (const [isSlow, ways] of [[false, undefined], [true, ["attached"]]]) {
  story(`many pauses cost a change no more than one check, if its headers are ${isSlow ? "slow" : "quick"}`, async (page) => {
    const b = followVisibly(page, "b", { headers: { slow: () => (isSlow ? nextTask("true") : "true") } })
    await page.agrees()
    for (let pauses = 0; pauses < 10; pauses++) {
      // The loop finds the stream paused, and ends with no sign.
      const unsubscribe = b.stream.subscribe(() => b.setVisibility("hidden"))
      page.node.commit()
      await until("a pause", () => b.stream.isPaused())
      unsubscribe()
      b.setVisibility("visible")
      await page.agrees()
    }
    const earlier = page.asked.length
    const announced = new Promise(page.channel.onCheckpoint.bind(page.channel))
    page.node.commit()
    await announced
    assert(page.asked.length - earlier <= 4, `it took ${page.asked.length - earlier} requests`)
  }, { patience: HOUR, ways })
}

story("a second loop that began during a refetch ends at the next pause", async (page) => {
  page.follow("a")
  const b = followVisibly(page, "b")
  await page.agrees()
  const gate = await splitLoop(page, b, { refetch: true })
  const firstSyncs = () => page.node.requests.filter((url) => url.includes("expired_handle")).length
  page.node.holdFrames()
  await until("the new loop's first sync", () => firstSyncs() === 1)
  gate.open()
  await until("the old loop's", () => firstSyncs() === 2)
  while (page.node.releaseCheckpoint());
  await page.agrees()
  b.setVisibility("hidden")
  const { version } = page.node
  await until("both end", () => (page.node.commit(), page.last.position >= version + 3))
  b.setVisibility("visible")
  await assertPresent(page, b, "a stream that was paused is still absent")
})

story("a second loop of a refetch that asks after the first is not taken for another stream", async (page) => {
  let nextHeaders
  const b = followVisibly(page, "b", { headers: { slow: async () => (await nextHeaders?.pass(), "true") } })
  await page.agrees()
  const listener = await splitLoop(page, b, { refetch: true, beforePause: () => (nextHeaders = new Gate()) })
  const headers = nextHeaders
  await headers.reached
  nextHeaders = undefined
  const firstSyncs = () => page.node.requests.filter((url) => url.includes("expired_handle")).length
  page.node.holdFrames()
  listener.open()
  await until("the old loop's first sync", () => firstSyncs() === 1)
  headers.open()
  await until("the new loop's", () => firstSyncs() === 2)
  while (page.node.releaseCheckpoint());
  await assertPresent(page, b, "a stream that was paused is still absent")
})

story("a stream that begins between two pages is told to refetch, even if its first request fails", async (page) => {
  page.node.refusals.b = 503
  const b = page.follow("b", { handle: "b", offset: "1_pAAAA", backoffOptions: { initialDelay: 1, maxDelay: 1, multiplier: 1 } })
  const controls = controlsOf(b)
  await until("a retry", () => page.node.requests.length > 1)
  delete page.node.refusals.b
  assert.equal((await controls)[0], "must-refetch")
  await page.agrees()
})

/** Begins a stream at the second page while another waits for that page, or is paused. Returns its first control message. */
async function beginBesideAnother(page, { isPaused }) {
  const [secondPage, fetch] = [new Gate(), page.node.fetch.bind(page.node)]
  let isHeld = true
  page.node.fetch = async (url, init) => {
    const response = await fetch(url, init)
    if (!isHeld) return response
    if (new URL(url).searchParams.get("offset") !== "-1") return (await secondPage.pass(), response)
    response.headers.set("electric-offset", "1_pA")
    return Response.json([page.node.row("")], { headers: response.headers })
  }
  const other = followVisibly(page, "b")
  await secondPage.reached
  isHeld = false
  if (isPaused) other.setVisibility("hidden")
  const [control] = await controlsOf(page.follow("b", { handle: other.stream.shapeHandle, offset: "1_pA" }))
  secondPage.open()
  return control
}

for (const isPaused of [false, true]) {
  story(`a stream that begins between two pages is told to refetch, even if another ${isPaused ? "was paused at" : "waits for"} that page`, async (page) => {
    assert.equal(await beginBesideAnother(page, { isPaused }), "must-refetch")
  })
}

for (const wasPaused of [false, true]) {
  story(`so is one that begins beside another ${wasPaused ? "that was paused at an earlier page" : "whose listener has a page"}`, async (page) => {
    const gates = { "1_pA": new Gate(), "1_pB": new Gate() }
    const fetch = page.node.fetch.bind(page.node)
    servePages(page)
    const paged = page.node.fetch
    page.node.fetch = async (url, init) => {
      await gates[new URL(url).searchParams.get("offset")]?.pass()
      init.signal.throwIfAborted()
      return paged(url, init)
    }
    const other = followVisibly(page, "b")
    if (wasPaused) {
      await gates["1_pA"].reached
      other.setVisibility("hidden")
      await nextTask()
      other.setVisibility("visible")
      gates["1_pA"].open()
    }
    await (wasPaused ? gates["1_pB"] : other.stall()).reached
    page.node.fetch = fetch
    const { shapeHandle: handle, lastOffset: offset } = other.stream
    assert.equal((await controlsOf(page.follow("b", { handle, offset })))[0], "must-refetch")
  }, { ways: ["attached", "own"] })
}

story("a stream that is made again from the same options between two pages is told to refetch", async (page) => {
  const [secondPage, stop] = [new Gate(), new AbortController()]
  servePages(page, (offset) => offset === "1_pA" && !stop.signal.aborted && secondPage.pass())
  let setVisibility
  const options = page.options("b", { runtimeVisibility: { subscribe: (listener) => ((setVisibility = listener), () => {}) } })
  // This is how `pglite-sync` makes a stream, so no sign of its end reaches the options.
  const open = (place) => new ShapeStream({ ...options, ...place })
  open({ signal: stop.signal }).subscribe(() => {})
  await secondPage.reached
  setVisibility("hidden")
  stop.abort()
  assert.equal((await controlsOf({ stream: open({ handle: "b", offset: "1_pA" }) }))[0], "must-refetch")
})

/** Pauses and resumes a stream during the first of three pages. Both of its loops then ask for the second. */
async function splitLoopBetweenPages(page) {
  const secondPage = new Gate()
  servePages(page, (offset) => offset === "1_pA" && secondPage.pass())
  const b = followVisibly(page, "b")
  const [listener, controls] = [b.stall(), controlsOf(b)]
  await listener.reached
  b.setVisibility("hidden")
  b.setVisibility("visible")
  await until("the new loop's request", () => page.asked.length === 2)
  listener.open()
  await until("the old loop's", () => page.asked.length === 3)
  return { b, secondPage, controls }
}

story("a second loop that begins between two pages is not told to refetch", async (page) => {
  const { secondPage, controls } = await splitLoopBetweenPages(page)
  secondPage.open()
  assert(!(await controls).includes("must-refetch"))
}, { ways: ["attached"] })

story("a second loop that begins between two pages is not taken for another stream", async (page) => {
  const { b, secondPage } = await splitLoopBetweenPages(page)
  b.setVisibility("hidden")
  secondPage.open()
  await page.settle()
  b.setVisibility("visible")
  await page.agrees()
})

story("a PGlite that was closed between two transactions refetches, and one that had written everything does not", async (page) => {
  const local = await PGlite.create({ extensions: { electric: electricSync() } })
  await local.exec("CREATE TABLE b (version text PRIMARY KEY, owner text)")
  const has = async (version) => (await local.query(`SELECT FROM b WHERE version = '${version}'`)).rows.length > 0
  const shape = page.options("b")
  let refetches = 0
  async function open() {
    await refetchUnfinished(local)
    const onMustRefetch = (transaction) => (refetches++, transaction.exec("DELETE FROM b"))
    return local.electric.syncShapeToTable({ shape, table: "b", primaryKey: ["version"], shapeKey: "b", onMustRefetch })
  }
  const first = await open()
  await until("its rows", () => has(1))
  const release = await new Promise((begun) => local.transaction(() => new Promise(begun)))
  const deliver = () => (page.node.commit(), until("a change", () => first.stream.lastOffset === `${page.node.version}_0`))
  await deliver().then(() => until("its listener", () => page.last.position >= 2))
  const closed = local.transaction(async () => first.unsubscribe())
  await deliver().then(() => until("its listener", () => page.last.position >= 3))
  release()
  await closed
  assert(!(await has(3)))

  page.node.version++
  const second = await open()
  await until("its rows", () => has(4))
  assert.equal(refetches, 1, "it went on without a change")
  second.unsubscribe()
  page.node.version++
  await open()
  await until("its rows", () => has(5))
  assert.equal(refetches, 1)
  await local.close()
}, { patience: HOUR, ways: ["attached"] })

/** The client in `pglite-sync` retries a refusal with the request of a new stream. Returns its control messages from then on. */
async function refuseAndRestart(page, { table = "b", refusals = 1, retry = () => ({}), ...more } = {}) {
  const onError = () => (--refusals === 0 && delete page.node.refusals[table], retry())
  const [b, controls] = [page.follow(table, { isOld: true, onError, ...more }), []]
  await page.agrees()
  b.stream.subscribe((messages) => messages.forEach(({ headers }) => controls.push(headers.control)))
  page.node.refuse(table, 401)
  await until("its rows", () => refusals === 0 && controls.includes("must-refetch") && controls.at(-1) === "up-to-date")
  return b
}

story("a stream that starts again in silence after a refusal is told to refetch", refuseAndRestart)

story("so is one that starts again with other parameters and headers", (page) =>
  refuseAndRestart(page, { retry: () => ({ params: { table: "b", key: "fresh" }, headers: { key: "fresh" } }) }))

story("such a stream keeps the lift of its handle", async (page) => {
  await refuseAndRestart(page, { table: "b.lift7000", handle: "b.lift7000", offset: "7000_0" })
  const query = new URL(page.node.requests.find((url) => url.includes("offset=-1"))).searchParams
  assert.deepEqual([query.get("handle"), query.has("expired_handle")], ["b.lift7000", true])
})

story("so is one that is refused again and again, with other parameters each time", (page) => {
  let key = 0
  page.follow("a")
  return refuseAndRestart(page, { refusals: 3, retry: () => ({ params: { table: "b", key: `${++key}` } }) })
})

async function restartAfterRefusals(page) {
  page.follow("a")
  await assertPresent(page, await refuseAndRestart(page, { refusals: 4 }), "a stream that has started again is still absent")
}

story("a stream that starts again after many refusals leaves none absent", restartAfterRefusals, { ways: ["attached"] })

// It makes the same calls as the new stream of the next story, if that shares a function with one other.
story("known issue: a stream that starts again after a refusal leaves one absent", restartAfterRefusals, { ways: ["own"] })

for (const others of [["a"], []]) {
  story(`a new stream is not taken for one that is waiting out a refusal, beside ${others.length} others`, async (page) => {
    const gate = new Gate()
    others.forEach((table) => page.follow(table))
    page.follow("b", { onError: () => gate.pass().then(() => ({})) })
    await page.agrees()
    page.node.refuse("b", 401)
    await gate.reached
    page.node.refuse("b", undefined)
    await controlsOf(page.follow("b"))
    await page.misses("b")
    gate.open()
    await page.agrees()
  })
}

story("a new stream is not taken for a second loop of one that was paused during a page", async (page) => {
  const secondPage = new Gate()
  servePages(page, (offset) => offset === "1_pA" && secondPage.pass())
  const b = followVisibly(page, "b")
  const listener = b.stall()
  await listener.reached
  b.setVisibility("hidden")
  listener.open()
  await page.settle()
  b.setVisibility("visible")
  await secondPage.reached
  const other = page.follow("b")
  await until("its first page", () => other.stream.lastOffset === "1_pA")
  secondPage.open()
  await page.agrees()
})

story("known issue: a PGlite that stops syncing in a hidden page stays absent", async (page) => {
  const [a, listeners] = [page.follow("a"), []]
  const local = await PGlite.create({ extensions: { electric: electricSync() } })
  await local.exec("CREATE TABLE b (version text PRIMARY KEY, owner text)")
  globalThis.document = { hidden: false, addEventListener: (_, listener) => listeners.push(listener) }
  const sync = await local.electric.syncShapeToTable({ shape: page.options("b"), table: "b", primaryKey: ["version"], shapeKey: "b" })
  await until("it has joined", () => (page.node.commit(), page.last?.shapes.length === 2))
  document.hidden = true
  listeners.forEach((listener) => listener())
  await page.misses("b")
  sync.unsubscribe()
  await assertPresent(page, a, "a PGlite that has stopped is still absent")
}, { ways: ["attached"] })

story("a stream that begins at `now` after a refusal is not told to refetch", async (page) => {
  const refused = page.follow("b")
  await page.agrees()
  page.node.refuse("b", 401)
  await until("a refusal", () => refused.stream.error)
  page.streams.delete(refused)
  page.node.refuse("b", undefined)
  assert(!(await controlsOf(page.follow("b", { offset: "now" }))).includes("must-refetch"))
})
