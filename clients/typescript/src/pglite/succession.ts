// When a client that another has shut out of the store takes it back. Nothing tells it that the other's page has closed,
// but an open client saves each position that it reaches.

import type { ResumeToken } from "../delta.js"

/** In milliseconds. Two clients that are connected reach a position within a heartbeat of each other. */
const ABANDONED_AFTER = 10_000

/** What the store has, besides its rows. */
export interface Head {
  readonly seq: number
  readonly resume: ResumeToken
  /** When the client that wrote it had loaded the store. It is 0 if that is not known. */
  readonly began: number
}

const isSameUser = (a: ResumeToken, b: ResumeToken) => a.user === b.user && a.account === b.account

export class Succession {
  readonly began = Date.now()
  /** Until it has, the client takes the store over by itself. */
  #hasWritten = false
  /** The position that the store had when it first refused the client. */
  #lostAt?: bigint
  /** Since when the store has stayed at this number, although the client is further on. */
  #idle?: { seq: number; since: number }
  /** The state for which the store was last claimed, until it has been replaced. */
  #claim?: ResumeToken

  /** Whether a client with this state, whose write has been refused, should replace what the store has. */
  claims(saved: Head, own: ResumeToken): boolean {
    if (!this.#hasWritten || !saved.resume.cursor || !own.cursor || !isSameUser(saved.resume, own)) return false
    const [position, savedPosition] = [BigInt(own.cursor), BigInt(saved.resume.cursor)]
    this.#lostAt ??= savedPosition
    if (this.#idle?.seq !== saved.seq && position > savedPosition) this.#idle = { seq: saved.seq, since: Date.now() }
    const isAbandoned = this.#idle?.seq === saved.seq && Date.now() - this.#idle.since >= ABANDONED_AFTER
    // A later client that had only been held up comes back as soon as it has caught up.
    const isLater = saved.began > 0 && saved.began < this.began && position >= this.#lostAt
    if (isAbandoned || isLater) this.#claim = own
    return isAbandoned || isLater
  }

  /** The store may have been erased since it was claimed, or have got another user. The claimant's rows must not return. */
  allows(saved: ResumeToken | undefined, own: ResumeToken): boolean {
    const isClaimed = this.#claim && own.cursor && isSameUser(this.#claim, own)
    return !isClaimed || Boolean(saved?.cursor && isSameUser(saved, own))
  }

  wrote(): void {
    this.#hasWritten = true
    this.#claim = this.#lostAt = undefined
  }
}
