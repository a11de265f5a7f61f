// Uses the demo in Chromium, as a person would, and compares each board with Postgres: `make demo-test`.
// $CHROMIUM names the browser, and $SCREENSHOT a file for a picture.

import assert from "node:assert/strict"
import { setTimeout as sleep } from "node:timers/promises"
import pg from "pg"
import { chromium } from "playwright-core"

const { DATABASE_URL, PORT, STATUS_URL, STATUS_PASSWORD, CHROMIUM = "/usr/bin/chromium", SCREENSHOT } = process.env
const database = new pg.Client(DATABASE_URL)
await database.connect()
const browser = await chromium.launch({ executablePath: CHROMIUM })
const httpCredentials = { username: "demo", password: STATUS_PASSWORD }
const page = await browser.newPage({ viewport: { width: 1280, height: 720 }, httpCredentials })
const [errors, firstSyncs] = [[], []]
page.on("pageerror", (error) => errors.push(error))
page.on("request", (request) => request.url().includes("offset=-1") && firstSyncs.push(request.url()))

const shown = (user) =>
  page.$$eval(`#${user} .stage`, (stages) =>
    stages.flatMap((stage, index) => [...stage.querySelectorAll(".card")].map((card) => `${index} ${card.dataset.id} ${card.textContent}`)),
  )

async function stored(user) {
  const { rows } = await database.query(
    `SELECT concat(stage, ' ', cards.id, ' ', title, project_id, votes) AS card FROM cards
     JOIN projects ON projects.id = project_id JOIN members USING (team_id) WHERE user_id = $1 ORDER BY stage, cards.id`,
    [user],
  )
  return rows.map((row) => row.card)
}

// Writes keep coming, so a board is right if it is ever seen to equal the database.
async function agrees(user) {
  for (let tries = 0; tries < 200; tries++, await sleep(50)) {
    if (`${await shown(user)}` === `${await stored(user)}`) return
  }
  assert.deepEqual(await shown(user), await stored(user))
}

async function hears(user, news) {
  console.log(`${user}: ${await page.locator(`#${user} .news`, { hasText: news }).textContent()}`)
  await agrees(user)
}

await page.goto(`http://127.0.0.1:${PORT}`)
await hears("Ada", "First sync: 8 cards")
await hears("Ben", "First sync: 8 cards")

await page.click("#Ada .teams [data-team=Design]")
await hears("Ada", "Left Design")
await page.click("#Ada .teams [data-team=Design]")
await hears("Ada", "Joined Design")

await page.click("#Ben .network")
const frozen = await shown("Ben")
await page.locator("#Ada .card[data-team=Platform]").first().click()
await sleep(1200)
assert.deepEqual(await shown("Ben"), frozen)
assert.notDeepEqual(await stored("Ben"), frozen)
await page.click("#Ada .teams [data-team=Growth]")
await hears("Ada", "Joined Growth")
await page.click("#Ben .network")
await hears("Ben", /Back online: .* missed, [1-9]/)
if (SCREENSHOT) await sleep(350).then(() => page.screenshot({ path: SCREENSHOT }))
assert.equal(firstSyncs.length, 4, "two users sync two shapes, once")

await page.goto(STATUS_URL)
await page.locator("figure", { hasText: "Subscriptions" }).locator("output", { hasText: "4" }).waitFor()
assert.deepEqual(errors, [])
await Promise.all([browser.close(), database.end()])
console.log("The demo works.")
