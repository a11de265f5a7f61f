// A write leaves the store once the saved rows have its result. Older rows lack both the write and its guess, and a tab that
// was frozen can still hand them out, or save them. So one user's rows are hidden below the position of the last removal.
//
// A restore of Postgres begins another history, in which that position means nothing. The floor is then dropped.

import type { ClientParts } from "../device/attachment.js"
import type { Timer } from "../timing.js"
import type { Outbox } from "./outbox.js"

/** In milliseconds. An engine that says that it is up to date has reached any position which was seen this long ago. */
const FLOOR_TIME = 8000

export class Floor {
  isLoading = false
  #height = 0n
  #raisedAt = 0
  /** Where this client last removed writes, and where it last was live. */
  #removedAt = 0n
  #liveAt = 0n
  #timer?: Timer

  constructor(
    private readonly owner: string,
    private readonly outbox: Outbox,
    private readonly parts: Pick<ClientParts, "core" | "dispatch">,
  ) {}

  /** The floor is read after the writes, so it covers each one that was removed before those were. */
  async load() {
    this.isLoading = true
    void this.outbox.recall(this.owner, ({ sourceTime = 0 }) => this.outbox.witnessTime(sourceTime))
    await this.outbox.read()
    if (!this.outbox.error) {
      await this.outbox.recall(this.owner, ({ position = "0", raisedAt = 0 }) => {
        if (BigInt(position) > this.#height) [this.#height, this.#raisedAt] = [BigInt(position), raisedAt]
      })
    }
    this.parts.dispatch(() => {
      this.isLoading = false
    })
  }

  get hidesRows(): boolean {
    return this.isLoading || (this.parts.core.state.results.size > 0 && this.#position < this.#height)
  }

  /** Writes are about to be removed, whose results the present rows have. */
  raise() {
    const position = this.#position
    const raised = { position: `${position}`, raisedAt: Date.now(), sourceTime: this.outbox.sourceTime }
    this.#removedAt = position
    this.outbox.note(this.owner, (former) => (BigInt(former.position ?? 0) > position ? former : raised), true)
  }

  published(isLive: boolean) {
    const position = this.#position
    // Only the tab that leads has its rows from the engine.
    const isOverdue = position < this.#height && Math.abs(Date.now() - this.#raisedAt) > FLOOR_TIME
    if (isLive && this.parts.core.isLeading && (position < this.#liveAt || isOverdue)) this.drop()
    if (isLive) this.#liveAt = position
    if (isLive && position < this.#height)
      this.#timer ??= setTimeout(() => this.parts.dispatch(() => this.drop()), FLOOR_TIME)
    else this.#stopWaiting()
  }

  drop() {
    this.#height = this.#removedAt = 0n
    this.outbox.note(this.owner)
  }

  /** The client has dropped this user's rows, and may be given older ones if they come back. */
  leave() {
    this.#stopWaiting()
    this.#liveAt = 0n
    if (this.#removedAt > this.#height) [this.#height, this.#raisedAt] = [this.#removedAt, Date.now()]
  }

  get #position(): bigint {
    return BigInt(this.parts.core.state.resume.cursor ?? 0)
  }

  #stopWaiting() {
    clearTimeout(this.#timer)
    this.#timer = undefined
  }
}
