// Keeps what a client shows equal to the published state plus the guesses of the writes that this state lacks.
//
// The API raises a writer's number in each write's own transaction, and the client follows those numbers as one more query.
// All queries are at one position, so the numbers say exactly which writes the rows include.

import type { Client } from "../api.js"
import type { QueryKey } from "../delta.js"
import type { ClientParts } from "../device/attachment.js"
import { WRITES } from "../device/records.js"
import { lenientJson } from "../pages.js"
import { listen, type Overlay } from "../query.js"
import type { Rows } from "../results.js"
import type { Timer } from "../timing.js"
import { rightsOf, tenantOf } from "../token.js"
import type { Guess, PendingWrite, Tables, Write, Writes, WritesOptions, WritesSnapshot } from "./api.js"
import { Refusal } from "./api.js"
import { Draft } from "./draft.js"
import { type Content, type Entry, Outbox } from "./outbox.js"
import { Placing } from "./placing.js"
import { Sender, type SenderHost } from "./sender.js"

const COLUMNS = ["writer", "number", "refusals"]
/** In milliseconds. A client that stays live for this long has heard from the engine, so an earlier position means a restore. */
const FLOOR_TIME = 8000
/** The identities with no token, and with no `user`. */
const NOBODY = ["", "user null"]
const NONE: readonly Entry[] = []

interface Promised {
  readonly promise: Promise<void>
  settle(outcome?: Promise<void>): void
}

/** A write that waits for a token to say whose it is. */
interface Early {
  readonly content: Content
  readonly saved: Promised
  readonly confirmed: Promised
  /** Whose rows were shown when it was made, if that was known. */
  owner?: string
}

export class PendingWrites implements Writes, Overlay {
  revision = 0
  readonly #placing: Placing
  readonly #sender: Sender
  /** The key of the query of the writers' rows. */
  readonly #writers: QueryKey
  /** By user. A user who signs out may come back, and their writes then go on. */
  readonly #outboxes = new Map<string, Outbox>()
  #outbox?: Outbox
  /** Whose the outbox is. */
  #owner?: string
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
  /** The token's answers up to this one came before the app's `user` last changed. */
  #formerAnswers = -1
  #knewWriters = false
  #failure?: Error
  #floorTimer?: Timer
  #described = { entries: NONE, snapshot: { pending: [] } as WritesSnapshot }
  #told = this.#described.snapshot
  readonly #foreign = new Error("the token names another user than the one who made the pending writes")
  readonly #malformed = new TypeError(`the query of the writers must have the columns ${COLUMNS.join(", ")}`)

