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

  constructor(store: Store, report: (error: unknown) => void) {
    this.#store = store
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
    const writing = Promise.resolve().then(() => this.#store.write(delta))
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
}
