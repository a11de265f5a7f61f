// Links, requests and credentials, against a model of the engine.

import assert from "node:assert/strict"
import { ENGINE, HEARTBEAT, type Link, PROXY, TICKET_LIFETIME } from "./model/engine.js"
import { story } from "./model/story.js"
import { tokenOf, type World } from "./model/world.js"

/** The engine's own refusals have it. */
const MARK = { "sharedview-refusal": "true" }
const linkOf = (world: World): Link => [...world.engine.links][0]!
const opens = ({ engine }: World) => engine.log.filter((it) => typeof it !== "string" && it.type === "open")

async function follow(world: World, ...names: string[]) {
  const queries = names.map((name) => world.open(name))
  await world.agrees()
  return queries
}

story("a link that is silent for 6 s is replaced, with no refetch", async (world) => {
  const [query] = await follow(world, "mine")
  const silent = linkOf(world)
  await world.clock.pass(1.5 * HEARTBEAT - 100)
  assert.deepEqual([linkOf(world), query!.status], [silent, "live"])
  await world.clock.pass(200)
  assert.deepEqual([world.engine.links.has(silent), query!.status], [false, "behind"])
  await world.agrees()
  assert.equal(world.firstSyncs, 1)
})

story("a frame that takes longer than a heartbeat arrives", async (world) => {
  await follow(world, "mine")
  world.write()
  for (let attempts = 0; world.client.position! < world.database.head; attempts++) {
    assert(attempts < 4)
    const link = linkOf(world)
    link.listen()
    link.advance()
    link.deliver(attempts > 0 ? 1 : 0)
    for (let seconds = 0; seconds < 20 && linkOf(world) === link; seconds++) {
      link.trickle()
      await world.clock.pass(1000)
    }
    if (linkOf(world) === link) link.deliver()
    await world.clock.pass(1000)
  }
})

story("a frame that cannot be read is asked for again", async (world) => {
  await follow(world, "numbers")
  world.database.commit(({ a }) => a.rows.set("1", { id: "1", owner: "ada", n: "77", note: null }))
  const link = linkOf(world)
  link.advance()
  link.outgoing[0] = '{"type":"chan'
  link.deliver()
  await world.agrees()
})

story("a resume names the last checkpoint and its history, although no member is left", async (world) => {
  const [query] = await follow(world, "mine")
  const { cursor, cursorHandle, cursorCheck } = world.client.state().resume
  world.close(query!)
  await follow(world, "others")
  const expected = { cursor, cursor_handle: cursorHandle, cursor_check: cursorCheck }
  assert.deepEqual(opens(world).at(-1), { ...(opens(world).at(-1) as object), ...expected })
  assert.match(cursorHandle!, /~/, "it is the handle in `joined`, and not that of a page")
})

story("one query too many is refused alone", async (world) => {
  const open = (page: number) => world.client.query("least", { params: { page, padding: "x".repeat(100) } })
  const queries = Array.from({ length: 1001 }, (_, page) => open(page))
  await world.run(200)
  linkOf(world).cut()
  await world.run(400)
  await assert.rejects(queries.pop()!.ready, /at most 1,000/)
  world.write()
  await world.run(200)
  assert.equal(world.client.position, BigInt(world.database.head))
  assert(queries.every(({ status }) => status === "live"))
})

story("a query that is too long for a frame is refused alone", async (world) => {
  await follow(world, "mine")
  const long = world.client.query("least")
  world.engine.refusals.push(413)
  for (let turns = 0; turns < 5; turns++, await world.clock.pass(30)) {
    for (const request of [...world.engine.requests]) request.answer()
  }
  if (world.options.transport === "websocket") {
    linkOf(world).outgoing.push({ type: "closed", code: 1009, reason: "too long" })
    linkOf(world).deliver()
  }
  assert.match(`${long.status} ${long.error}`, /^error.*(413|too long)/)
  await world.agrees()
})

story("an outage is waited out with few attempts, and the rows stay", async (world) => {
  const [query] = await follow(world, "mine", "others")
  const earlier = opens(world).length
  for (let tenths = 0; tenths < 600; tenths++, await world.clock.pass(100)) {
    const link = linkOf(world)
    link?.listen()
    for (const id of link?.members.keys() ?? []) link.endShape(id, 503)
    link?.deliver()
  }
  assert(opens(world).length - earlier < 60)
  assert.equal(query!.status, "behind")
  await world.agrees(10_000)
  assert.equal(world.firstSyncs, 2)
})

