// Uses the demo in Chromium, as a person would, while the nodes of a cluster are killed: `make demo-test`. The nodes are
// killed for as long as the file $FAULTS exists, and $SCREENSHOT names a file for a picture.

import assert from "node:assert/strict"
import { existsSync, writeFileSync } from "node:fs"
import { setTimeout as sleep } from "node:timers/promises"
import pg from "pg"
import { chromium, type Page } from "playwright-core"
import { type State, startJudge, watch } from "./judge"
import { checkMishaps } from "./mishaps"
import { card, enter, loaded, says } from "./page"

const { DATABASE_URL, PORT, SERVE_URLS = "", STATUS_PASSWORD = "", CHROMIUM, FAULTS = "", SCREENSHOT } = process.env
const database = new pg.Client(DATABASE_URL)
await database.connect()
const browser = await chromium.launch({ executablePath: CHROMIUM })
await checkMishaps(browser, `http://127.0.0.1:${PORT}`, database)
const judge = await startJudge(database)
const errors: Error[] = []

async function signIn(name: string) {
  const page = await browser.newPage({ viewport: { width: 1360, height: 720 } })
  const user = { name, page, states: [] as State[], sockets: 0, firstSyncs: 0 }
  const isFirstSync = (text: string) => /shapes\/members\b.*offset(=|":")-1/.test(text)
  page.setDefaultTimeout(60_000)
  page.on("pageerror", (error) => errors.push(error))
  page.on("console", (message) => message.type() === "info" && user.states.push(JSON.parse(message.text())))
  page.on("response", (response) => response.ok() && isFirstSync(response.url()) && user.firstSyncs++)
  page.on("websocket", (socket) => {
    user.sockets++
    socket.on("framesent", ({ payload }) => isFirstSync(`${payload}`) && user.firstSyncs++)
  })
  // tsx wraps each named function in a call of `__name`.
  await page.addInitScript(`window.__name = (it) => it; (${watch})()`)
  await page.goto(`http://127.0.0.1:${PORT}/?user=${name}`)
  await loaded(page)
  return user
}

/** Colleagues keep moving the cards, so a real pointer could pick up another. */
async function drag(page: Page, text: string, from: string, to: string) {
  const dataTransfer = await page.evaluateHandle("new DataTransfer()")
  await card(page, from, text).first().dispatchEvent("dragstart", { dataTransfer })
  await page.locator(`#${to} h2`).dispatchEvent("drop", { dataTransfer })
}

/** Scrolls the backlog by a screen in each frame, and returns the rank of every task that it had at the top on the way. */
const scroll = (page: Page, direction: number, screens: number) =>
  page.locator("#backlog ol").evaluate(async (list, { direction, screens }) => {
    const tops: number[] = []
    for (const end = Date.now() + 60_000; tops.length < screens; await new Promise(requestAnimationFrame)) {
      const top = Number([...list.querySelectorAll("li")].find((it) => it.offsetTop >= list.scrollTop)?.dataset.rank)
      if (top !== tops.at(-1)) tops.push(top)
      if (list.children.length > 120 || Date.now() > end) throw new Error("the list has kept its old rows, or is stuck")
      // A colleague's new task pushes the last one out of the first window, which would rightly move a list that is at its end.
      const isAtEnd = list.dataset.from === "Infinity" && list.scrollHeight - list.scrollTop < 2.5 * list.clientHeight
      if (!isAtEnd) list.scrollTop += direction * list.clientHeight
    }
    return tops
  }, { direction, screens })

/** Scrolls up faster than earlier tasks can load. */
const keepsItsPlaceAtTheTop = (page: Page) =>
  page.locator("#backlog ol").evaluate(async (list) => {
    let first: HTMLElement | null = null
    while (!first?.previousElementSibling) {
      first = list.querySelector("li")
      list.scrollTop = 0
      await new Promise(requestAnimationFrame)
    }
    return Math.abs(first.offsetTop - list.scrollTop) < list.clientHeight
  })

const users = [await signIn("ada"), await signIn("ben")] as const
const [{ page: ada }, { page: ben }] = users

for (const [direction, screens] of [[1, 45], [-1, 20]] as const) {
  const tops = await scroll(ada, direction, screens)
  assert.deepEqual(tops, tops.toSorted((a, b) => direction * (b - a)), "the list jumped back")
  if (direction > 0) assert(await keepsItsPlaceAtTheTop(ada), "the list skipped the tasks that it had just loaded")
}
// A colleague may push the last card out of the window at any moment, so it is found and scrolled to in one step.
await ada.locator("#done ol").evaluate((list) => list.lastElementChild?.scrollIntoView({ block: "nearest" }))
await card(ada, "done", "").nth(99).waitFor({ state: "attached" })

