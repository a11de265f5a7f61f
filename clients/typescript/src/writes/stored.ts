// What the store has of pending writes. A record is written once and later removed, so a list of the owners shows all that
// any tab has done since the last list. Each record is read by itself, so one that is lost takes no other with it.

import { HEAD, type Records, Timeout, WRITES } from "../device/records.js"
import { copyOf, ownerOfCopy, pairOf } from "./earlier-tabs.js"
import { decode, type Entry, encode, isQueued, ownerOf, type Saved, timeIn } from "./saved.js"

/** Each call has a time limit, which includes its wait behind the others. */
const CALLS_AT_ONCE = 16
/** A record is lost if it alone has failed to be read so often in a row, and for so many milliseconds. */
const [MAX_FAILURES, FAILING_TIME] = [10, 15_000]
/** How SQLite and IndexedDB say that their files are damaged. Any other failure of a list, such as a lock, may pass. */
const CORRUPT = /malformed|not a database|SQLITE_(CORRUPT|NOTADB)|NotReadableError/

export interface StoredEvents {
  /** Whether a record may be the present user's. Trouble with any other is left for its user to hear of. */
  isOfConcern(owner: string): boolean
  /** Where a build of format 1 would look for a write that this client has made, if it can use the store. */
  earlierPrefixOf(entry: Entry): string | undefined
  report(error: unknown): void
}

export class Stored {
  /** By owner. */
  readonly known = new Map<string, Saved & { text: string }>()
  /** The latest time of a write that has been listed, whether or not it could be read. */
  time = 0
  /** Whether all that the last list had of the present user's has been read. */
  isWhole = false
  /** Why the store cannot be listed, if that is for good. No later client would find a write in it. */
  #damage?: Error
  readonly #failing = new Map<string, { count: number; since: number }>()
  /** The owners of the copies for a build of format 1, by their pair. */
  #copies = new Map<string | undefined, string>()
  /** The owners whose copies the store has refused. */
  #uncopied: string[] = []

  constructor(
    private readonly records: Records,
    private readonly events: StoredEvents,
  ) {}

  /** Forgets the records that have gone, and returns the owners that must be read. */
  async list(): Promise<string[]> {
    this.isWhole = false
    const all = await this.#owners()
    const owners = new Set(all.filter(isQueued))
    const pairs = new Set(Array.from(owners, pairOf))
    this.#copies = new Map(
      all.filter((it) => it.startsWith(WRITES) && it.endsWith(" copy")).map((it) => [pairOf(it), it]),
    )
    // A copy is saved after its record, so these have outlasted theirs.
    for (const pair of this.#copies.keys()) if (!pairs.has(pair)) void this.#removeCopy(pair)
    for (const owner of this.known.keys()) if (!owners.has(owner)) this.known.delete(owner)
    for (const owner of owners) this.time = Math.max(this.time, timeIn(owner))
    // A tab that still runs an earlier build adds to its record of format 1.
    return [...owners].filter((owner) => this.known.get(owner)?.text.startsWith("{") ?? true)
  }

  /** Reads all that it can, and then rejects if any of the present user's writes may be unread. */
  async read(owners: string[]): Promise<void> {
    const damaged = new Map<string, unknown>()
    await forEach(owners, (owner) => this.#read(owner, damaged))
    for (const [owner, cause] of damaged) await this.#mend(owner, cause)
    this.isWhole = true
  }

  async add(owner: string, saved: Saved): Promise<void> {
    if (this.#damage) throw this.#damage
    const text = encode(saved)
    await this.records.write(owner, new Map([[HEAD, text]]))
    this.known.set(owner, { ...saved, text })
    const last = saved.writes!.at(-1)!
    const prefix = !saved.areCancelled && this.events.earlierPrefixOf(last)
    if (!prefix) return
    const copy = ownerOfCopy(prefix, last)
    this.#copies.set(pairOf(owner), copy)
    // That build could cancel this write, and so pass an earlier one of the writer's, if it did not know of that.
    const earlier = this.#uncopied.filter((it) => this.known.get(it)?.writes?.[0]?.writer === last.writer)
    const writes = [...earlier.flatMap((it) => this.known.get(it)!.writes!), ...saved.writes!]
    this.#uncopied = [...this.#uncopied.filter((it) => this.known.has(it)), owner]
    // The write is saved, even if there is no room for this.
    await this.records.write(copy, new Map([[HEAD, copyOf(writes)]])).then(
      () => (this.#uncopied = this.#uncopied.filter((it) => it !== owner && !earlier.includes(it))),
      () => {},
    )
  }

  /** A record that has changed since it was read stays. */
  remove(owners: string[]): Promise<void> {
    return forEach(owners, async (owner) => {
      await this.records.write(owner, new Map([[HEAD, null]]), this.known.get(owner)!.text)
      this.known.delete(owner)
      await this.#removeCopy(pairOf(owner))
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
    if (!revise) return void (await this.records.write(owner, new Map()))
    const { text, ...former } = await this.recall(owner)
    const record = new Map([[HEAD, encode(revise(former))]])
    // A damaged text may not come back as the store has it, and would then never match.
    const head = Object.keys(former).length > 0 ? text : undefined
    if (!(await this.records.write(owner, record, head))) await this.note(owner, revise)
  }

  /** If it fails, the next list tries again. */
  async #removeCopy(pair: string | undefined) {
    const owner = this.#copies.get(pair)
    this.#copies.delete(pair)
    if (owner) await this.records.write(owner, new Map()).catch(() => {})
  }

  async #owners(): Promise<string[]> {
    try {
      const owners = await this.records.owners()
      this.#damage = undefined
      this.#failing.delete(WRITES)
      return owners
    } catch (cause) {
      if (!CORRUPT.test(`${cause}`) || !this.#keepsFailing(WRITES)) throw cause
      if (!this.#damage) {
        this.#damage = new Error("the store is damaged, so any writes in it are given up, and none are saved", {
          cause,
        })
        this.events.report(this.#damage)
      }
      return [...this.known.keys()]
    }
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

/** Tries every owner, and then rejects if any has failed. */
async function forEach(owners: string[], work: (owner: string) => Promise<void>): Promise<void> {
  const errors: unknown[] = []
  for (let at = 0; at < owners.length; at += CALLS_AT_ONCE) {
    const some = owners.slice(at, at + CALLS_AT_ONCE)
    await Promise.all(some.map((owner) => work(owner).catch((error) => errors.push(error))))
  }
  if (errors.length > 0) throw errors[0]
}
