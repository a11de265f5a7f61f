// The rows with which a server has rendered the page. The browser hydrates with them, and keeps showing them until its own
// client can replace them all at once, so that the page is neither blank nor older for a moment.

import type { Client, Query, Snapshot } from "../api.js"
import type { LiveClient } from "../client.js"
import type { Delta } from "../delta.js"
import { hydrated } from "../hydration.js"
import { listen } from "../query.js"

export class ServerPage {
  /** Whether components must show `rendered`. Once they have ceased to, they never do again. */
  isShown = false
  readonly #state: Delta
  /** It never changes, since a part of the page may hydrate long after the rest. */
  readonly #rendered = new Map<string, Snapshot>()
  readonly #listeners = new Set<(nothing: undefined) => void>()
  #frozen?: Client
  /** They are there from the first subscription. */
  #removers?: (() => void)[]

  constructor(
    private readonly client: LiveClient,
    initial: string,
    private readonly open: ReadonlyMap<string, { query: Query }>,
  ) {
    this.#state = hydrated(initial)
  }

  rendered(key: string, open: (client: Client) => Query): Snapshot {
    this.isShown ||= !this.#removers
    this.#frozen ??= this.client.frozenAt(this.#state)
    if (!this.#rendered.has(key)) this.#rendered.set(key, open(this.#frozen).snapshot)
    return this.#rendered.get(key)!
  }

  /** The listener is called when the page ceases to be shown. */
  subscribe(listener: () => void): () => void {
    if (!this.#removers) {
      const removers: (() => void)[] = []
      this.#removers = removers
      this.client.resumeFrom(this.#state)
      // By then all the components that hydrate together have opened their queries.
      queueMicrotask(() => {
        removers.push(this.client.onChange(this.#check), this.client.onClose(this.#check))
        this.#check()
      })
    }
    return listen(this.#listeners, listener)
  }

  readonly #check = () => {
    const { client } = this
    const isOlder = client.status === "behind" && client.position! < BigInt(this.#state.resume.cursor ?? 0)
    const isMissing = (key: string) =>
      this.#rendered.get(key)?.status === "behind" && this.open.get(key)!.query.status === "loading"
    if (this.isShown && client.mayShow(this.#state) && (isOlder || [...this.open.keys()].some(isMissing))) return
    this.isShown = false
    for (const remove of this.#removers!.splice(0)) remove()
    for (const listener of [...this.#listeners]) listener(undefined)
  }
}
