// Uses the demo in Chromium, as a person would, while the nodes of a cluster are killed, and compares every state of each
// board with Postgres: `make demo-test`. The nodes are killed for as long as the file $FAULTS exists, and $SCREENSHOT names
// a file for a picture.

import assert from "node:assert/strict"
import { existsSync, writeFileSync } from "node:fs"
import { setTimeout as sleep } from "node:timers/promises"
import pg from "pg"
import { chromium } from "playwright-core"

const { DATABASE_URL, PORT, SERVE_URLS, STATUS_PASSWORD, CHROMIUM, FAULTS, SCREENSHOT } = process.env
const database = new pg.Client(DATABASE_URL)
await database.connect()

// Writers take turns, so the ids of their transactions are in the order of their commits. Each notes how to undo itself.
await database.query(`
  CREATE TABLE undo (step serial, version xid8 DEFAULT pg_current_xact_id(), name text, key jsonb, old jsonb);
  CREATE FUNCTION take_turn() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
  CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
    DECLARE it jsonb := coalesce(to_jsonb(NEW), to_jsonb(OLD));
    BEGIN INSERT INTO undo (name, key, old) VALUES (TG_TABLE_NAME, coalesce(it -> 'id', it), to_jsonb(OLD)); RETURN NULL; END $$`)
const TABLES = { members: "to_jsonb(t)", cards: "to_jsonb(id)", tasks: "to_jsonb(id)" }
for (const table of Object.keys(TABLES)) {
  await database.query(`CREATE TRIGGER take_turn BEFORE INSERT OR UPDATE OR DELETE ON ${table} EXECUTE FUNCTION take_turn();
    CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON ${table} FOR EACH ROW EXECUTE FUNCTION note()`)
}

const browser = await chromium.launch({ executablePath: CHROMIUM })
const httpCredentials = { username: "demo", password: STATUS_PASSWORD }
const page = await browser.newPage({ viewport: { width: 1280, height: 930 }, httpCredentials })
const [errors, firstSyncs, liveRequests, sockets] = [[], [], [], []]
page.setDefaultTimeout(60_000)
page.on("websocket", (socket) => sockets.push(socket))
page.on("pageerror", (error) => errors.push(error))
page.on("request", (request) => {
  if (request.method() !== "GET") return
  if (/my_\w+\?.*offset=-1/.test(request.url())) firstSyncs.push(request.url())
  if (request.url().includes("live=true")) liveRequests.push(request.url())
})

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

const shownTasks = (user) =>
  page.$$eval(`#${user} .task`, (tasks) => tasks.map((task) => task.textContent.replaceAll(",", "")))

/** The stretch of the backlog that begins where the page's does, or else at the newest task. */
async function storedTasks(user, tasks, isAtTop) {
  const { rows } = await database.query(
    `SELECT concat(id, title, project_id, votes) AS task FROM tasks
     WHERE id <= $2 AND project_id IN (SELECT id FROM projects JOIN members USING (team_id) WHERE user_id = $1)
     ORDER BY id DESC LIMIT $3`,
    [user, isAtTop ? 2 ** 31 - 1 : parseInt(tasks[0] ?? 0, 10), Math.max(tasks.length, 60)],
  )
  return rows.map((row) => row.task)
}

// Writes keep coming, so a board is right if it is ever seen to equal the database.
async function agrees(user, { isAtTop = true } = {}) {
  for (const end = Date.now() + 30_000; ; await sleep(50)) {
    const [cards, tasks] = [await shown(user), await shownTasks(user)]
    const expected = [await stored(user), await storedTasks(user, tasks, isAtTop)]
    if (`${[cards, tasks]}` === `${expected}` || Date.now() > end) return assert.deepEqual([cards, tasks], expected)
  }
}

