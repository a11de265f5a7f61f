// Queries that include related rows. Postgres nests the right answers itself, as JSON.

import assert from "node:assert/strict"
import { before, test } from "node:test"
import { createCache } from "../../src/cache.js"
import { deviceStore } from "../../src/device.js"
import type { Include, NamedQuery, Query, Row } from "../../src/index.js"
import { MemoryRecords } from "../model/records.js"
import { connect } from "./counting.js"
import { Oracle, setting, source, token, until } from "./support.js"

before(() =>
  source.query(`
    CREATE TABLE members (team int, person int, PRIMARY KEY (person, team)); CREATE INDEX ON members (team);
    CREATE TABLE people (id bigint PRIMARY KEY, name text, email text);
    CREATE TABLE issues (id int PRIMARY KEY, team int, assignee_id int, rank int, cost numeric); CREATE INDEX ON issues (team);
    CREATE TABLE comments (id int PRIMARY KEY, issue int, author_id int, body text, is_draft bool);
    CREATE INDEX ON comments (issue);
    CREATE TABLE labels (name text PRIMARY KEY, colour text);
    CREATE TABLE taggings (issue int, label_name varchar(9), PRIMARY KEY (issue, label_name));
    INSERT INTO members SELECT n % 4, n FROM generate_series(0, 11) n UNION SELECT 2, 1;
    INSERT INTO people SELECT n, md5(n::text), 'secret' FROM generate_series(0, 11) n;
    INSERT INTO issues SELECT n, n % 4, nullif(n % 13, 12), n * 37 % 101 FROM generate_series(0, 99) n;
    INSERT INTO comments SELECT n, n % 90, n % 11, md5(n::text), n % 7 = 0 FROM generate_series(0, 399) n;
    INSERT INTO labels SELECT 'l' || n, 'red' FROM generate_series(0, 4) n;
    INSERT INTO taggings SELECT DISTINCT n % 70, 'l' || n % 6 FROM generate_series(0, 149) n; ANALYZE`),
)

const TEAMS = "SELECT team FROM members WHERE person = 1"
const ISSUES = `SELECT * FROM issues WHERE team IN (${TEAMS})`
const person = (id: string) => `(SELECT to_jsonb(p) - 'email' FROM people p
  WHERE p.id = ${id} AND p.id IN (SELECT person FROM members WHERE team IN (${TEAMS})))`
const array = (item: string, rest: string) => `to_jsonb(ARRAY(SELECT ${item} FROM ${rest}))`
const COMMENTS = "comments c WHERE issue = i.id AND (NOT is_draft OR author_id = 1)"
const LABEL = "(SELECT to_jsonb(l) FROM labels l WHERE name = label_name)"
const NESTED = `to_jsonb(i) || jsonb_build_object(
  'assignee', ${person("i.assignee_id")},
  'comments', ${array(`to_jsonb(c) || jsonb_build_object('author', ${person("c.author_id")})`, `${COMMENTS} AND id <> 7 ORDER BY body DESC LIMIT 2`)},
  'latest', (SELECT to_jsonb(c) FROM ${COMMENTS} ORDER BY id DESC LIMIT 1),
  'taggings', ${array(`to_jsonb(t) || jsonb_build_object('label', ${LABEL})`, "taggings t WHERE issue = i.id ORDER BY label_name")})`
const include: Include = {
  assignee: true,
  comments: { where: "id <> $1", values: [7], orderBy: "body DESC", limit: 2, include: { author: true } },
  latest: { orderBy: "id DESC" },
  taggings: { orderBy: "label_name", include: { label: true } },
}
const sqlOf = (rest: string) => `SELECT ${NESTED} AS row FROM (${ISSUES}) i ${rest}`
const first = (limit: number) => sqlOf(`ORDER BY rank, id LIMIT ${limit}`)

/** Prints a value as Postgres prints a jsonb. */
function printed(value: unknown): string {
  if (Array.isArray(value)) return `[${value.map(printed).join(", ")}]`
  if (typeof value !== "object" || value === null) return typeof value === "string" ? `"${value}"` : String(value)
  const fields = Object.entries(value).sort(([a], [b]) => a.length - b.length || (a < b ? -1 : 1))
  return `{${fields.map(([name, field]) => `"${name}": ${printed(field)}`).join(", ")}}`
}
const asPostgres = (rows: readonly Row[]) => rows.map((row) => ({ row: printed(row) }))
const equals = async ({ rows }: Query, sql: string) =>
  JSON.stringify(asPostgres(rows)) === JSON.stringify((await source.query(sql)).rows)

