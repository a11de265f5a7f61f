// First syncs that are asked for on the channel, which takes one round trip. Whatever goes wrong, HTTP is asked instead.

import type { QueryKey } from "./delta.js"
import { isProxied, limitOf } from "./keys.js"

/** The node sends 64 KiB at most, which more rows than this would hardly fit. */
const MOST_ROWS = 200
/** A frame that is too long would end the whole channel. */
const LONGEST_KEY = 16_000
const MOST_LARGE_KINDS = 1000

/** Queries that differ only by their values. */
const kindOf = (key: QueryKey) => key.replace(/&params%5B[^&]*/g, "")

export class Openings {
  /** By each life's id. It stays here from its `add` frame until the core knows it to be on the channel. */
  readonly #open = new Map<number, { query: QueryKey; askHttp(): void }>()
  readonly #largeKinds = new Set<string>()

  suits(query: QueryKey): boolean {
    const isSmall = (limitOf(query) ?? 0) <= MOST_ROWS && !this.#largeKinds.has(kindOf(query))
    return isSmall && !isProxied(query) && query.length <= LONGEST_KEY
  }

  all(): Iterable<{ query: QueryKey }> {
    return this.#open.values()
  }

  begin(id: number, query: QueryKey, askHttp: () => void) {
    this.#open.set(id, { query, askHttp })
  }

  /** Returns whether the life was being opened, and so is on the channel. */
  finish(id: number): boolean {
    return this.#open.delete(id)
  }

  /** Returns whether the life was being opened. */
  refuse(id: number, status?: number): boolean {
    const opening = this.#open.get(id)
    if (this.#largeKinds.size >= MOST_LARGE_KINDS) this.#largeKinds.clear()
    if (opening && status === 413) this.#largeKinds.add(kindOf(opening.query))
    opening?.askHttp()
    return this.#open.delete(id)
  }

  refuseAll() {
    for (const id of this.#open.keys()) this.refuse(id)
  }
}