story(
  "queries that wait for an outage to end share one budget of retries, and all go on once one has",
  async (world) => {
    for (let least = 0; least < 40; least++) world.open(`mine:${least}:3`)
    const refuseFor = async (seconds: number) => {
      const earlier = world.engine.attempts
      for (let tenths = 0; tenths < 10 * seconds; tenths++, await world.clock.pass(100))
        for (const request of [...world.engine.requests]) request.answer(new Response("", { status: 503 }))
      return world.engine.attempts - earlier
    }
    await refuseFor(10)
    const attempts = await refuseFor(60)
    assert(attempts > 20 && attempts < 40, `${attempts} requests`)
    await world.agrees(5000)
  },
)

story("one query that keeps ending does not stop the others for good", async (world) => {
  const [stuck, other] = await follow(world, "mine", "others")
  world.write()
  for (let tenths = 0; tenths < 80; tenths++, await world.clock.pass(100)) {
    const link = linkOf(world)
    link?.listen()
    for (const [id, { name }] of link?.members ?? []) if (name === "mine") link.endShape(id, 503)
    link?.advance()
    link?.deliver()
  }
  assert.deepEqual([stuck!.status, other!.status], ["loading", "live"])
  await world.agrees(15_000)
})

story(
  "with endless `patience`, such a query keeps its rows and the others wait for it",
  async (world) => {
    const queries = await follow(world, "mine", "others")
    world.write()
    for (let tenths = 0; tenths < 80; tenths++, await world.clock.pass(100)) {
      const link = linkOf(world)
      link?.listen()
      for (const [id, { name }] of link?.members ?? []) if (name === "mine") link.endShape(id, 503)
      link?.advance()
      link?.deliver()
    }
    for (const { status } of queries) assert.equal(status, "behind")
    await world.agrees(15_000)
    assert.equal(world.firstSyncs, 2)
  },
  { patience: Infinity },
)

story("a first sync waits as long as a 429 says, and tells why it is loading", async (world) => {
  const query = world.open("mine")
  await world.clock.pass(0)
  world.engine.requests[0]!.answer(Response.json({ message: "busy" }, { status: 429, headers: { "retry-after": "5" } }))
  await world.run(4900)
  assert.deepEqual([query.status, query.error?.message, world.firstSyncs], ["loading", "429 busy", 1])
  await world.agrees()
  assert.equal(query.error, undefined)
})

story("a request that is never answered is made again", async (world) => {
  let isFirst = true
  const hang = ({ signal }: RequestInit) => new Promise<never>((_, reject) => signal!.addEventListener("abort", reject))
  const fetch = (url: string, init: RequestInit) => {
    const response = isFirst ? hang(init) : world.engine.fetch(url, init)
    isFirst = false
    return response
  }
  world.start({ fetch })
  world.open("mine")
  await world.agrees(15_000)
})

story(
  "a response that no string can hold is a refetch",
  async (world) => {
    world.open("least")
    await world.clock.pass(0)
    world.engine.requests[0]!.answer()
    await world.clock.pass(0)
    const [second, chunk] = [world.engine.requests[0]!, new Uint8Array(2 ** 26).fill(32)]
    second.answer(new Response(new ReadableStream({ pull: (body) => body.enqueue(chunk) }), second.response))
    await world.agrees()
    assert.equal(world.firstSyncs, 2)
  },
  { transport: "websocket" },
)

story(
  "a POST that is refused for its many expired tokens is made again with a fresh one",
  async (world) => {
    await follow(world, "mine")
    world.engine.refusals.push(429)
    linkOf(world).cut()
    await world.agrees()
    assert.equal(world.firstSyncs, 1)
  },
  { transport: "sse" },
)

story(
  "rows stay while every query is refused for a passing reason, and nothing is downloaded again",
  async (world) => {
    const queries = await follow(world, "mine", "numbers")
    for (const query of queries) query.subscribe(({ status }) => assert.notEqual(status, "loading"))
    world.engine.refusals.push(429, 429, 429, 429)
    linkOf(world).cut()
    world.write()
    assert((await refuseFor(world, 30, { status: 429 })) > 0)
    await world.agrees(15_000)
    assert.equal(world.firstSyncs, 2)
  },
  { transport: "sse" },
)

