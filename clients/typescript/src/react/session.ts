// The queries of one provider's components. A query is opened by subscribing, and never by rendering, since React may throw
// a render away.

import type { Client, Query, Snapshot } from "../api.js"
import type { LiveClient } from "../client.js"
import { MAX_TIME, type Timer } from "../timing.js"
import { ServerPage } from "./server-page.js"

export const LOADING: Snapshot<never> = Object.freeze({
  status: "loading",
  rows: Object.freeze([]),
  keys: Object.freeze([]),
})

/** A search box makes a query for each key that is pressed, and a user may have only 100 by default. */
const MOST_KEPT = 20

export type Opener = (client: Client) => Query

export class Session {
  /** A component that mounts later finds its rows here in its first render. */
  readonly #open = new Map<string, { readonly query: Query; users: number }>()
  /** The queries that no component uses, oldest first. */
  readonly #kept = new Map<string, Timer>()
  readonly #page?: ServerPage
  #stopWatching?: () => void

  constructor(
    readonly client: Client,
    public keep: number,
    initial: string | undefined,
  ) {
    if (initial) this.#page = new ServerPage(client as LiveClient, initial, this.#open)
  }

  query(key: string): Query | undefined {
    return this.#open.get(key)?.query
  }

  rendered(key: string, open: Opener): Snapshot {
    return this.#page?.hydrate(key, open) ?? LOADING
  }

  snapshot(key: string, open: Opener): Snapshot {
    return this.#page?.snapshot(key, open) ?? this.query(key)?.snapshot ?? LOADING
  }

  subscribe(key: string, open: Opener, listener: () => void): () => void {
    // Signing out closes the client, and may well mount other components before the provider goes.
    if (this.client.status === "closed") return () => {}
    const leavePage = this.#page?.subscribe(listener)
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
    const removers = [entry.query.subscribe(listener), this.client.onClose(listener), leavePage]
    return () => {
      for (const remove of removers) remove?.()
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
    this.#page?.closed(key)
    query?.close()
    if (this.#open.size > 0) return
    this.#stopWatching?.()
    this.#stopWatching = undefined
  }
}
