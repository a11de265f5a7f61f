// The writes that wait for the app or its user, since sending them might misfile them, and those that the app has released.

import type { HoldReason } from "./api.js"
import type { Author } from "./author.js"
import type { Outbox } from "./outbox.js"
import type { Present } from "./present.js"
import { type Entry, isFor, type Server } from "./saved.js"
import type { Writers } from "./writers.js"

/** Why a write cannot be sent now. */
export class Hold extends Error {
  constructor(
    message: string,
    /** The token is the author's, or nothing says otherwise, so it can at least have the write refused. */
    readonly isAuthors: boolean,
    /** There is none if the hold will end by itself. */
    readonly reason?: HoldReason,
    readonly claims: readonly string[] = [],
  ) {
    super(message)
  }
}

const UNKNOWN = "a saved write waits to be released or cancelled, since nothing shows whose it is"
const OVERTAKEN =
  "a saved write waits to be released or cancelled, since later ones were sent while a store could not be read"

export class Holds {
  constructor(
    private readonly present: Present,
    private readonly outbox: Outbox,
    private readonly writers: Writers,
    private readonly server: Server,
    /** Whether the engine has given the rows of the writers for the present token. */
    private readonly areWritersConfirmed: () => boolean,
  ) {}

  /** Whether a write is the present user's. If it names nobody, only their row of the table of writers can show that. */
  owns(entry: Entry): boolean {
    if (!isFor(entry, this.server)) return false
    const author = this.present.authorOf(entry)
    const isNamed = !this.goesByCookie(author) || this.present.hasAuthorId(entry) || this.present.isReleased(entry)
    if (!author.isUnknown && isNamed && this.present.owns(author)) return true
    if (this.present.isSameWithoutSubject(author)) return true
    return this.#mayBeAnybodys(entry) && this.writers.rows().has(entry.writer)
  }

  /** Whether an author has no token and no `user`, although the engine needs a token. A gateway then adds one. */
  goesByCookie({ user, claims }: Author): boolean {
    return !user && !claims && this.writers.areNamed
  }

  /** The writes that name nobody, and may be this user's. Whoever has sent a writer's first write has a row for it. */
  unclaimed(): Entry[] {
    const others = this.outbox.entries.filter((entry) => this.#mayBeAnybodys(entry) && !this.owns(entry))
    const unsent = new Set(others.filter(({ number }) => number === 1).map(({ writer }) => writer))
    const isAnothers = (entry: Entry) =>
      (this.present.isSameWithoutSubject(entry.author) ?? this.present.hasAuthorId(entry)) === false
    return others.filter((entry) => unsent.has(entry.writer) && !this.outbox.isCancelled(entry) && !isAnothers(entry))
  }

  /** Those of the user's pending writes that later ones have passed, or that must follow one which they have. */
  overtaken(entries: readonly Entry[]): Set<Entry> {
    const overtakers = entries.length > 0 ? this.writers.overtakers() : []
    const writers = new Set<string>()
    const isOvertaken = (entry: Entry) =>
      overtakers.some(([writer, time]) => writer !== entry.writer && entry.madeAt < time) && this.mayBeOvertaken(entry)
    return new Set(
      entries.filter((entry) => (isOvertaken(entry) ? writers.add(entry.writer) : writers.has(entry.writer))),
    )
  }

  /** Whether the write must be held if a later one has passed it. */
  mayBeOvertaken(entry: Entry): boolean {
    const { present, outbox } = this
    return (
      entry.time < Infinity && !present.isReleased(entry) && !outbox.isCancelled(entry) && !outbox.isOvertaking(entry)
    )
  }

  /** Why each write is held, for those that are. */
  list(entries: readonly Entry[], overtaken: ReadonlySet<Entry>): Map<Entry, Hold> {
    const holds = new Map<Entry, Hold>()
    for (const entry of entries) {
      if (this.outbox.isCancelled(entry) || this.present.isForeign(entry)) continue
      const hold = overtaken.has(entry) ? new Hold(OVERTAKEN, true, "overtaken") : this.present.hold(entry)
      if (hold?.reason) holds.set(entry, hold)
    }
    for (const entry of this.unclaimed()) holds.set(entry, new Hold(UNKNOWN, false, "unknown"))
    return holds
  }

  release(entry: Entry, { reason }: Hold) {
    // A writer's writes are all one user's.
    const fellows = this.outbox.entries.filter(({ writer }) => reason === "unknown" && writer === entry.writer)
    for (const it of [entry, ...fellows]) this.present.release(it, reason === "overtaken")
  }

  #mayBeAnybodys(entry: Entry): boolean {
    const { user, subject } = this.present.authorOf(entry)
    if (user || subject !== undefined || !isFor(entry, this.server)) return false
    return !this.present.isNobody && this.areWritersConfirmed()
  }
}
