// Why each write is held, and what the app has released. A held write stays saved until the API has it or the app cancels it.

import type { HoldReason } from "./api.js"
import type { Author } from "./author.js"
import type { Failures } from "./failures.js"
import { Hold } from "./hold.js"
import type { Outbox } from "./outbox.js"
import type { Present } from "./present.js"
import { type Entry, isFor, type Server } from "./saved.js"
import { isOld, type Writers } from "./writers.js"

const UNKNOWN = "a saved write waits to be released or cancelled, since nothing shows whose it is"
const OVERTAKEN =
  "a saved write waits to be released or cancelled, since later ones were sent while a store could not be read"
const NO_WRITERS = "no write is sent until the query of the writers works"
const OLD =
  "a saved write waits to be released or cancelled, since it is about 90 days old or more by this device's clock, " +
  "and there is no record of whether it has been applied"

export class Holds {
  /** The holds that the app has ended for each write. */
  readonly #waived = new WeakMap<Entry, HoldReason[]>()

  constructor(
    private readonly present: Present,
    private readonly outbox: Outbox,
    private readonly writers: Writers,
    private readonly failures: Failures,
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
    if (this.present.ownsByAuthorId(entry)) return true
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
    return others.filter((it) => unsent.has(it.writer) && !this.outbox.isCancelled(it) && !this.present.disowns(it))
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
    const { outbox } = this
    if (entry.time === Infinity || this.#isWaived(entry, "overtaken")) return false
    return !outbox.isCancelled(entry) && !outbox.isOvertaking(entry)
  }

  /** Whether a write's row may have been deleted for its age, so that only live rows can show whether to send it. */
  mayBeForgotten(entry: Entry): boolean {
    // This page has been watching for the row of a write of its own, so that one is old only by a clock that was put right.
    return (
      isOld(entry) && !this.#isWaived(entry, "old") && (!this.outbox.isOwn(entry) || this.writers.outcomes.has(entry))
    )
  }

  /** The hold of a write that the API might apply for a second time. */
  forgotten(entry: Entry): Hold | undefined {
    if (this.mayBeForgotten(entry) && this.areWritersConfirmed() && this.writers.mayHaveForgotten(entry))
      return new Hold(OLD, true, "old")
  }

  /** Where a write is posted, unless that is the app's present `url`. */
  addressOf(entry: Entry): string | undefined {
    return this.present.isReleased(entry) ? undefined : entry.server?.api
  }

  /** Why each write is held, for those that are. */
  list(entries: readonly Entry[], overtaken: ReadonlySet<Entry>): Map<Entry, Hold> {
    const holds = new Map<Entry, Hold>()
    for (const entry of entries) {
      if (this.outbox.isCancelled(entry) || this.present.isForeign(entry)) continue
      const barrier = overtaken.has(entry) ? new Hold(OVERTAKEN, true, "overtaken") : this.present.hold(entry)
      const hold = barrier?.reason ? barrier : (this.forgotten(entry) ?? this.#failing(entry))
      if (hold) holds.set(entry, hold)
    }
    const [first, { blockage }] = [entries.find((it) => !this.outbox.isCancelled(it)), this.writers]
    if (first && blockage && !holds.has(first))
      holds.set(first, new Hold(`${NO_WRITERS}: ${blockage.message}`, true, "failing"))
    for (const entry of this.unclaimed()) holds.set(entry, new Hold(UNKNOWN, false, "unknown"))
    return holds
  }

  release(entry: Entry, { reason }: Hold) {
    this.failures.end(entry)
    if (reason === "overtaken" || reason === "old")
      return void this.#waived.set(entry, [...(this.#waived.get(entry) ?? []), reason])
    // A writer's writes are all one user's.
    const fellows = this.outbox.entries.filter(({ writer }) => reason === "unknown" && writer === entry.writer)
    for (const it of [entry, ...fellows]) this.present.release(it)
  }

  #isWaived(entry: Entry, reason: HoldReason): boolean {
    return this.#waived.get(entry)?.includes(reason) === true
  }

  #failing(entry: Entry): Hold | undefined {
    const error = this.failures.lastingOf(entry)
    if (!error) return
    // No newer token has come, and only the app can say that this one will do.
    if (error instanceof Hold) return new Hold(error.message, true, "organization")
    const [recorded, address = this.server.api] = [this.writers.failureOf(entry), this.addressOf(entry)]
    const why = recorded === undefined ? error.message : `${recorded} (${error.message.trim()})`
    // The address may name a workspace.
    if (address !== this.server.api && recorded === undefined)
      return new Hold(
        `a write keeps failing at ${address}, which was the \`url\` when it was made: ${why}`,
        true,
        "organization",
      )
    return new Hold(
      `a write keeps failing, and later ones wait until it succeeds or is cancelled: ${why}`,
      true,
      "failing",
    )
  }

  #mayBeAnybodys(entry: Entry): boolean {
    const { user, subject } = this.present.authorOf(entry)
    if (user || subject !== undefined || !isFor(entry, this.server)) return false
    return !this.present.isNobody && this.areWritersConfirmed()
  }
}
