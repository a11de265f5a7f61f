// Measures what counts and `now()` cost a node, for the members of one large team. journal/aggregates.md has the method.
//
//   tsx test/live/costs.ts SHAREDVIEW_BINARY URL_OF_AN_EMPTY_DATABASE PORT PROJECTS counts|time

import assert from "node:assert/strict"
import { spawn } from "node:child_process"
import { once } from "node:events"
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs"
import { tmpdir } from "node:os"
import { setTimeout as sleep } from "node:timers/promises"
import pg from "pg"
import WebSocket from "ws"
import type { Message } from "../../src/protocol.js"

const [binary, databaseUrl, port, projects, part] = process.argv.slice(2) as [string, string, string, string, string]
const [TASKS, USERS] = [5 * Number(projects), 2000]
const source = new pg.Pool({ connectionString: databaseUrl, max: 1 })
await source.query(`
  CREATE TABLE members AS SELECT n AS id, n / 2 AS person, n % 2 * (1 + n / 10) AS team, timestamptz 'infinity' AS ends
    FROM generate_series(0, ${2 * USERS}) n;
  CREATE TABLE grants AS SELECT 0 AS team, n AS project FROM generate_series(1, ${projects}) n
    UNION SELECT team, ${projects} - 50 + (team * 7 + n * 11) % 150 FROM generate_series(1, ${USERS / 5}) team, generate_series(1, 12) n;
  CREATE TABLE tasks AS SELECT n AS id, (1 + random() ^ 2 * (${projects} + 99))::int AS project, (random() ^ 2 * 5)::int AS status,
    now() + interval '1 day' * (1 + random()) AS due, md5(n::text) AS title FROM generate_series(1, ${TASKS}) n;
  ALTER TABLE members ADD PRIMARY KEY (id); ALTER TABLE grants ADD PRIMARY KEY (team, project); ALTER TABLE tasks ADD PRIMARY KEY (id);
  CREATE INDEX ON members (person); CREATE INDEX ON tasks (project); CREATE INDEX ON tasks (due); ANALYZE`)

const folder = mkdtempSync(`${tmpdir()}/costs`)
const flags = `--insecure --listen 127.0.0.1:${port} --data-dir ${folder} --resume-grace 2s --linger 1s`
const node = spawn(binary, ["serve", "--database-url", databaseUrl, ...flags.split(" ")], { stdio: "ignore" })
process.on("SIGTERM", () => process.exit(1))
process.on("exit", () => {
  node.kill("SIGKILL")
  rmSync(folder, { recursive: true, maxRetries: 9 })
})
const get = (path: string) => fetch(`http://127.0.0.1:${port}${path}`)
async function until(isSo: () => unknown) {
  while (!(await isSo())) await sleep(5)
}
await until(() =>
  get("/v1/health").then(
    ({ status }) => status === 200,
    () => false,
  ),
)

function cpuMs(): number {
  const of = (task: string) => Number.parseInt(readFileSync(`/proc/${node.pid}/task/${task}/schedstat`, "utf8"), 10)
  return readdirSync(`/proc/${node.pid}/task`).reduce((sum, task) => sum + of(task), 0) / 1e6
}

async function measure(what: string, times: number, work: () => Promise<unknown>) {
  const reads = async () =>
    Number(/^sharedview_source_groups_read_total (\d+)/m.exec(await (await get("/metrics")).text())?.[1] ?? 0)
  const [readBefore, before, began] = [await reads(), cpuMs(), performance.now()]
  await work()
  const [cpu, wall] = [cpuMs() - before, performance.now() - began].map((ms) => (ms / times).toPrecision(3))
  console.log(
    `${what}: ${cpu} ms of CPU in ${wall} ms, and ${((await reads()) - readBefore) / times} groups from Postgres`,
  )
}

const visible = (user: number, rest = "") =>
  `project IN (SELECT project FROM grants WHERE team IN (SELECT team FROM members WHERE person = ${user} ${rest}))`
const COUNT = { group_by: "status", select: "count(*) AS n" }

/** One query on a channel of its own. */
class Follower {
  readonly counts = [0, 0, 0, 0, 0, 0]
  bytes = 0
  changedAt = 0
  #position = 0n
  #place = { handle: "", offset: "" }
  #socket?: WebSocket
  readonly #url: string

  constructor(
    readonly where: string,
    rest: Record<string, string> = COUNT,
  ) {
    this.#url = `/v1/shape?${new URLSearchParams({ table: "tasks", where, ...rest })}`
  }

