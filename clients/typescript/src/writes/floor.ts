// A write leaves the store once the saved rows have its result. Older rows lack both the write and its guess, and a tab that
// was frozen can still hand them out, or save them. So one user's rows are hidden below the position of the last removal,
// unless they are of another organization than the write, and so never showed its guess.
//
// A restore of Postgres begins another history, in which that position means nothing. The floor is then dropped.

import type { ClientParts } from "../parts.js"
import type { Timer } from "../timing.js"
import type { Author } from "./author.js"
import type { Outbox } from "./outbox.js"
import type { Level, Saved } from "./saved.js"

/** In milliseconds. An engine that says that it is up to date has reached any position which was seen this long ago. */
const FLOOR_TIME = 8000
const MOST_LEVELS = 16

export class Floor {
  isLoading = false
  #levels: Level[] = []
  /** Where this client has removed writes, and where it last was live. */
  #removals: Level[] = []
  #liveAt = 0n
  #timer?: Timer

  constructor(
    private readonly owner: string,
    private readonly outbox: Outbox,
    private readonly parts: Pick<ClientParts, "core" | "dispatch">,
    private readonly isElsewhere: (author: Author) => boolean,
  ) {}

  /** The floor is read after the writes, so it covers each one that was removed before those were. */
  async load() {
    this.isLoading = true
    void this.outbox.recall(this.owner, ({ sourceTime = 0 }) => this.outbox.witnessTime(sourceTime))
    await this.outbox.read()
    if (!this.outbox.error) {
      await this.outbox.recall(this.owner, (saved) => {
        this.#levels = merged([...this.#levels, ...levelsIn(saved)])
      })
    }
    this.parts.dispatch(() => {
      this.isLoading = false
    })
  }

  get hidesRows(): boolean {
    return this.isLoading || (this.parts.core.state.results.size > 0 && this.#unreached !== undefined)
  }

  /** Whether rows from elsewhere, such as a server's page, may lack a write that had left the store when that was read. */
  isAbove(position: bigint): boolean {
    return this.#levelAbove(position) !== undefined
  }

  /** Writes are about to be removed, whose results the present rows have. */
  raise(authors: readonly Author[]) {
    const [level, { sourceTime }] = [{ position: `${this.#position}`, raisedAt: Date.now() }, this.outbox]
    const removals = merged([...authors.map((author) => ({ ...level, author })), ...this.#removals])
    this.#removals = removals
    const revise = (former: Saved): Saved => {
      const levels = merged([...removals, ...levelsIn(former)])
      const { position, raisedAt } = levels[0]!
      return { position, raisedAt, levels, sourceTime: position === level.position ? sourceTime : former.sourceTime }
    }
    this.outbox.note(this.owner, revise, true)
  }

  published(isLive: boolean) {
    const [position, unreached] = [this.#position, this.#unreached]
    // Only the tab that leads has its rows from the engine.
    const isOverdue = unreached && Math.abs(Date.now() - unreached.raisedAt) > FLOOR_TIME
    if (isLive && this.parts.core.isLeading && (position < this.#liveAt || isOverdue)) this.drop()
    if (isLive) this.#liveAt = position
    if (isLive && this.#unreached) this.#timer ??= setTimeout(() => this.parts.dispatch(() => this.drop()), FLOOR_TIME)
    else this.#stopWaiting()
  }

  drop() {
    this.#levels = this.#removals = []
    this.outbox.note(this.owner)
  }

  /** The client has dropped this user's rows, and may be given older ones if they come back. */
  leave() {
    this.#stopWaiting()
    this.#liveAt = 0n
    this.#levels = merged([...this.#levels, ...this.#removals.map((it) => ({ ...it, raisedAt: Date.now() }))])
  }

  get #unreached(): Level | undefined {
    return this.#levelAbove(this.#position)
  }

  /** The highest level of the present organization, if the position is below it. */
  #levelAbove(at: bigint): Level | undefined {
    return this.#levels.find(({ position, author }) => at < BigInt(position) && !(author && this.isElsewhere(author)))
  }

  get #position(): bigint {
    return BigInt(this.parts.core.state.resume.cursor ?? 0)
  }

  #stopWaiting() {
    clearTimeout(this.#timer)
    this.#timer = undefined
  }
}

const levelsIn = ({ levels, position, raisedAt = 0 }: Saved): readonly Level[] =>
  levels ?? (position ? [{ position, raisedAt }] : [])

/** The highest for each author, and the highest first. If there are too many, the last stands for all the rest. */
function merged(levels: Level[]): Level[] {
  const byAuthor = new Map<string | undefined, Level>()
  for (const level of levels.sort((a, b) => Number(BigInt(b.position) - BigInt(a.position)))) {
    const author = byAuthor.size < MOST_LEVELS ? level.author : undefined
    if (!byAuthor.has(JSON.stringify(author))) byAuthor.set(JSON.stringify(author), { ...level, author })
  }
  return [...byAuthor.values()]
}
