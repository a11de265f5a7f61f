// Tabs of two users in Chromium, which share IndexedDB, while tabs close, crash and freeze, the network drops and nodes
// are killed. Every state that a tab renders is judged, and so is the store, which another tab keeps reading.

import assert from "node:assert/strict"
import { after, test } from "node:test"
import { setTimeout as sleep } from "node:timers/promises"
import { chromium } from "playwright-core"
import { seeded } from "../helpers.js"
import { isPage } from "./frames.js"
import { Network } from "./network.js"
import { serve } from "./site.js"
import { Oracle, setting, source, token, until } from "./support.js"
import type { Seen, TabsPage } from "./tabs-page.js"

declare const app: TabsPage

const random = seeded(Number(process.env.SEED ?? 1))
const queriesOf = (user: string) => {
  const cards = `FROM cards WHERE board IN (SELECT id FROM boards WHERE owner = '${user}')`
  return {
    [`${user} boards`]: `SELECT * FROM boards WHERE owner = '${user}'`,
    [`${user} cards`]: `SELECT * ${cards}`,
    [`${user} nested`]: `SELECT id, array_to_string(ARRAY(SELECT title FROM cards WHERE board = b.id order by id), ',')
      AS titles FROM boards b WHERE owner = '${user}'`,
    [`${user} titles`]: `SELECT id, title ${cards}`,
    [`${user} first_cards`]: `SELECT * ${cards} ORDER BY title COLLATE "C" DESC NULLS LAST, board, id LIMIT 7`,
  }
}
const NAMES = ["boards", "cards", "titles", "first_cards"]
const oracle = new Oracle({ ...queriesOf("ada"), ...queriesOf("ben") })
await source.query(`
  CREATE TABLE boards (id int PRIMARY KEY, owner text NOT NULL);
  CREATE TABLE cards (id int PRIMARY KEY, board int NOT NULL, title text)`)
await oracle.commit(`
  INSERT INTO boards SELECT id, (ARRAY['ada', 'ben'])[id % 2 + 1] FROM generate_series(0, 5) id;
  INSERT INTO cards SELECT id, id % 6, 'é' || id FROM generate_series(0, 59) id`)

function write() {
  const card = () => `INSERT INTO cards VALUES (${random(70)}, ${random(6)}, 'é${random(1000)}')
    ON CONFLICT (id) DO UPDATE SET ${random(3) ? "title = excluded.title" : "board = excluded.board"};`
  const move = `UPDATE boards SET owner = '${random(2) ? "ada" : "ben"}' WHERE id = ${random(6)}`
  return oracle.commit(card() + card() + (random(4) ? `DELETE FROM cards WHERE id = ${random(70)}` : move))
}

const network = new Network()
const url = await network.to(setting.url)
const site = await serve("tabs-page.ts")
const browser = await chromium.launch({ executablePath: setting.browser })
after(() => browser.close())
const context = await browser.newContext()
const reader = await context.newPage()
await reader.goto(site)
const [errors, tabs] = [[] as Error[], new Set<Tab>()]
let [firstSyncs, lastNumber] = [0, 0]
type Tab = Awaited<ReturnType<typeof newTab>>

function note(who: string, user: string, { position, results }: Seen) {
  oracle.note(
    who,
    BigInt(position),
    Array.from(results, ([name, rows]) => [`${user} ${name}`, rows]),
  )
}

async function newTab(user: string, names: string[]) {
  const page = await context.newPage()
  const [who, sockets] = [`tab ${++lastNumber}`, new Set<unknown>()]
  page.on("pageerror", (error) => errors.push(error))
  page.on("console", (message) => message.type() === "info" && note(who, user, JSON.parse(message.text())))
  page.on("websocket", (socket) => sockets.add(socket.on("close", () => sockets.delete(socket))))
  page.on("request", (request) => request.method() === "POST" && sockets.add(request))
  page.on("requestfailed", (request) => sockets.delete(request))
  page.on("requestfinished", (request) => sockets.delete(request))
  page.on("response", (response) => response.ok() && response.url().includes("offset=-1") && firstSyncs++)
  page.on("websocket", (socket) => socket.on("framereceived", ({ payload }) => isPage(payload) && firstSyncs++))
  await page.goto(`${site}/?${new URLSearchParams({ url, token: token(user), names: names.join() })}`)
  return { user, names, page, sockets, session: await context.newCDPSession(page) }
}

async function open(user: string, names = NAMES): Promise<Tab> {
  const tab = await newTab(user, names)
  tabs.add(tab)
  return tab
}

async function close(...given: Tab[]) {
  for (const tab of given) if (tabs.delete(tab)) await tab.page.close()
}

async function catchUp(awake: Iterable<Tab> = tabs) {
  await write()
  for (const { user, names, page } of awake) {
    await until(`a tab of ${user}'s catches up`, async () => {
      const { results } = await page.evaluate(() => app.look())
      const isLive = (await page.locator(".live").count()) === names.length
      return isLive && results.length > 0 && results.every(([name, rows]) => oracle.isLatest(`${user} ${name}`, rows))
    })
  }
}

