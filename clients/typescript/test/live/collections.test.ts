import assert from "node:assert/strict"
import { PGlite } from "@electric-sql/pglite"
import { pgliteStore } from "../../src/pglite.js"
import { knownIssue } from "../helpers.js"
import { Link } from "./adapter-support.js"
import { REFILL, testCollections } from "./collections.js"
import { source, token, until } from "./support.js"

testCollections("@tanstack/db")

knownIssue("PGlite loses revoked rows while another table is being refetched", /the revoked row stays/, async (t) => {
  await source.query("INSERT INTO boards VALUES (7000, 5), (7001, 5); INSERT INTO cards VALUES (7000, 7000)")
  const [local, link] = [await PGlite.create(), new Link()]
  await local.exec("CREATE TABLE boards (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY)")
  const [client, plain] = [pgliteStore(local), undefined].map((store) =>
    link.connect({ token: () => token("5"), transport: "sse", store }),
  )
  t.after(() => Promise.all([client!.close(), plain!.close()]).finally(() => local.close()))
  const queries = [plain!, client!].flatMap((it) => [it.query("boards"), it.query("cards")])
  await until("all have loaded", () => queries.map(({ rows }) => rows.length).join() === "2,1,2,1")
  t.after(link.hold())
  await source.query(`${REFILL}; DELETE FROM boards WHERE id = 7001`)
  await until("a client with no store has gone on", () => queries[0]!.rows.length === 1 && client!.status !== "live")
  await client!.saved()
  assert.deepEqual((await local.query("TABLE boards")).rows, [{ id: 7000 }], "the revoked row stays")
})
