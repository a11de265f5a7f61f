// A query, as a collection reads it. A value that the app's parser rejects fails this query, and disturbs no other.

import type { Query, Snapshot } from "../api.js"
import type { ClientParts } from "../parts.js"
import type { LiveQuery } from "../query.js"

export class Source<T> {
  readonly #query: Query<T> & Pick<LiveQuery, "patience">
  /** It stays the same object for as long as the rows cannot be parsed. */
  #failure?: Snapshot<T>
  #stopListening?: () => void

  constructor(
    query: Query<T>,
    private readonly parts: Pick<ClientParts, "host" | "options">,
  ) {
    this.#query = query as Query<T> & LiveQuery
  }

  get key(): string {
    return this.#query.key
  }

  get patience(): number {
    return this.#query.patience
  }

  get snapshot(): Snapshot<T> {
    try {
      const { snapshot } = this.#query
      this.#failure = undefined
      return snapshot
    } catch (error) {
      this.#failure ??= { status: "error", rows: [], keys: [], error: errorOf(error) }
      return this.#failure
    }
  }

  get isReady(): boolean {
    const { status } = this.snapshot
    return status === "live" || status === "behind"
  }

  /** There is one only if the query has failed. */
  get error(): Error | undefined {
    const { status, error } = this.snapshot
    return status === "error" ? error : undefined
  }

  /** Its rows without the guesses of pending writes. It must be ready. */
  get confirmed(): readonly T[] {
    const { host, options } = this.parts
    if (!host.overlay?.hasGuesses) return this.snapshot.rows
    return host.results.rowsOf(host.core.state.results.get(this.key)!, options.raw ?? false).rows as T[]
  }

  /** It can have one listener. */
  subscribe(listener: () => void): void {
    const { listeners } = this.parts.host
    let told: Snapshot<T> | undefined
    // A query calls its own listeners only with rows that it has parsed.
    const check = () => {
      if (this.snapshot !== this.#failure || told === this.#failure) return
      told = this.#failure
      listener()
    }
    listeners.add(check)
    this.#stopListening = () => listeners.delete(check)
    this.#query.subscribe(listener)
  }

  close(): void {
    this.#stopListening?.()
    this.#query.close()
  }
}

export const errorOf = (thrown: unknown): Error => (thrown instanceof Error ? thrown : new Error(String(thrown)))
