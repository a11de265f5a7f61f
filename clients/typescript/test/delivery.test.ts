// Several tabs and users write at random, while tabs, the store, the API and Postgres fail. SEED and SEEDS choose other runs.

import assert from "node:assert/strict"
import { test } from "node:test"
import { scriptWith } from "./model/browser.js"
import type { Patch } from "./model/bundle.js"
import {
  type Delivery,
  deliver,
  direct,
  offline,
  type Page,
  type Route,
  type Session,
  tokenFor,
} from "./model/delivery.js"
import type { World } from "./model/world.js"

const [FIRST, COUNT] = [Number(process.env.SEED ?? 0), Number(process.env.SEEDS ?? 24)]
// In 127, 174, 425 and 860, a tab's first token is another user's. In 211 and 720, the store fails half way through an erasure.
const seeds = [...Array.from({ length: COUNT }, (_, index) => FIRST + index), 127, 174, 211, 425, 720, 860]
const SESSIONS: Session[] = [{ sub: "ada" }, { sub: "ada", company: "acme" }, { sub: "ben" }]

/** Returns a function that says which calls of the store fail from then on. A write may fail after it has been done. */
function breakable({ browser: { records } }: Delivery, { random }: World): (calls: string[]) => void {
  let failing: string[] = []
  const risk = async (call: string) => {
    if (failing.includes(call) && random(4)) throw new Error("the disk has failed")
  }
  const [read, owners, write] = [records.read.bind(records), records.owners.bind(records), records.write.bind(records)]
  records.read = (owner) => risk("read").then(() => read(owner))
  records.owners = () => risk("owners").then(owners)
  records.write = (...given) =>
    risk("write")
      .then(() => write(...given))
      .finally(() => risk("commit"))
  return (calls) => {
    failing = calls
  }
}

/** Why writes have been held, in any run. */
const reasons = new Set<string>()

/**
 * Returns how many saved writes were applied. A phone also polls, keeps closed queries, and is paused. If faults may last,
 * writes are held, and the app releases or cancels them.
 */
async function writeAtRandom(
  delivery: Delivery,
  world: World,
  { isPhone = false, lasts = false } = {},
): Promise<number> {
  const [{ random, clock }, { pages, browser }] = [world, delivery]
  const any = <Item>(items: Iterable<Item>): Item | undefined => [...items][random([...items].length || 1)]
  const breakStore = breakable(delivery, world)
  // Either each tab has its own token, or it knows only its `user`, and fetches a token with the cookie that all share.
  const hasCookie = random(2) === 0
  browser.losesNewsOfWrites = random(2) === 0
  let [cookie, hasNetwork] = [SESSIONS[0]!, true]
  function open() {
    const [{ sub }, token] = [cookie, async () => (hasNetwork ? tokenFor(cookie) : offline())]
    const options = hasCookie ? { user: () => sub, token } : {}
    const page = delivery.open(cookie, isPhone && random(2) ? { ...options, transport: "poll" } : options)
    if (isPhone) page.tab.script.createCache(page.tab.client)
    return page
  }
  const sessions = SESSIONS.filter(({ company }) => !hasCookie || !company)
  const inPage = (action: (page: Page) => unknown) => () => {
    const page = any([...pages].filter(({ tab }) => !tab.isFrozen))
    return page && void action(page)
  }
  const routes: Route[] = [
    ...[direct, direct, direct, offline],
    (apply) => apply().then(offline),
    (apply) => offline().finally(() => setTimeout(apply, random(3000))),
    async () => new Response("Forbidden", { status: [403, 404, 502][random(3)] }),
  ]
  const firewall: Route = async (apply, { args }) => (args ? new Response("", { status: 403 }) : apply())
  // No client can survive a false 200 for a commit that a failover then undoes, so a run has one or the other.
  const hasFallback = lasts && random(2) === 0
  const fallback: Route = async () => new Response("<!doctype html>", { status: hasFallback ? 200 : 502 })
  const resolveHolds = (page: Page) => page.resolveHolds(() => random(2) === 0)
  const flaky: Route = (...given) => any(routes)!(...given)
  const write = inPage((page) => page.write(random(8) === 0))
  const actions = [
    ...[write, write, write, write, write],
    ...[40, 100, 200, 400, 1500].map((time) => () => world.run(time)),
    () => clock.pass(random(500)),
    ...[0, 1].map(() => () => pages.size < 3 && open()),
    () => random(2) && any(pages)?.crash(),
    inPage(({ tab }) => Object.assign(tab, { isFrozen: random(3) === 0 })),
    () => any(pages)?.tab.wake(),
    inPage((page) => page.pending.length > 0 && random(2) && page.cancel(any(page.pending)!)),
    inPage((page) => random(5) || page.erase()),
    inPage((page) => {
      if (random(2)) cookie = any(sessions)!
      if (!hasCookie) page.become(random(6) ? { ...cookie, role: random(2) } : {})
    }),
    () => {
      delivery.route = any([direct, flaky, flaky, offline])!
      hasNetwork = delivery.route !== offline
    },
    () => breakStore(random(2) ? [] : ["read", "owners", "write", "commit"].filter(() => random(2))),
    () => (random(3) || hasFallback ? delivery.promoteStandby() : delivery.cutOffStandby()),
  ]
  const glance = ({ tab: { client } }: Page) => {
    const query = client.query("least", { local: true })
    setTimeout(() => query.close(), random(1000))
  }
  const controls = (["pause", "resume", "resume", "reconnect"] as const).map((it) =>
    inPage(({ tab }) => tab.client[it]()),
  )
  if (isPhone) actions.push(...controls, inPage(glance))
  if (lasts) {
    delivery.isEarlier = random(3) === 0
    actions.push(
      ...[6000, 12_000].map((time) => () => world.run(time)),
      () => void Object.assign(delivery, { failure: random(3) ? undefined : "permission denied" }),
      () => void Object.assign(delivery, { route: any([firewall, fallback, direct, direct])! }),
      inPage(resolveHolds),
    )
  }
  open()
  for (let steps = 0; steps < 200; steps++) {
    await any(actions)!()
    for (const { writes } of pages) for (const { reason } of writes.held) reasons.add(reason)
  }

  if (lasts && random(3) === 0) {
    // The user comes back months later.
    for (const page of pages) page.crash()
    clock.now += 91 * 86_400_000
  }
  ;[delivery.route, delivery.failure, hasNetwork] = [direct, undefined, true]
  delivery.promoteStandby()
  breakStore([])
  for (const { tab } of pages) tab.wake()
  await world.run(5000)
  // A write holds up the later ones until its organization returns, so each may have to return several times.
  for (let visits = 0; delivery.stored.length > 0 && visits < 60; visits++) {
    for (const page of pages) page.crash()
    cookie = sessions[visits % sessions.length]!
    const page = open()
    await world.run(5000)
    if (page.writes.held.length === 0) continue
    for (const { reason } of page.writes.held) reasons.add(reason)
    resolveHolds(page)
    await world.run(5000)
  }
  delivery.judge()
  assert.deepEqual(delivery.stored, [], "some writes are stuck")
  return delivery.marks.filter((mark) => delivery.made.get(mark)!.isSaved).length
}

