// The stories of package.mjs in which a stream begins another loop of requests, or starts again.

import assert from "node:assert/strict"
import { Gate, passTime } from "./package-page.mjs"
import { HOUR, assertPresent, story } from "./package-story.mjs"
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
  // Electric's client now runs two loops. The next pause ends both, and only one is begun again.
  await until("two loops", () => (page.node.commit(), page.last.shapes.length === 3 + others.length))
  setVisibility("hidden")
  const { version } = page.node
  await until("both end", () => (page.node.commit(), page.last.position >= version + 3))
  setVisibility("visible")
  await assertPresent(page, b, "a stream that was paused is still absent")
}

story("a stream that has come to run two loops is one again after its next pause", (page) => loseLoop(page, []))

story("it is also one again if the shape has another stream", (page) => loseLoop(page, ["b"]))

/** Follows a table with a stream that can be paused alone. */
function followVisibly(page, table, more) {
  let setVisibility
  const runtimeVisibility = { subscribe: (listener) => ((setVisibility = listener), () => {}) }
  return Object.assign(page.follow(table, { ...more, runtimeVisibility }), { setVisibility })
}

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

// Each is answered as if it were the loop whose listener runs, and one empty response covers only the first.
story("known issue: two loops that outlast pauses answer for a third, whose listener runs", async (page) => {
  const { fetchClient } = page.channel
  let [nextHeaders, requests] = [undefined, 0]
  page.channel.fetchClient = (...request) => (requests++, fetchClient(...request))
  const b = followVisibly(page, "b", { headers: { slow: async () => (await nextHeaders?.pass(), "true") } })
  await page.agrees()
  const headers = [new Gate(), new Gate()]
  for (const gate of headers) {
    nextHeaders = gate
    page.node.commit()
    await gate.reached
    nextHeaders = undefined
    b.setVisibility("hidden")
    b.setVisibility("visible")
    await page.agrees()
  }
  const listener = new Gate()
  b.stream.subscribe((messages) => messages.some(({ headers }) => headers.operation) && listener.pass())
  page.node.commit()
  await listener.reached
  for (const gate of headers) {
    const earlier = requests
    gate.open()
    await until("its request", () => requests > earlier)
  }
  await page.settle()
  assert(page.agreed < page.node.version, "a checkpoint was announced while a listener ran")
}, { patience: HOUR })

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
  await until("two loops", () => (page.node.commit(), page.last.shapes.length === 3))
  b.setVisibility("hidden")
  const { version } = page.node
  await until("both end", () => (page.node.commit(), page.last.position >= version + 3))
  b.setVisibility("visible")
  await assertPresent(page, b, "a stream that was paused is still absent")
})

