import assert from "node:assert/strict"
import { test } from "node:test"
import { PGlite } from "@electric-sql/pglite"
import { pgliteStore } from "../../src/pglite.js"
import { Link } from "./adapter-support.js"
import { REFILL, testCollections } from "./collections.js"
import { source, token, until } from "./support.js"

testCollections("@tanstack/db")

test("PGlite keeps an exact older state, and says so, while one of its tables is being refetched", async (t) => {
  await source.query("INSERT INTO boards VALUES (7000, 5), (7001, 5); INSERT INTO cards VALUES (7000, 7000)")
  const [local, link] = [await PGlite.create(), new Link()]
  await local.exec("CREATE TABLE boards (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY)")
  const [client, plain] = [pgliteStore(local), undefined].map((store) =>
    link.connect({ token: () => token("5"), transport: "sse", store }),
  )
  t.after(() => Promise.all([client!.close(), plain!.close()]).finally(() => local.close()))
  const queries = [plain!, client!].flatMap((it) => [it.query("boards"), it.query("cards")])
  await until("all have loaded", () => queries.map(({ rows }) => rows.length).join() === "2,1,2,1")
  const release = link.hold()
  t.after(release)
  await source.query(`${REFILL}; DELETE FROM boards WHERE id = 7001`)
  await until("a client with no store has gone on", () => queries[0]!.rows.length === 1 && client!.status !== "live")
  const tables = async (): Promise<string> => {
    await client!.saved()
    const results = await local.exec("SELECT id FROM boards ORDER BY id; SELECT id FROM cards")
    return results.map(({ rows }) => rows.map(({ id }) => id).join()).join(" and ")
  }
  assert.equal(await tables(), "7000,7001 and 7000")
  const statuses = queries.slice(2).map(({ status }) => status)
  assert.deepEqual(statuses, ["behind", "behind"])
  release()
  await until("the refetch has ended", () => queries[2]!.rows.length === 1 && client!.status === "live")
  assert.equal(await tables(), "7000 and 7000")
})
