// What the store has of pending writes. A record is written once and later removed, so a list of the owners shows all that
// any tab has done since the last list. Each record is read by itself, so one that is lost takes no other with it.

import { erase, HEAD, type Records, Timeout, WRITES } from "../device/records.js"
import { decode, encode } from "./encoding.js"
import { cancelledIn, isQueued, ownerOf, type Saved, timeIn } from "./saved.js"

/** Each call has a time limit, which includes its wait behind the others. */
const CALLS_AT_ONCE = 16
/** A record is lost if it alone has failed to be read so often in a row, and for so many milliseconds. */
const [MAX_FAILURES, FAILING_TIME] = [10, 15_000]

export interface StoredEvents {
  /** Whether a record may be the present user's. Trouble with any other is left for its user to hear of. */
  isOfConcern(owner: string): boolean
  report(error: unknown): void
}

export class Stored {
  /** By owner. */
  readonly known = new Map<string, Saved & { text: string }>()
  /** The latest time of a write that has been listed, whether or not it could be read. */
  time = 0
  /** The writes whose cancellations the last list had, whether or not those could be read. */
  cancelled: string[] = []
  /** Whether all that the last list had of the present user's has been read. */
  isWhole = false
  readonly #failing = new Map<string, { count: number; since: number }>()

  constructor(
    private readonly records: Records,
    private readonly events: StoredEvents,
  ) {}

  /** Forgets the records that have gone, and returns the owners that must be read. */
  async list(): Promise<string[]> {
    this.isWhole = false
    const all = await this.records.owners()
    const owners = new Set(all.filter(isQueued))
    // `4bf6f264` saved a copy of each write. If its removal fails, the next list tries again.
    for (const owner of all)
      if (owner.startsWith(WRITES) && owner.endsWith(" copy")) this.records.write(owner, new Map()).catch(() => {})
    for (const owner of this.known.keys()) if (!owners.has(owner)) this.known.delete(owner)
    for (const owner of owners) this.time = Math.max(this.time, timeIn(owner))
    this.cancelled = [...owners].flatMap((owner) => cancelledIn(owner) ?? [])
    return [...owners].filter((owner) => !this.known.has(owner) || isInFormat1(owner))
  }

  /** Reads all that it can, and then rejects if any of the present user's writes may be unread. */
  async read(owners: string[], isFirst = true): Promise<void> {
    const damaged = new Map<string, unknown>()
    await forEach(owners, (owner) => this.#read(owner, damaged))
    for (const [owner, cause] of damaged) await this.#mend(owner, cause)
    const earlier = owners.filter(isInFormat1)
    // Another tab may have migrated one since the list was made.
    if (isFirst && earlier.some((owner) => !this.known.has(owner))) return this.read(await this.list(), false)
    // If the store has no room, the writes are sent from where they are.
    for (const owner of earlier) await this.#migrate(owner).catch(() => {})
    this.isWhole = true
  }

  async add(owner: string, saved: Saved): Promise<void> {
    const text = encode(saved)
    await this.records.write(owner, new Map([[HEAD, text]]))
    this.known.set(owner, { ...saved, text })
  }

  /** A record that has changed since it was read stays. */
  remove(owners: string[]): Promise<void> {
    return forEach(owners, async (owner) => {
      await this.records.write(owner, new Map([[HEAD, null]]), this.known.get(owner)!.text)
      this.known.delete(owner)
    })
  }

  /** Reads a floor or an author. The client can do without those, so one that is damaged counts as missing. */
  async recall(owner: string): Promise<Saved & { text?: string }> {
    const text = (await this.records.read(owner)).get(HEAD)
    try {
      return { ...decode(owner, text!), text }
    } catch {
      return { text }
    }
  }

  /** Replaces a floor or an author, or without a `revise` removes it. */
  async note(owner: string, revise?: (former: Saved) => Saved): Promise<void> {
    if (!revise) return erase(this.records, owner)
    const { text, ...former } = await this.recall(owner)
    const record = new Map([[HEAD, encode(revise(former))]])
    // A damaged text may not come back as the store has it, and would then never match.
    const head = Object.keys(former).length > 0 ? text : undefined
    if (!(await this.records.write(owner, record, head))) await this.note(owner, revise)
  }

  /** The new record is saved first. A write that is in both is still sent once, since it has one writer and number. */
  async #migrate(owner: string) {
    const writes = this.known.get(owner)?.writes
    if (!writes) return
    if (writes.length > 0) await this.add(ownerOf({ writes }), { writes })
    await this.remove([owner])
  }

  #keepsFailing(
    owner: string,
    { count, since } = this.#failing.get(owner) ?? { count: 0, since: Date.now() },
  ): boolean {
    this.#failing.set(owner, { count: count + 1, since })
    return count >= MAX_FAILURES && Date.now() - since >= FAILING_TIME
  }

  async #read(owner: string, damaged: Map<string, unknown>) {
    let record: Map<string, string>
    try {
      record = await this.records.read(owner)
    } catch (error) {
      if (!this.events.isOfConcern(owner)) return
      if (await this.#isLost(owner, error as Error)) return void damaged.set(owner, error)
      throw error
    }
    this.#failing.delete(owner)
    if (record.size === 0) return void this.known.delete(owner)
    try {
      const text = record.get(HEAD)!
      const saved = decode(owner, text)
      if (!saved && !this.known.has(owner))
        this.events.report(new Error("some saved writes wait for a later version of @sharedview/client"))
      this.known.set(owner, { ...saved, text })
    } catch (error) {
      if (this.events.isOfConcern(owner)) damaged.set(owner, error)
    }
  }

  async #isLost(owner: string, error: Error | undefined): Promise<boolean> {
    // IndexedDB gives this name only to a loss that is for good.
    if (error?.name === "NotReadableError") return true
    if (error instanceof Timeout) return false
    const failing = this.#failing.get(owner)
    this.#failing.delete(owner)
    // This fails too unless the trouble is with that record alone.
    await this.records.read(WRITES)
    return this.#keepsFailing(owner, failing)
  }

  async #mend(owner: string, cause: unknown) {
    // A cancellation can be made again from its name.
    const writes = [...this.known.values()].flatMap((saved) => saved.writes ?? [])
    const copy = writes.map((entry) => ({ writes: [entry], areCancelled: true })).find((it) => ownerOf(it) === owner)
    if (copy) return this.add(owner, copy)
    // The record is removed before later writes go, or it might be read some day and be applied over them.
    const message = "a saved write is damaged, so it is given up unless it has been applied already"
    this.events.report(new Error(message, { cause }))
    await this.records.write(owner, new Map())
    this.known.delete(owner)
  }
}

const isInFormat1 = (owner: string) => !owner.startsWith(`${WRITES}at `)

/** Tries every owner, and then rejects if any has failed. */
async function forEach(owners: string[], work: (owner: string) => Promise<void>): Promise<void> {
  const errors: unknown[] = []
  for (let at = 0; at < owners.length; at += CALLS_AT_ONCE) {
    const some = owners.slice(at, at + CALLS_AT_ONCE)
    await Promise.all(some.map((owner) => work(owner).catch((error) => errors.push(error))))
  }
  if (errors.length > 0) throw errors[0]
}
