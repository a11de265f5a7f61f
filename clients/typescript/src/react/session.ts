// The queries of one provider's components. A query is opened by subscribing, and never by rendering, since React may throw
// a render away.

import type { Client, Query, Snapshot } from "../api.js"
import type { LiveClient } from "../client.js"
import { hydrated } from "../hydration.js"
import type { Timer } from "../timing.js"

export const LOADING: Snapshot<never> = Object.freeze({
  status: "loading",
  rows: Object.freeze([]),
  keys: Object.freeze([]),
})

/** A search box makes a query for each key that is pressed, and a user may have only 100 by default. */
const MOST_KEPT = 20
const MAX_TIME = 2 ** 31 - 1

export type Opener = (client: Client) => Query

export class Session {
  /** A component that mounts later finds its rows here in its first render. */
  readonly #open = new Map<string, { readonly query: Query; users: number }>()
  /** The queries that no component uses, oldest first. */
  readonly #kept = new Map<string, Timer>()
  /** What the server has rendered. It never changes, since a part of the page may hydrate long after the rest. */
  readonly #rendered = new Map<string, Snapshot>()
  #frozen?: Client
  #hasResumed = false
  #stopWatching?: () => void

  constructor(
    readonly client: Client,
    private readonly keep: number,
    private readonly initial: string | undefined,
  ) {}

  query(key: string): Query | undefined {
    return this.#open.get(key)?.query
  }

  rendered(key: string, open: Opener): Snapshot {
    if (!this.initial) return LOADING
    this.#frozen ??= (this.client as LiveClient).frozenAt(hydrated(this.initial))
    if (!this.#rendered.has(key)) this.#rendered.set(key, open(this.#frozen).snapshot)
    return this.#rendered.get(key)!
  }

  subscribe(key: string, open: Opener, listener: () => void): () => void {
    if (this.initial && !this.#hasResumed) (this.client as LiveClient).resumeFrom(hydrated(this.initial))
    this.#hasResumed = true
    // Opening it again makes it try again.
    if (this.#kept.has(key) && this.query(key)!.status === "error") this.#close(key)
    const entry = this.#open.get(key) ?? { query: open(this.client), users: 0 }
    this.#open.set(key, entry)
    entry.users++
    clearTimeout(this.#kept.get(key))
    this.#kept.delete(key)
    this.#stopWatching ??= this.client.onClose(() => {
      for (const kept of this.#kept.keys()) this.#close(kept)
    })
    const removers = [entry.query.subscribe(listener), this.client.onClose(listener)]
    return () => {
      for (const remove of removers) remove()
      // StrictMode subscribes again at once, and so does a component that replaces this one. Neither should refetch.
      queueMicrotask(() => --entry.users === 0 && this.#release(key, entry.query))
    }
  }

  #release(key: string, { status }: Query) {
    if (this.keep <= 0 || status === "loading" || status === "error") return this.#close(key)
    this.#kept.set(
      key,
      setTimeout(() => this.#close(key), Math.min(this.keep, MAX_TIME)),
    )
    if (this.#kept.size > MOST_KEPT) this.#close(this.#kept.keys().next().value!)
  }

  #close(key: string) {
    const query = this.query(key)
    clearTimeout(this.#kept.get(key))
    this.#kept.delete(key)
    this.#open.delete(key)
    query?.close()
    if (this.#open.size > 0) return
    this.#stopWatching?.()
    this.#stopWatching = undefined
  }
}