story("all of a client's links have one name, which no other client has", async (world) => {
  await follow(world, "mine")
  linkOf(world).cut()
  await world.agrees()
  await world.client.close()
  world.start()
  await follow(world, "mine")
  const names = opens(world).map(({ client }) => client)
  assert.deepEqual(
    names.map((name) => names.indexOf(name)),
    [0, 0, 2],
  )
})

story(
  "tokens and tickets are renewed for hours with no refetch, and no pause",
  async (world) => {
    const queries = [world.open("mine"), world.open("others", { isProxied: true })]
    await world.agrees()
    for (const query of queries) query.subscribe(({ status }) => assert.equal(status, "live"))
    await world.run(4000_000)
    assert.equal(world.firstSyncs, 2)
    assert(world.engine.log.length < (6 * 4000_000) / (TICKET_LIFETIME / 2))
  },
  { store: undefined },
)

story("a device that has slept resumes with a new token and new tickets", async (world) => {
  world.open("others", { isProxied: true })
  await follow(world, "mine")
  world.clock.now += 86_400_000
  await world.agrees()
  assert.equal(world.firstSyncs, 2)
})

story("a token that is signed anew for each request costs the channel nothing", async (world) => {
  await follow(world, "mine")
  world.open("others")
  const link = linkOf(world)
  await world.run(2000, () => true)
  world.engine.requests[0]!.answer(new Response("", { status: 503 }))
  await world.run(2000, () => true)
  assert.equal(linkOf(world), link)
  assert(world.engine.log.every((it) => typeof it === "string" || it.type !== "token"))
})

const USERS = {
  "another user": ["ada", "ben"],
  "a user whose number is the same double": ["9007199254740992", "9007199254740993"],
}
for (const [name, users] of Object.entries(USERS)) {
  story(`${name} is shown none of the former's changes, with no call of refresh`, async (world) => {
    let [user] = users
    const claims = () => `{"sub":${/^\d/.test(user!) ? user : `"${user}"`},"exp":4e9}`
    const query = world.start({ token: () => `e30.${btoa(claims())}.`, store: undefined }).query("others")
    await world.run()
    const statuses: string[] = []
    query.subscribe(({ status }) => statuses.push(status))
    user = users[1]
    world.write()
    await world.run()
    assert.deepEqual([statuses[0], query.status, world.firstSyncs], ["loading", "live", 2])
  })
}

story(
  "a token with other claims costs a refetch only if they change the query",
  async (world) => {
    let claims = {}
    const query = world.start({ token: () => tokenOf("ada", claims), store: undefined }).query("others")
    await world.run()
    claims = { theme: "dark" }
    await world.run(2000)
    assert.equal(world.firstSyncs, 1)
    claims = { team: "7" }
    await world.run(500, () => true)
    assert.deepEqual([query.status, query.rows], ["loading", []])
  },
  { patience: Infinity },
)

for (const link of ["is cut", "is silent", "works"]) {
  story(
    `with no store, rows outlast their claims only if the engine confirms them, and the link ${link}`,
    async (world) => {
      let theme = "light"
      const query = world.start({ token: () => tokenOf("ada", { theme }), store: undefined }).query("others")
      await world.run()
      if (link === "is cut") for (const it of world.engine.links) it.cut()
      theme = "dark"
      await world.client.refresh()
      await (link === "works" ? world.run(9000) : world.clock.pass(9000))
      assert.deepEqual([query.status, query.rows.length > 0], link === "works" ? ["live", true] : ["loading", false])
      await world.run(9000)
      assert.deepEqual([query.status, world.firstSyncs], ["live", link === "works" ? 1 : 2])
    },
  )
}

story("a slow answer with the former user's token does not replace the present one's", async (world) => {
  const answers: ((token: string) => void)[] = []
  world.start({ token: () => new Promise((answer) => answers.push(answer)) })
  world.open("mine")
  await world.clock.pass(0)
  const refreshed = world.client.refresh()
  for (const [index, user] of [
    [1, "ben"],
    [0, "ada"],
  ] as const)
    answers[index]!(tokenOf(user))
  await refreshed
  await world.clock.pass(0)
  assert.match(world.engine.requests[0]!.response.headers.get("electric-handle")!, /ben/)
})

