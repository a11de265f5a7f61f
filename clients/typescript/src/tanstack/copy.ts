// Keeps one collection equal to its queries.

import type { Snapshot } from "../api.js"
import type { RowKey } from "../delta.js"
import type { Condition, Demands } from "./demands.js"
import { commitNow, dropEndedGuesses, type Key, loadAgain, type Target } from "./internals.js"
import { statusOf } from "./supply.js"

const isSame = (a: readonly unknown[], b: readonly unknown[]) =>
  a.length === b.length && a.every((it, at) => it === b[at])

export class Copy<T extends object, TKey extends Key> {
  #rows = new Map<TKey, T>()
  #copied: Snapshot<T>[] = []
  #version: unknown[] = []
  #condition: Condition = { isLoading: true }
  #wasServed = false
  #keyError?: Error
  /** The rows that `read` has found, until they are copied. */
  #next?: { snapshots: Snapshot<T>[]; rows: Map<TKey, T> }

  constructor(
    readonly demands: Demands<T>,
    private readonly target: Target<T, TKey>,
    private readonly getKey: (row: T) => TKey,
  ) {}

  get isStale(): boolean {
    return !isSame(this.demands.version, this.#version)
  }

  /** What has never been served is more likely the app's mistake, of which its effects must tell. */
  get mayRecover(): boolean {
    const { error } = this.#condition
    const status = error && statusOf(error)
    return status === 401 || (status !== undefined && this.#wasServed && !this.demands.isMistake(error!))
  }

  /** Looks at its queries. If it must lose its rows, it stops being ready first, and so do its live queries. */
  read(): void {
    ;[this.#version, this.#condition] = [this.demands.version, this.demands.condition]
    this.#wasServed ||= !this.#condition.isLoading
    const snapshots = this.#snapshotsIn(this.#condition)
    if (!isSame(snapshots, this.#copied)) this.#next = { snapshots, rows: this.#rowsOf(snapshots) }
    const { collection } = this.target
    if ((this.#condition.isLoading || this.#keyError) && collection.status === "ready") loadAgain(collection)
  }

  /** `onChange` is called just before any rows change. */
  copyRows(onChange: (deletes: boolean) => void): void {
    if (!this.#next) return
    const [before, after] = [this.#rows, this.#next.rows]
    ;[this.#copied, this.#rows, this.#next] = [this.#next.snapshots, after, undefined]
    const gone = [...before.keys()].filter((key) => !after.has(key))
    const changed = [...after].filter(([key, value]) => before.get(key) !== value)
    if (gone.length + changed.length === 0) return
    onChange(gone.length > 0)
    const { begin, write } = this.target
    begin()
    for (const key of gone) write({ type: "delete", key })
    for (const [key, value] of changed) write({ type: before.has(key) ? "update" : "insert", value })
    // The other collections would go on without it.
    commitNow(this.target, after.values())
  }

  /** A request is answered only once the collection has its rows. */
  answer(): void {
    if (isSame(this.#snapshotsIn(this.demands.condition), this.#copied)) this.demands.answer()
  }

  /** Only a refusal fails it, since its `preload` then rejects. */
  copyStatus(): void {
    const { isLoading, error = this.#keyError } = this.#condition
    const { collection, markError, markReady } = this.target
    if (collection.status === (error ? "error" : isLoading ? "loading" : "ready")) return
    if (error) markError(error)
    else if (isLoading) loadAgain(collection)
    else markReady()
  }

  /** It is called when one of TanStack DB's own writes has succeeded. */
  endGuess(): void {
    if (this.target.collection.status !== "cleaned-up") dropEndedGuesses(this.target)
  }

  #snapshotsIn({ isLoading }: Condition): Snapshot<T>[] {
    return isLoading ? [] : this.demands.snapshots
  }

  #rowsOf(snapshots: Snapshot<T>[]): Map<TKey, T> {
    const [rows, owners] = [new Map<TKey, T>(), new Map<TKey, RowKey>()]
    this.#keyError = undefined
    try {
      for (const snapshot of snapshots) {
        for (const [at, row] of snapshot.rows.entries()) {
          const [key, owner] = [this.getKey(row), snapshot.keys[at]!]
          if ((owners.get(key) ?? owner) !== owner)
            throw new Error("getKey gives two rows one key: use the whole primary key")
          owners.set(key, owner)
          rows.set(key, row)
        }
      }
    } catch (error) {
      this.#keyError = error as Error
      rows.clear()
    }
    return rows
  }
}
