import assert from "node:assert/strict"
import { createHmac } from "node:crypto"
import { type TestContext, test } from "node:test"
import { type Delta, DeltaSum, type Store } from "../src/index.js"

/** The test of an open bug. It passes only if `body` fails with a message that matches `reason`. */
export function knownIssue(name: string, reason: RegExp, body: (t: TestContext) => unknown): void {
  test(`known issue: ${name}`, (t) =>
    assert.rejects(
      async () => body(t),
      (error: Error) => {
        if (!reason.test(error.message)) throw new Error(`it has failed, but not with ${reason}`, { cause: error })
        return true
      },
      "the bug is gone, so make this an ordinary test",
    ))
}

/** A token for a user. It lasts an hour, unless `exp` says otherwise. */
export function sign(key: string, claims: object): string {
  const part = (object: object) => Buffer.from(JSON.stringify(object)).toString("base64url")
  const body = `${part({ alg: "HS256" })}.${part({ exp: Math.ceil(Date.now() / 1000) + 3600, ...claims })}`
  return `${body}.${createHmac("sha256", key).update(body).digest("base64url")}`
}

/** Returns a function that gives whole numbers below its argument, and the same ones for the same seed. */
export function seeded(seed: number): (limit: number) => number {
  let state = (Math.imul(seed + 1, 0x9e3779b1) >>> 1) % 2147483647 || 1
  return (limit) => {
    state = (state * 48271) % 2147483647
    return state % limit
  }
}

export const MISFIT = new Error("the delta does not fit the store")

/** It keeps copies, as a store on a disk would. */
export class MemoryStore implements Store {
  saved?: DeltaSum
  writes = 0
  /** Runs in each write's transaction. It can wait, or fail. */
  before: (delta: Delta) => unknown = () => {}
  after: (saved: Delta) => void = () => {}
  rejects?: (delta: Delta) => boolean

  async load(): Promise<Delta | undefined> {
    return this.saved && structuredClone({ ...this.saved })
  }

  async write(delta: Delta): Promise<void> {
    await this.before(delta)
    if (this.rejects?.(delta)) throw MISFIT
    assert.equal(delta.after, this.saved?.seq ?? 0, "another writer has been here")
    const copy = structuredClone({ ...delta })
    this.saved = this.saved?.add(copy) ?? new DeltaSum(copy)
    this.writes++
    this.after(this.saved)
  }
}

/** The rows of each query in a whole state, with the query's columns and in its order. */
export function resultsIn({ queries, members, rows }: Delta): Map<string, Record<string, string | null>[]> {
  const held = new Set([...members.values()].flatMap((keys) => [...keys.keys()]))
  assert.deepEqual(new Set(rows.keys()), held, "a state has exactly the rows that its queries hold")
  for (const [key, { after }] of rows) {
    const holders = [...queries].filter(([query]) => members.get(query)?.has(key))
    const columns = holders.flatMap(([, saved]) => saved!.columns.map(({ name }) => name))
    assert.deepEqual(new Set(Object.keys(after!)), new Set(columns), "a row has exactly its holders' columns")
  }
  const resultOf = (query: string) => {
    const keys = [...(members.get(query) ?? [])].sort(([, a], [, b]) => (a! < b! ? -1 : a! > b! ? 1 : 0))
    const { columns } = queries.get(query)!
    return keys.map(([key]) => Object.fromEntries(columns.map(({ name }) => [name, rows.get(key)!.after![name]!])))
  }
  return new Map(Array.from(queries.keys(), (query) => [query, resultOf(query)]))
}
