import assert from "node:assert/strict"
import { test } from "node:test"
import { LiveClient } from "../src/client.js"

test("a parser that throws for a related row leaves the list whole", (t) => {
  const parsers = { text: (text: string) => (text === "bad" ? assert.fail("cannot parse") : text) }
  const client = new LiveClient({ url: "http://engine.test", parsers })
  t.after(() => client.close())
  const { dispatch } = client.parts()
  dispatch({ type: "follow" })
  const query = client.query<{ id: string; notes: { body: string }[] }>("issues")
  const columns = ["id", "body"].map((name) => ({ name, type: "text", isArray: false }))
  const relations = [{ name: "notes", shape: "notes", parent: 0, one: false, on: { id: "id" } }]
  /** Puts an issue at the top of the list, with one note. */
  function put(id: number, body: string) {
    const advance = (name: string, body: string, more = {}) => {
      const edit = {
        table: { schema: "s", name, primaryKey: ["id"] },
        text: { id: `${id}`, body },
        sortKey: `o.${9 - id}`,
      }
      return { saved: { handle: "h", columns, ...more }, edits: new Map([[name + id, edit]]), isWhole: false }
    }
    const changes = new Map([[query.key, advance("issues", "", { relations })]])
    dispatch({ type: "copy", changes: changes.set(`${query.key}#1`, advance("notes", body)) })
  }
  const shown = () => query.rows.map(({ id, notes }) => id + notes.map(({ body }) => body)).join()
  put(1, "a")
  assert.equal(shown(), "1a")
  put(2, "bad")
  for (const _ of [1, 2]) assert.throws(shown, /cannot parse/)
  const note = { table: client.state().rows.get("notes2")!.table, text: { body: "b" } }
  const advance = { saved: { handle: "h", columns }, edits: new Map([["notes2", note]]), isWhole: false }
  dispatch({ type: "copy", changes: new Map([[`${query.key}#1`, advance]]) })
  assert.equal(shown(), "2b,1a")
})