/** Scrolls the backlog by a screen in each frame, and returns the id of every task that it had at the top on the way. */
const scroll = (user, direction, frames) =>
  page.$eval(
    `#${user} .backlog ol`,
    async (list, { direction, frames }) => {
      const tops = []
      while (tops.length < frames) {
        const top = [...list.children].find((task) => task.offsetTop + task.offsetHeight > list.scrollTop).dataset.id
        if (Number(top) !== tops.at(-1)) tops.push(Number(top))
        if (list.children.length > 120) throw new Error("the list has kept its old rows")
        list.scrollTop += direction * list.clientHeight
        await new Promise(requestAnimationFrame)
      }
      return tops
    },
    { direction, frames },
  )

async function scrolls(user, direction) {
  const tops = await scroll(user, direction, 100)
  assert.deepEqual(tops, tops.toSorted((a, b) => direction * (b - a)), "the list jumped back")
  await agrees(user, { isAtTop: false })
  console.log(`${user}: scrolled from task ${tops[0]} to ${tops.at(-1)}`)
}

async function hears(user, news, place) {
  console.log(`${user}: ${await page.locator(`#${user} .news`, { hasText: news }).textContent()}`)
  await agrees(user, place)
}

/** What a board would have shown after the transaction `version`. No window reaches 5,000 tasks from where it begins. */
async function storedAt(version, user, from) {
  const past = Object.entries(TABLES).map(([table, key]) => `${table} AS (
    SELECT * FROM public.${table} t WHERE ${key} NOT IN (SELECT key FROM later WHERE name = '${table}')
      ${table === "tasks" ? "AND id BETWEEN least($3, (SELECT max(id) FROM public.tasks)) - 5000 AND $3::int8 + 5000" : ""}
    UNION ALL SELECT it.* FROM later, jsonb_populate_record(NULL::public.${table}, old) it WHERE name = '${table}' AND old IS NOT NULL)`)
  const { rows } = await database.query(
    `WITH later AS (SELECT DISTINCT ON (name, key) * FROM undo WHERE version > $1 ORDER BY name, key, step), ${past},
       mine AS (SELECT id FROM projects JOIN members USING (team_id) WHERE user_id = $2),
       windows AS ((SELECT * FROM tasks WHERE id > $3::int AND project_id IN (TABLE mine) ORDER BY id LIMIT 60)
         UNION ALL (SELECT * FROM tasks WHERE id <= $3 AND project_id IN (TABLE mine) ORDER BY id DESC LIMIT 60))
     SELECT ARRAY(SELECT team_id FROM members WHERE user_id = $2 ORDER BY 1) AS teams,
       ARRAY(SELECT concat(stage, ' ', id, ' ', title, project_id, votes) FROM cards WHERE project_id IN (TABLE mine) ORDER BY stage, id) AS cards,
       ARRAY(SELECT concat(id, title, project_id, votes) FROM windows ORDER BY id DESC) AS tasks`,
    [version, user, from],
  )
  return rows[0]
}

/** Each state that a board has had must be Postgres's after one transaction, and no earlier one than the state before it. */
async function judge() {
  const states = await page.evaluate("states")
  const { rows } = await database.query("SELECT DISTINCT version FROM undo ORDER BY version")
  const versions = ["0", ...rows.map((row) => row.version)]
  for (const [user, history] of Object.entries(states)) {
    let at = 0
    for (const { from = 0, ...parts } of history.map((text) => JSON.parse(text))) {
      const equals = (stored) => Object.entries(parts).every(([name, part]) => `${part}` === `${stored[name]}`)
      while (!equals(await storedAt(versions[at], user, from))) {
        assert(++at < versions.length, `${user} saw what Postgres never had: ${JSON.stringify(parts)}`)
      }
    }
    assert(history.length > 20)
    console.log(`${user}: all ${history.length} states were exact, over ${at} of ${versions.length} commits`)
  }
}

// It sees every state that a frame could show. A part that says that it is loading is left out.
await page.addInitScript(() => {
  window.states = {}
  new MutationObserver(() => {
    for (const board of document.querySelectorAll(".board")) {
      const [teams, stages, backlog] = [".teams", ".stages", ".backlog ol"].map((it) => board.querySelector(`${it}[aria-busy=false]`))
      const all = (part, selector) => [...part.querySelectorAll(selector)]
      const state = JSON.stringify({
        teams: teams ? all(teams, "[aria-pressed=true]").map((it) => it.dataset.team).sort() : undefined,
        cards: stages ? all(stages, ".stage").flatMap((stage, index) => all(stage, ".card").map((it) => `${index} ${it.dataset.id} ${it.textContent}`)) : undefined,
        tasks: backlog ? all(backlog, ".task").map((it) => it.textContent.replaceAll(",", "")) : undefined,
        from: backlog?.dataset.from,
      })
      states[board.id] ??= []
      if (state !== states[board.id].at(-1)) states[board.id].push(state)
    }
  }).observe(document, { subtree: true, childList: true, attributes: true, characterData: true })
})

await page.goto(`http://127.0.0.1:${PORT}`)
await hears("Ada", "First sync: 8 cards")
await hears("Ben", "First sync: 8 cards")

await page.click("#Ada .teams [data-team=Design]")
await hears("Ada", "Left Design")
await page.click("#Ada .teams [data-team=Design]")
await hears("Ada", "Joined Design")

await scrolls("Ada", 1)
await page.locator("#Ada .backlog input").fill("412345")
await page.locator("#Ada .task", { hasText: "412,3" }).first().waitFor()
await scrolls("Ada", -1)
const task = page.locator(`#Ada .task[data-id="${(await scroll("Ada", 0, 1))[0]}"]`)
const votes = Number(await task.locator(".votes").textContent())
await task.dispatchEvent("click")
await task.locator(".votes", { hasText: `${votes + 1}` }).waitFor()

await page.click("#Ben .network")
await page.locator("#Ben .state", { hasText: "behind" }).waitFor()
const frozen = await shown("Ben")
await page.locator("#Ada .card[data-team=Platform]").first().click()
await sleep(1200)
assert.deepEqual(await shown("Ben"), frozen)
assert.notDeepEqual(await stored("Ben"), frozen)
await page.click("#Ada .teams [data-team=Growth]")
await hears("Ada", "Joined Growth", { isAtTop: false })
await page.click("#Ben .network")
await hears("Ben", /Back online: .* missed, [1-9]/)
if (SCREENSHOT) await sleep(350).then(() => page.screenshot({ path: SCREENSHOT }))

// Two users follow four shapes each, and the engine keeps the windows that were scrolled past for a while.
const status = await browser.newPage({ httpCredentials })
let queries = 0
for (const url of SERVE_URLS.split(",")) {
  await status.goto(`${url}/status`)
  const output = status.locator("figure", { hasText: "Subscriptions" }).locator("output", { hasText: /queries \d/ })
  queries += Number((await output.textContent()).match(/queries (\d+)/)[1])
}
assert(queries >= 8, `the status pages show ${queries} queries`)
await status.close()

// Both keep working, and stay in the team that they share, while every node is killed in turn.
const socketsBefore = sockets.length
writeFileSync(FAULTS, "")
for (let round = 0; existsSync(FAULTS); round++) {
  const [user, team] = [["Ada", "Ben"][round % 2], ["Design", "Mobile", "Growth"][round % 3]]
  await page.click(`#${user} .teams [data-team=${team}]`)
  await page.locator(`#${user} .card`).first().dispatchEvent("click")
  await scroll(user, round % 4 < 2 ? 1 : -1, 3)
  await sleep(150)
}
for (const user of ["Ada", "Ben"]) await agrees(user, { isAtTop: false })
assert(sockets.length >= socketsBefore + 2, "no kill reached the clients")
await judge()

assert.equal(firstSyncs.length, 4, `two users sync their cards and their teams, once: ${firstSyncs.join("\n")}`)
assert.deepEqual(liveRequests, [], "a shape was followed without the channel")
assert.deepEqual(errors, [])
await Promise.all([browser.close(), database.end()])
console.log("The demo works.")
