import assert from "node:assert/strict"
import { test } from "node:test"
import { createElement } from "react"
import { renderToString } from "react-dom/server"
import type { Parsers } from "../src/api.js"
import { LiveClient } from "../src/client.js"
import { claimsOf } from "../src/identity.js"
import { keyOf } from "../src/keys.js"
import { State } from "../src/state.js"
import { Field } from "../src/tanstack/values.js"
import { print, reader } from "../src/values.js"
import { pack, unpack, unpackToSend } from "../src/writes/args.js"
import { Draft } from "../src/writes/draft.js"
import { printJson } from "../src/writes/json.js"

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

/** Gives the text of a column after a guess has set it to what `change` makes of its value. */
function guessedText(type: string, former: string, parsers: Parsers, change: (value: unknown) => unknown) {
  const [state, table] = [new State(), { schema: "public", name: "notes", primaryKey: ["id"] }]
  const [key, text] = ['"public"."notes"/"1"', { id: "1", it: former }]
  const id = { name: "id", type: "text", isArray: false, keyIndex: 0 }
  const saved = { handle: "h", columns: [id, { name: "it", type, isArray: former.startsWith("{") }] }
  const advance = { saved, edits: new Map([[key, { table, text }]]), isWhole: true }
  state.apply(new Map([[keyOf("notes"), advance]]), { version: 1 })
  const draft = new Draft(state, parsers)
  draft.update("notes", { id: "1", it: change(draft.get("notes", { id: "1" })!.it) })
  return draft.rows.get(key)!.after!.it
}

test("a guess writes a time in the zone in which the app's parser reads it", (t) => {
  const { TZ = "UTC" } = process.env
  t.after(() => Object.assign(process.env, { TZ }))
  const nextDay = (it: unknown): unknown => (Array.isArray(it) ? it.map(nextDay) : new Date(Number(it) + 86_400_000))
  for (process.env.TZ of ["Asia/Tokyo", "America/New_York"]) {
    for (const zone of ["", "Z"]) {
      const parsers: Parsers = {
        date: (text) => new Date(`${text}T00:00${zone}`),
        timestamp: (text) => new Date(text.replace(" ", "T") + zone),
      }
      assert.equal(guessedText("date", "2027-01-06", parsers, nextDay), "2027-01-07")
      assert.equal(guessedText("date", "{2027-01-06}", parsers, nextDay), '{"2027-01-07"}')
      assert.equal(guessedText("timestamp", "2027-01-06 22:00:00", parsers, nextDay), "2027-01-07 22:00:00")
    }
  }
})

test("a guess writes a parser's object as its text, and loses no digit of a value that it gives back", () => {
  const decimal = (text: string) => ({ toJSON: () => text })
  assert.equal(
    guessedText("numeric", "1.5", { numeric: decimal }, () => decimal("2.5")),
    "2.5",
  )
  const time = "2027-01-06 22:00:00.123456+00"
  assert.equal(
    guessedText("timestamptz", time, { timestamptz: (text) => new Date(text) }, (it) => it),
    time,
  )
})

const FRACTION = "0.12345678901234567890123"

const readJson = (data: string) => reader([DATA], {})({ data }).data

test("a long fraction in JSON keeps its digits, and any other is a plain number", () => {
  for (const text of [FRACTION, "-12345678.123456789", "1.2345678901234567891E+5", "1e400", `0.${"0".repeat(400)}1`]) {
    const [data] = readJson(`[${text}]`) as [number]
    assert.deepEqual([`${data}`, data * 1, print(data)], [text, Number(text), text])
    assert.equal(renderToString(createElement("p", null, data)), `<p>${text}</p>`)
  }
  assert.notDeepEqual(readJson(FRACTION), readJson(`${FRACTION}4`))
  const plain = `[${0.1 + 0.2}, 0.50000000000000000000, 0.000000000000000000001, 0e100, ${2 ** -1000}, "${FRACTION}"]`
  assert.deepEqual(readJson(plain), JSON.parse(plain))
  const payload = btoa('{"exp":1800000000.1234567891}')
  assert.equal(typeof claimsOf(`a.${payload}.b`)?.exp, "number")
})

test("a long fraction is written back with its digits, by a guess and to the API", () => {
  assert.equal(
    guessedText("jsonb", `[${FRACTION}]`, {}, (it) => [it, 1]),
    `[[${FRACTION}],1]`,
  )
  const args = { text: "a", data: readJson(FRACTION), id: 1n }
  assert.deepEqual(unpack(pack(args)), args)
  assert.equal(printJson(unpackToSend(pack(args))), `{"text":"a","data":${FRACTION},"id":"1"}`)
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