  #take(text: string, messages: Message[] = []) {
    this.bytes += text.length
    for (const { value, rows } of messages) if (rows) this.counts[Number(value!.status)]! += rows
  }

  async sync(offset = "-1") {
    this.counts.fill(0)
    for (let rest = `offset=${offset}`; ; rest = `${new URLSearchParams(this.#place)}`) {
      const response = await get(`${this.#url}&${rest}`)
      const text = await response.text()
      assert.equal(response.status, 200, text)
      this.#take(text, JSON.parse(text))
      this.#place = {
        handle: response.headers.get("electric-handle")!,
        offset: response.headers.get("electric-offset")!,
      }
      if (response.headers.has("electric-up-to-date")) return this
    }
  }

  async follow() {
    const socket = new WebSocket(`ws://127.0.0.1:${port}/v1/channel`, { perMessageDeflate: false })
    const shape = () => ({ id: 1, url: this.#url, ...this.#place })
    this.#socket = socket.on("message", async (text) => {
      const frame = JSON.parse(`${text}`)
      this.#take(`${text}`, frame.messages)
      if (frame.type === "changes") this.changedAt = Date.now()
      if (frame.type === "checkpoint" && (frame.joined || this.#position)) this.#position = BigInt(frame.position)
      if (frame.type !== "ended") return
      assert.equal(frame.status, 409, `${text}`)
      this.#position = 0n
      await this.sync()
      socket.send(JSON.stringify({ type: "add", ...shape() }))
    })
    await once(socket, "open")
    socket.send(JSON.stringify({ type: "open", refetch_windows: true, shapes: [shape()] }))
    await until(() => this.#position)
    return this
  }

  close() {
    this.#socket?.terminate()
  }

  async expected(): Promise<string> {
    const sql = `SELECT count(id)::int AS n FROM generate_series(0, 5) s LEFT JOIN (SELECT * FROM tasks WHERE ${this.where}) t ON status = s`
    return `${(await source.query(`${sql} GROUP BY s ORDER BY s`)).rows.map(({ n }) => n)}`
  }

  async becomeRight() {
    const expected = await this.expected()
    await until(() => `${this.counts}` === expected)
  }
}

async function each<T>(count: number, make: (number: number) => Promise<T>): Promise<T[]> {
  const all = []
  for (let number = 0; number < count; number++) all.push(await make(number))
  return all
}

const write = (count: number, pause = 0) =>
  each(count, async () => {
    await source.query(`UPDATE tasks SET status = (status + 1) % 6 WHERE id = ${Math.ceil(Math.random() * TASKS)}`)
    if (pause) await sleep(pause)
  })

async function deliver(what: string, followers: Follower[]) {
  await measure(`a change for ${followers.length} ${what}`, 400, () => write(400, 20))
  for (const follower of followers) follower.close()
  await sleep(2500)
}
const plain = async (where: string) => (await new Follower(where, { columns: "id,status" }).sync("now")).follow()
const counting = async (where: string) => (await new Follower(where).sync()).follow()

async function counts() {
  let first!: Follower
  await measure("the first count", 1, async () => {
    first = await counting(visible(USERS - 1))
  })
  await sleep(5000)
  for (const who of ["a user who is new to the node", "a user who has been here"]) {
    let all: Follower[] = []
    await measure(`the count of ${who}`, 200, async () => {
      all = await each(200, (user) => new Follower(visible(user)).sync())
    })
    for (const follower of all.slice(0, 20)) assert.equal(`${follower.counts}`, await follower.expected())
    await sleep(3000)
  }
  for (const [what, team] of [
    ["leaving", -1],
    ["joining", 0],
  ]) {
    await measure(`${what} the team`, 1, async () => {
      await source.query(`UPDATE members SET team = ${team} WHERE id = ${2 * (USERS - 1)}`)
      await first.becomeRight()
    })
  }
  for (const missed of [30, 1000, 30_000]) {
    const away = await each(2, (user) =>
      new Follower(visible(user), user ? { ...COUNT, select: "max(due)" } : COUNT).sync(),
    )
    await write(missed)
    await sleep(5000)
    for (const [place, follower] of away.entries()) {
      const synced = follower.bytes
      await measure(`a resume of a ${place ? "max" : "count"} after ${missed} changes`, 1, () => follower.follow())
      await follower.becomeRight()
      console.log(`  ${follower.bytes - synced} bytes, where its first sync had ${synced}`)
      follower.close()
    }
  }
  first.close()
  await each(2, async () => {
    await deliver("plain shapes", await each(200, (user) => plain(visible(user))))
    const warming = await counting(visible(USERS - 1))
    await sleep(3000)
    await deliver("counts", [warming, ...(await each(199, (user) => counting(visible(user))))])
  })
}

async function time() {
  for (const users of [20, USERS]) {
    for (const now of ["'2020-01-01'", "now()"]) {
      const followers = await each(users, (user) => plain(`${visible(user, `AND ends > ${now}`)} AND due <= ${now}`))
      await measure(`an idle second for ${users} shapes with ${now}`, 12, () => sleep(12_000))
      const delays = await each(now === "now()" ? 10 : 0, async (id) => {
        const due = Date.now() + 300 + 1000 * Math.random()
        await source.query(`UPDATE tasks SET project = 1, due = to_timestamp(${due / 1000}) WHERE id = ${users + id}`)
        await until(() => followers.every(({ changedAt }) => changedAt >= Math.floor(due)))
        return Math.round(Math.max(...followers.map(({ changedAt }) => changedAt)) - due)
      })
      if (delays.length > 0) console.log(`  the last had a row ${delays.sort((a, b) => a - b)} ms after it was due`)
      for (const follower of followers) follower.close()
      await sleep(2500)
    }
  }
}

await (part === "time" ? time() : counts())
process.exit()
