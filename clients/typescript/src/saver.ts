// Writes deltas to a store, one at a time. Those that wait are merged, so a slow store holds nothing up.

import { type Delta, DeltaSum, type Store } from "./delta.js"
import { State } from "./state.js"
import { backOff, type Timer } from "./timing.js"

const EMPTY: Delta = new State().whole()

export class Saver {
  readonly #store: Store
  readonly #report: (error: unknown) => void
  #waiting?: DeltaSum
  #writing?: Promise<void>
  #retry?: Timer
  #failures = 0
  #isClosed = false
  /** What the store had when it was read. It is kept only until a write has succeeded. */
  #loaded?: Delta = EMPTY
  /** The store could not be read, so whatever it has must be replaced. */
  #isUnread = false
  #isErasing = false
  /** How far the store's numbers are ahead of the client's. */
  #lead = 0

  constructor(store: Store, report: (error: unknown) => void) {
    this.#store = store
    this.#report = report
  }

  /** A store that cannot be read is emptied as soon as it can be, and is then written afresh. */
  async load(): Promise<Delta | undefined> {
    try {
      const saved = await this.#store.load()
      if (saved) this.#loaded = saved
      return saved
    } catch (error) {
      ;[this.#isUnread, this.#failures] = [true, 1]
      this.#report(error)
      this.add(EMPTY)
    }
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

  /** Given the client's whole state, it erases that, or what was loaded if the client never took that on, or else rejects. */
  async close(erased: Delta | false) {
    this.#isClosed = true
    if (!erased) return this.flush().catch(() => {})
    const whole = erased.seq > 0 ? erased : (this.#loaded ?? EMPTY)
    if (whole.queries.size > 0 && !this.#isErasing) this.add({ ...erasureOf(whole), seq: whole.seq + 1 })
    this.#isErasing = true
    await this.flush()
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
    if (this.#isUnread) return this.#replace((await this.#store.load()) ?? EMPTY, delta)
    try {
      await this.#store.write({ ...delta, after: delta.after + this.#lead, seq: delta.seq + this.#lead })
      this.#loaded = undefined
    } catch (error) {
      const saved = this.#loaded && (await this.#store.load().catch(() => undefined))
      if (!saved || saved.seq === delta.after) throw error
      await this.#replace(saved, delta)
    }
  }

  async #replace(saved: Delta, delta: Delta) {
    if (this.#isClosed && !this.#isErasing) throw new Error("the client has been closed")
    const whole = new DeltaSum(this.#loaded!).add(delta)
    await this.#store.write(new DeltaSum(erasureOf(saved)).add({ ...whole, after: saved.seq, seq: saved.seq + 1 }))
    ;[this.#lead, this.#loaded, this.#isUnread] = [saved.seq + 1 - delta.seq, undefined, false]
  }
}

/** Removes all of a whole state, and keeps its number. */
function erasureOf({ seq, rows, queries, members }: Delta): Delta {
  const nulls = (keys: Iterable<string>) => new Map(Array.from(keys, (key) => [key, null]))
  return {
    after: seq,
    seq,
    resume: { version: 1 },
    rows: new Map(Array.from(rows, ([key, { table, after }]) => [key, { table, before: after }])),
    queries: nulls(queries.keys()),
    members: new Map(Array.from(members, ([query, keys]) => [query, nulls(keys.keys())])),
  }
}
