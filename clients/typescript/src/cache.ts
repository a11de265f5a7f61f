// Lets a user move around offline. docs/offline.md is the manual.
//
//   cache/queries.ts              when a query is kept, shown and dropped
//   cache/checks.ts               when the engine checks it
//   cache/kept.ts                 the closed queries of one user, on the device
//   cache/departures.ts           which of their rows have been seen to leave
//   cache/answers.ts, states.ts   rows for a query that has none from the engine

import type { Client, NamedQuery, ProxiedQuery, TableQuery } from "./api.js"
import { CachedQueries } from "./cache/queries.js"
import type { LiveClient } from "./client.js"
import type { Checked, KnownName, OptionsOf, OtherName, PlainName } from "./shapes.js"

export interface CacheOptions {
  /** How many milliseconds a query is kept after its last use. It is seven days. */
  maxAge?: number
  /** How many characters of rows are kept. The least recently used queries go first. It is 10 million. */
  maxSize?: number
  /** How many queries are kept. Each costs the engine a resume whenever it is checked. It is 100. */
  maxQueries?: number
}

export interface Cache {
  /** Takes the arguments of `client.query`, and resolves when that query has loaded and has been closed again. */
  preload<Name extends PlainName>(name: Name): Promise<void>
  preload<Name extends KnownName, const Options extends OptionsOf<Name>>(
    name: Name,
    options: Checked<Name, Options>,
  ): Promise<void>
  preload(name: OtherName<unknown>, options?: NamedQuery): Promise<void>
  preload(definition: ProxiedQuery | TableQuery): Promise<void>
}

/**
 * Keeps closed queries in the client's store, and answers those that are opened with `local` from the rows on the device.
 * Call it once for a client, straight after `createClient`.
 */
export function createCache(client: Client, options: CacheOptions = {}): Cache {
  const { maxAge = 7 * 86_400_000, maxSize = 10_000_000, maxQueries = 100 } = options
  if (![maxAge, maxSize, maxQueries].every((limit) => typeof limit === "number" && limit >= 0))
    throw new TypeError("`maxAge` is a number of milliseconds, `maxSize` of characters, and `maxQueries` of queries")
  const parts = (client as LiveClient).parts()
  if (parts.host.cache) throw new Error("a client can have only one createCache")
  const queries = new CachedQueries(client, parts, { maxAge, maxSize, maxQueries })
  parts.host.cache = queries
  return {
    async preload(definition: string | ProxiedQuery | TableQuery, options?: NamedQuery) {
      const query = (client as LiveClient).query(definition, options)
      await query.ready.finally(() => query.close())
      await queries.saved()
    },
  }
}