// Only the old loop has a `cache-buster`. If that one asks first, the other makes the same calls as a new stream.
story("known issue: a second loop of a refetch that asks after the first stays absent", async (page) => {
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

/** Returns the control messages of a stream's first sync. */
async function controlsOf({ stream }) {
  const controls = []
  stream.subscribe((messages) => messages.forEach(({ headers }) => controls.push(headers.control)))
  await until("its rows", () => controls.includes("up-to-date"))
  return controls
}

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

story("a stream that begins between two pages is told to refetch, even if another waits for that page", async (page) => {
  assert.equal(await beginBesideAnother(page, { isPaused: false }), "must-refetch")
})

// It makes the same request as the other would if it were resumed.
story("known issue: a stream that begins where another was paused is taken for that one", async (page) => {
  assert(await beginBesideAnother(page, { isPaused: true }) === "must-refetch", "it was not given the earlier pages")
})

/** Pauses and resumes a stream during the first of three pages. Both of its loops then wait for the second. */
async function splitLoopBetweenPages(page) {
  const [secondPage, fetch] = [new Gate(), page.node.fetch.bind(page.node)]
  let waiting = 0
  page.node.fetch = async (url, init) => {
    const response = await fetch(url, init)
    const next = { "-1": "1_pA", "1_pA": "1_pB" }[new URL(url).searchParams.get("offset")]
    if (!next) return response
    if (next === "1_pB") await (waiting++, secondPage.pass())
    response.headers.set("electric-offset", next)
    return Response.json([page.node.row("")], { headers: response.headers })
  }
  const b = followVisibly(page, "b")
  const [listener, controls] = [b.stall(), controlsOf(b)]
  await listener.reached
  b.setVisibility("hidden")
  b.setVisibility("visible")
  await until("the new loop's request", () => waiting === 1)
  listener.open()
  await until("the old loop's", () => waiting === 2)
  return { b, secondPage, controls }
}

story("a second loop that begins between two pages is not told to refetch", async (page) => {
  const { secondPage, controls } = await splitLoopBetweenPages(page)
  secondPage.open()
  assert(!(await controls).includes("must-refetch"))
})

// Neither has a cursor yet, so they make the same calls as two streams, of which one is still paused.
story("known issue: a second loop that begins between two pages stays absent after the next pause", async (page) => {
  const { b, secondPage } = await splitLoopBetweenPages(page)
  b.setVisibility("hidden")
  const listener = b.stall()
  secondPage.open()
  await listener.reached
  listener.open()
  await page.settle()
  b.setVisibility("visible")
  await assertPresent(page, b, "a stream that was paused is still absent")
})

/** The client in `pglite-sync` retries a refusal with the request of a new stream. */
async function refuseAndRestart(page, more) {
  const refused = page.follow("b")
  await page.agrees()
  page.node.refuse("b", 401)
  await until("a refusal", () => refused.stream.error)
  page.streams.delete(refused)
  page.node.refuse("b", undefined)
  return page.follow("b", more)
}

story("a stream that starts again with other parameters after a refusal is told to refetch", async (page) => {
  const b = await refuseAndRestart(page, { params: { key: "fresh" } })
  assert.equal((await controlsOf(b))[0], "must-refetch")
})

story("a stream that begins at `now` after a refusal is not told to refetch", async (page) => {
  const b = await refuseAndRestart(page, { offset: "now" })
  assert(!(await controlsOf(b)).includes("must-refetch"))
})

// It makes the same calls as a new stream, beside one whose `onError` is still running.
story("known issue: a stream that starts again after a refusal leaves one absent", async (page) => {
  const b = await refuseAndRestart(page)
  passTime(HOUR)
  await assertPresent(page, b, "a stream that has started again is still absent")
})

/** A subset pauses one of two loops, and the other is told to refetch before the reply comes. */
async function overtakeSubset(page) {
  const b = followVisibly(page, "b", { log: "changes_only" })
  await page.agrees()
  const listener = await splitLoop(page, b)
  await page.settle()
  listener.open()
  await until("two loops", () => (page.node.commit(), page.last.shapes.length === 2))
  await until("both are asking", () => page.last.shapes.length === 2 && page.last.position >= page.node.version)

  const [reply, fetch, controls] = [new Gate(), page.node.fetch.bind(page.node), []]
  page.node.fetch = async (url, init) => {
    const response = await fetch(url, init)
    if (url.includes("subset__")) await reply.pass()
    return response
  }
  b.stream.subscribe((messages) => messages.forEach(({ headers }) => controls.push(headers.control)))
  const subset = b.stream.requestSnapshot({ where: "true" }).catch(() => {})
  await reply.reached
  orderRefetch(page, "b")
  await until("a refetch", () => controls.includes("must-refetch"))
  await until("it is live again", () => b.stream.isUpToDate)
  await page.settle()
  reply.open()
  await subset
  const { version } = page.node
  await until("later changes", () => (page.node.commit(), b.version > version))
  const isShown = page.node.requests.some((url) => url.includes("_sahead"))
  assert(isShown || controls.lastIndexOf("must-refetch") > controls.indexOf("subset-end"), "rows from before a refetch were kept")
}

story("a subset that a refetch overtakes is refused", overtakeSubset)

// The reply's offset would be refused, but the response that the stream is waiting for replaces it.
story("known issue: a subset that a refetch overtakes is kept if the package does not see it", (page) => {
  const { fetchClient } = page.channel
  page.channel.fetchClient = (url, init) => (url.includes("subset__") ? page.node.fetch(url, init) : fetchClient(url, init))
  return overtakeSubset(page)
})
