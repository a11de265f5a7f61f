// One user's pending writes, on the device and in the user's other tabs. ../device/README.md specifies the records.
//
// Each client numbers its own writes under a random name, its *writer*, which is never used again. So no number is given
// twice, whatever becomes of the store: it may be full, lose its last writes in a power cut, or be copied to another phone.
// Only that client adds to its writer's record. Any client may send the writes, and remove those that are settled.

import { HEAD } from "../device/records.js"
import type { Device } from "../device/session.js"
import { lenientJson } from "../pages.js"
import type { Timer } from "../timing.js"

const FORMAT = 1
const FLOOR = "floor"
/** A writer's row in Postgres lists its refusals, so this bounds the row. */
const MAX_NUMBER = 1000
/** In milliseconds. */
const [PAUSE, MAX_PAUSE] = [200, 60_000]

export interface Content {
  readonly name: string
  /** JSON. */
  readonly args: string
  /** A letter for each string in `args`: `n` if it was a `bigint`, `d` if it was a `Date`, and otherwise `s`. */
  readonly kinds: string
  /** Whom the token named, if that was known. */
  readonly user?: string
  /** The organization that the token named, if the app has no `user` to say so. */
  readonly tenant?: string
}

export interface Entry extends Content {
  readonly writer: string
  readonly number: number
  /** It orders the writes of all writers, and is later than that of any write which its client knew of. */
  readonly time: number
}

export interface OutboxEvents {
  /** Writes have come from the store or from another tab. `take` adds them to `entries`. */
  arrive(take: () => void): void
  /** Resolves when the saved rows are as new as those on the screen. */
  rowsSaved(): Promise<unknown>
  report(error: unknown): void
}

export class Outbox {
  /** In the order in which they must be applied. The array is replaced when it changes. */
  entries: readonly Entry[] = []
  /** Whether the first attempt to read the store is under way. */
  isLoading: boolean
  /**
   * Earlier rows may lack writes that this client has never known, since they had been settled and removed from the store.
   * A tab that was frozen can hand out such rows, or save them.
   */
  floor = 0n
  #settledAt = 0n
  #writer = randomName()
  readonly #own = new Set([this.#writer])
  /** The highest number that each writer has been seen to give, and the highest that is settled. */
  readonly #seen = new Map<string, number>()
  readonly #settled = new Map<string, number>()
  /** This client's writes. A settled one stays until the saved rows have its result, or a reload would show neither. */
  #kept: Entry[] = []
  readonly #unsaved = new Set<string>()
  #time = 0
  #isRead = false
  #failures = 0
  #syncing: Promise<unknown> = Promise.resolve()
  #nextSync?: Promise<void>
  #timer?: Timer
  readonly #channel?: BroadcastChannel
  #isClosed = false

  constructor(
    /** What the owners of this user's records begin with. */
    private readonly prefix: string,
    private readonly device: Device | undefined,
    private readonly events: OutboxEvents,
  ) {
    this.isLoading = device !== undefined
    if (device) void this.#sync()
    if (!device?.tabs) return
    this.#channel = new BroadcastChannel(`sharedview ${JSON.stringify(device.tabs.name)} ${prefix}`)
    this.#channel.onmessage = async ({ data }) => {
      // The store's record of that writer may begin earlier.
      if (this.isLoading) await this.#syncing
      events.arrive(() => this.#take(data))
    }
  }

  isOwn({ writer }: Entry): boolean {
    return this.#own.has(writer)
  }

