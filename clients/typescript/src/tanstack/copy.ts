// Keeps one collection equal to its queries.

import type { Snapshot } from "../api.js"
import type { RowKey } from "../delta.js"
import type { Condition, Demands } from "./demands.js"
import { type Key, type Target, takeRequests, trueStatusOf } from "./internals.js"

const WITHDRAWN =
  "the rows were withdrawn, as when the user changes or a refetch is slow. The collection is ready again when they have loaded."

const isSame = (a: readonly unknown[], b: readonly unknown[]) =>
  a.length === b.length && a.every((it, at) => it === b[at])

export class Copy<T extends object, TKey extends Key> {
  #rows = new Map<TKey, T>()
  #copied: Snapshot<T>[] = []
  #version: unknown[] = []
  #condition: Condition = { isLoading: true }
  #keyError?: Error
  #wasReady = false
  /** What the collection has last been told, until it is ready. */
  #failure?: Error

  constructor(
    readonly demands: Demands<T>,
    private readonly target: Target<T, TKey>,
    private readonly getKey: (row: T) => TKey,
  ) {}

  get isStale(): boolean {
    return !isSame(this.demands.version, this.#version)
  }

  /** Whether `copyRows` would take all its rows away. */
  get isWithdrawn(): boolean {
    return this.#copied.length > 0 && this.demands.condition.isLoading
  }

  /** `onChange` is called just before any rows change. */
  copyRows(onChange: (deletes: boolean) => void): void {
    ;[this.#version, this.#condition] = [this.demands.version, this.demands.condition]
    const snapshots = this.#snapshotsIn(this.#condition)
    if (isSame(snapshots, this.#copied)) return
    const [before, after] = [this.#rows, this.#rowsOf(snapshots)]
    ;[this.#copied, this.#rows] = [snapshots, after]
    const gone = [...before.keys()].filter((key) => !after.has(key))
    const changed = [...after].filter(([key, value]) => before.get(key) !== value)
    if (gone.length + changed.length === 0) return
    onChange(gone.length > 0)
    const { begin, write, truncate, commit } = this.target
    begin()
    for (const key of gone) write({ type: "delete", key })
    for (const [key, value] of changed) write({ type: before.has(key) ? "update" : "insert", value })
    if (commit() !== true) {
      // A collection holds changes back while one of its writes is in flight, and the others would go on without it. Only
      // replacing all its rows takes effect at once.
      begin()
      truncate()
      for (const value of after.values()) write({ type: "insert", value })
      commit()
    }
  }

  /** A request is answered only once the collection has its rows. */
  answer(): void {
    if (isSame(this.#snapshotsIn(this.demands.condition), this.#copied)) this.demands.answer()
  }

  /** Whether the rows that were last copied are all that it should have. */
  get isWhole(): boolean {
    return !this.#condition.isLoading && !this.#keyError
  }

  /** A collection that has been ready cannot be loading again, so it fails instead. */
  copyStatus(): void {
    const { isLoading, error = this.#keyError } = this.#condition
    const withdrawal = () => this.#failure ?? (this.#wasReady ? new Error(WITHDRAWN) : undefined)
    this.#failure = error ?? (isLoading ? withdrawal() : undefined)
    const status = trueStatusOf(this.target.collection)
    if (this.#failure && status !== "error") this.target.markError(this.#failure)
    if (this.#failure || isLoading) return
    this.#wasReady = true
    if (status !== "ready") this.target.markReady()
  }

  /** Lets the live queries of a collection that has failed take changes, until the next `copyStatus`. */
  wake(): void {
    if (trueStatusOf(this.target.collection) === "error") this.target.markReady()
  }

  takeRequests(): () => void {
    return takeRequests(this.target.collection)
  }

  /** TanStack DB 0.9 keeps the guess of its own write until the next commit. This one waits for the write to end. */
  endGuess(): void {
    this.target.begin()
    this.target.commit()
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