// Ada works on a new task while she is offline, and reloads. Ben has joined her team, and gets it all when she is back.
await ben.click("nav [data-team=Design]")
await enter(ada, "Add a task", "Draw the logo")
await card(ben, "todo", "Draw the logo").waitFor()
await card(ada, "todo", "Draw the logo").locator("a").dispatchEvent("click")
await ada.locator("aside[data-status=live]").waitFor()
await says(ada, "live")
await ada.getByLabel("Go offline").check()
await says(ada, "behind")
const doing = async () => Number((await ada.locator("#doing data").innerText()).replaceAll(",", ""))
const before = await doing()
await drag(ada, "Draw the logo", "todo", "doing")
await enter(ada, "Title", "Redraw the logo")
await ada.locator("aside").getByLabel("Assignee").selectOption("dev")
await ada.locator("aside .urgent").click()
await enter(ada, "Add a comment", "Sketched on the train.")
await sleep(1000)
for (const isReloaded of [false, true]) {
  if (isReloaded) await ada.reload()
  await says(ada, "behind, 5 to send")
  assert.match(`${await card(ada, "doing", "Redraw the logo").textContent()}`, /urgentD$/)
  assert.deepEqual([await doing(), await ada.locator("blockquote").textContent()], [before + 1, "ASketched on the train."])
}
if (SCREENSHOT) await ada.screenshot({ path: SCREENSHOT })
await ada.getByLabel("Go offline").uncheck()
await card(ben, "doing", "Redraw the logo").filter({ hasText: /urgentD$/ }).waitFor()
await says(ada, "live")

// She loses access while she is offline, so her next write is undone.
await ada.getByLabel("Go offline").check()
await drag(ada, "Redraw the logo", "doing", "done")
await database.query("DELETE FROM members WHERE (user_id, team_id) = ('ada', 'Design')")
await ada.getByLabel("Go offline").uncheck()
await ada.getByText(/^Undone: moving task \w+ to done. You are not in that task's team.$/).click()
await ada.getByText("This task is not in one of your teams.").waitFor()

await enter(ben, "Search", "the LOGO")
await ben.waitForFunction("Array.from(document.querySelectorAll('data, li b'), (it) => it.textContent).join() === '0,0,1,Redraw the logo,0'")
// A card that he moves during the search is in its new column at once, also while he is offline.
await loaded(ben)
await ben.getByLabel("Go offline").check()
await says(ben, "behind")
await drag(ben, "Redraw the logo", "doing", "done")
await ben.waitForFunction("Array.from(document.querySelectorAll('data, li b'), (it) => it.textContent).join() === '0,0,0,1,Redraw the logo'")
await ben.getByLabel("Go offline").uncheck()
await says(ben, "live")
await enter(ben, "Search", "")
await ben.locator("nav select").selectOption("cleo")
await loaded(ben)

const status = await browser.newPage({ httpCredentials: { username: "demo", password: STATUS_PASSWORD } })
let queries = 0
for (const url of SERVE_URLS.split(",")) {
  await status.goto(`${url}/status`)
  const output = status.locator("figure", { hasText: "Subscriptions" }).locator("output", { hasText: /queries \d/ })
  queries += Number((await output.textContent())?.match(/queries (\d+)/)?.[1])
}
assert(queries >= 16, `the status pages show ${queries} queries`)
await status.close()

// Both keep working, and stay in the team that they share, while every node is killed in turn.
const socketsBefore = users[0].sockets + users[1].sockets
writeFileSync(FAULTS, "")
for (let round = 0; existsSync(FAULTS); round++) {
  const page = round % 2 ? ben : ada
  await page.click(`nav [data-team=${["Design", "Mobile", "Growth"][round % 3]}]`)
  await drag(page, "", "todo", "doing")
  await page.locator("#backlog ol").evaluate((list, screens) => list.scrollBy(0, screens * list.clientHeight), round % 4 < 2 ? 3 : -3)
  await says(page, "live")
}
await database.query("INSERT INTO tasks VALUES ('last', 'Platform', 'The last task', 'todo', 'cleo', 1e15)")
for (const { name, page, states, firstSyncs } of users) {
  await card(page, "todo", "The last task").waitFor()
  await judge(name, [...states])
  assert.equal(firstSyncs, 1, `${name}'s teams were downloaded again`)
}
assert(users[0].sockets + users[1].sockets >= socketsBefore + 2, "no kill reached the clients")
assert.deepEqual(errors, [])
await Promise.all([browser.close(), database.end()])
console.log("The demo works.")
