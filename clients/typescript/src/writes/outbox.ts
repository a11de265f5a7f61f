// The writes that have yet to be acknowledged, of all the device's users and tabs. The store is the truth about them: it is
// read again before each write is saved or sent. A message between tabs only makes that sooner, or brings what it refused.
//
// Each client numbers its own writes under a random name, its *writer*, which is never used again. So no number is given
// twice, whatever becomes of the store: it may be full, lose its last writes in a power cut, or be copied to another phone.
// Any client of the same user may send the writes, and remove those that are done.

import type { Records } from "../device/records.js"
import type { Timer } from "../timing.js"
import { type Content, type Entry, idOf, ownerOf, type Saved } from "./saved.js"
import { Stored, type StoredEvents } from "./stored.js"

/** A writer's row in Postgres lists its refusals, so this bounds the row. */
const MAX_NUMBER = 1000
/** In milliseconds. */
const [PAUSE, MAX_PAUSE] = [200, 2000]
/** New writes stop waiting for a store that has failed to be read so often in a row, and for so many milliseconds. One that another tab has blocked takes 3 s to fail each time. */
const [MAX_UNREAD, UNREAD_TIME] = [5, 5000]

export interface OutboxEvents extends StoredEvents {
  /** The store or another tab has news. `take` brings `entries` up to date. */
  arrive(take: () => void): void
  isPresentUsers(entry: Entry): boolean
  /** Resolves when the saved rows are as new as those on the screen. */
  rowsSaved(): Promise<unknown>
}

type Message = (Saved & { isSaved?: boolean })[]

interface Note {
  revise?: (former: Saved) => Saved
  /** It would hide the saved rows unless those are as new as the ones that were on the screen when it was made. */
  needsRows?: boolean
}

export class Outbox {
  /** In the order in which they must be applied. The array is replaced whenever anything about them may have changed. */
  entries: readonly Entry[] = []
  /** Why the store may have writes that `entries` lacks. */
  error?: Error
  /** That has lasted, so writes are placed and sent without it. Those that it has from before them are overtaken. */
  isGivenUp = false
  /** How often the store has been given up. */
  givingsUp = 0
  /** The last time that has been seen from Postgres. No write is made earlier, whatever the device's clock says. */
  sourceTime = 0
  readonly #stored?: Stored
  readonly #channel?: BroadcastChannel
  #last?: Entry
  readonly #own = new Set<string>()
  readonly #cancelled = new Set<string>()
  /** Whether the store still has each write that it once had. */
  readonly #isStored = new WeakMap<Entry, boolean>()
  /** For each writer, the highest number that the API has acknowledged and the rows have shown. */
  readonly #done = new Map<string, number>()
  /** What the store has yet to take, by owner. */
  readonly #unsaved = new Map<string, Saved>()
  readonly #notes = new Map<string, Note>()
  readonly #heard: Message = []
  #unread?: { count: number; since: number }
  /** The writes that were placed, or that another tab told of, while the store could not be read. */
  readonly #overtaking = new WeakSet<Entry>()
  /** The writes that were read while the rest of the store could not be, until it can. */
  #readAlone = new WeakSet<Entry>()
  #time = 0
  #failures = 0
  #recalling?: Promise<unknown>
  #working: Promise<unknown> = Promise.resolve()
  #nextSync?: Promise<void>
  #isSaveDue = false
  #timer?: Timer
  #isClosed = false

  constructor(
    records: Records | undefined,
    private readonly events: OutboxEvents,
  ) {
    this.#stored = records && new Stored(records, events)
    if (!records?.channel) return
    this.#channel = new BroadcastChannel(`${records.channel} writes 2`)
    this.#channel.onmessage = ({ data }: { data: Message }) => {
      this.#heard.push(...data)
      // A save that fails is announced, so answering it with another would never end.
      if (!this.#isClosed) void this.#sync(false)
    }
  }

  isOwn({ writer }: Entry): boolean {
    return this.#own.has(writer)
  }

  isCancelled(entry: Entry): boolean {
    return this.#cancelled.has(idOf(entry))
  }

  /** Whether it has left the store, which a client sees to once the API has acknowledged it. */
  isRemoved(entry: Entry): boolean {
    return this.#isStored.get(entry) === false
  }

  /** Whether it was given its place without the store, and has been told to other tabs in place of being saved. */
  isOvertaking(entry: Entry): boolean {
    return this.#overtaking.has(entry) && !this.#isStored.has(entry)
  }

