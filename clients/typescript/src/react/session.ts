// The queries of one provider's components. A query is opened by subscribing, and never by rendering, since React may throw
// a render away.

import type { Client, Query, Snapshot } from "../api.js"
import type { LiveClient } from "../client.js"
import { MAX_TIME, type Timer } from "../timing.js"
import { LOADING, type Opener } from "./opening.js"
import { ServerPage } from "./server-page.js"

/** A search box makes a query for each key that is pressed, and a user may have only 100 by default. */
const MOST_KEPT = 20

/** In milliseconds. How long a query is held for a component that is suspended, that may now render, or that has failed. */
const [WAITING_TIME, RENDER_TIME, ERROR_TIME] = [30_000, 5000, 1000]

export class Session {
  /** A component that mounts later finds its rows here in its first render. */
  readonly #open = new Map<string, { readonly query: Query; users: number }>()
  /** The queries that no component uses, oldest first. */
  readonly #kept = new Map<string, Timer>()
  readonly #awaited = new Map<string, Promise<void>>()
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

  /**
   * For Suspense, which never subscribes a component that is waiting. This holds its query open until React has had time to
   * render it again, and a component that is still wanted then asks anew.
   */
  awaited(key: string, open: Opener): Promise<void> {
    const promise =
      this.#awaited.get(key) ??
      // Opening a query calls listeners, which must not happen during a render.
      Promise.resolve().then(
        () =>
          new Promise<void>((resolve) => {
            let timer: Timer | undefined
            const end = (time: number) => {
              if (this.#awaited.get(key) !== promise) return
              this.#awaited.delete(key)
              clearTimeout(timer)
              setTimeout(leave, time)
              resolve()
            }
            const check = () => {
              const { status } = this.snapshot(key, open)
              if (this.client.status === "closed") end(0)
              else if (status !== "loading") end(status === "error" ? ERROR_TIME : RENDER_TIME)
            }
            const leave = this.subscribe(key, open, check)
            timer = setTimeout(() => end(RENDER_TIME), WAITING_TIME)
            check()
          }),
      )
    this.#awaited.set(key, promise)
    return promise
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
