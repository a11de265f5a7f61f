// The user's token: who it names, and when to ask for the next.

import type { ClientOptions } from "./api.js"
import { checksum } from "./checksum.js"
import { type Claims, changedClaims, claimsOf, lastingClaims, userOf } from "./identity.js"
import type { Timer } from "./timing.js"

/** In milliseconds. The interval for a token that is missing, or that this machine's clock takes for expired. */
const POLL_TIME = 10_000
const [MIN_RENEWAL_TIME, MAX_RENEWAL_TIME] = [250, 3_600_000]
/** How long others share a call that has not answered. */
const SHARING_TIME = 5000
/** How long a check that has not answered holds up the next. */
const CHECK_PATIENCE = 10_000

export interface TokenEvents {
  /** Comes with each answer of the app's, before anything else is done with it. */
  user(user: string, age?: number): void
  /** The channel's shapes need this token. */
  changed(token: string): void
  /** There is a token that may be let in where the former was not. */
  renewed(): void
  error(error: unknown): void
}

export class Token {
  text?: string
  /** Whom it names, once the app has answered. */
  user?: string
  /** A checksum of the claims that rows can depend on, once the app has answered. */
  claims?: number
  /** How often the app has answered. */
  answers = 0
  /** How often it has failed, or has had no token. */
  misses = 0
  readonly #source: ClientOptions["token"]
  readonly #events: TokenEvents
  /** The channel is sent a token only when it needs one, since over POST each costs a new request. */
  #sent?: string
  #isDue = false
  #call?: Promise<void>
  #calls = 0
  /** The calls up to this number are older than an answer or a `refresh`. */
  #superseded = 0
  #calledAt = 0
  #checkedAt = 0
  /** The claims that `claims` was made of, those of the last answer, and the names of those that it changed. */
  #counted: Claims = {}
  #last: Claims = {}
  #changed: string[] = []
  #timer?: Timer
  #announcing?: Timer
  #announcedAt = -Infinity
  #isSynchronous = false
  #isClosed = false

  constructor(source: ClientOptions["token"], events: TokenEvents) {
    this.#source = source
    this.#events = events
  }

  /** Without one, other claims may mean another user. */
  get subject(): string | undefined {
    return claimsOf(this.text)?.sub?.toString()
  }

  /** Asks the app, or shares a call that is under way. It rejects if the app's function does. */
  update(): Promise<void> {
    return this.#call && Date.now() - this.#calledAt < SHARING_TIME ? this.#call : this.#begin()
  }

  /** Asks the app. The answer to any earlier call is ignored, since it may be the former user's. */
  refresh(): Promise<void> {
    ;[this.#superseded, this.#changed] = [this.#calls, []]
    return this.#begin()
  }

  #begin(): Promise<void> {
    const number = ++this.#calls
    const finish = (action: () => void) => {
      if (number === this.#calls) this.#call = undefined
      if (number <= this.#superseded) return this.#call
      this.#superseded = number
      action()
    }
    this.#calledAt = Date.now()
    this.#call = this.#ask().then(
      (text) => finish(() => this.#take(text, this.#note(text))),
      (error) =>
        finish(() => {
          this.misses++
          this.#schedule()
          this.#events.error(error)
          throw error
        }),
    )
    return this.#call
  }

  /**
   * Takes the app's token if it has another user or other claims. A function that answers at once is cheap to call. Any
   * other is called only by the periodic check, which gives its `interval`. The next renewal reports any error.
   */
  checkUser(interval?: number) {
    const isDue = interval && Math.abs(Date.now() - this.#checkedAt) > CHECK_PATIENCE
    if (typeof this.#source !== "function" || !(this.#isSynchronous || isDue)) return
    const turn = this.#calls + this.answers
    const consider = (text: string | null | undefined) => {
      if (turn !== this.#calls + this.answers || !this.#note(text)) return
      this.#superseded = this.#calls
      this.#take(text, true, interval)
    }
    try {
      const text = this.#source()
      if (typeof text !== "object" || text === null) return consider(text)
      this.#checkedAt = Date.now()
      void text.then(consider, () => {}).then(() => (this.#checkedAt = 0))
    } catch {}
  }

  close() {
    this.#isClosed = true
    clearTimeout(this.#timer)
    clearTimeout(this.#announcing)
  }

  /**
   * Returns whether an answer has another user or other claims. A function that signs a token for each call may put a
   * counter in it, so a claim that has changed twice in a row counts only once it holds still.
   */
  #note(text: string | null | undefined): boolean {
    const present = lastingClaims(text)
    const isOtherUser = userOf(text) !== this.user
    const changed = isOtherUser ? [] : changedClaims(this.#last, present)
    const restless = changed.filter((name) => this.#changed.includes(name))
    ;[this.#last, this.#changed] = [present, changed]
    if (!isOtherUser && changedClaims(this.#counted, present).every((name) => restless.includes(name))) return false
    ;[this.#counted, this.claims] = [present, checksum(JSON.stringify(present), 0)]
    return true
  }

  async #ask() {
    const text = typeof this.#source === "function" ? this.#source() : this.#source
    this.#isSynchronous = typeof text !== "object" || text === null
    return text
  }

  #take(given: string | null | undefined, isNews: boolean, age?: number) {
    const text = given || undefined
    const former = this.text
    this.text = text
    this.answers++
    if (!text) this.misses++
    this.user = userOf(text)
    this.#events.user(this.user, age)
    const isWanted = text !== this.#sent && (this.#isDue || isNews)
    if (isWanted) [this.#sent, this.#isDue] = [text, false]
    if (isWanted && text) this.#events.changed(text)
    if (former && text !== former && (isWanted || expiryOf(former) <= Date.now())) this.#announce()
    if (isWanted || !this.#timer) this.#schedule()
  }

  /** A query that tries again asks for a token, and each may be new, so this is done seldom. */
  #announce() {
    if (this.#announcing || this.#isClosed) return
    const time = Math.min(Math.max(this.#announcedAt + POLL_TIME - Date.now(), 0), POLL_TIME)
    this.#announcing = setTimeout(() => {
      ;[this.#announcing, this.#announcedAt] = [undefined, Date.now()]
      this.#events.renewed()
    }, time)
  }

  #schedule() {
    clearTimeout(this.#timer)
    if (this.#isClosed || typeof this.#source !== "function") return
    const left = expiryOf(this.#sent) - Date.now()
    const time = left > 0 ? Math.min(Math.max(left / 2, MIN_RENEWAL_TIME), MAX_RENEWAL_TIME) : POLL_TIME
    this.#timer = setTimeout(() => {
      this.#isDue = true
      this.#schedule()
      this.update().catch(() => {})
    }, time)
  }
}

const expiryOf = (token: string | undefined) => (claimsOf(token)?.exp ?? 0) * 1000
