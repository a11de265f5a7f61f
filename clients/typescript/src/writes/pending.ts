// Keeps what a client shows equal to the published state plus the guesses of the writes that this state lacks.
//
// The API raises a writer's number in each write's own transaction, and the client follows those numbers as one more query.
// All queries are at one position, so the numbers say exactly which writes the rows include.

import type { Client } from "../api.js"
import type { QueryKey } from "../delta.js"
import type { Records } from "../device/records.js"
import type { ClientParts } from "../parts.js"
import { type Guesses, listen, type Overlay } from "../query.js"
import type { Results, Rows } from "../results.js"
import type { State } from "../state.js"
import type { Guess, PendingWrite, Tables, Write, Writes, WritesOptions, WritesSnapshot } from "./api.js"
import { Refusal } from "./api.js"
import { pack, unpack } from "./args.js"
import type { Author } from "./author.js"
import { Draft, type Legacy } from "./draft.js"
import { Failures } from "./failures.js"
import { Floor } from "./floor.js"
import { Hold } from "./hold.js"
import { Holds } from "./holds.js"
import { Organizations } from "./organizations.js"
import { Outbox } from "./outbox.js"
import { Pins } from "./pins.js"
import { Placing } from "./placing.js"
import { Present } from "./present.js"
import { type Content, type Entry, idOf, isFor, mayBelongTo, ownerOfFloor, type Server } from "./saved.js"
import { Sender, type SenderHost, type Terms } from "./sender.js"
import { Wakefulness } from "./wakefulness.js"
import { refusalsIn, TOO_OLD, Writers } from "./writers.js"

const DOUBTFUL = "the user or the organization may have changed as it was made: await refresh() first"
const NAMELESS = "nothing says whose it is: give createClient a `token` or a `user`"
const NO_WRITERS =
  "a page cannot show its rows beside earlier writes: have the server load `writers` before `dehydrate`"
/** In milliseconds. A store is not given up sooner than this, so no later write can have passed one that is as young. */
const YOUNG_TIME = 5000

interface Promised {
  readonly promise: Promise<void>
  settle(outcome?: Promise<void>): void
}

/** A write that waits for a token to say whose it is. */
interface Early {
  readonly content: Omit<Content, "author">
  readonly saved: Promised
  readonly confirmed: Promised
  /** Whose rows were shown when it was made, if that was known. */
  shown?: Author | "nobody"
  isDuringRefresh?: boolean
}

export class PendingWrites implements Writes, Overlay {
  revision = 0
  readonly #placing: Placing
  readonly #pins: Pins
  readonly #records?: Records
  readonly #server: Server
  readonly #outbox: Outbox
  readonly #organizations: Organizations
  readonly #present: Present
  readonly #holds: Holds
  readonly #sender: Sender
  readonly #writers: Writers
  /** There is none without a store, since no write can then be overtaken. */
  readonly #wakefulness?: Wakefulness
  /** By identity. */
  readonly #floors = new Map<string, Floor>()
  #floor?: Floor
  /** What the lists below were made from. */
  #basis: unknown[] = []
  /** The present user's writes that the rows lack, those of them that are guessed, and those that are to be sent. */
  #entries: readonly Entry[] = []
  #guessed: readonly Entry[] = []
  #queue: readonly Entry[] = []
  #held = new Map<Entry, Hold>()
  /** What `pending` listed when the app last looked. */
  #listed?: readonly Entry[]
  /** The writes that were made here since the rows last changed, which those cannot include. */
  #recent = new WeakSet<Entry>()
  /** With no store to pass them on, the writes that nobody can have sent, since this client waits for the writers. */
  #unsent = new WeakSet<Entry>()
  #early: Early[] = []
  /** While a `refresh` waits for its token: how many answers came before it. */
  #refresh?: { answers: number }
  readonly #promised = new Map<Entry, Promised>()
  readonly #unpacked = new WeakMap<Entry, PendingWrite>()
  readonly #reported = new WeakSet<object>()
  readonly #listeners = new Set<(snapshot: WritesSnapshot) => void>()
  readonly #refusalListeners = new Set<(refusal: Refusal) => void>()
  readonly #closed = new AbortController()
  #refusals: Refusal[] = []
  #draft?: Draft
  /** The last that was shown, while any of its writes is guessed. */
  #shown?: { draft: Draft; entries: readonly Entry[] }
  #failure?: Error
  #hasForeign = false
  readonly #foreign = new Error("the token names another user than the one who made some pending writes")
  #described = { entries: this.#entries, held: this.#held, snapshot: { pending: [], held: [] } as WritesSnapshot }
  #told = this.#described.snapshot