  add(content: Content): { entry: Entry; saved: Promise<void> } {
    if (this.#seen.get(this.#writer) === MAX_NUMBER) this.#writer = randomName()
    const writer = this.#writer
    this.#time = Math.max(this.#time + 1, Date.now())
    const entry = { writer, number: (this.#seen.get(writer) ?? 0) + 1, time: this.#time, ...content }
    this.#own.add(writer)
    this.#seen.set(writer, entry.number)
    this.entries = [...this.entries, entry]
    if (!this.device) return { entry, saved: Promise.reject(new Error("the client has no store that keeps writes")) }
    this.#kept.push(entry)
    this.#unsaved.add(writer)
    return { entry, saved: this.#sync() }
  }

  remove(settled: ReadonlySet<Entry>, position: bigint) {
    this.#settledAt = position
    this.entries = this.entries.filter((entry) => !settled.has(entry))
    if (!this.device) return
    for (const { writer, number } of settled) this.#settled.set(writer, number)
    this.#syncSoon()
  }

  /** The client has dropped this user's rows, and may be given older ones if they come back. */
  leave() {
    if (this.#settledAt > this.floor) this.floor = this.#settledAt
  }

  /** A restore of Postgres has undone that position. */
  dropFloor() {
    this.floor = this.#settledAt = 0n
    void this.#inTurn(async () => void (await this.device!.records.write(this.prefix + FLOOR, new Map())))
  }

  async close(erase: boolean) {
    if (this.device && !erase && !this.#isClosed) void this.#sync()
    this.#isClosed = true
    clearTimeout(this.#timer)
    await this.#syncing
    this.#channel?.close()
    if (!this.device || !erase) return
    for (const owner of await this.#owners()) await this.device.records.write(owner, new Map())
  }

  /** A record has all of its writer's writes that may be pending, so no tab knows one without those before it. */
  #take(record: unknown) {
    const { writes, position } = contentOf(record)
    if (/^\d+$/.test(position ?? "")) this.floor = BigInt(position!)
    const fresh = writes.filter(({ writer, number }) => number > (this.#seen.get(writer) ?? 0))
    for (const { writer, number, time } of fresh) {
      this.#seen.set(writer, number)
      this.#time = Math.max(this.#time, time)
    }
    if (fresh.length === 0) return
    this.entries = [...this.entries, ...fresh].sort((a, b) => a.time - b.time || (a.writer < b.writer ? -1 : 1))
  }

  #syncSoon() {
    if (!this.#isClosed)
      this.#timer ??= setTimeout(() => this.#tidy(), Math.min(PAUSE * 2 ** this.#failures, MAX_PAUSE))
  }

  async #tidy() {
    const [settled, position] = [new Map(this.#settled), this.#settledAt]
    await this.events.rowsSaved().catch(() => {})
    if (this.#isClosed) return
    const done = [this.#sync(), this.#inTurn(() => this.#prune(settled, position))]
    const hasFailed = await Promise.all(done).then(
      () => false,
      () => true,
    )
    this.#timer = undefined
    if (!hasFailed) this.#failures = 0
    if (hasFailed || this.#settled.size > 0) this.#syncSoon()
  }

  /** Writes that are made while the store is busy share its next transaction. */
  #sync(): Promise<void> {
    this.#nextSync ??= this.#inTurn(async () => {
      this.#nextSync = undefined
      if (this.isLoading) await this.#read().catch((error) => this.#fail(error))
      for (const writer of [...this.#unsaved]) await this.#save(writer)
    })
    return this.#nextSync
  }

  #inTurn(work: () => Promise<void>): Promise<void> {
    const done = this.#syncing.then(work)
    this.#syncing = done.catch((error) => this.#fail(error))
    return done
  }

  #fail(error: unknown) {
    if (this.#failures++ === 0) this.events.report(error)
    this.#syncSoon()
  }

  async #owners(): Promise<string[]> {
    return (await this.device!.records.owners()).filter((owner) => owner.startsWith(this.prefix))
  }

  async #read() {
    let records: Map<string, string>[] = []
    try {
      records = await Promise.all((await this.#owners()).map((owner) => this.device!.records.read(owner)))
      this.#isRead = true
    } finally {
      this.events.arrive(() => {
        this.isLoading = false
        for (const record of records) this.#take(record.get(HEAD))
      })
    }
  }

  async #save(writer: string) {
    const record = recordOf(this.#kept.filter((entry) => entry.writer === writer))
    this.#unsaved.delete(writer)
    try {
      await this.device!.records.write(this.prefix + writer, new Map([[HEAD, record]]))
    } catch (error) {
      this.#unsaved.add(writer)
      throw error
    } finally {
      // A tab that opens too late to hear this finds the record in the store. One that crashed may have told nobody.
      this.#channel?.postMessage(recordOf([...this.entries.filter((entry) => !this.isOwn(entry)), ...this.#kept]))
    }
  }

  async #prune(settled: ReadonlyMap<string, number>, position: bigint) {
    const { records } = this.device!
    if (!this.#isRead) await this.#read()
    const isPending = ({ writer, number }: Entry) => number > (settled.get(writer) ?? 0)
    this.#kept = this.#kept.filter(isPending)
    for (const [writer, number] of settled) {
      const record = (await records.read(this.prefix + writer)).get(HEAD)
      const entries = contentOf(record).writes
      const floor = JSON.stringify({ format: FORMAT, writes: [], position: `${position}` })
      if (!entries.every(isPending)) await records.write(this.prefix + FLOOR, new Map([[HEAD, floor]]))
      const left = new Map([[HEAD, recordOf(entries.filter(isPending))]])
      // The writer may have added to the record since it was read, and then nothing is written.
      const isDone = entries.every(isPending) || (await records.write(this.prefix + writer, left, record))
      if (isDone && this.#settled.get(writer) === number) this.#settled.delete(writer)
    }
  }
}

const recordOf = (writes: Entry[]) => (writes.length > 0 ? JSON.stringify({ format: FORMAT, writes }) : null)

/** A record that this build cannot read is left for one that can. */
function contentOf(record: unknown): { writes: Entry[]; position?: string } {
  const content = lenientJson(`${record}`) as { format?: number; writes: Entry[] } | null
  return content?.format === FORMAT && Array.isArray(content.writes) ? content : { writes: [] }
}

/** React Native has no `crypto`. The name must differ only from those of the same user's other writers. */
function randomName(): string {
  const parts = [Date.now(), ...[0, 1].map(() => Math.floor(Math.random() * 2 ** 52))]
  return parts.map((part) => part.toString(36)).join("-")
}
