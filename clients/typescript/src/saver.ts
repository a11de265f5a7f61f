// Writes deltas to a store, one at a time. Those that wait are merged, so a slow store holds nothing up.

import { type Delta, DeltaSum, type ResumeToken, type RowChange } from "./delta.js"
import { State } from "./state.js"
import type { Store } from "./store.js"
import { backOff, type Timer } from "./timing.js"

const EMPTY: Delta = new State().whole()
/** In milliseconds. An open client saves each position that it reaches, and two reach it within a heartbeat of each other. */
const ABANDONED_AFTER = 10_000
/** After so many failures in a row, which take under a second, a store that has rows which must go is emptied. */
const MAX_FAILURES = 3

export class Saver {
  readonly #store: Store
  readonly #state: () => Delta
  readonly #report: (error: unknown) => void
  #waiting?: DeltaSum
  #writing?: Promise<void>
  #retry?: Timer
  #failures = 0
  #isClosed = false
  #hasWritten = false
  /** It is not known what the store has, so all of that must be replaced. */
  #isUnknown?: boolean
  /** How far the store's numbers are ahead of the client's. */
  #lead = 0
  /** The number of the client's last state that had no queries. */
  #emptyAt = 0
  /** When a client whose writes keep failing last looked at the store, and its number if it was behind that client. */
  #lookedAt = 0
  #idle?: number
  /** The number of the last state that has lost a row or a column, until the store has lost them too. */
  #lossAt?: number
  /** What the store had when this client found it empty, or another's. That one removes its own user's rows itself. */
  #rival?: ResumeToken

  constructor(store: Store, state: () => Delta, report: (error: unknown) => void) {
    this.#store = store
    this.#state = state
    this.#report = report
  }

  /** A store that cannot be read is emptied as soon as it can be, and is then written afresh. */
  async load(): Promise<Delta | undefined> {
    try {
      return await this.#store.load()
    } catch (error) {
      this.#isUnknown = true
      this.#failures = 1
      this.#lossAt = 0
      this.#report(error)
      this.add(EMPTY)
    }
  }

  /** Whether the store keeps failing to remove rows that the client no longer has. */
  get isStuck(): boolean {
    return Boolean(this.#lossAt) && this.#failures >= MAX_FAILURES && !this.#rival
  }

  add(delta: Delta, leavesNothing?: boolean) {
    if ([...delta.rows.values()].some(isLoss)) this.#lossAt = delta.seq
    if (leavesNothing) this.#emptyAt = delta.seq
    this.#waiting = this.#waiting?.add(delta) ?? new DeltaSum(delta)
    if (!this.#writing && !this.#retry) this.#write()
  }

  /** Resolves when all that has been added so far is written. */
  async flush() {
    await this.#writing?.catch(() => {})
    await (this.#writing ?? this.#write())
  }

  /** Resolves when the store has none of the rows that the client has lost, and rejects if it may have some. */
  async erased() {
    for (let tries = 1; this.#lossAt !== undefined; tries++) {
      try {
        return await this.flush()
      } catch (error) {
        if (tries === MAX_FAILURES && this.#lossAt !== undefined) throw error
      }
    }
  }

  /** It erases whatever the store has, whichever client wrote that, or else rejects. */
  async close(erase: boolean) {
    this.#isClosed = true
    if (erase) this.#waiting = undefined
    const flushed = this.flush().catch(() => {})
    // An erasure that waited could land on the rows of the next client.
    if (!this.#store.replace) await flushed
    await Promise.all([erase && this.#replace(() => EMPTY, true), flushed])
  }

  #write(): Promise<void> | undefined {
    const delta = this.#waiting
    clearTimeout(this.#retry)
    this.#waiting = this.#retry = undefined
    if (!delta) return
    const writing = Promise.resolve().then(() =>
      this.#send(delta).catch(async (error) => {
        await this.#empty(delta)
        throw error
      }),
    )
    this.#writing = writing
    writing.then(
      () => {
        this.#writing = undefined
        this.#failures = 0
        this.#hasWritten = true
        this.#rival = undefined
        if (this.#lossAt! <= delta.seq) this.#lossAt = undefined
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
   * replaces all that the store has, and the earlier one is shut out by the number. One that another's erasure has shut
   * out comes back if it has none of the erased rows left. Otherwise it comes back if the same user's rows have stayed
   * behind its own from one look to the next, unless the store has a rule for that, and so sets `mayHaveWritten`.
   */
  async #send(delta: DeltaSum) {
    let failure: unknown
    try {
      if (!this.#isUnknown) {
        return await this.#store.write({ ...delta, after: delta.after + this.#lead, seq: delta.seq + this.#lead })
      }
    } catch (error) {
      this.#isUnknown = (error as { mayHaveWritten?: boolean } | undefined)?.mayHaveWritten
      const looks = this.#isUnknown === undefined && this.#failures > 7 && Date.now() - this.#lookedAt > ABANDONED_AFTER
      if (this.#isUnknown || (this.#hasWritten && this.#emptyAt < delta.after && !looks)) throw error
      this.#lookedAt = Date.now()
      failure = error
    }
    if (this.#isClosed) throw new Error("the client has been closed")
    await this.#replace((saved) => {
      if (failure && saved.seq === delta.after + this.#lead) throw failure
      const [{ cursor }, own, idle] = [saved.resume, delta.resume, this.#idle]
      if (failure && this.#hasWritten && (cursor || this.#emptyAt < delta.after)) {
        this.#emptyAt = 0
        this.#idle = isSameUser(saved.resume, own) && +cursor! < +own.cursor! ? saved.seq : undefined
        if (this.#idle !== saved.seq || idle !== saved.seq) throw failure
      }
      if (this.#waiting) delta.add(this.#waiting)
      this.#waiting = undefined
      this.#lead = saved.seq + 1 - delta.seq
      this.#isUnknown = true
      return this.#state()
    })
    this.#isUnknown = false
  }

  /**
   * A store that cannot take a delta, as when a row does not fit its table, may still be able to delete. An empty store is
   * the only exact one without the lost rows. It gets the whole state when it can. Another client's store is left alone.
   */
  async #empty({ after, resume }: Delta) {
    if (this.#lossAt === undefined || this.#failures < MAX_FAILURES - 1 || this.#isClosed) return
    const isSettled = () => this.#rival && (!this.#rival.cursor || isSameUser(this.#rival, resume))
    try {
      if (!isSettled()) {
        await this.#replace((saved) => {
          this.#rival = this.#hasWritten && saved.seq !== after + this.#lead ? saved.resume : undefined
          if (this.#rival) throw this.#rival
          return EMPTY
        })
        this.#isUnknown = true
      }
    } catch {
      if (!isSettled()) return
    }
    this.#lossAt = undefined
  }

  async #replace(wholeFor: (saved: Delta) => Delta, isErasure?: boolean) {
    const next = (saved = EMPTY) =>
      new DeltaSum(erasureOf(saved)).add({ ...wholeFor(saved), after: saved.seq, seq: saved.seq + 1 })
    await (this.#store.replace?.(next, isErasure) ?? this.#store.write(next(await this.#store.load())))
  }
}

const isSameUser = (a: ResumeToken, b: ResumeToken) => a.user === b.user && a.account === b.account

const isLoss = ({ before, after }: RowChange) => before && (!after || Object.keys(before).some((it) => !(it in after)))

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
