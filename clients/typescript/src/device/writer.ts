// Keeps one owner's records close behind the client's state. It queues no changes, and only notes which rows differ, so
// a store that is slow or failing costs no memory, and one that was lost is filled again from the state.

import type { QueryKey } from "../delta.js"
import { type Changes, isSame, type State } from "../state.js"
import { sleep, type Timer } from "../timing.js"
import { Ledger, type Saved } from "./format.js"
import { HEAD, type Records, Timeout } from "./records.js"

/** In milliseconds. The pause between writes doubles with each failure, since the next write is then a whole one. */
const [PAUSE, MAX_PAUSE] = [100, 60_000]

export class Writer {
  #ledger: Ledger
  #isDue = false
  readonly #stopped = new AbortController()
  #writing?: Promise<void>
  #timer?: Timer
  #setbacks = 0
  #hasReported = false

  constructor(
    private readonly records: Records,
    private readonly owner: string,
    private readonly maxSize: number,
    private readonly state: State,
    private readonly report: (error: unknown) => void,
  ) {
    this.#ledger = new Ledger(owner, maxSize)
  }

  /**
   * Returns what was saved, if it can be read. It must come before any `note`. If large queries are not open yet, `show`
   * is given the others first, and the result then has only the rest. `show` returns whether the rows are still wanted.
   */
  async load(isOpen: (key: QueryKey) => boolean, show: (saved?: Saved) => boolean): Promise<Saved | undefined> {
    const read = (names?: string[]) => this.records.read(this.owner, names)
    try {
      // A failure here costs only the head start.
      const readSome = (names: string[]) =>
        read([HEAD, ...names]).catch((error) => (error instanceof Timeout ? Promise.reject(error) : undefined))
      const head = await readSome([])
      if (head && head.size !== 1) return this.#ledger.read(head)
      const names = head && this.#ledger.urgentIn(head, isOpen)
      const first = names && new Ledger(this.owner, 0).read((await readSome(names)) ?? new Map())
      if (!first) return this.#ledger.read(await read())
      show(first)
      await sleep(PAUSE, this.#stopped.signal)
      if (!show()) return
      const all = this.#ledger.read(await read())
      const isWhole = all && [...first.changes.keys()].every((key) => all.changes.has(key))
      if (isWhole && isSame(all.resume, first.resume))
        return { ...all, changes: new Map([...all.changes].filter(([key]) => !first.changes.has(key))) }
      // Another tab has written meanwhile.
      this.#forget()
    } catch (error) {
      this.#forget()
      this.#reportOnce(error)
    }
  }

  note(changes: Changes) {
    this.#ledger.note(changes)
    this.#isDue = true
    this.#schedule()
  }

  /** Resolves when the present state is written. */
  async flush() {
    await this.#writing?.catch(() => {})
    await (this.#writing ?? this.#begin())
  }

  /** Begins no more writes. It resolves when the last has ended. */
  async stop() {
    this.#stopped.abort()
    clearTimeout(this.#timer)
    await this.#writing?.catch(() => {})
  }

  get #isStopped() {
    return this.#stopped.signal.aborted
  }

  #schedule() {
    if (!this.#isDue || this.#writing || this.#isStopped) return
    this.#timer ??= setTimeout(() => this.#begin(), Math.min(PAUSE * 2 ** this.#setbacks, MAX_PAUSE))
  }

  #begin(): Promise<void> | undefined {
    clearTimeout(this.#timer)
    this.#timer = undefined
    if (!this.#isDue || this.#isStopped) return
    this.#writing = this.#write().finally(() => {
      this.#writing = undefined
      this.#schedule()
    })
    this.#writing.catch((error) => this.#reportOnce(error))
    return this.#writing
  }

  async #write() {
    try {
      while (!this.#isStopped) {
        const { head } = this.#ledger
        this.#isDue = false
        if (await this.records.write(this.owner, this.#ledger.plan(this.state), head)) {
          if (head) [this.#setbacks, this.#hasReported] = [0, false]
          return
        }
        if (!head) throw new Error("the store's write must return true when it has written")
        // The records have been evicted, or somebody else has written them.
        this.#forget()
        // Or another tab has erased them, as its user signed out. This one may have been frozen, and have yet to hear.
        await sleep(PAUSE, this.#stopped.signal)
      }
    } catch (error) {
      this.#forget()
      this.#isDue = true
      // What is there may have rows that the user has since lost access to.
      await this.records.write(this.owner, new Map()).catch(() => {})
      throw error
    }
  }

  #forget() {
    this.#ledger = new Ledger(this.owner, this.maxSize)
    this.#setbacks++
  }

  #reportOnce(error: unknown) {
    if (!this.#hasReported) this.report(error)
    this.#hasReported = true
  }
}
