// The user's token: who it names, and when to ask for the next.

import { checksum } from "./checksum.js"
import { type Claims, changedClaims, claimsOf, lastingClaims, userOf } from "./identity.js"
import { sleep, type Timer } from "./timing.js"

/** In milliseconds. The interval for a token that is missing, or that this machine's clock takes for expired. */
const POLL_TIME = 10_000
const MIN_RENEWAL_TIME = 250
const MAX_RENEWAL_TIME = 3_600_000
/** How long others share, or wait for, a call that has not answered. */
const SHARING_TIME = 5000
/** How long a check that has not answered, or was slow to, holds up the next. Its server may be overloaded. */
const CHECK_PATIENCE = 10_000
/** How long a claim must keep its value to be taken for still. It is over a second, since a claim may be a clock. */
const STILL_TIME = 2000

type Text = string | null | undefined
/** The client's option `token`. */
type Source = string | (() => Text | Promise<Text>) | undefined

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
  declare text?: string
  /** Whom it names, once the app has answered. */
  declare user?: string
  /** A checksum of the claims that rows can depend on, once the app has answered. */
  declare claims?: number
  /** How often the app has answered. */
  answers = 0
  /** How often it has failed, or has had no token. */
  misses = 0
  readonly #source: Source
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
  /** The end of a check that is under way. Calls must not overlap, since each may spend a single-use credential. */
  #check?: Promise<void>
  /** The claims of the last answer. */
  #last: Claims = {}
  /** The claims that have yet to hold still since they changed, and whether they have changed more than once. */
  readonly #moving = new Map<string, { since: number; isRestless: boolean }>()
  #timer?: Timer
  #announcing?: Timer
  #announcedAt = -Infinity
  #isSynchronous = false
  readonly #closed = new AbortController()

  constructor(source: Source, events: TokenEvents) {
    this.#source = source
    this.#events = events
  }

  /** Asks the app, or shares a call that is under way. It rejects if the app's function does. */
  update(): Promise<void> {
    return this.#shared ?? this.#check?.then(() => this.update()) ?? this.#begin()
  }

  get #shared(): Promise<void> | undefined {
    return Date.now() - this.#calledAt < SHARING_TIME ? this.#call : undefined
  }

  /** Asks the app. The answer to any earlier call is ignored, since it may be the former user's. */
  refresh(): Promise<void> {
    this.#superseded = this.#calls
    for (const [name, { isRestless }] of this.#moving) if (isRestless) this.#last = { ...this.#last, [name]: "" }
    this.#moving.clear()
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
    const isDue = interval && !this.#shared && Math.abs(Date.now() - this.#checkedAt) > CHECK_PATIENCE
    if (typeof this.#source !== "function" || this.#check || !(this.#isSynchronous || isDue)) return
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
      const rest = () => (this.#checkedAt = Date.now() - this.#checkedAt > SHARING_TIME ? Date.now() : 0)
      const answered = text.then(consider, () => {}).finally(rest)
      const ends = [answered, sleep(SHARING_TIME, this.#closed.signal)]
      this.#check = Promise.race(ends).finally(() => (this.#check = undefined))
    } catch {}
  }

  close() {
    this.#closed.abort()
    clearTimeout(this.#timer)
    clearTimeout(this.#announcing)
  }

  /**
   * Returns whether an answer has another user or other claims. A function that signs a token for each call may put a
   * counter or a time in it, so a claim that has changed twice in a row counts only once it holds still.
   */
  #note(text: string | null | undefined): boolean {
    const present = lastingClaims(text)
    const now = Date.now()
    const moving = this.#moving
    let isNews = userOf(text) !== this.user
    if (isNews) moving.clear()
    for (const name of isNews ? [] : changedClaims(this.#last, present)) {
      isNews ||= !moving.has(name)
      moving.set(name, { since: now, isRestless: moving.has(name) })
    }
    for (const [name, { since, isRestless }] of moving) {
      if (Math.abs(now - since) < STILL_TIME) continue
      moving.delete(name)
      isNews ||= isRestless
    }
    this.#last = present
    if (isNews) this.claims = checksum(JSON.stringify(present), 0)
    return isNews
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
    if (this.#announcing || this.#closed.signal.aborted) return
    const time = Math.min(Math.max(this.#announcedAt + POLL_TIME - Date.now(), 0), POLL_TIME)
    this.#announcing = setTimeout(() => {
      this.#announcing = undefined
      this.#announcedAt = Date.now()
      this.#events.renewed()
    }, time)
  }

  #schedule() {
    clearTimeout(this.#timer)
    if (this.#closed.signal.aborted || typeof this.#source !== "function") return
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