test("a list has its related rows, grows by the new ones alone, and keeps what has not changed", async (t) => {
  const { client, seen } = connect(t, false)
  const list = client.query("issues", { orderBy: "rank", limit: 5, include })
  await list.ready
  assert.deepEqual(asPostgres(list.rows), (await source.query(first(5))).rows)
  const [top, second] = list.rows
  await list.grow(40)
  assert.deepEqual(asPostgres(list.rows), (await source.query(first(40))).rows)
  const held = [...client.state().members.values()].reduce((sum, { size }) => sum + size, 0)
  assert.deepEqual([seen.rows, list.rows[0] === top], [held, true])

  await source.query(`INSERT INTO taggings VALUES (${top!.id}, 'new')`)
  await until("the tagging has come", () => equals(list, first(40)))
  assert(list.rows[0] !== top && list.rows[0]!.comments === top!.comments && list.rows[1] === second)
  assert.equal(seen.rows, held + 1)

  const requests = seen.requests
  const one = client.query("issues", { where: "id = 1", include: { assignee: true } })
  await one.ready
  assert.deepEqual([Object.keys(one.rows[0]!.assignee!), seen.requests], [["id", "name"], requests])
  for (const query of [list, one]) query.close()
  assert.equal(client.state().rows.size, 0)
})

test("a client that polls keeps a list and a count, answers from them offline, and resumes them", async (t) => {
  const records = new MemoryRecords()
  const start = () => {
    const device = connect(t, false, { store: deviceStore(records), transport: "poll" })
    return { ...device, cache: createCache(device.client) }
  }
  const [options, counting] = [
    { orderBy: "rank", limit: 30, include },
    { groupBy: ["team"], select: { n: "max(rank)" } },
  ]
  const { client: former, cache } = start()
  await Promise.all([cache.preload("issues", options), cache.preload("issues", counting)])
  await former.close()

  const { client, seen } = start()
  client.pause()
  const before = (await source.query(first(30))).rows
  const list = client.query("issues", { ...options, local: true })
  const counts = client.query("issues", { ...counting, local: true })
  await until("both are read", () => list.status === "cached" && counts.status === "cached")
  assert.deepEqual(asPostgres(list.rows), before)
  const { id } = list.rows.find(({ comments }) => (comments as Row[]).length === 2)!
  const one = client.query("issues", { where: "id = $1", values: [id as number], include, local: true })
  assert.deepEqual(
    [one.status, asPostgres(one.rows)],
    ["partial", (await source.query(sqlOf(`WHERE id = ${id}`))).rows],
  )
  one.close()

  await source.query(`UPDATE issues SET rank = 500 WHERE id = ${id}; UPDATE people SET name = 'One' WHERE id = 1`)
  client.resume()
  await until("the list has resumed", async () => list.status === "live" && (await equals(list, first(30))))
  await until("the count has", () => counts.status === "live" && counts.rows.some(({ n }) => n === 500))
  assert(seen.rows < 30, `${seen.rows} rows were downloaded`)
})

