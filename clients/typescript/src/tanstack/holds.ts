// A join asks for the partners of a new row only once it has that row. It must not publish until they have come, or it
// would show half of a transaction.

import type { Client } from "../api.js"
import type { LiveClient } from "../client.js"
import type { Timer } from "../timing.js"
import { holdBack, listsHavePublished } from "./internals.js"

export interface Hold {
  /** The join has waited for longer than its collection's patience, and the other queries are going on. */
  readonly isOverdue: boolean
  /** New keys come faster than their rows can be loaded, so asking for them one by one would never end. */
  readonly isStarved: boolean
  release(): void
}

/** Joins are starved once they have had this many answers, over this many milliseconds, and could never publish. */
const [STARVED_ANSWERS, STARVED_TIME] = [5, 1000]
/** In milliseconds. A timer that is set for longer fires at once. */
const MAX_TIME = 2 ** 31 - 1

export const after = (time: number, action: () => void): Timer => setTimeout(action, Math.min(time, MAX_TIME))

/** The joins of one client that are waiting. */
export class Holds {
  #count = 0
  /** It lasts until no join waits any more. */
  #wait?: { since: number; answers: number; hasCommit: boolean; hidesDeletion: boolean }
  #isCommit = false
  /** Whether the client's latest news came with a delta. Rows that change without one are guessed. */
  #isConfirmed = false
  /** It is set while live queries are taking a guess. */
  #guess?: Promise<void>
  /** Whether the latest news has ended the last guess. */
  #hasUndone = false
  #hasDeleted = false

  constructor(
    private readonly client: Client,
    private readonly onOverdue: () => void,
  ) {
    let { position } = client
    let [hasDelta, hadGuesses] = [false, this.#hasGuesses]
    ;(client as LiveClient).parts().host.listeners.add(() => {
      ;[this.#isConfirmed, hasDelta] = [hasDelta, false]
      ;[this.#hasUndone, hadGuesses] = [hadGuesses && !this.#hasGuesses, this.#hasGuesses]
      queueMicrotask(() => {
        this.#hasUndone = false
      })
    })
    client.onDelta(() => {
      hasDelta = true
      this.#isCommit ||= position !== undefined && position !== client.position
      position = client.position
      queueMicrotask(() => {
        this.#isCommit = false
      })
    })
  }

  /** Whether the live queries are taking the guess of a pending write, or its end. */
  get isGuessing(): boolean {
    return this.#guess !== undefined && (this.#hasGuesses || this.#hasUndone)
  }

  get #hasGuesses(): boolean {
    return Boolean((this.client as LiveClient).parts().host.overlay?.hasGuesses)
  }

  get isLive(): boolean {
    return this.client.status === "live"
  }

  /**
   * A join does not wait for the sake of a guess, which must be shown while the device is offline. It may take any time
   * to load unless it keeps a commit waiting. If it `isNew`, only a commit that deletes rows counts.
   */
  take(subscription: object, patience: number, isNew: boolean): Hold | undefined {
    if (this.#guess) return
    this.#wait ??= { since: Date.now(), answers: 0, hasCommit: false, hidesDeletion: false }
    this.#wait.hasCommit ||= this.#isCommit
    const [client, wait, letGo] = [this.client, this.#wait, holdBack(subscription)]
    let [isLate, isHeld] = [false, true]
    const timer = after(patience, () => {
      isLate = true
      this.onOverdue()
    })
    this.#count++
    return {
      get isOverdue() {
        return isLate && client.status === "live" && wait.hasCommit && (!isNew || wait.hidesDeletion)
      },
      isStarved: wait.hasCommit && wait.answers >= STARVED_ANSWERS && Date.now() - wait.since >= STARVED_TIME,
      release: () => {
        if (!isHeld) return
        isHeld = false
        clearTimeout(timer)
        letGo()
        this.#count--
        wait.answers++
      },
    }
  }

  /** It is called before the live queries take a change of some collection's rows. */
  changing(deletes: boolean): void {
    this.#hasDeleted ||= deletes && this.#isCommit
    this.#guess = undefined
    if (this.#isConfirmed) return
    const guess = listsHavePublished().then(() => {
      if (this.#guess === guess) this.#guess = undefined
    })
    this.#guess = guess
  }

  /** It is called when the live queries have taken some changes, and have asked for what those need. */
  published(): void {
    const hasDeleted = this.#hasDeleted
    this.#hasDeleted = false
    if (this.#count === 0) this.#wait = undefined
    if (!this.#wait || this.#wait.hidesDeletion || !hasDeleted) return
    Object.assign(this.#wait, { hasCommit: true, hidesDeletion: true })
    this.onOverdue()
  }
}