story("signing out withdraws the rows at once, and signing in brings them back", async (world) => {
  let user: string | undefined = "ada"
  world.start({ token: () => user && tokenOf(user) })
  const [query] = await follow(world, "others")
  user = undefined
  await world.client.refresh()
  await world.client.saved()
  assert.deepEqual([query!.rows, world.store.saved?.rows.size], [[], 0])
  await world.run()
  await assert.rejects(query!.ready, { status: 401 })
  user = "ada"
  await world.agrees(15_000)
})

story("a token function that fails is reported, and only delays", async (world) => {
  let [isOffline, reports] = [false, 0]
  const token = async () => (isOffline ? assert.fail("offline") : tokenOf("ada"))
  world.start({ token, onError: () => reports++ })
  const [query] = await follow(world, "mine")
  isOffline = true
  linkOf(world).cut()
  world.open("others")
  await world.run(5000)
  assert(query!.status === "behind" && reports > 0)
  isOffline = false
  await world.agrees(10_000)
})

story("a slow token arrives although it has been asked for again", async (world) => {
  world.start({ token: () => new Promise((answer) => setTimeout(() => answer(tokenOf("ada")), 7000)) })
  world.open("mine")
  for (const name of ["others", "least"]) {
    await world.run(5500)
    world.open(name)
  }
  assert(world.firstSyncs > 0, "each call has made the one before it void")
  await world.agrees(120_000)
})

story("a query says why it is loading if the channel cannot be opened", async (world) => {
  const query = world.open("mine")
  for (let tenths = 0; tenths < 20; tenths++, await world.clock.pass(100)) {
    for (const request of [...world.engine.requests]) request.answer()
    linkOf(world)?.cut()
  }
  assert.match(`${query.status} ${query.error}`, /^loading.*could not open/)
  await world.agrees(10_000)
})

/** A proxy that knows its user by a cookie, so that no token tells the client of another. */
function startWithCookie(world: World) {
  const session = { user: "ada" }
  const fetch = (url: string, init: RequestInit) =>
    world.engine.fetch(url, { ...init, headers: { authorization: `Bearer ${tokenOf(session.user)}` } })
  const client = world.start({ fetch, token: undefined, store: undefined })
  const [query, owners] = [client.query({ url: `${PROXY}/mine` }), new Set<unknown>()]
  world.database.commit(({ a }) => {
    a.rows.clear()
    for (const [id, owner] of ["ada", "ben"].entries()) a.rows.set(`${id}`, { id: `${id}`, owner, n: "0", note: null })
  })
  /** Returns whose rows the query shows from the moment that it has none of the former user's. */
  async function changeUser() {
    session.user = "ben"
    void client.refresh()
    await world.clock.pass(0)
    query.subscribe(({ rows }) => rows.map(({ owner }) => owners.add(owner)))
    await world.run(3000)
    return [...owners]
  }
  return { query, changeUser }
}

for (const stage of ["being fetched", "joining"]) {
  story(`a proxy's rows that are ${stage} when its user changes are never shown`, async (world) => {
    const { changeUser } = startWithCookie(world)
    await world.clock.pass(0)
    if (stage === "joining") world.engine.requests[0]!.answer()
    await world.clock.pass(0)
    assert.deepEqual(await changeUser(), ["ben"])
  })
}

story("a ticket that is on its way when the proxy's user changes is not taken for the new user's", async (world) => {
  const { query, changeUser } = startWithCookie(world)
  await world.run()
  await world.run(TICKET_LIFETIME / 2 + 1000, () => true)
  assert.equal(world.engine.requests.length, 1)
  await changeUser()
  assert.deepEqual(query.rows[0]?.owner, "ben")
})

