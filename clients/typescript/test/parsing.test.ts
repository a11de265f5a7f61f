import assert from "node:assert/strict"
import { test } from "node:test"
import { LiveClient } from "../src/client.js"
import { keyOf } from "../src/keys.js"
import { State } from "../src/state.js"
import { Field } from "../src/tanstack/values.js"
import { reader } from "../src/values.js"
import { Draft } from "../src/writes/draft.js"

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

const LARGE = "9007199254740993"
const DATA = { name: "data", type: "jsonb", isArray: false }

test("a large number in JSON keeps its digits, and all else is as JavaScript reads it", () => {
  const read = (data: string) => reader([DATA], {})({ data }).data
  assert.equal(`${read(LARGE)}`, LARGE)
  const others = [
    LARGE,
    `\\", ${LARGE} \\`,
    { [LARGE]: 2 ** 53 },
    0.1 + 0.2,
    2 ** 60,
    -(2 ** 70),
    true,
    "a".repeat(2e7),
  ]
  const text = `[${JSON.stringify(others)}, {"id": -${LARGE}}, 1${"0".repeat(400)}, 1${"0".repeat(23)}, 0.${LARGE}]`
  assert.deepEqual(read(text), [others, { id: -BigInt(LARGE) }, 10n ** 400n, 1e23, Number(`0.${LARGE}`)])
})

test("a guess keeps JSON exact, if it is raw or its parser gives bigints", () => {
  const [state, table] = [new State(), { schema: "public", name: "notes", primaryKey: ["id"] }]
  const [key, text] = ['"public"."notes"/"1"', { id: "1", data: LARGE }]
  const saved = { handle: "h", columns: [{ name: "id", type: "text", isArray: false, keyIndex: 0 }, DATA] }
  state.apply(new Map([[keyOf("notes"), { saved, edits: new Map([[key, { table, text }]]), isWhole: true }]]), {
    version: 1,
  })
  for (const parsers of [undefined, { jsonb: BigInt }]) {
    const draft = new Draft(state, parsers)
    draft.update("notes", draft.get("notes", { id: "1" })!)
    assert.deepEqual(draft.rows.get(key)!.after, text)
  }
})

test("TanStack DB may order by Temporal's objects, and by no others", () => {
  class Day {
    static compare = (a: Day, b: Day) => a.text.localeCompare(b.text)
    constructor(readonly text: string) {}
  }
  const field = (tag: string) =>
    new Field({ name: "due", type: "date", isArray: false }, (_, text) =>
      Object.assign(new Day(text), { [Symbol.toStringTag]: tag }),
    )
  field("Temporal.PlainDate").checkOrder()
  assert.throws(() => field("Day").checkOrder(), /order "due" differently/)
})
