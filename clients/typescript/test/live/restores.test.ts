// Clients that have seen commits which a restore of Postgres then undoes.

import assert from "node:assert/strict"
import { existsSync, writeFileSync } from "node:fs"
import { test } from "node:test"
import { type ClientOptions, createClient, type Query } from "../../src/index.js"
import { MemoryStore, resultsIn } from "../helpers.js"
import { reportingPages } from "./frames.js"
import { setting, source, textOf, until } from "./support.js"

// Each snapshot and restore ends the pool's sessions.
source.on("error", () => {})

/** The test's driver does what the file is called, and then removes it. A restore runs the SQL before the engine starts. */
async function ask(action: string, sql = "") {
  writeFileSync(`${action}.sql`, sql)
  writeFileSync(action, "")
  await until(`the ${action} is done`, () => !existsSync(action))
}

const fillLog = (bytes: number) => `SELECT pg_logical_emit_message(true, 'filler', repeat('x', ${bytes}));`

// Only a witness shows a restore with memory. The new log may end before the clients' positions, or after them.
for (const [restore, isLonger] of [
  ["restore", false],
  ["restore-with-memory", true],
  ["restore-with-memory", false],
] as const) {
  test(`no client keeps an undone row after a ${restore}, whose log is ${isLonger ? "longer" : "shorter"}`, async (t) => {
    const tables = ["a", "b"].map((it) => `"${it} ${restore} ${isLonger}"`)
    const each = (sql: (table: string) => string) => tables.map((it) => `${sql(it)};`).join("")
    const change = (id: number, text: string) => each((it) => `UPDATE ${it} SET v = '${text}' WHERE id = ${id}`)
    const [truths, wrong] = [new Set<string>(), [] as string[]]
    let latest = ""
    async function commit(sql: string) {
      const results = [await source.query(`${sql}; TABLE ${tables[0]}`)].flat()
      latest = textOf(results.at(-1)!.rows)
      truths.add(latest)
    }
    const shown: [string, string[]][] = []
    const isCurrent = (queries: Query[]) => queries.every((it) => it.status === "live" && textOf(it.rows) === latest)

    let release = () => {}
    const restored = new Promise<void>((resolve) => (release = resolve))
    /** Requests that `isHeld` names wait for the restore. */
    function connect(who: string, options: Partial<ClientOptions>, isHeld = (_url: string) => false) {
      const seen = { firstSyncs: 0, held: 0 }
      const WebSocket = reportingPages(() => seen.firstSyncs++)
      const gated = async (url: string, init: RequestInit) => {
        seen.firstSyncs += Number(url.includes("offset=-1"))
        if (isHeld(url) && ++seen.held) await restored
        return fetch(url, init)
      }
      const { url, secret } = setting
      const client = createClient({ url, secret, WebSocket, fetch: gated, raw: true, ...options })
      t.after(() => client.close())
      client.onDelta(() => shown.push([who, Array.from(resultsIn(client.state()).values(), (rows) => textOf(rows))]))
      const open = () => tables.map((table) => client.query({ table }))
      return { who, client, seen, open, queries: open() }
    }
    async function save() {
      const store = new MemoryStore()
      store.after = (saved) => shown.push(["a store", Array.from(resultsIn(saved).values(), (rows) => textOf(rows))])
      const { client, queries } = connect("a client that saves", { store })
      await until("it has saved", () => isCurrent(queries))
      await client.close()
      return store
    }

    const rows = "SELECT n, md5(n::text) FROM generate_series(1, 200) n"
    await commit(each((it) => `CREATE TABLE ${it} (id int PRIMARY KEY, v text); INSERT INTO ${it} ${rows}`))
    const early = await save()
    await ask("snapshot")
    const members = (["websocket", "sse"] as const).map((transport) => connect(transport, { transport }))
    await until("the members have joined", () => members.every(({ queries }) => isCurrent(queries)))
    await commit(fillLog(1_000_000) + change(1, "undone"))
    const [late, idle] = [await save(), connect("one with only a cursor", {})]
    const joining = connect("one that is joining", { transport: "sse" }, (url) => url.endsWith("/channel"))
    const paging = connect("one between pages", {}, (url) => !/offset=-1|channel/.test(url))
    await until("all have seen it", () => [...members, idle].every(({ queries }) => isCurrent(queries)))
    await until("requests are held", () => joining.seen.held > 0 && paging.seen.held > 0)
    for (const query of idle.queries) query.close()

    await ask(restore, change(2, "kept") + fillLog(isLonger ? 3_000_000 : 0))
    await commit("")
    assert.doesNotMatch(latest, /undone/)
    release()
    idle.queries = idle.open()
    const spared = connect("one saved before the snapshot", { store: early })
    const all = [...members, idle, joining, paging, spared, connect("one saved after it", { store: late })]
    await commit(change(3, "later"))
    const stale = () => all.filter(({ queries }) => !isCurrent(queries))
    await until(
      () => `these are current: ${stale().map(({ who, queries }) => `${who} (${queries[0]!.error})`)}`,
      () => stale().length === 0,
    )
    await Promise.all(all.map(({ client }) => client.saved()))
    for (const [who, results] of shown) if (results.some((it) => it !== results[0] || !truths.has(it))) wrong.push(who)
    assert.deepEqual(wrong, [])
    assert.equal(spared.seen.firstSyncs, 0)
  })
}