for (const kind of ["checkpoint", "request"]) {
  story(`a query that was denied tries again with a token that came for a ${kind}`, async (world) => {
    let token = tokenOf("ada")
    world.start({ token: () => (kind === "request" ? Promise.resolve(token) : token) })
    await follow(world, "mine")
    const denied = world.open("others")
    await world.clock.pass(0)
    world.engine.requests[0]!.answer(new Response("", { status: 403, headers: MARK }))
    await world.run()
    assert.equal(denied.status, "error")
    token = tokenOf("ada", { role: "admin" })
    if (kind === "request") world.open("least")
    await world.agrees()
  })
}

story("denied queries are retried seldom, although each token has other claims", async (world) => {
  let nonce = 0
  const fetch = async () => new Response("", { status: 403, headers: MARK })
  world.start({ fetch, token: () => tokenOf("ada", { nonce: nonce++ }) })
  for (const name of ["mine", "others"]) {
    world.open(name)
    await world.run(30_000)
  }
  assert(nonce < 20, `${nonce} tokens`)
})

story("a query is behind while its node can send only heartbeats", async (world) => {
  const [query] = await follow(world, "mine")
  const link = linkOf(world)
  link.outgoing.push({ type: "heartbeat" })
  link.deliver()
  await world.clock.pass(0)
  assert.equal(query!.status, "behind")
  await world.agrees()
})

story("a response that hangs is given up, although the runtime ignores the abort", async (world) => {
  world.open("mine")
  await world.clock.pass(0)
  const [first] = world.engine.requests
  first!.answer(new Response(new ReadableStream(), first!.response))
  await world.agrees(15_000)
})

story("a request that fails says why", async (world) => {
  const failure = new TypeError("fetch failed", { cause: new Error("Headers Overflow Error") })
  world.start({ fetch: () => Promise.reject(failure) })
  const query = world.open("mine")
  await world.clock.pass(0)
  assert.match(query.error!.message, /fetch failed.*Headers Overflow/)
})

story(
  "a WebSocket need not have the constants of its states",
  async (world) => {
    function WebSocket(url: string) {
      const socket = new world.engine.WebSocket(url) as { readyState: number }
      queueMicrotask(() => (socket.readyState = 1))
      return Object.assign(socket, { OPEN: undefined })
    }
    world.start({ WebSocket: WebSocket as never })
    await follow(world, "mine")
    await follow(world, "others")
  },
  { transport: "websocket" },
)

story("a member whose offset is refused is refetched, as after a restore that undid gigabytes", async (world) => {
  const [query] = await follow(world, "mine")
  const link = linkOf(world)
  const [id] = link.members.keys()
  link.members.clear()
  link.outgoing.push({ type: "ended", id: id!, status: 400, headers: {}, body: { errors: { offset: ["too far"] } } })
  query!.subscribe(({ status }) => assert.notEqual(status, "error"))
  await world.agrees()
})

story(
  "a transaction that no string can hold arrives whole",
  async (world) => {
    await world.client.close()
    const { fetch } = world.engine
    const client = world.create({ url: ENGINE, fetch, transport: "sse", token: tokenOf("ada") })
    const query = client.query("mine")
    await world.run()
    const [link, sizes, before] = [linkOf(world), [] as number[], query.rows.length]
    query.subscribe(({ rows }) => sizes.push(rows.length - before))
    const [[id], note] = [link.members.keys(), JSON.stringify("\x01".repeat(1_000_000))]
    for (let row = 0; row < 100; row++) {
      const message = `{"key":"${row}","value":{"note":${note}},"headers":{"relation":["public","a"]}}`
      link.write(`{"type":"changes","id":${id},"messages":[${message}]}`)
      await world.clock.pass(0)
    }
    await world.run(100)
    await client.close()
    assert.deepEqual(sizes, [100])
  },
  { transport: "sse" },
)

/** Starts a client whose responses from the proxy pass through `alter`. */
function startBehind(world: World, alter: (response: Response) => Response | Promise<Response>) {
  const fetch: typeof world.engine.fetch = async (url, init) => {
    const response = await world.engine.fetch(url, init)
    return String(url).startsWith(PROXY) ? alter(response) : response
  }
  world.start({ fetch })
}