test("a relation that cannot be served is refused with what to change", async (t) => {
  const { client } = connect(t, false)
  let deep: Include = {}
  for (let level = 0; level < 5; level++) deep = { comments: { include: { of: { include: deep } } } }
  const mistakes: [Include, RegExp][] = [
    [{ coments: true }, /400.*`coments` is not among the shape's relations.*comments/],
    [{ assignee: { where: "email = 'secret'" } }, /400.*assignee: column .*email.* does not exist/],
    [{ assignee: { orderBy: "email" } }, /400.*email.* does not exist/],
    [{ comments: { where: "id IN (SELECT id FROM people)" } }, /400.*cannot have a subquery/],
    [{ comments: { limit: 3 } }, /400.*`limit` needs an `order_by`/],
    [{ latest: true }, /400.*latest: several rows/],
    [{ by_email: true }, /400.*returns no column .*email/],
    [{ by_cost: true }, /400.*cannot be linked/],
    [{ audit: true }, /403.*role/],
    [deep, /400.*nested 8 deep/],
  ]
  for (const [include, error] of mistakes) await assert.rejects(client.query("issues", { include }).ready, error)
  await assert.rejects(client.query("issues", { include, select: { n: "count(*)" } }).ready, /400/)
  assert.throws(() => client.query("issues", { include: { comments: { limt: 3 } as object } }), /no option `limt`/)
  const subset = new URLSearchParams({ include: '{"assignee":{}}', subset__where: "id = 1", offset: "-1" })
  const headers = { authorization: `Bearer ${token("1")}` }
  assert.match(
    await (await fetch(`${setting.url}/v1/shapes/issues?${subset}`, { headers })).text(),
    /subsets are not supported/,
  )
  // Comment 14 is somebody else's draft, on an issue that this user sees.
  await client.query("issues", { include: { comments: { where: "1 / (id - 14) < 9" } } }).ready
})

test("a relation that is `one` fails, and picks no row, once its unique index is gone and two match", async (t) => {
  await source.query("CREATE TABLE covers (id int PRIMARY KEY, issue int UNIQUE); INSERT INTO covers VALUES (1, 1)")
  const issue = connect(t, false).client.query("issues", { where: "id = 1", include: { cover: true } })
  await issue.ready
  await source.query("ALTER TABLE covers DROP CONSTRAINT covers_issue_key; INSERT INTO covers VALUES (2, 1)")
  await until("it has failed", () => issue.status === "error")
  assert.match(issue.error!.message, /400.*several rows/)
})

test("a saved query resumes with its related rows, and is fetched again if one relation's were lost", async (t) => {
  const records = new MemoryRecords()
  const open = async () => {
    const { client, seen } = connect(t, false, { store: deviceStore(records) })
    const list = client.query("issues", { orderBy: "rank", limit: 10, include })
    await list.ready
    return { client, seen, list }
  }
  const saved = await open()
  const { rows } = saved.list
  await saved.client.close()
  await source.query("UPDATE labels SET colour = 'blue'")

  const { client, seen, list } = await open()
  assert.deepEqual([list.status, list.rows], ["behind", rows])
  await until("it is current", () => equals(list, first(10)))
  assert(seen.rows <= 5, `${seen.rows} rows were sent`)
  await client.close()

  const [owner] = await records.owners()
  const all = new Map((await records.read(owner!)) as Map<string, string>)
  await records.write(owner!, new Map([...all].filter(([, text]) => !text.includes('"blue"'))))
  const again = await open()
  assert(again.seen.rows > 10 && (await equals(again.list, first(10))))
})

test("every state is Postgres's while rows and rights move, tables are migrated, links break and a node dies", async (t) => {
  const limits = [3, 6, 9, 12]
  const some: NamedQuery = { where: "id < 20", include }
  const oracle = new Oracle({
    some: sqlOf("WHERE id < 20 ORDER BY id"),
    ...Object.fromEntries(limits.map((limit) => [limit, first(limit)])),
  })
  const shown = (name: string, { rows }: Query) =>
    asPostgres(name === "some" ? [...rows].sort((a, b) => Number(a.id) - Number(b.id)) : rows)
  await oracle.commit("UPDATE issues SET rank = 1 WHERE id = 1")
  const users = [0, 1, 2].map((who) => {
    const user = { ...connect(t, false), queries: new Map<string, Query>() }
    user.queries.set("some", user.client.query("issues", some))
    user.client.onCheckpoint(({ position }) => {
      const ready = [...user.queries].filter(([, { status }]) => status !== "loading")
      const results = ready.map(([name, it]) => [/limit=(\d+)$/.exec(it.key)?.[1] ?? name, shown(name, it)] as const)
      oracle.note(`${who}`, position, results)
    })
    return user
  })
  const writes = (n: number) => [
    `UPDATE issues SET rank = nullif(id * ${n} * 31 % 97, 0), assignee_id = nullif((id + ${n}) % 14, 13) WHERE id % 7 = ${n % 7}`,
    `UPDATE comments SET issue = nullif((id * ${n}) % 41, 40), is_draft = nullif(id % 3 = 0, id % 5 = 0) WHERE id % 9 = ${n % 9}`,
    `WITH gone AS (DELETE FROM members WHERE person = ${[1, 5, 7][n % 3]} AND team = ${n % 4} RETURNING 1)
      INSERT INTO members SELECT ${n % 4}, ${[1, 5, 7][n % 3]} WHERE NOT EXISTS (SELECT FROM gone)`,
    `UPDATE people SET name = md5(name), email = '${n}' WHERE id % 5 = ${n % 5}`,
    `DELETE FROM taggings WHERE issue % 5 = ${n % 5};
      INSERT INTO taggings SELECT id, 'l' || (id + ${n}) % 6 FROM issues WHERE id % 4 = ${n % 4} ON CONFLICT DO NOTHING`,
    `INSERT INTO comments SELECT ${1000 * (n + 1)} + id, id, ${n % 12}, md5('${n}' || id), false FROM issues WHERE id % 20 = ${n % 20}`,
  ]
  const growths: Promise<void>[] = []
  for (let step = 0; step < 48; step++) {
    for (const [who, { client, queries, seen }] of users.entries()) {
      const limit = limits[(step >> 1) % 4]!
      if (step % 8 === 0) {
        queries.get("list")?.close()
        queries.set("list", client.query("issues", { orderBy: "rank", limit, include }))
      } else growths.push(queries.get("list")!.grow(limit))
      if (step % 13 === 5 + who) seen.sockets.at(-1)?.terminate()
    }
    if (step === 18) await oracle.commit("ALTER TABLE comments ADD note text DEFAULT 'new'")
    if (step === 27) await oracle.commit("TRUNCATE labels; INSERT INTO labels VALUES ('l5', 'green'), ('l1', NULL)")
    if (step === 34) process.kill(setting.serves[0]!.pid, "SIGKILL")
    const all = writes(step)
    await oracle.commit(all.splice(step % 6, 1)[0]!)
    await oracle.commit(all.join(";"))
    if (step % 2 === 1) await Promise.all(growths.splice(0))
  }
  const isLatest = ([name, query]: [string, Query]) =>
    oracle.isLatest(name === "list" ? "12" : name, shown(name, query))
  await until("all are current", () => users.every(({ queries }) => [...queries].every(isLatest)))
  const counts = [...oracle.judge().values()]
  assert(counts.length === 3 && counts.every((count) => count >= 20), `${counts} states were judged`)
})
