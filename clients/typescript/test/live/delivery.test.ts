// What `applyWrite` decides by the table of writers, beyond a write's number.

import assert from "node:assert/strict"
import { test } from "node:test"
import { applyWrite, type Handler, type SentWrite } from "../../src/server.js"
import { WRITERS } from "./api.js"
import { source } from "./support.js"

await source.query(`${WRITERS}; CREATE TABLE notes (id int PRIMARY KEY); CREATE ROLE viewer`)

const handlers: Record<string, Handler> = {
  add: (database, id: number) => database.query("INSERT INTO notes VALUES ($1)", [id]),
  async addAsViewer(database, id: number) {
    await database.query("SET LOCAL ROLE viewer")
    await database.query("INSERT INTO notes VALUES ($1)", [id])
  },
}

const apply = (user: string, write: Partial<SentWrite>) =>
  applyWrite(source, user, { writer: "w", number: 1, after: 0, name: "add", ...write }, handlers)

async function rowOf(user: string): Promise<string> {
  const { rows } = await source.query("SELECT number, refusals FROM writers WHERE user_id = $1", [user])
  return `${rows[0].number} ${rows[0].refusals}`
}

test("a missing privilege refuses a write once it has lasted for 10 requests and 30 s", async () => {
  const age = (user: string) =>
    source.query(
      `UPDATE writers SET refusals = jsonb_set(refusals, '{denied,since}', to_jsonb(now() - interval '30s')) WHERE user_id = $1`,
      [user],
    )
  const isRetried = (user: string, number = 1) =>
    assert.rejects(apply(user, { name: "addAsViewer", args: 1, number, after: number - 1 }), /permission denied/)
  await isRetried("ada")
  await age("ada")
  for (let count = 2; count < 10; count++) await isRetried("ada")
  await apply("ada", { name: "addAsViewer", args: 1 })
  assert.equal(await rowOf("ada"), '1 {"1": "permission denied for table notes"}')
  await isRetried("ada", 2)

  await isRetried("ben")
  await source.query(`UPDATE writers SET refusals = jsonb_set(refusals, '{denied,count}', '99') WHERE user_id = 'ben';
    UPDATE writers SET refusals = jsonb_set(refusals, '{denied,since}', to_jsonb(now() + interval '1h')) WHERE user_id = 'ben'`)
  await isRetried("ben")
  await source.query("GRANT INSERT ON notes TO viewer")
  await apply("ben", { name: "addAsViewer", args: 1 })
  assert.equal(await rowOf("ben"), "1 {}")
})

test("a write waits if its client cannot see that another writer has passed it", async () => {
  const [before, later] = [Date.now() - 3_600_000, Date.now() + 3_600_000]
  await apply("cy", { writer: "overtaking-x", refusal: "no write" })
  await assert.rejects(apply("cy", { args: 2, madeAt: before }), /have passed this one/)
  await apply("cy", { writer: "x", args: 3, madeAt: before })
  await apply("cy", { writer: "y", args: 4, madeAt: later })
  await apply("di", { args: 5, madeAt: before })
  await apply("cy", { args: 6 })
  const { rows } = await source.query("SELECT string_agg(id::text, ' ' ORDER BY id) AS ids FROM notes WHERE id > 1")
  assert.equal(rows[0].ids, "3 4 5 6")
})