for (const header of ["electric-handle", "electric-offset", "electric-schema", "sharedview-ticket"]) {
  story(`a query whose proxy drops ${header} says so, and holds up no other`, async (world) => {
    startBehind(world, (response) => {
      response.headers.delete(header)
      return response
    })
    const query = world.client.query({ url: `${PROXY}/others` })
    await follow(world, "mine")
    assert.deepEqual([query.status, query.rows], ["error", []])
    assert.match(query.error!.message, /A proxy must pass on the engine's headers/)
    await world.agrees()
  })
}

const DAMAGE = {
  "that a proxy ends early": async (response: Response) => (await response.text()).slice(0, -1),
  // It stands in for half a gigabyte.
  "that no string can hold": async () =>
    new ReadableStream({ start: (stream) => stream.error(new RangeError("Invalid string length")) }),
}
for (const [name, damage] of Object.entries(DAMAGE)) {
  story(`a later page ${name} loses no row`, async (world) => {
    world.database.commit(({ a }) => {
      for (let id = 0; id < 8; id++) a.rows.set(`${id}`, { id: `${id}`, owner: "ada", n: "0", note: null })
    })
    let pages = 0
    startBehind(world, async (response) => (++pages === 2 ? new Response(await damage(response), response) : response))
    world.open("mine", { isProxied: true })
    await world.agrees(3000)
    assert.deepEqual([pages > 2, world.firstSyncs], [true, name.includes("string") ? 2 : 1])
  })
}

story("a token of the same user with other claims costs no refetch", async (world) => {
  const claims = { sub: "ada", exp: 4e9, theme: "light" }
  const client = world.start({ token: () => `e30.${btoa(JSON.stringify(claims))}.` })
  await follow(world, "mine")
  claims.theme = "dark"
  void client.refresh()
  await world.agrees()
  assert.equal(world.firstSyncs, 1)
})

story("a query is refused if the engine has ignored its grouping or its relations", async (world) => {
  const asked = [{ groupBy: ["owner"] }, { select: { n: "count(*)" } }, { include: { notes: true } }]
  const queries = asked.map((options) => world.client.query("mine", options))
  await world.run()
  for (const { status, error } of queries) assert.match(`${status} ${error}`, /^error.*too old/)
})

story("a node that cannot read the cursor causes a refetch without it", async (world) => {
  await follow(world, "mine")
  if (world.options.transport === "sse") world.engine.refusals.push(400)
  linkOf(world).cut()
  await world.clock.pass(500)
  linkOf(world)?.write(JSON.stringify({ type: "closed", code: 1002, reason: "malformed" }))
  await world.agrees()
  assert.deepEqual([world.firstSyncs, "cursor" in (opens(world).at(-1) as object)], [2, false])
})

story(
  "a gateway that refuses POSTs does not end a query whose WebSocket failed once",
  async (world) => {
    world.start({ transport: undefined })
    world.open("mine")
    world.engine.refusals.push(403)
    while (!linkOf(world)) {
      world.engine.requests[0]?.answer()
      await world.clock.pass(1)
    }
    linkOf(world).cut()
    await world.agrees(2000)
    assert.deepEqual(world.engine.refusals, [])
  },
  { transport: "websocket" },
)

story(
  "a POST that is catching up is not dropped for a new query",
  async (world) => {
    await follow(world, "mine")
    world.write()
    linkOf(world).cut()
    await world.clock.pass(200)
    const link = linkOf(world)
    link.listen()
    link.advance((cursor) => cursor)
    link.deliver()
    world.open("others")
    for (let turns = 0; turns < 20; turns++, await world.clock.pass(50)) world.engine.requests[0]?.answer()
    assert.equal(linkOf(world), link)
    await world.agrees()
  },
  { transport: "sse" },
)

story("a query that the others have gone on without catches up, and downloads nothing again", async (world) => {
  const [stuck] = await follow(world, "numbers", "others")
  for (let tenths = 0; stuck!.status !== "loading"; tenths++, await world.clock.pass(100)) {
    assert(tenths < 200)
    world.write()
    const link = linkOf(world)
    link?.listen()
    for (const [id, { name }] of link?.members ?? []) if (name === "numbers") link.endShape(id, 503)
    link?.advance()
    link?.deliver()
  }
  await world.agrees(15_000)
  assert.equal(world.firstSyncs, 2)
})

/** Refuses every request for so many seconds, and returns how many there were. */
async function refuseFor(world: World, seconds: number, init: ResponseInit, each = () => {}): Promise<number> {
  let count = 0
  for (let halves = 0; halves < 2 * seconds; halves++, await world.clock.pass(500)) {
    count += world.engine.requests.length
    for (const request of [...world.engine.requests]) request.answer(Response.json({ message: "no" }, init))
    each()
  }
  return count
}

const UNPLANNED = { status: 400, headers: { "retry-after": "1" } }
const WRONG_SECRET = { status: 401, headers: { "retry-after": "0" } }

for (const init of [UNPLANNED, WRONG_SECRET, { status: 404 }]) {
  story(
    `a query that gets a ${init.status} keeps its error, asks seldom, and is live when that ends`,
    async (world) => {
      world.start({ token: tokenOf("ada") })
      const query = world.open("mine", { isProxied: init.status === 401 })
      await refuseFor(world, 2, init)
      const { snapshot } = query
      assert.equal(`${snapshot.status} ${snapshot.error?.message}`, `error ${init.status} no`)
      const isUnchanged = () => assert.equal(query.snapshot, snapshot)
      const count = await refuseFor(world, 1800, init, isUnchanged)
      assert(count + (await refuseFor(world, 200, { status: 503 }, isUnchanged)) < 70, `${count} requests`)
      await world.agrees(70_000)
    },
  )
}

story("a query that a migration has ended comes back with its shape", async (world) => {
  const query = world.open("mine")
  await world.agrees()
  for (const link of world.engine.links) {
    for (const id of link.members.keys()) link.endShape(id, 400)
    link.deliver()
  }
  await refuseFor(world, 5, UNPLANNED)
  assert.equal(query.status, "error")
  await world.agrees(10_000)
})

/** What a browser's `fetch` makes of a sign-in page or a maintenance page. */
const DIVERSIONS: Record<string, (init: RequestInit) => Response> = {
  "a page": () => new Response("<!doctype html>"),
  "a redirect to its own origin": () =>
    Object.defineProperty(new Response("<!doctype html>"), "redirected", { value: true }),
  "a redirect to another origin": ({ redirect }) => {
    if (redirect !== "manual") throw new TypeError("Failed to fetch")
    return Object.defineProperty(Response.error(), "type", { value: "opaqueredirect" })
  },
}

/** The proxy knows its user by a cookie. It diverts Ada's live query for a while, and then takes it for this user's. */
async function divertUntil(world: World, next: string, redirect: (init: RequestInit) => Response) {
  let cookie: string | undefined = "ada"
  const fetch = async (url: string, init: RequestInit) => {
    if (!url.startsWith(PROXY)) return world.engine.fetch(url, init)
    if (!cookie) return redirect(init)
    return world.engine.fetch(url, { ...init, headers: { authorization: `Bearer ${tokenOf(cookie)}` } })
  }
  world.start({ fetch })
  const query = world.open("mine", { isProxied: true })
  await world.agrees()
  cookie = undefined
  await world.run(TICKET_LIFETIME)
  assert.deepEqual([query.status, query.rows], ["error", []])
  cookie = next
  await world.run(120_000)
  return query
}

for (const [kind, redirect] of Object.entries(DIVERSIONS)) {
  story(`a query whose proxy has answered with ${kind} does not get the next user's rows`, async (world) => {
    const query = await divertUntil(world, "ben", redirect)
    assert.deepEqual([query.status, query.rows], ["error", []])
    await assert.rejects(query.ready, { status: 401 })
    const { firstSyncs } = world
    await world.run(120_000)
    assert.equal(world.firstSyncs, firstSyncs)
  })

  story(`a query whose proxy has answered with ${kind} comes back for the same user`, async (world) => {
    await divertUntil(world, "ada", redirect)
    await world.agrees()
  })
}

story("a proxy that redirects is asked again after a failure of the network", async (world) => {
  let failures = 3
  // Outside a browser, a redirect that is not followed has its status.
  const fetch = async (url: string, init: RequestInit) => {
    if (init.redirect === "manual") return Response.redirect(PROXY, 307)
    if (url.startsWith(PROXY) && failures-- > 0) throw new TypeError("fetch failed")
    return world.engine.fetch(url, init)
  }
  world.start({ fetch })
  const query = world.open("mine", { isProxied: true })
  await world.run(10_000)
  assert.equal(query.status, "live")
})

story("a first sync goes on although a token expires before each of its pages", async (world) => {
  let requests = 0
  const fetch = async (url: string, init: RequestInit) =>
    url.includes("offset=") && requests++ % 2 === 0 ? new Response("", { status: 401 }) : world.engine.fetch(url, init)
  world.database.commit(({ a }) => {
    for (const id of "12345") a.rows.set(id, { id, owner: "ada", n: "1", note: null })
  })
  world.start({ fetch })
  const query = world.open("mine")
  await world.run(30_000)
  assert.equal(query.status, "live")
  assert(requests >= 4, "it had only one page")
})

story("a query keeps its rows while its proxy cannot get a ticket, and is live once it can", async (world) => {
  const query = world.open("mine", { isProxied: true })
  await world.agrees()
  await Promise.all([world.client.refresh(), refuseFor(world, 4, WRONG_SECRET)])
  await refuseFor(world, 90, WRONG_SECRET, () => assert.match(query.status, /live|behind/))
  await world.agrees(10_000)
  assert.equal(world.firstSyncs, 1)
})

for (const isProxied of [false, true]) {
  story(`a token that has expired costs ${isProxied ? "a proxy's query" : "a named shape"} no row`, async (world) => {
    let token = tokenOf("ada", { exp: Date.now() / 1000 + 10 })
    world.start({ token: () => token })
    const query = world.open("mine", { isProxied })
    await world.agrees()
    query.subscribe(({ status }) => assert.match(status, /live|behind/))
    world.client.pause()
    await world.clock.pass(2 * TICKET_LIFETIME)
    world.client.resume()
    await world.run(3000)
    assert.deepEqual([query.status, query.error], ["behind", undefined])
    token = tokenOf("ada")
    await world.agrees(5000)
    assert.equal(world.firstSyncs, 1)
  })
}

story("a token that keeps being refused is told and tried seldom, and the rows stay", async (world) => {
  const [query] = await follow(world, "mine", "others")
  const { size } = world.store.saved!.rows
  world.engine.hasOtherKey = true
  linkOf(world).cut()
  await world.run(20_000)
  const { attempts } = world.engine
  for (let rounds = 0; rounds < 10; rounds++) await world.run(10_000)
  assert(world.engine.attempts - attempts <= 20, `${world.engine.attempts - attempts} attempts in 100 s`)
  assert.match(`${query!.status} ${query!.error} ${world.store.saved!.rows.size}`, RegExp(`^behind .*401.* ${size}$`))
  world.engine.hasOtherKey = false
  await world.client.refresh()
  await world.agrees(3000)
  assert.equal(world.firstSyncs, 2)
})

story("a query that fails on its rows, which may be costly to read, is asked for only once", async (world) => {
  world.open("mine")
  assert.equal(await refuseFor(world, 200, { status: 400, headers: MARK }), 1)
})

story("a query whose proxy refuses its user is not given to the next one who has the cookie", async (world) => {
  world.open("mine", { isProxied: true })
  assert.equal(await refuseFor(world, 200, { status: 403 }), 1)
})

for (const status of [401, 403]) {
  story(`a live query whose proxy denies a ticket with a ${status} is not asked for again either`, async (world) => {
    const query = world.open("mine", { isProxied: true })
    await world.agrees()
    await Promise.all([world.client.refresh(), world.clock.pass(0).then(() => refuseFor(world, 1, { status }))])
    assert.equal(query.status, "error")
    assert.equal(await refuseFor(world, 200, { status }), 0)
  })
}

story("a named shape outlasts a maintenance page that meets its first sync", async (world) => {
  let isDown = true
  const fetch = async (url: string, init: RequestInit) =>
    isDown ? new Response("<!doctype html>") : world.engine.fetch(url, init)
  world.start({ fetch })
  const query = world.open("mine")
  await world.run()
  assert.equal(query.status, "error")
  isDown = false
  await world.agrees(60_000)
})

story("a query that an engine was too old for is tried again", async (world) => {
  const query = world.client.query("mine", { groupBy: ["owner"] })
  await world.run()
  assert.match(`${query.error}`, /too old/)
  await world.run(600_000)
  assert(world.firstSyncs > 1, "the client has asked only once")
})
