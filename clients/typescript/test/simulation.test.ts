// The client against a model of the engine. SEED and SEEDS choose other runs.

import assert from "node:assert/strict"
import { readFile } from "node:fs/promises"
import { test } from "node:test"
import { gzipSync } from "node:zlib"
import { bundle, type Patch } from "./model/bundle.js"
import { simulate } from "./model/simulate.js"

const [FIRST, COUNT] = [Number(process.env.SEED ?? 0), Number(process.env.SEEDS ?? 60)]
const seeds = Array.from({ length: COUNT }, (_, index) => FIRST + index)

test("every state that is published or saved is the model's at its position", async (t) => {
  let judged = 0
  for (const seed of seeds) {
    judged += await simulate(seed).catch((cause) => Promise.reject(new Error(`seed ${seed} failed`, { cause })))
  }
  t.diagnostic(`${judged} results were judged`)
  assert(judged > 100 * COUNT)
})

test("so it is on a phone", async () => {
  for (const seed of seeds.filter((_, index) => index % 4 < 2)) {
    await simulate(seed, undefined, true).catch((cause) => Promise.reject(new Error(`seed ${seed} failed`, { cause })))
  }
})

test("so it is while tokens are refused and the store fails, neither of which keeps or costs the wrong rows", async () => {
  for (const seed of seeds.filter((_, index) => index % 4 < 2)) {
    await simulate(seed, undefined, false, true).catch((cause) =>
      Promise.reject(new Error(`seed ${seed} failed`, { cause })),
    )
  }
})

const MUTANTS: Record<string, Patch[]> = {
  "rule 1: a page moves the cursor": [
    [
      "core.ts",
      "life.stage = JOINING",
      `life.stage = JOINING
      const at = Number(offset.split(":")[1])
      this.#cursor = { cursor: String(at), cursor_handle: handle, cursor_check: Number.MAX_SAFE_INTEGER - at }`,
    ],
  ],
  "rule 1: a change is accepted before its checkpoint": [
    [
      "core.ts",
      "life.aside.push(messages)",
      "isAtCursor(life) ? applyMessages(life, messages) : life.aside.push(messages)",
    ],
  ],
  "rule 2: what arrives for a life that has ended goes to the next": [
    ["core.ts", "const id = ++this.#lastId", "const id = (query.id ??= ++this.#lastId)"],
  ],
  "rule 3: the client waits for a listener": [
    [
      "client.ts",
      "result.catch(this.#report)",
      "(this.isWaiting = true), result.finally(() => (this.isWaiting = false))",
    ],
    ["client.ts", "if (this.#isStepping) return", "if (this.#isStepping || this.isWaiting) return"],
  ],
  "rule 3: a listener changes the state while others have yet to see it": [
    ["client.ts", "if (this.#isStepping) return", ""],
  ],
  "rule 4: a store is given the cursor apart from the rows": [
    ["saver.ts", "this.#send(delta)", "this.#send({ ...delta, resume: this.former ?? delta.resume })"],
    [
      "saver.ts",
      "this.#writing = writing",
      "this.#writing = writing; writing.then(() => (this.former = delta.resume), () => {})",
    ],
  ],
  "rule 4: a withdrawal carries the cursor of rows that are held back": [
    [
      "core.ts",
      "{ ...this.state.resume, user: this.#user }",
      "{ ...this.state.resume, cursor: this.#cursor.cursor, cursorCheck: this.#cursor.cursor_check, user: this.#user }",
    ],
  ],
  "rule 5: a query is ready once HTTP says that it is up to date": [
    [
      "core.ts",
      "return this.#queries.get(key)?.refusals",
      'if (this.#queries.get(key)?.life?.stage === JOINING) return "live"\nreturn this.#queries.get(key)?.refusals',
    ],
  ],
  "rule 5: the others go on while a query that is shown is refetched": [["core.ts", " && lagging.length === 0", ""]],
  "what was kept aside survives a disconnection": [["core.ts", "      life.aside = []\n", ""]],
  "a row keeps the columns of a query that has let go of it": [["state.ts", "row.text = withoutOrphans(row)", ";"]],
  "another user is shown the former's rows": [["core.ts", "if (isChange)", "if (false)"]],
}

for (const [name, patches] of Object.entries(MUTANTS)) {
  test(`the simulation fails if ${name.replace(/(rule \d): (.*)/, "$2 ($1)")}`, async (t) => {
    const { createClient } = await import(`data:text/javascript,${encodeURIComponent(await bundle(patches))}`)
    for (const seed of seeds) {
      const failure = await simulate(seed, createClient).then(
        () => undefined,
        (error: Error) => error,
      )
      if (!failure) continue
      assert(failure instanceof assert.AssertionError || /cannot follow/.test(failure.message), failure)
      return t.diagnostic(`seed ${seed}: ${failure.message.split("\n")[0]}`)
    }
    assert.fail("no seed has noticed")
  })
}

test("the client is under 24,000 bytes compressed, and imports no other package", async (t) => {
  const manifest = JSON.parse(await readFile(new URL("../package.json", import.meta.url), "utf8"))
  const { length } = gzipSync(await bundle([], { minify: true }))
  t.diagnostic(`${length} bytes`)
  assert(length < 24_000)
  assert.equal(manifest.dependencies, undefined)
})
