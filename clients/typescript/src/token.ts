// The user's token: who it names, and when to ask for the next.

import type { ClientOptions } from "./api.js"
import { claimsOf, rightsOf, userOf } from "./identity.js"
import type { Timer } from "./timing.js"

/** In milliseconds. The interval for a token that is missing, or that this machine's clock takes for expired. */
const POLL_TIME = 10_000
const [MIN_RENEWAL_TIME, MAX_RENEWAL_TIME] = [250, 3_600_000]
/** How long others share a call that has not answered. */
const SHARING_TIME = 5000
const NOTICE_INTERVAL = 1000

export interface TokenEvents {
  /** Comes with each answer of the app's, before anything else is done with it. */
  user(user: string): void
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
  /** How often the app has answered. */
  answers = 0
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
  #noticedAt = 0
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
    this.#superseded = this.#calls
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
      (text) => finish(() => this.#take(text)),
      (error) =>
        finish(() => {
          this.#schedule()
          this.#events.error(error)
          throw error
        }),
    )
    return this.#call
  }

  /** Notices a change of user or of claims at once, if the app's function answers at once and so is cheap to call. */
  checkUser() {
    if (!this.#isSynchronous || typeof this.#source !== "function") return
    try {
      const text = this.#source()
      if (text instanceof Promise) text.catch(() => {})
      else if (text !== this.text && this.#isNews(text)) this.#take(text)
    } catch {
      // The next renewal reports it.
    }
  }

  close() {
    this.#isClosed = true
    clearTimeout(this.#timer)
    clearTimeout(this.#announcing)
  }

  /** A function that signs a token for each call may put other claims in each. */
  #isNews(text: string | null | undefined): boolean {
    if (userOf(text) !== userOf(this.text)) return true
    if (rightsOf(text) === rightsOf(this.text) || Math.abs(Date.now() - this.#noticedAt) < NOTICE_INTERVAL) return false
    this.#noticedAt = Date.now()
    return true
  }

  async #ask() {
    const text = typeof this.#source === "function" ? this.#source() : this.#source
    this.#isSynchronous = typeof text !== "object" || text === null
    return text
  }

  #take(given: string | null | undefined) {
    const text = given || undefined
    const former = this.text
    this.text = text
    this.answers++
    this.user = userOf(text)
    this.#events.user(this.user)
    const isWanted = text !== this.#sent && (this.#isDue || rightsOf(text) !== rightsOf(this.#sent))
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

export { rightsOf }
