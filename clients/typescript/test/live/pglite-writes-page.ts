// A page of browser.test.ts, whose store is a PGlite in IndexedDB, and whose API never answers.

import { PGlite } from "@electric-sql/pglite"
import { createClient } from "../../src/index.js"
import { pgliteStore } from "../../src/pglite.js"
import { createWrites, type Writes } from "../../src/writes.js"

let writes: Writes

const page = {
  async start(options: { url: string; token: string }): Promise<void> {
    const store = pgliteStore(await PGlite.create("idb://app"), { table: () => null })
    // This blocks the page, which must not count against the time limit of a write.
    await store.load()
    const send = () => new Promise<never>(() => {})
    writes = createWrites(createClient({ ...options, store, onError() {} }), {
      organizationClaims: [],
      send,
      guesses: { mark() {} },
    }) as Writes
  },
  /** Saves a write, and returns the marks of all that are pending. */
  async save(mark: number): Promise<unknown[]> {
    await writes.run("mark", mark).saved
    return writes.pending.map(({ args }) => args)
  },
}

export type PGliteWritesPage = typeof page
Object.assign(window, page)