  constructor(
    private readonly client: Client,
    private readonly parts: ClientParts,
    private readonly options: WritesOptions<Record<string, Guess>>,
    send: SenderHost["send"],
  ) {
    const { core, token, results } = parts
    this.#placing = new Placing(core.state, results)
    const host: SenderHost = {
      // A write is not sent before its writer's row can be seen, or rows might have to be hidden until it can.
      outbox: () => (this.#knowsWriters && !this.#outbox?.isLoading ? this.#outbox : undefined),
      credentials: async () => {
        await token.update()
        parts.change(() => this.#identify())
        const user = options.author ? options.author() : (utf8(token.subject) ?? parts.options.user?.())
        return { token: token.text, user: user?.toString() }
      },
      isLive: () => core.status(this.#writers) === "live",
      send,
      attempted: (error) =>
        parts.change(() => {
          if (error?.message !== this.#failure?.message) this.#failure = error
        }),
    }
    this.#sender = new Sender(host, this.#closed.signal)
    const { writers = "writers" } = options
    this.#writers = (client.query as (definition: typeof writers) => { key: QueryKey })(writers).key
  }

  get pending() {
    return this.snapshot.pending
  }

  get error() {
    return this.snapshot.error
  }

  get snapshot(): WritesSnapshot {
    const [entries, { entries: former, snapshot }] = [this.#entries, this.#described]
    const error = this.#obstacle ?? (entries.length > 0 ? this.#failure : undefined)
    if (entries === former && error === snapshot.error) return snapshot
    this.#described = { entries, snapshot: { pending: entries.map((entry) => this.#unpack(entry)), error } }
    return this.#described.snapshot
  }

  run(name: string, args?: unknown): Write {
    if (this.#closed.signal.aborted) throw new Error("the client has been closed")
    if (!Object.hasOwn(this.options.guesses, name)) throw new TypeError(`\`guesses\` has no write called ${name}`)
    const write: Early = { content: { name, ...pack(args) }, saved: promised(), confirmed: promised() }
    this.parts.change(() => {
      write.owner = this.#owner
    })
    // A token that is given at once says at once whose write this is.
    if (this.#identity() === undefined) this.parts.token.update().catch(() => {})
    this.parts.token.checkUser()
    this.parts.change(() => {
      this.#early.push(write)
      this.#identify()
    })
    return { saved: write.saved.promise, confirmed: write.confirmed.promise }
  }

  cancel(id: string) {
    const entry = this.#entries.find((entry) => this.#unpack(entry).id === id)
    if (entry) this.#sender.cancel(entry)
  }

  subscribe(listener: (snapshot: WritesSnapshot) => void): () => void {
    return listen(this.#listeners, listener)
  }

  onRefusal(listener: (refusal: Refusal) => void): () => void {
    return listen(this.#refusalListeners, listener)
  }

  /** Rows cannot be shown while it is not known which writes are pending, or which of those they include. */
  get isLoading(): boolean {
    const outbox = this.#outbox
    if (outbox?.isLoading) return true
    if (this.#isBelowFloor) return true
    if (this.parts.core.status(this.#writers) !== "loading") return false
    return this.#entries.some((entry) => !outbox!.isOwn(entry) || this.#sender.tried.has(entry))
  }

  rowsOf(key: QueryKey, isRaw: boolean, confirmed: Rows): Rows {
    if (this.#entries.length === 0 || this.#obstacle) return confirmed
    this.#draft ??= this.#replay()
    return this.#placing.rowsOf(key, isRaw, confirmed, this.#draft)
  }

  published(haveRowsChanged: boolean) {
    this.#identify()
    this.#watchFloor()
    if (this.#entries.length > 0 && (haveRowsChanged || !this.#knewWriters)) this.#revise()
  }

  refreshing(answered: Promise<void>) {
    const { options, token, change } = this.parts
    const refresh = { answers: token.answers }
    this.#doubt(({ owner }) => owner === undefined)
    if (!options.user) this.#refresh = refresh
    token.checkUser()
    change(() => this.#identify())
    const finish = () => {
      if (this.#refresh === refresh) this.#refresh = undefined
      change(() => this.#identify())
    }
    answered.then(finish, finish)
  }

  /** Fails the early writes that either of two users may have made. */
  #doubt(isDoubtful: (write: Early) => boolean) {
    if (!this.#early.some(isDoubtful)) return
    const error = new Error(
      "a write was dropped, since the user may have changed as it was made: await refresh() first",
    )
    this.#dropEarly(error, isDoubtful)
    this.parts.report(error)
  }

  #dropEarly(error: Error, isChosen = (_: Early) => true) {
    for (const { saved, confirmed } of this.#early.filter(isChosen))
      for (const it of [saved, confirmed]) it.settle(Promise.reject(error))
    this.#early = this.#early.filter((write) => !isChosen(write))
  }

  notify() {
    const { snapshot } = this
    const error = this.#obstacle
    // Nothing else would tell a developer why no write goes. A denial only means that nobody is signed in.
    if (error && !("status" in error && error.status === 401)) this.#reportOnce(error, error)
    if (snapshot !== this.#told) {
      this.#told = snapshot
      this.parts.call(this.#listeners, snapshot)
    }
    for (const refusal of this.#refusals.splice(0)) this.parts.call(this.#refusalListeners, refusal)
  }

  async close(erase: boolean) {
    this.#closed.abort()
    clearTimeout(this.#floorTimer)
    const error = new Error("the client was closed while the write was pending")
    this.#dropEarly(error)
    for (const { settle } of this.#promised.values()) settle(Promise.reject(error))
    this.#promised.clear()
    await Promise.all(Array.from(this.#outboxes.values(), (outbox) => outbox.close(erase).catch(this.parts.report)))
  }

  get #entries(): readonly Entry[] {
    return this.#outbox?.entries.length ? this.#outbox.entries : NONE
  }

  get #isBelowFloor(): boolean {
    return (
      Boolean(this.#outbox?.floor && this.parts.core.state.results.size) && this.client.position! < this.#outbox!.floor
    )
  }

  #watchFloor() {
    const outbox = this.#outbox
    if (this.#isBelowFloor && this.client.status === "live") {
      this.#floorTimer ??= setTimeout(() => this.parts.change(() => outbox!.dropFloor()), FLOOR_TIME)
    } else {
      clearTimeout(this.#floorTimer)
      this.#floorTimer = undefined
    }
  }

  /** Why no write can be shown, sent or settled. */
  get #obstacle(): Error | undefined {
    const { core, options, token } = this.parts
    // The app's `user` can lag behind its token, as when another tab has signed in with a cookie that they share.
    if (options.user && token.user && this.#entries.some(({ user }) => user && user !== token.user))
      return this.#foreign
    const columns = core.state.results.get(this.#writers)?.saved.columns
    if (columns) return COLUMNS.every((name) => columns.some((it) => it.name === name)) ? undefined : this.#malformed
    return core.status(this.#writers) === "error" ? core.error(this.#writers) : undefined
  }

  get #knowsWriters(): boolean {
    return this.parts.core.state.results.has(this.#writers) && !this.#obstacle
  }

  /** Unlike saved rows, writes outlast a change of the token's other claims, since they cannot be downloaded again. */
  #identity(): string | undefined {
    const { options, token } = this.parts
    try {
      if (options.user) return `user ${JSON.stringify(options.user() ?? null)}`
    } catch {
      return "user null"
    }
    return !token.user || token.subject !== undefined ? token.user : rightsOf(token.text)
  }

  #identify() {
    const { core, options, token, change, report } = this.parts
    const identity = this.#identity()
    if (identity === undefined || this.#refresh?.answers === token.answers) return
    this.#doubt(({ owner = identity }) => owner !== identity && !NOBODY.includes(owner))
    this.#owner = identity
    const outbox =
      this.#outboxes.get(identity) ??
      new Outbox(`${WRITES}${options.url} ${identity} `, options.store?.device, {
        arrive: (take) =>
          change(() => {
            take()
            this.#revise()
          }),
        rowsSaved: () => this.client.saved(),
        report,
      })
    if (outbox === this.#outbox && this.#early.length === 0) return
    // A token that is on its way may be the former user's.
    if (options.user && this.#outbox && outbox !== this.#outbox) {
      this.#formerAnswers = token.answers
      token.refresh().catch(() => {})
    }
    const user = (token.answers > this.#formerAnswers && (token.user || core.state.resume.user)) || undefined
    for (const nobody of NOBODY) if (nobody !== identity) this.#abandon(nobody)
    if (outbox !== this.#outbox) this.#outbox?.leave()
    this.#outboxes.set(identity, outbox)
    this.#outbox = outbox
    for (const { content, saved, confirmed } of this.#early.splice(0)) {
      const added = outbox.add({ ...content, user, tenant: options.user ? undefined : tenantOf(token.text) })
      saved.settle(added.saved)
      this.#promised.set(added.entry, confirmed)
    }
    this.#revise()
  }

  /** Writes that were made while nobody was signed in cannot be the next user's, and nobody will come back for them. */
  #abandon(identity: string) {
    const outbox = this.#outboxes.get(identity)
    if (!outbox?.entries.length) return
    const error = new Error("a write was dropped, since nobody was signed in when it was made")
    for (const entry of outbox.entries) this.#settle(entry, error)
    this.#outboxes.delete(identity)
    outbox.close(true).catch(this.parts.report)
    this.parts.report(error)
  }

  #settle(entry: Entry, error: Error | undefined) {
    this.#promised.get(entry)?.settle(error && Promise.reject(error))
    this.#promised.delete(entry)
  }

  /** Drops the writes that the published state includes, and has the others guessed again. */
  #revise() {
    const { state } = this.parts.core
    this.#draft = undefined
    this.revision++
    this.#knewWriters = this.#knowsWriters
    if (!this.#knewWriters || this.#entries.length === 0) return
    const rows = Array.from(state.results.get(this.#writers)!.members.keys(), (key) => state.rows.get(key)!.text)
    const writers = new Map(rows.map((row) => [row.writer, row]))
    const settled = this.#entries.filter(({ writer, number }) => number <= Number(writers.get(writer)?.number))
    if (settled.length > 0) this.#outbox!.remove(new Set(settled), this.client.position!)
    for (const entry of settled) {
      const refusals = lenientJson(writers.get(entry.writer)!.refusals ?? "{}") as Record<number, unknown> | null
      const reason = refusals?.[entry.number]
      const refusal = reason == null ? undefined : new Refusal(`${reason}`, this.#unpack(entry))
      if (refusal) this.#refusals.push(refusal)
      this.#settle(entry, refusal)
    }
    this.#sender.wake()
  }

  #replay(): Draft {
    const { core, options } = this.parts
    const draft = new Draft(core.state, options.raw ? undefined : (options.parsers ?? {}))
    for (const entry of this.#entries) {
      const { id, name, args } = this.#unpack(entry)
      try {
        draft.begin(id)
        // A write that an earlier version of the app has saved is still sent, though this one may have no guess for it.
        this.options.guesses[name]?.(draft as Tables, args)
      } catch (error) {
        this.#reportOnce(entry, error)
      }
    }
    return draft
  }

  #reportOnce(subject: object, error: unknown) {
    if (!this.#reported.has(subject)) this.parts.report(error)
    this.#reported.add(subject)
  }

  #unpack(entry: Entry): PendingWrite {
    const { writer, number, name } = entry
    const write = this.#unpacked.get(entry) ?? { id: `${writer}.${number}`, name, args: unpack(entry) }
    this.#unpacked.set(entry, write)
    return write
  }
}

/** The core reads a token's claims as bytes, since it only compares them. Those that JSON had escaped are text already. */
function utf8(bytes: string | undefined): string | undefined {
  try {
    return bytes && decodeURIComponent(bytes.replace(/[%\x80-\xff]/g, (it) => `%${it.charCodeAt(0).toString(16)}`))
  } catch {
    return bytes
  }
}

/** An app that does not wait for the promise must not crash. */
function promised(): Promised {
  let settle: Promised["settle"] = () => {}
  const promise = new Promise<void>((resolve) => {
    settle = resolve
  })
  promise.catch(() => {})
  return { promise, settle }
}

/** A guess is given its arguments as they come back from the store, so it does the same before and after a reload. */
function pack(given: unknown): Omit<Content, "name"> {
  let kinds = ""
  const args = JSON.stringify(given ?? null, function (name, value) {
    const isPlain = typeof value !== "object" || / (Object|Array|Null)]/.test({}.toString.call(value))
    if (!isPlain || typeof value === "function" || (typeof value === "number" && !Number.isFinite(value))) {
      throw new TypeError(`a write's arguments must be JSON, bigints or Dates, and ${name || "this"} is not`)
    }
    if (typeof value === "string") kinds += this[name] instanceof Date ? "d" : "s"
    if (typeof value !== "bigint") return value
    kinds += "n"
    return `${value}`
  })
  return { args, kinds }
}

function unpack({ args, kinds }: Content): unknown {
  let at = 0
  return JSON.parse(args, (_, value) => {
    const kind = typeof value === "string" && kinds[at++]
    return kind === "n" ? BigInt(value) : kind === "d" ? new Date(value) : value
  })
}
