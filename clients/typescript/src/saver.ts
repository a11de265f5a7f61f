// Writes deltas to a store, one at a time. Those that wait are merged, so a slow store holds nothing up.

import { type Delta, DeltaSum, type Store } from "./delta.js"
import { backOff, type Timer } from "./timing.js"

export class Saver {
  readonly #store: Store
  readonly #report: (error: unknown) => void
  #waiting?: DeltaSum
  #writing?: Promise<void>
  #retry?: Timer
  #failures = 0
  #isClosed = false
  /** What the store had when it was read. It is kept only until a write has succeeded. */
  #loaded?: { state: Delta | undefined }
  /** How far the store's numbers are ahead of the client's. */
  #lead = 0

  constructor(store: Store, loaded: Delta | undefined, report: (error: unknown) => void) {
    this.#store = store
    this.#loaded = { state: loaded }
    this.#report = report
  }

  add(delta: Delta) {
    this.#waiting = this.#waiting?.add(delta) ?? new DeltaSum(delta)
    if (!this.#writing && !this.#retry) this.#write()
  }

  /** Resolves when all that has been added so far is written. */
  async flush() {
    await this.#writing?.catch(() => {})
    await (this.#writing ?? this.#write())
  }

  async close() {
    this.#isClosed = true
    await this.flush().catch(() => {})
  }

  #write(): Promise<void> | undefined {
    const delta = this.#waiting
    clearTimeout(this.#retry)
    this.#waiting = this.#retry = undefined
    if (!delta) return
    const writing = Promise.resolve().then(() => this.#send(delta))
    this.#writing = writing
    writing.then(
      () => {
        ;[this.#writing, this.#failures] = [undefined, 0]
        this.#write()
      },
      (error) => {
        this.#waiting = this.#waiting ? delta.add(this.#waiting) : delta
        this.#writing = undefined
        if (!this.#isClosed) this.#retry = setTimeout(() => this.#write(), backOff(this.#failures))
        if (this.#failures++ === 0) this.#report(error)
      },
    )
    return writing
  }

  /**
   * An earlier client may have written since the store was read, as one does while it closes. The later client then
   * replaces all that the store has, and the earlier one is shut out by the number.
   */
  async #send(delta: Delta) {
    try {
      await this.#store.write({ ...delta, after: delta.after + this.#lead, seq: delta.seq + this.#lead })
    } catch (error) {
      const loaded = this.#loaded
      const saved = loaded && (await this.#store.load().catch(() => undefined))
      if (!loaded || !saved || saved.seq === delta.after || this.#isClosed) throw error
      const whole = loaded.state ? new DeltaSum(loaded.state).add(delta) : delta
      await this.#store.write(new DeltaSum(erasureOf(saved)).add({ ...whole, after: saved.seq, seq: saved.seq + 1 }))
      this.#lead = saved.seq + 1 - delta.seq
    }
    this.#loaded = undefined
  }
}

/** Removes all of a whole state, and keeps its number. */
function erasureOf({ seq, resume, rows, queries, members }: Delta): Delta {
  const nulls = (keys: Iterable<string>) => new Map(Array.from(keys, (key) => [key, null]))
  return {
    after: seq,
    seq,
    resume,
    rows: new Map(Array.from(rows, ([key, { table, after }]) => [key, { table, before: after }])),
    queries: nulls(queries.keys()),
    members: new Map(Array.from(members, ([query, keys]) => [query, nulls(keys.keys())])),
  }
}
