// Tabs in Chromium write through an API that loses requests and answers, while tabs close and crash, the network drops and
// nodes are killed. Every state that a tab renders must be Postgres's at its position, plus the writes that this lacks.

import assert from "node:assert/strict"
import { once } from "node:events"
import { createServer } from "node:http"
import type { AddressInfo } from "node:net"
import { json } from "node:stream/consumers"
import { after, test } from "node:test"
import { setTimeout as sleep } from "node:timers/promises"
import { chromium, type Page } from "playwright-core"
import { applyWrite, type Handler, Refusal, type SentWrite } from "../../src/server.js"
import { seeded } from "../helpers.js"
import { WRITERS } from "./api.js"
import { Network } from "./network.js"
import { serve } from "./site.js"
import { setting, source, textOf, token, until } from "./support.js"
import type { Mark, Rendered, WritesPage } from "./writes-page.js"

declare const app: WritesPage

const random = seeded(Number(process.env.SEED ?? 1))
const isBad = (mark: number) => mark % 7 === 0
await source.query(`${WRITERS};
  CREATE TABLE boards (id int PRIMARY KEY, owner text);
  CREATE TABLE cards (id int PRIMARY KEY, board int, title text);
  INSERT INTO boards VALUES (0, 'ada'), (1, 'ada')`)

/** Postgres's cards after each transaction, which commits between `from` and `to`, and how many writes it had decided. */
const history: { from: bigint; to: bigint; cards: Record<string, string>[]; decided: number }[] = []
const decided: number[] = []
let turn: Promise<unknown> = Promise.resolve()

function commit(work: () => Promise<unknown>) {
  const position = async () => BigInt((await source.query("SELECT pg_current_wal_insert_lsn() - '0/0' n")).rows[0].n)
  turn = turn.then(async () => {
    const from = await position()
    await work()
    const to = await position()
    history.push({
      from,
      to,
      cards: (await source.query("TABLE cards ORDER BY id DESC")).rows,
      decided: decided.length,
    })
  })
  return turn
}
await commit(() => source.query("INSERT INTO cards SELECT id, id % 2, '' FROM generate_series(0, 9) id"))

const mark: Handler = async (database, { id, board, mark }: Mark) => {
  decided.push(mark)
  await database.query("UPDATE cards SET board = $2, title = title || ' ' || $3 WHERE id = $1", [id, board, mark])
  if (isBad(mark)) throw new Refusal("no")
}
const server = createServer(async (request, response) => {
  response.setHeader("access-control-allow-origin", "*").setHeader("access-control-max-age", 600)
  response.setHeader("access-control-allow-headers", "authorization, content-type")
  if (request.method !== "POST") return void response.end()
  const [write, luck] = [(await json(request).catch(() => {})) as SentWrite | undefined, random(10)]
  if (write && luck > 0) await commit(() => applyWrite(source, "ada", write, { mark }))
  if (luck < 2) response.destroy()
  else response.end()
})
await once(server.listen(0, "127.0.0.1").unref(), "listening")

const network = new Network()
const [url, api] = [
  await network.to(setting.url),
  await network.to(`http://127.0.0.1:${(server.address() as AddressInfo).port}`),
]
const address = `${await serve("writes-page.ts")}/?${new URLSearchParams({ url, api, token: token("ada") })}`
const browser = await chromium.launch({ executablePath: setting.browser })
after(() => browser.close())
const context = await browser.newContext()
const [tabs, errors, refusals, saved] = [[] as Page[], [] as Error[], new Set<number>(), [] as number[]]
/** Each has the writes that it must include or have pending: those that were saved before its tab opened, or that it has had. */
const states: (Rendered & { known: number[] })[] = []

async function open() {
  const [page, known] = [await context.newPage(), new Set(saved)]
  page.on("pageerror", (error) => errors.push(error))
  page.on("console", (message) => {
    if (message.type() === "debug") refusals.add(Number(message.text()))
    if (message.type() !== "info") return
    const rendered: Rendered = JSON.parse(message.text())
    for (const { mark } of rendered.pending) known.add(mark)
    if (rendered.results.cards) states.push({ ...rendered, known: [...known] })
  })
  await page.goto(address)
  await page.evaluate(() => app.ready)
  tabs.push(page)
}

