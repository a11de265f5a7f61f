// Which rows of other queries a query may borrow, in states that are made by hand.

import assert from "node:assert/strict"
import { test } from "node:test"
import { Answer } from "../src/cache/answers.js"
import { without } from "../src/cache/departures.js"
import { merged, stateOf } from "../src/cache/states.js"
import type { Column, NamedQuery, QueryKey, TextRow } from "../src/index.js"
import { keyOf } from "../src/keys.js"
import { Results } from "../src/results.js"
import type { Advance, State } from "../src/state.js"
import { Draft } from "../src/writes/draft.js"
import { Placing } from "../src/writes/placing.js"

function resultOf(name: string, types: Record<string, string>, rows: TextRow[], rule?: Column["rule"]): Advance {
  const table = { schema: "public", name, primaryKey: ["id"] }
  const columns = Object.entries({ id: "int4", ...types }).map(([name, type], at) => ({
    name,
    type,
    isArray: false,
    ...(at === 0 && { keyIndex: 0, rule }),
  }))
  const edits = new Map(rows.map((text) => [`"public"."${name}"/"${text.id}"`, { table, text }]))
  return { saved: { handle: "h", columns }, edits, isWhole: true }
}

const stateWith = (...results: [QueryKey, Advance][]) => stateOf({ changes: new Map(results), resume: { version: 1 } })
const answer = (key: QueryKey, ...states: State[]) => Answer.of(key, merged(states), true, {})?.rows(false).rows
const byId = (id: number) => keyOf("items", { where: "id = $1", values: [id] })

for (const [migration, types, rows] of [
  ["changed a type", { value: "jsonb" }, [{ id: "1", value: '"new"' }]],
  ["changed a type, even if the newer query is empty", { value: "jsonb" }, []],
  ["added a column", { value: "text", more: "int4" }, [{ id: "1", value: "new", more: "0" }]],
] as const) {
  test(`rows are not lent across a migration that has ${migration}`, () => {
    const old = ["1", "3"].map((id) => ({ id, value: "plain words" }))
    const kept = stateWith([keyOf("items"), resultOf("items", { value: "text" }, old)])
    assert.deepEqual(answer(byId(3), kept), [{ id: 3, value: "plain words" }])
    assert.deepEqual(answer(byId(3), stateWith([byId(1), resultOf("items", types, [...rows])]), kept), [])
  })
}

/** A query of products with their prices, of which each shop has its own if `has_request` is given. */
function shopOf(shop: string, has_request?: boolean, options?: NamedQuery): [QueryKey, Advance][] {
  const key = keyOf("products", { params: { shop }, include: { prices: true }, ...options })
  const rows = options ? [] : [{ id: "1", featured: "f" }]
  const products = resultOf("products", { featured: "bool" }, rows, { relations: [{ has_request }] })
  const relations = [{ name: "prices", shape: "prices", parent: 0, one: false, on: { id: "product" } }]
  const prices = rows.map(() => ({ id: shop === "de" ? "1" : "2", product: "1" }))
  return [
    [key, { ...products, saved: { ...products.saved, relations } }],
    [`${key}#1`, resultOf("prices", { product: "int4" }, prices)],
  ]
}

for (const [has_request, ids] of [
  [true, [1]],
  [false, [1]],
  [undefined, [1, 2]],
] as const) {
  test(`related rows are lent across \`params\` only if they take none, with has_request ${has_request}`, () => {
    const key = keyOf("products", { params: { shop: "de" }, where: "id = 1", include: { prices: true } })
    const held = ["de", "us"].flatMap((shop) => shopOf(shop, has_request))
    const prices = ids.map((id) => ({ id, product: 1 }))
    assert.deepEqual(answer(key, stateWith(...held))?.[0]?.prices, prices)

    const featured = shopOf("de", has_request, { where: "featured" })
    const [state, part] = [stateWith(...featured, ...held), featured[1]![0]]
    const [results, draft] = [new Results(state, {}), new Draft(state, {})]
    draft.apply("write", () => draft.update("products", { id: 1, featured: true }))
    draft.finish()
    const confirmed = results.rowsOf(state.results.get(part)!, false)
    assert.deepEqual(new Placing(state, results).rowsOf(part, false, confirmed, draft).rows, prices)
  })
}

test("a row that has left takes its related rows with it", () => {
  const shop = shopOf("de")
  assert.equal(without(shop[0]![0], stateWith(...shop), new Set(['"public"."products"/"1"'])).rows.size, 0)
})