  /** Whether the store may have earlier writes that this client does not know. */
  mayPassSaved(entry: Entry): boolean {
    return this.isGivenUp && (this.#overtaking.has(entry) || this.#readAlone.has(entry))
  }

  /** New writes must not have to follow this writer's. */
  endWriter(writer: string) {
    if (this.#last?.writer === writer) this.#last = undefined
  }

  witnessTime(time: number) {
    this.sourceTime = Math.max(this.sourceTime, time)
  }

  add(content: Content): { entry: Entry; saved: Promise<void> } {
    const last = this.#last
    const goesOn = last && last.number < MAX_NUMBER && whose(last) === whose(content)
    const [writer, number] = goesOn ? [last.writer, last.number + 1] : [randomName(), 1]
    const entry = { writer, number, time: Infinity, ...content }
    this.#last = entry
    this.#own.add(writer)
    this.entries = [...this.entries, entry]
    const saved = this.#stored ? this.#sync() : Promise.reject(new Error("the client has no store that keeps writes"))
    return { entry, saved }
  }

  cancel(entry: Entry): Promise<void> {
    this.#cancelled.add(idOf(entry))
    this.entries = [...this.entries]
    if (entry.time < Infinity) this.#queue({ writes: [entry], areCancelled: true })
    return this.#sync()
  }

  /** Resolves when `entries` has all that was saved before the call, or else `error` says why not. */
  read(): Promise<void> {
    return this.#sync().catch(() => {})
  }

  /** Reads a floor or an author. No write is saved meanwhile. */
  recall(owner: string, take: (saved: Saved) => void): Promise<void> {
    const recalled = Promise.resolve(this.#stored?.recall(owner).then(take, (error) => this.#fail(error)))
    this.#recalling = Promise.all([this.#recalling, recalled]).then(() => {})
    return recalled
  }

  /** Has a floor or an author replaced or removed, before any more writes are removed. */
  note(owner: string, revise?: Note["revise"], needsRows?: boolean) {
    if (!this.#stored) return
    this.#notes.set(owner, { revise, needsRows })
    this.#tidySoon()
  }

  /** These are done. They stay in the store until the saved rows have their results, or a reload would show neither. */
  remove(done: readonly Entry[]) {
    for (const entry of done) if (!isAmong(this.#done, entry)) this.#done.set(entry.writer, entry.number)
    this.entries = this.entries.filter((entry) => !isAmong(this.#done, entry))
    if (this.#stored) this.#tidySoon()
  }

  /** Erases the given writes, if any are given, and saves the rest. It rejects if the erasure fails. */
  async close(erased?: readonly Entry[]) {
    const [wasClosed, stored] = [this.#isClosed, this.#stored]
    this.#isClosed = true
    clearTimeout(this.#timer)
    if (!stored || (wasClosed && !erased)) return void (await this.#working)
    const ids = new Set(erased?.map(idOf))
    const isErased = (entry: Entry) => ids.has(idOf(entry)) || isAmong(this.#done, entry)
    this.entries = this.entries.filter((entry) => !isErased(entry))
    for (const id of ids) this.#cancelled.add(id)
    const writes = erased?.filter(({ time }) => time < Infinity) ?? []
    if (!wasClosed && writes.length > 0) this.#channel?.postMessage([{ writes, areCancelled: true, isSaved: true }])
    if (!wasClosed && this.#hasUnsaved) void this.#sync()
    const closed = this.#inTurn(async () => {
      const notes = [...this.#notes].filter(([, { needsRows }]) => !needsRows)
      try {
        await this.#prune(erased ? isErased : () => false, notes)
      } finally {
        // A write that shares its record with one that must stay, or whose removal has failed, is cancelled instead.
        const left = [...stored.known.values()].flatMap((it) => it.writes?.filter((it) => ids.has(idOf(it))) ?? [])
        const cancellation = { writes: left, areCancelled: true }
        if (left.length > 0) await stored.add(ownerOf(cancellation), cancellation)
      }
      if (erased && notes.some(([owner, { revise }]) => !revise && this.#notes.has(owner)))
        throw new Error("the store could not erase what it has of the user")
    })
    await (erased ? closed : closed.catch(() => {})).finally(() => this.#channel?.close())
  }

  get #hasUnsaved(): boolean {
    return this.#unsaved.size > 0 || this.entries.at(-1)?.time === Infinity
  }

  /** Reads the store, and saves what is new. Writes that are made while the store is busy share one record. */
  #sync(saves = true): Promise<void> {
    const stored = this.#stored
    if (!stored) return Promise.resolve()
    this.#isSaveDue ||= saves
    this.#nextSync ??= this.#inTurn(async () => {
      const isSaveDue = this.#isSaveDue
      ;[this.#nextSync, this.#isSaveDue] = [undefined, false]
      const [heard, made] = [this.#heard.splice(0), this.entries.filter(({ time }) => time === Infinity)]
      let failure: { cause: unknown } | undefined
      let owners: string[] | undefined
      try {
        owners = await stored.list()
        await stored.read(owners)
      } catch (cause) {
        failure = { cause }
        this.#fail(cause)
      }
      this.#countUnread(failure)
      for (const { writes = [] } of [...stored.known.values(), ...heard])
        this.#time = Math.max(this.#time, writes.at(-1)?.time ?? 0)
      this.events.arrive(() => this.#take(heard, failure))
      await this.#recalling
      if (owners || this.isGivenUp) this.#place(made)
      if (failure && (owners || this.isGivenUp)) for (const entry of made) this.#overtaking.add(entry)
      // No later client might find a write in a store that cannot be listed.
      if (isSaveDue) await this.#save(!owners && this.isGivenUp ? failure : undefined)
      if (!owners && made.length > 0) throw failure!.cause
    })
    return this.#nextSync
  }

  #countUnread(failure: { cause: unknown } | undefined) {
    const { count = 0, since = Date.now() } = this.#unread ?? {}
    const wasGivenUp = this.isGivenUp
    this.#unread = failure && { count: count + 1, since }
    this.isGivenUp = !!failure && (wasGivenUp || (count >= MAX_UNREAD && Math.abs(Date.now() - since) >= UNREAD_TIME))
    if (!this.isGivenUp || wasGivenUp) return
    this.givingsUp++
    this.events.report(new Error(`the store cannot be read, so writes are sent without it: ${failure!.cause}`, failure))
  }

  #take(heard: Message, failure: { cause: unknown } | undefined) {
    const message = `writes wait until the store can be read, since it may have earlier ones: ${failure?.cause}`
    if (message !== this.error?.message) this.error = failure && new Error(message, failure)
    const byId = new Map(this.entries.map((entry) => [idOf(entry), entry]))
    const inStore = new Set<Entry>()
    for (const id of this.#stored!.cancelled) this.#cancelled.add(id)
    if (!failure) this.#readAlone = new WeakSet()
    const take = ({ writes = [], areCancelled }: Saved, ifUnread: WeakSet<Entry>): Entry[] => {
      if (areCancelled) for (const entry of writes) this.#cancelled.add(idOf(entry))
      const kept = writes.filter((entry) => !isAmong(this.#done, entry))
      for (const entry of kept.filter((it) => !byId.has(idOf(it)))) {
        byId.set(idOf(entry), entry)
        if (failure) ifUnread.add(entry)
      }
      return kept.map((entry) => byId.get(idOf(entry))!)
    }
    for (const saved of this.#stored!.known.values())
      for (const entry of take(saved, this.#readAlone)) inStore.add(entry)
    for (const saved of heard)
      for (const entry of take(saved, this.#overtaking)) if (saved.isSaved) this.#isStored.set(entry, true)
    for (const entry of byId.values()) {
      if (inStore.has(entry) || (!failure && this.#isStored.has(entry))) this.#isStored.set(entry, inStore.has(entry))
    }
    // The guess of a write that has been removed is needed until this client's rows have its result.
    this.entries = [...byId.values()]
      .filter((entry) => !this.isRemoved(entry) || this.isOwn(entry) || this.events.isPresentUsers(entry))
      .sort(inOrder)
  }

  /** Puts new writes after all that the store has, whatever the clock says. */
  #place(made: Entry[]) {
    this.#time = Math.max(this.#time, this.#stored!.time)
    for (const entry of made) {
      entry.madeAt = Math.max(entry.madeAt, this.sourceTime)
      entry.time = this.#time = Math.max(this.#time + 1, entry.madeAt)
      entry.author = { ...entry.author }
    }
    let writes: Entry[] = []
    for (const [at, entry] of made.entries()) {
      const [next, areCancelled] = [made[at + 1], this.isCancelled(entry)]
      writes.push(entry)
      if (next?.writer === entry.writer && this.isCancelled(next) === areCancelled) continue
      this.#queue({ writes, areCancelled })
      writes = []
    }
  }

  #queue(saved: Saved) {
    this.#unsaved.set(ownerOf(saved), saved)
  }

  /** It stops at a failure, and tells other tabs of all the rest, so nobody knows a write without those before it. */
  async #save(failure?: { cause: unknown }) {
    const unsaved = [...this.#unsaved]
    if (unsaved.length === 0) return
    try {
      if (failure) throw failure.cause
      for (const [owner, saved] of unsaved) {
        await this.#stored!.add(owner, saved)
        this.#unsaved.delete(owner)
        for (const entry of saved.writes ?? []) this.#isStored.set(entry, true)
      }
    } finally {
      this.#channel?.postMessage(unsaved.map(([owner, saved]) => ({ ...saved, isSaved: !this.#unsaved.has(owner) })))
    }
  }

  #tidySoon() {
    if (!this.#isClosed)
      this.#timer ??= setTimeout(() => this.#tidy(), Math.min(PAUSE * 2 ** this.#failures, MAX_PAUSE))
  }

  async #tidy() {
    const [done, notes, failures] = [new Map(this.#done), [...this.#notes], this.#failures]
    const isDone = (entry: Entry) => isAmong(done, entry)
    for (const [owner, { writes }] of this.#unsaved) if (writes?.every(isDone)) this.#unsaved.delete(owner)
    if (this.error || this.#hasUnsaved) await this.read()
    const needsRows = this.#spent(isDone).length > 0 || notes.some(([, it]) => it.needsRows)
    if (needsRows) await this.events.rowsSaved().catch(() => {})
    if (this.#isClosed) return
    await this.#inTurn(() => this.#prune(isDone, notes)).catch(() => {})
    this.#timer = undefined
    if (this.#failures === failures) this.#failures = 0
    const left = this.#notes.size + this.#spent((entry) => isAmong(this.#done, entry)).length
    if (this.#failures + left > 0) this.#tidySoon()
  }

  /** The records that can be removed. A cancellation outlasts the record of its write, whichever removals fail. */
  #spent(isSpent: (entry: Entry) => boolean): string[] {
    const known = [...this.#stored!.known]
    const ids = new Set(known.flatMap(([, { writes = [], areCancelled }]) => (areCancelled ? [] : writes.map(idOf))))
    const mayRemain = (entry: Entry) => ids.has(idOf(entry)) || !this.#stored!.isWhole
    return known.flatMap(([owner, { writes, areCancelled }]) =>
      writes?.every((entry) => isSpent(entry) && !(areCancelled && mayRemain(entry))) ? owner : [],
    )
  }

  async #prune(isSpent: (entry: Entry) => boolean, notes: [string, Note][]) {
    const stored = this.#stored!
    for (const [owner, note] of notes) {
      // If the store is full, only removing writes may make room.
      await stored.note(owner, note.revise).then(
        () => this.#notes.get(owner) === note && this.#notes.delete(owner),
        (error) => this.#fail(error),
      )
    }
    for (let spent = this.#spent(isSpent); spent.length > 0; spent = this.#spent(isSpent)) await stored.remove(spent)
  }

  #inTurn(work: () => Promise<void>): Promise<void> {
    const done = this.#working.then(work)
    this.#working = done.catch((error) => this.#fail(error))
    return done
  }

  #fail(error: unknown) {
    if (this.#failures++ === 0) this.events.report(error)
    this.#tidySoon()
  }
}

const whose = ({ author, authorId }: Content) =>
  JSON.stringify([author.user, author.subject ?? author.claims, authorId])

const isAmong = (highest: ReadonlyMap<string, number>, { writer, number }: Entry) =>
  number <= (highest.get(writer) ?? 0)

/** Writes that have no time yet stay last, as they were made. */
const inOrder = (a: Entry, b: Entry) =>
  a.time !== b.time ? a.time - b.time : a.time === Infinity ? 0 : a.writer < b.writer ? -1 : 1

/** React Native has no `crypto`. The name must differ only from those of the device's and the user's other writers. */
function randomName(): string {
  const parts = [Date.now(), ...[0, 1].map(() => Math.floor(Math.random() * 2 ** 52))]
  return parts.map((part) => part.toString(36)).join("-")
}