async function readStore() {
  const states = await reader.evaluate(() => app.stored())
  // A deposed leader may write an earlier state, so each is judged apart.
  for (const state of states) note(`store ${++lastNumber}`, state.user, state)
  return states.map(({ user }) => user)
}

const tabsOf = (user: string) => [...tabs].filter((tab) => tab.user === user)

async function leader(): Promise<Tab> {
  const connected = () => tabsOf("ada").filter(({ sockets }) => sockets.size > 0)
  await until("just one of ada's tabs is connected", () => connected().length === 1)
  return connected()[0] ?? leader()
}

/** Closes every tab, and expects a new one to show all of ada's rows with no network. */
async function reopenOffline() {
  await tabsOf("ada")
    .at(-1)!
    .page.evaluate(() => app.client.saved())
  await close(...tabs)
  await write()
  await network.offline(async () => {
    const { page } = await open("ada")
    await until("the saved rows are shown", async () => (await page.locator(".behind").count()) === NAMES.length)
  })
  await catchUp()
}

test("tabs go on through every fault, and download nothing twice", async () => {
  await Promise.all([open("ada"), open("ben")])
  await catchUp()
  await Promise.all([open("ada"), open("ada", ["titles"])])
  await catchUp()
  const downloads = firstSyncs
  const replace = async (tab: Tab) => Promise.all([close(tab), open(tab.user, tab.names)])
  const crash = async (tab: Tab) => {
    await Promise.all([tab.page.waitForEvent("crash"), void tab.session.send("Page.crash").catch(() => {})])
    await replace(tab)
  }
  // Chromium ignores a request to freeze a page that it takes for visible, so its debugger stops the script.
  const freeze = async (tab: Tab, writing: Promise<unknown>) => {
    const paused = new Promise((resolve) => tab.session.once("Debugger.paused", resolve))
    await tab.session.send("Debugger.enable")
    await Promise.all([tab.session.send("Debugger.pause"), paused, writing])
    await catchUp([...tabs].filter((other) => other !== tab))
    await tab.session.send("Debugger.resume")
  }
  const victims = [setting.serves[0]!, setting.stores[0]!, setting.serves[1]!]
  const faults: ((leader: Tab, writing: Promise<unknown>) => unknown)[] = [
    replace,
    crash,
    freeze,
    (leader, writing) => freeze(tabsOf("ada").find((tab) => tab !== leader)!, writing),
    (leader) => network.offline(() => replace(leader)),
    () => process.kill(victims.pop()!.pid, "SIGKILL"),
  ]
  let isReading = true
  const reading = (async () => {
    for (; isReading; await sleep(50)) await readStore()
  })()
  try {
    for (const fault of [...faults, ...faults, ...faults]) {
      const target = await leader()
      const writing = (async () => {
        for (let left = 15; left > 0; left--) await Promise.all([write(), sleep(25)])
      })()
      await Promise.all([writing, sleep(random(200)).then(() => fault(target, writing))])
      await catchUp()
    }
  } finally {
    isReading = false
  }
  await reading
  await reopenOffline()
  assert.equal(firstSyncs, downloads)
})

test("a store that is evicted or full is filled again", async () => {
  const { session, page } = tabsOf("ada")[0]!
  await session.send("Storage.clearDataForOrigin", { origin: site, storageTypes: "indexeddb" })
  await catchUp()
  // Chromium remembers that there was room for half a minute, so a real quota would be slow to take effect.
  await page.evaluate(`window.put = IDBObjectStore.prototype.put
    IDBObjectStore.prototype.put = () => { throw new DOMException("the disk is full", "QuotaExceededError") }; 0`)
  await catchUp()
  await assert.rejects(
    page.evaluate(() => app.client.saved()),
    /disk is full/,
  )
  assert.deepEqual(await readStore(), [])
  await page.evaluate("IDBObjectStore.prototype.put = put; 0")
  await reopenOffline()
})

test("signing out in one tab erases the store", async () => {
  const { page } = await open("ada")
  await catchUp()
  assert.deepEqual(await readStore(), ["ada"])
  await page.evaluate(() => app.signOut())
  assert.deepEqual((await page.evaluate(() => app.look())).results, [])
  await catchUp(tabsOf("ada").slice(0, 1))
  await until("the store is empty", async () => (await readStore()).length === 0)
})

test("a tab that follows has related rows, and leads with them without a download", async () => {
  await close(...tabs)
  const first = await open("ada", ["boards"])
  await catchUp()
  await open("ada", ["nested"])
  await catchUp()
  const downloads = firstSyncs
  for (let round = 0; round < 10; round++) {
    if (round === 5) await close(first)
    await catchUp()
  }
  assert.equal(firstSyncs, downloads)
})

test("every state that was rendered or saved is Postgres's at its position", (t) => {
  const counts = [...oracle.judge()]
  const sum = (kind: string) => counts.reduce((sum, [who, count]) => sum + (who.startsWith(kind) ? count : 0), 0)
  t.diagnostic(`${sum("tab")} rendered and ${sum("store")} saved states were judged`)
  assert(sum("tab") > 100 && sum("store") > 20)
  assert.deepEqual(errors, [])
})