  constructor(
    private readonly client: Client,
    private readonly parts: ClientParts,
    private readonly options: WritesOptions<Record<string, Guess>>,
    send: SenderHost["send"],
  ) {
    const {
      core,
      token,
      host: { results },
      report,
    } = parts
    const { store } = parts.options
    this.#placing = new Placing(core.state, results)
    this.#pins = new Pins(parts)
    this.#records = store && ("load" in store ? store.records : store.device.records)
    this.#server = { engine: `${parts.options.url}`, api: options.url ? fromAnyPage(`${options.url}`) : undefined }
    this.#writers = new Writers(client, parts, options.writers)
    this.#outbox = new Outbox(this.#records, {
      arrive: (take) => this.#change(take),
      isOfConcern: (owner) => !this.#present.isNobody && mayBelongTo(owner, this.#present.viewer),
      isPresentUsers: (entry) => this.#holds.owns(entry),
      rowsSaved: () => client.saved(),
      report,
    })
    const changed = () => this.#change()
    this.#organizations = new Organizations(parts.options.url, this.#outbox, options.organizationClaims)
    this.#present = new Present(parts, this.#outbox, this.#organizations, options.author, changed)
    const [failures, areConfirmed] = [new Failures(), () => this.#areWritersConfirmed]
    this.#holds = new Holds(this.#present, this.#outbox, this.#writers, failures, this.#server, areConfirmed)
    this.#wakefulness = this.#records && new Wakefulness(this.#closed.signal)
    const host: SenderHost = {
      queue: () => this.#queue,
      renew: async () => {
        this.#draftAhead()
        if (this.#writers.areLive) await this.#pins.loaded(this.#closed.signal)
        await token.update()
        this.#change()
      },
      terms: (entry) => this.#terms(entry),
      isLive: () => this.#writers.areLive,
      numberOf: (writer) => this.#writers.numberOf(writer),
      send,
      attempted: (error) =>
        this.#change(() => {
          if (error?.message !== this.#failure?.message) this.#failure = error
          this.#basis = []
        }),
    }
    this.#sender = new Sender(this.#outbox, failures, host, parts.network.reachability, this.#closed.signal)
  }

  get pending() {
    return this.snapshot.pending
  }

  get held() {
    return this.#describe().held
  }

  get error() {
    return this.#describe().error
  }

  get snapshot(): WritesSnapshot {
    this.#listed = this.#entries
    return this.#describe()
  }

  run(name: string, args?: unknown): Write {
    if (this.#closed.signal.aborted) throw new Error("the client has been closed")
    if (!Object.hasOwn(this.options.guesses, name)) throw new TypeError(`\`guesses\` has no write called ${name}`)
    const { options, token, ownership } = this.parts
    const authorId = this.options.author?.()?.toString()
    const content = { name, ...pack(args), authorId, server: this.#server, madeAt: Date.now() }
    const write: Early = { content, saved: promised(), confirmed: promised() }
    if (options.store && !this.#records)
      this.#reportOnce(options.store, new TypeError("this store has no `records`, so a reload loses pending writes"))
    if (this.#present.identity === undefined) ownership.identify()
    this.parts.dispatch(() => {
      const { identity, isNobody, author } = this.#present
      if (identity !== undefined) write.shown = isNobody ? "nobody" : author
      write.isDuringRefresh = this.#isRefreshing
    })
    ownership.identify()
    if (this.#present.identity === undefined) token.update().catch(() => {})
    // A token that is given at once says at once whose write this is.
    token.checkUser()
    this.#change(() => this.#early.push(write))
    return { saved: write.saved.promise, confirmed: write.confirmed.promise }
  }

  release(id: string) {
    if (this.#closed.signal.aborted) throw new Error("the client has been closed")
    const found = [...this.#held].find(([entry]) => idOf(entry) === id)
    if (!found || found[1].reason === "failing") return
    this.#holds.release(...found)
    this.#change(() => (this.#basis = []))
  }

  cancel(id: string): Promise<void> {
    const entry = [...this.#entries, ...this.#held.keys()].find((entry) => idOf(entry) === id)
    const saved = promised()
    if (this.#closed.signal.aborted) saved.settle(Promise.reject(new Error("the client has been closed")))
    else saved.settle(entry && this.#outbox.cancel(entry))
    this.#change()
    return saved.promise
  }

  subscribe(listener: (snapshot: WritesSnapshot) => void): () => void {
    return listen(this.#listeners, listener)
  }

  onRefusal(listener: (refusal: Refusal) => void): () => void {
    return listen(this.#refusalListeners, listener)
  }

  /** Rows cannot be shown while it is not known which writes are pending, or which of those they include. */
  get isLoading(): boolean {
    if (this.#floor?.hidesRows) return true
    return this.mayHideRows && this.#guessed.some((entry) => !this.#recent.has(entry) && !this.#unsent.has(entry))
  }

  get mayHideRows(): boolean {
    return !this.#writers.areKnown && !this.#writers.error
  }

  get hasGuesses(): boolean {
    return this.#guessed.length > 0
  }

  rowsOf(key: QueryKey, isRaw: boolean, confirmed: Rows): Rows {
    if (this.#guessed.length === 0) return confirmed
    this.#draft ??= this.#redraft()
    return this.#placing.rowsOf(key, isRaw, confirmed, this.#draft)
  }

  over(state: State, results: Results): Guesses {
    const placing = new Placing(state, results)
    const rows = this.#writers.areIn(state) ? this.#writers.rows(state) : undefined
    // No write is sent before the writers are known.
    const earlier = new Set(this.#writers.areKnown ? this.#outbox.entries : [])
    const numberOf = (writer: string) => Number(rows?.get(writer)?.number ?? 0)
    const isLacking = (entry: Entry) =>
      rows ? entry.number > numberOf(entry.writer) : this.#outbox.isOwn(entry) && !earlier.has(entry)
    let [entries, draft]: [Entry[], Draft?] = [[]]
    const update = () => {
      const guessed = new Set(this.#guessed)
      // The client's own rows may have a write that the state lacks.
      const counts = (entry: Entry) =>
        guessed.has(entry) || (this.#isApplied(entry) && !this.#present.isElsewhere(entry))
      // The floor is read last, and may say that a write before these has gone.
      const mayShow = (entry: Entry) => !this.#floor?.isLoading || this.#outbox.isOwn(entry)
      const lacking = this.#outbox.entries.filter((entry) => counts(entry) && mayShow(entry) && isLacking(entry))
      const present = [...new Set([...entries.filter((entry) => this.#isApplied(entry)), ...lacking])]
      if (!isSame(present, entries)) [entries, draft] = [present, undefined]
      return entries
    }
    // The state may or may not include such a write, and that stays so once the write is confirmed.
    let isUnsure = false
    const seen = new Map<string, Entry>()
    /** Whether the state lacks a write that left the store before it could be guessed here. */
    const hasGap = () => {
      const kept = new Set(this.#outbox.entries)
      for (const entry of kept) seen.set(idOf(entry), entry)
      const isKnown = (entry?: Entry) => entry && (kept.has(entry) || this.#writers.outcomes.has(entry))
      const followsGap = (entry: Entry) =>
        entry.number - 1 > numberOf(entry.writer) && !isKnown(seen.get(idOf({ ...entry, number: entry.number - 1 })))
      return this.#floor?.isAbove(BigInt(state.resume.cursor ?? 0)) || (rows !== undefined && update().some(followsGap))
    }
    const look = () => {
      isUnsure ||= !rows && !this.#guessed.every(isLacking)
      if (isUnsure) this.#reportOnce(state, new Error(NO_WRITERS))
      return isUnsure || hasGap()
    }
    const confirmed = () => update().filter((entry) => this.#isApplied(entry)).length
    return {
      get isLoading() {
        return look()
      },
      get confirmed() {
        return confirmed()
      },
      get hasGuesses() {
        return update().length > 0
      },
      rowsOf: (key, isRaw, confirmed) => {
        draft ??= this.#replay(state, entries)
        return placing.rowsOf(key, isRaw, confirmed, draft)
      },
    }
  }

  published(haveRowsChanged: boolean) {
    if (haveRowsChanged) [this.#recent, this.#basis] = [new WeakSet(), []]
    if (haveRowsChanged && this.#guessed.length > 0) this.#guessAgain()
    this.#writers.published()
    this.#update()
    this.#floor?.published(this.client.status === "live")
  }

  refreshing(answered: Promise<void>) {
    const { token } = this.parts
    const refresh = { answers: token.answers }
    this.#drop(DOUBTFUL, ({ shown }) => shown === undefined)
    if (!this.#present.hasUser) this.#refresh = refresh
    token.checkUser()
    this.#change()
    const finish = () => {
      if (this.#refresh === refresh) this.#refresh = undefined
      this.#change()
    }
    answered.then(finish, finish)
  }

  notify() {
    const [snapshot, { blockage }] = [this.#describe(), this.#writers]
    // Nothing else would tell a developer why no write goes.
    if (blockage) this.#reportOnce(blockage, blockage)
    if (snapshot !== this.#told) {
      this.#told = snapshot
      if (this.#listeners.size > 0) this.parts.host.call(this.#listeners, this.snapshot)
    }
    for (const refusal of this.#refusals.splice(0)) this.parts.host.call(this.#refusalListeners, refusal)
  }

  async close(erase: boolean) {
    this.#closed.abort()
    this.#floor?.leave()
    this.#writers.close()
    const error = new Error("the client was closed while the write was pending")
    this.#fail(error, () => true)
    for (const { settle } of this.#promised.values()) settle(Promise.reject(error))
    this.#promised.clear()
    if (!erase) return this.#outbox.close()
    for (const floor of this.#floors.values()) floor.drop()
    this.#present.forget()
    // Other users' writes may still need the names of the claims.
    if (this.#outbox.entries.every((entry) => this.#holds.owns(entry))) this.#organizations.forget()
    // A write that has come from the store since the app looked is not one that the user has agreed to lose.
    const listed = new Set(this.#listed ?? this.#entries)
    await this.#outbox.close(this.#entries.filter((entry) => listed.has(entry) || this.#outbox.isOwn(entry)))
  }

  get #isRefreshing(): boolean {
    return this.#refresh?.answers === this.parts.token.answers
  }

  /** Whether the engine has given the rows of the writers for the present token. */
  get #areWritersConfirmed(): boolean {
    return this.#writers.areKnown && this.#writers.areLive && !this.parts.ownership.isInDoubt
  }

  #describe(): WritesSnapshot {
    const [entries, held, former] = [this.#entries, this.#held, this.#described]
    const error = this.#writers.error ?? (this.#outbox.isGivenUp ? undefined : this.#outbox.error) ?? this.#whyPending()
    if (entries === former.entries && held === former.held && error === former.snapshot.error) return former.snapshot
    const snapshot = {
      pending: entries.map((entry) => this.#unpack(entry)),
      held: Array.from(held, ([entry, { reason, message, claims }]) => {
        const { id, name, args } = this.#unpack(entry)
        return { id, name, args: reason === "unknown" ? undefined : args, reason: reason!, message, claims }
      }),
      error,
    }
    this.#described = { entries, held, snapshot }
    return this.#described.snapshot
  }

  #whyPending(): Error | undefined {
    if (this.#hasForeign) return this.#foreign
    if (this.#entries.length === 0) return
    const held = (wanted: string) => [...this.#held.values()].find(({ reason }) => reason === wanted)
    return held("failing") ?? this.#failure ?? held("overtaken")
  }

  #change(action?: () => unknown) {
    this.parts.dispatch(() => {
      action?.()
      this.#update()
    })
  }

  #update() {
    const [present, outbox] = [this.#present, this.#outbox]
    present.update()
    if (present.identity === undefined) return
    if (!this.#floor || this.#floor !== this.#floors.get(present.identity)) this.#changeUser(present.identity)
    if (!this.#isRefreshing) this.#admitEarly()
    const basis = [
      outbox.entries,
      present.revision,
      this.#organizations.revision,
      this.#writers.areKnown,
      this.#areWritersConfirmed,
      this.#writers.error,
    ]
    if (isSame(basis, this.#basis)) return
    this.#basis = basis
    this.#revise()
  }

  #changeUser(identity: string) {
    const owner = ownerOfFloor(this.parts.options.url, identity)
    const isElsewhere = (author: Author) => this.#organizations.certain(author, this.#present.viewer).length > 0
    if (this.#floor) this.#writers.reset()
    this.#floor?.leave()
    this.#floor = this.#floors.get(identity) ?? new Floor(owner, this.#outbox, this.parts, isElsewhere)
    this.#floors.set(identity, this.#floor)
    this.#failure = undefined
    if (this.#records) void this.#floor.load()
  }

  /** Gives the new writes their author, or fails them if that is in doubt. */
  #admitEarly() {
    const present = this.#present
    this.#drop(DOUBTFUL, ({ shown, isDuringRefresh }) => {
      if (typeof shown !== "object") return false
      return !present.owns(shown) || (isDuringRefresh === true && present.differences(shown).length > 0)
    })
    this.#drop("nobody was signed in when it was made", () => present.isNobody)
    // A cookie could be the next user's by the time that the write is sent.
    const isNameless = !this.parts.options.token && this.#holds.goesByCookie(present.author)
    this.#drop(NAMELESS, ({ content }) => isNameless && content.authorId === undefined)
    this.#drop("the token names another user than `user` does", () => present.isTorn)
    for (const { content, saved, confirmed, shown } of this.#early.splice(0)) {
      // The token may have changed in another tab, while this one still showed the former organization.
      const author =
        typeof shown === "object" && this.#organizations.differ(shown, present.author) ? shown : present.author
      const mistake = author.claims && this.#organizations.mistake(author)
      if (mistake) this.#reportOnce(this.#organizations, new TypeError(mistake))
      const added = this.#outbox.add({ ...content, author })
      saved.settle(added.saved)
      this.#promised.set(added.entry, confirmed)
      this.#recent.add(added.entry)
      if (!this.#records) this.#unsent.add(added.entry)
    }
  }

  #drop(reason: string, isChosen: (write: Early) => boolean) {
    if (!this.#early.some(isChosen)) return
    const error = new Error(`a write was dropped, since ${reason}`)
    this.#fail(error, isChosen)
    this.parts.report(error)
  }

  #fail(error: Error, isChosen: (write: Early) => boolean) {
    for (const { saved, confirmed } of this.#early.filter(isChosen))
      for (const it of [saved, confirmed]) it.settle(Promise.reject(error))
    this.#early = this.#early.filter((write) => !isChosen(write))
  }

  /** Finds which of the outbox's writes are pending, shown and sent, and removes those that are done. */
  #revise() {
    const [present, outbox, writers] = [this.#present, this.#outbox, this.#writers]
    if (outbox.entries.length > 0) outbox.witnessTime(writers.latestTime)
    const own = () => outbox.entries.filter((entry) => this.#holds.owns(entry))
    const included = this.#settle(own())
    const done = [...included].filter((entry) => this.#sender.isAcknowledged(entry))
    if (done.length > 0) {
      this.#floor!.raise(done.map(({ author }) => author))
      outbox.remove(done)
    }
    const kept = own()
    const isIncluded = (entry: Entry) => (writers.areKnown ? included : this.#writers.outcomes).has(entry)
    const entries = kept.filter((entry) => !isIncluded(entry))
    const overtaken = this.#holds.overtaken(entries)
    const isGuessed = (entry: Entry) => !included.has(entry) && !overtaken.has(entry) && !present.isElsewhere(entry)
    const guessed = writers.error ? [] : kept.filter(isGuessed)
    this.#listHeld(this.#holds.list(entries, overtaken))
    for (const { writer } of overtaken) outbox.endWriter(writer)
    if (!isSame(entries, this.#entries)) this.#entries = entries
    if (!isSame(guessed, this.#guessed)) this.#guessAgain()
    this.#guessed = guessed
    if (!this.#shown?.entries.includes(guessed[0]!)) this.#shown = undefined
    this.#hasForeign = entries.some((entry) => present.isForeign(entry))
    if (this.#hasForeign) this.#reportOnce(this.#foreign, this.#foreign)
    // A write that cannot be sent holds up the same user's later ones, unless it never will be applied.
    const mayBePassed = (entry: Entry) =>
      present.isForeign(entry) ||
      overtaken.has(entry) ||
      (outbox.isCancelled(entry) && present.hold(entry)?.isAuthors === false)
    // A write is not sent before its writer's row can be seen, or rows might have to be hidden until it can.
    this.#queue = writers.areKnown ? kept.filter((entry) => !mayBePassed(entry)) : []
    if (writers.areKnown) this.#unsent = new WeakSet()
    const isAstray = (entry: Entry) =>
      !this.#holds.owns(entry) &&
      !this.#held.has(entry) &&
      !outbox.isCancelled(entry) &&
      (present.owns(entry.author)
        ? !isFor(entry, this.#server) || this.#areWritersConfirmed
        : isFor(entry, this.#server) && present.resembles(entry.author))
    const astray = new Set(outbox.entries.filter(isAstray).map(({ writer }) => writer))
    if (astray.size > 0) {
      const message =
        "the device has pending writes that may be this user's, but were made under another `url`, `user`, `iss` or token"
      this.#reportOnce(this.#floor!, new Error(`${message}. Their writers: ${[...astray].join(", ")}`))
    }
    this.#sender.wake()
  }

  #listHeld(held: Map<Entry, Hold>) {
    const parts = (map: typeof held) => [...map].flatMap(([entry, { message }]) => [entry, message])
    if (isSame(parts(held), parts(this.#held))) return
    // Another tab may be about to send a write that waits for its token, so the sender reports those as it meets them.
    const told = new Set(Array.from(this.#held.values(), ({ reason }) => reason))
    for (const [entry, hold] of held) {
      const isAwaited = this.#present.hold(entry)?.reason === hold.reason
      const isTold = told.has(hold.reason) || (hold.reason === "failing" && this.#writers.blockage)
      if (!isTold && (hold.reason === "unknown" || !isAwaited)) this.parts.report(hold)
      told.add(hold.reason)
    }
    this.#held = held
  }

  /** Returns those that the published state includes, and tells the app of each outcome once. */
  #settle(entries: Entry[]): Set<Entry> {
    if (entries.length === 0 || !this.#writers.areKnown) return new Set()
    const rows = this.#writers.rows()
    const included = entries.filter(({ writer, number }) => number <= Number(rows.get(writer)?.number))
    for (const entry of included) {
      const given = refusalsIn(rows.get(entry.writer)!)[entry.number]
      const reason = given == null ? undefined : `${given}`
      if (this.#writers.outcomes.has(entry) && this.#writers.outcomes.get(entry) === reason) continue
      this.#writers.outcomes.set(entry, reason)
      const refusal = reason === undefined ? undefined : new Refusal(reason, this.#unpack(entry))
      if (refusal) this.#refusals.push(refusal)
      this.#promised.get(entry)?.settle(refusal && Promise.reject(refusal))
      this.#promised.delete(entry)
    }
    return new Set(included)
  }

  #terms(entry: Entry): Terms {
    const [{ options, token }, writers] = [this.parts, this.#writers]
    if (this.#holds.mayBeForgotten(entry) && !this.#areWritersConfirmed)
      throw new Hold("an old write waits until the client is live", false)
    const [forgotten, isCancelled] = [this.#holds.forgotten(entry), this.#outbox.isCancelled(entry)]
    if (forgotten && !isCancelled && entry.number > writers.numberOf(entry.writer)) throw forgotten
    // The row that a refusal makes must not let the writer's next old write go.
    const refusal = forgotten ? TOO_OLD : isCancelled ? "cancelled" : writers.outcomes.get(entry)
    const hold = this.#present.hold(entry)
    const isBarred = hold !== undefined && !(hold.isAuthors && this.#outbox.isCancelled(entry))
    if (isBarred && entry.number > this.#writers.numberOf(entry.writer)) {
      const isBrief = hold.isAuthors && !hold.reason
      if (hold.message !== this.#failure?.message && token.text && !isBrief) this.parts.report(hold)
      throw hold
    }
    // The API never accepts a wrong id, so a cancellation does without it if the `sub` says whose the write is.
    const savedId = this.#outbox.isCancelled(entry) && entry.author.subject !== undefined ? undefined : entry.authorId
    const byDefault = () => this.#present.viewer.subject ?? (this.#present.hasUser ? options.user!() : undefined)
    const user = savedId ?? (this.options.author ?? byDefault)()
    const [api, check] = [this.#holds.addressOf(entry), this.#checkFor(entry)]
    return { token: token.text, user: user?.toString(), refusal, api, isInquiry: isBarred, ...check }
  }

  /** The rows may not show yet that later writes have passed this one, so the API must look too. */
  #checkFor(entry: Entry): Pick<Terms, "madeAt" | "needsCheck"> {
    const writers = this.#writers
    if (!this.#holds.mayBeOvertaken(entry)) return { needsCheck: false }
    const isCurrent = writers.areLive && !this.#wakefulness?.hasJustWoken
    const isYoung = this.#outbox.isOwn(entry) && Math.abs(Date.now() - entry.madeAt) < YOUNG_TIME
    if (isCurrent && (isYoung || !writers.haveTimes)) return { needsCheck: false }
    // The device's clock may be ahead of Postgres's, so any row counts that is later than those which the client has.
    return { madeAt: Math.min(entry.madeAt, writers.latestTime) + 1, needsCheck: !isCurrent && !isYoung }
  }

  #guessAgain() {
    this.#draft = undefined
    this.revision++
    queueMicrotask(() => this.#draftAhead())
  }

  /** Only a draft hands a row on from one write to the next, so there must be one even if the app reads nothing meanwhile. */
  #draftAhead() {
    if (this.#closed.signal.aborted) return
    const [guessed, outbox] = [this.#guessed, this.#outbox]
    if (guessed.length === 0) return this.#pins.clear()
    // One of the queries is that of the writers.
    if (!this.#writers.areKnown || this.parts.core.state.results.size < 2) return
    this.#pins.isBurst ||= guessed.length > 1
    if (!this.#pins.isBurst && outbox.isOwn(guessed[0]!)) return
    this.#draft ??= this.#redraft()
    this.#pins.update(this.#draft)
  }

  #isApplied(entry: Entry): boolean {
    return this.#writers.outcomes.has(entry) && this.#writers.outcomes.get(entry) === undefined
  }

  #redraft(): Draft {
    const [shown, entries, guessed] = [this.#shown, this.#guessed, new Set(this.#guessed)]
    const settled = shown?.entries.filter((entry) => !guessed.has(entry)) ?? []
    // What a refused write has guessed is in the later guesses too.
    const legacy = settled.every((entry) => this.#isApplied(entry))
      ? shown?.draft.legacyAfter(settled.map(idOf))
      : undefined
    this.#shown = { draft: this.#replay(this.parts.core.state, entries, legacy), entries }
    return this.#shown.draft
  }

  #replay(state: State, entries: readonly Entry[], legacy?: Legacy): Draft {
    const { options } = this.parts
    const draft = new Draft(state, options.raw ? undefined : (options.parsers ?? {}), legacy)
    for (const entry of entries) {
      const { id, name, args } = this.#unpack(entry)
      try {
        // A write that an earlier version of the app has saved is still sent, though this one may have no guess for it.
        draft.apply(id, () => this.options.guesses[name]?.(draft as Tables, args))
      } catch (error) {
        this.#reportOnce(entry, error)
      }
    }
    draft.finish()
    return draft
  }

  #reportOnce(subject: object, error: unknown) {
    if (this.#reported.has(subject)) return
    this.#reported.add(subject)
    this.parts.report(error)
  }

  #unpack(entry: Entry): PendingWrite {
    const write = this.#unpacked.get(entry) ?? { id: idOf(entry), name: entry.name, args: unpack(entry) }
    this.#unpacked.set(entry, write)
    return write
  }
}

const fromAnyPage = (url: string, page = globalThis.document?.baseURI) =>
  page && !/^(\/|https?:)/i.test(url) ? new URL(url, page).href : url

const isSame = (a: readonly unknown[], b: readonly unknown[]) =>
  a.length === b.length && a.every((it, at) => it === b[at])

/** An app that does not wait for the promise must not crash. */
function promised(): Promised {
  let settle: Promised["settle"] = () => {}
  const promise = new Promise<void>((resolve) => {
    settle = resolve
  })
  promise.catch(() => {})
  return { promise, settle }
}