/** Each write is saved, and has reached every tab, before the next is made. So they have one order. */
async function write(count: number) {
  for (; count > 0; count--) {
    const args = { id: random(10), board: random(2), mark: saved.length + 1 }
    const page = tabs[random(tabs.length)]!
    const hasLast = (last: number) => app.writes.pending.some(({ args }) => (args as Mark).mark === last)
    await until(
      "the tab has heard",
      async () => args.mark === 1 || decided.includes(saved.length) || page.evaluate(hasLast, saved.length),
    )
    await page.evaluate((args) => app.writes.run("mark", args).saved, args)
    saved.push(args.mark)
    if (random(2)) await commit(() => source.query(`UPDATE cards SET title = title || '.' WHERE id = ${random(10)}`))
    await sleep(random(20))
  }
}

async function settle() {
  for (const page of tabs) await until("nothing is pending", () => page.evaluate(() => app.writes.pending.length === 0))
}

test("every write is applied once and in order, through every fault", async () => {
  for (const _ of [1, 2]) await open()
  async function crash(page: Page) {
    const session = await context.newCDPSession(page)
    await Promise.all([page.waitForEvent("crash"), void session.send("Page.crash").catch(() => {})])
    await page.close()
  }
  for (const victim of [setting.serves[0], setting.stores[0], setting.serves[1]]) {
    await write(6)
    await crash(tabs.shift()!).then(open)
    await write(3)
    if (victim) process.kill(victim.pid, "SIGKILL")
    await write(6)
    await network.offline(async () => {
      await write(4)
      await tabs[0]!.evaluate(() => app.client.saved())
      for (const page of tabs.splice(0)) await page.close()
      for (const _ of [1, 2]) await open()
      await write(4)
    })
    await settle()
  }
  assert.deepEqual(decided, saved)
  const marks = history.at(-1)!.cards.flatMap(({ title }) => Array.from(title!.match(/\d+/g) ?? [], Number))
  assert.deepEqual(
    marks.sort((a, b) => a - b),
    saved.filter((mark) => !isBad(mark)),
  )
  assert.deepEqual([refusals, errors], [new Set(saved.filter(isBad)), []])
  // A tab goes on sending a write whose answer was lost, and that must not reach the pool after it has ended.
  server.close().closeAllConnections()
  await turn
})

test("every state that was rendered is Postgres's at its position, plus the pending writes", (t) => {
  for (const { position, pending, results, known } of states) {
    const at = BigInt(position)
    const possible = history.filter(({ from }, index) => from <= at && at < (history[index + 1]?.to ?? Infinity))
    const fits = (state: (typeof history)[number]) => {
      const included = decided.slice(0, state.decided)
      const cards = structuredClone(state.cards)
      for (const { id, board, mark } of pending) {
        const card = cards.find((it) => it.id === `${id}`)!
        Object.assign(card, { board: `${board}`, title: `${card.title} ${mark}` })
      }
      const titles = cards.map(({ id, title }) => ({ id, title }))
      const expected: Rendered["results"] = { cards, titles, first: cards.filter(({ board }) => board === "0") }
      const isRight = (name: string) =>
        textOf(results[name]!, name === "first") === textOf(expected[name]!, name === "first")
      const isOnce = (mark: number) => included.includes(mark) !== pending.some((it) => it.mark === mark)
      return known.every(isOnce) && Object.keys(results).every(isRight)
    }
    assert(possible.some(fits), `${JSON.stringify({ position, pending, results })} is not Postgres's`)
  }
  const guessed = states.filter(({ pending }) => pending.length > 0).length
  t.diagnostic(`${states.length} states were judged, of which ${guessed} had pending writes`)
  assert(guessed > 75)
})