test("each saved write is applied once, in order and as its author, unless it is refused, cancelled or erased", async (t) => {
  const script = await scriptWith()
  let applied = 0
  for (const seed of seeds) {
    const failed = (cause: unknown) => Promise.reject(new Error(`seed ${seed} failed`, { cause }))
    applied += await deliver(seed, script, writeAtRandom).catch(failed)
  }
  t.diagnostic(`${applied} saved writes were applied`)
  assert(applied > 8 * COUNT)
})

test("so it is on a phone", async () => {
  const script = await scriptWith()
  for (const seed of seeds.slice(0, COUNT / 3)) {
    const failed = (cause: unknown) => Promise.reject(new Error(`seed ${seed} failed`, { cause }))
    await deliver(seed, script, (delivery, world) => writeAtRandom(delivery, world, { isPhone: true })).catch(failed)
  }
})

const underLastingFaults = (delivery: Delivery, world: World) => writeAtRandom(delivery, world, { lasts: true })

test("so it is while faults last, and writes are held", async () => {
  const script = await scriptWith()
  reasons.clear()
  // In these, a tab that has given up its store knows only some of the saved writes.
  for (const seed of [...seeds.slice(0, COUNT), 89, 184, 301]) {
    const failed = (cause: unknown) => Promise.reject(new Error(`seed ${seed} failed`, { cause }))
    await deliver(seed, script, underLastingFaults).catch(failed)
  }
  for (const reason of ["failing", "overtaken", "organization", "old"])
    assert(reasons.has(reason), `none was ${reason}`)
})

/** Each fault, and what the judge must say of it. */
const MUTANTS: Record<string, [RegExp, Patch]> = {
  "a write is saved as nothing": [/was lost/, ["stored.ts", "new Map([[HEAD, text]])", "new Map()"]],
  "a row alone ends a write": [/was lost/, ["pending.ts", "this.#sender.isAcknowledged(entry)", "true"]],
  "signing out erases unlisted writes": [
    /was lost/,
    ["outbox.ts", "ids.has(idOf(entry)) || isAmong", "erased || isAmong"],
  ],
  "a gateway's 403 refuses a write": [
    /was lost/,
    ["sender.ts", "if (response.ok) return", 'if (response.ok) return; if (isWrite && status === 403) return "403"'],
  ],
  "nobody's write is saved": [/was lost/, ["pending.ts", "() => present.isNobody", "() => false"]],
  "a repeat has a new number": [
    /twice/,
    [
      "sender.ts",
      "{ writer, number, after, user,",
      "{ writer, number: number + (entry.sent = (entry.sent ?? -1) + 1), after, user,",
    ],
  ],
  "writes go while the store is unread": [/overtook/, ["sender.ts", "this.outbox.isGivenUp ?", "true ?"]],
  "the store is read only once": [
    /overtook/,
    ["outbox.ts", "await stored.read(owners)", "await (this.once ??= stored.read(owners).catch(() => {}))"],
  ],
  "any token carries a write": [/another user/, ["pending.ts", "present.isForeign(entry) ||", ""]],
  "claims are not compared": [
    /another organization/,
    ["organizations.ts", "this.#declared.some(({ name }) => isNamed(path, name))", "false"],
  ],
  "a cancellation is not saved": [/was cancelled/, ["outbox.ts", "if (entry.time < Infinity)", "if (false)"]],
}

for (const [name, [verdict, patch]] of Object.entries(MUTANTS)) {
  test(`the judge notices if ${name}`, async (t) => {
    const script = await scriptWith([patch])
    for (let seed = 0; seed < 200; seed++) {
      const failure = await deliver(seed, script, writeAtRandom).catch((error: Error) => error)
      if (typeof failure === "number") continue
      assert(failure instanceof assert.AssertionError, failure)
      if (verdict.test(failure.message)) return t.diagnostic(`seed ${seed}: ${failure.message.split("\n")[0]}`)
    }
    assert.fail("no seed has noticed")
  })
}
