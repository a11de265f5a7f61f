import assert from "node:assert/strict"
import { test } from "node:test"
import { type Delta, DeltaSum, type TextRow } from "../src/index.js"

const table = { schema: "public", name: "tasks", primaryKey: ["id"] }
const [one, two] = [
  { id: "1", n: "1" },
  { id: "1", n: "2" },
]

function step(seq: number, before?: TextRow, after?: TextRow): Delta {
  return {
    after: seq - 1,
    seq,
    resume: { version: 1, cursor: `${seq}0` },
    rows: new Map([["row", { table, before, after }]]),
    queries: new Map([["query", after ? { handle: "H", columns: [] } : null]]),
    members: new Map([["query", new Map([["row", after ? "" : null]])]]),
  }
}

test("a sum goes from the first delta's state to the last one's", () => {
  const sum = new DeltaSum(step(2, one, two)).add(step(3, two))
  assert.deepEqual([sum.after, sum.seq, sum.resume.cursor], [1, 3, "30"])
  assert.deepEqual(sum.rows.get("row"), { table, before: one })
  assert.deepEqual([sum.queries.get("query"), sum.members.get("query")?.get("row")], [null, null])
})

test("a whole state keeps no trace of what has gone", () => {
  const sum = new DeltaSum(step(1, undefined, one)).add(step(2, one))
  assert.deepEqual([sum.rows.size, sum.queries.size, sum.members.size], [0, 0, 0])
})

test("a sum that waits for a store does not grow with rows that come and go", () => {
  const sum = new DeltaSum(step(2, undefined, one)).add(step(3, one))
  assert.deepEqual([sum.rows.size, sum.members.size], [0, 0])
})

test("a sum refuses a gap", () => {
  assert.throws(() => new DeltaSum(step(1, undefined, one)).add(step(3, one, two)), /cannot follow/)
})
