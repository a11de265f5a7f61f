// Decides whose rows a client holds. Nothing is read from the store or from another tab until that is known, and the
// session ends before the core hears of another user, so nothing of theirs can reach the former's store or tabs.

import { NewClaims } from "../claims.js"
import { compareRows } from "../comparison.js"
import type { QueryKey } from "../delta.js"
import { isProxied, urlOf } from "../keys.js"
import { backOff, type Timer } from "../timing.js"
import { rightsOf } from "../token.js"
import type { Attachment, ClientParts, DeviceStore, Publication } from "./attachment.js"
import { type Records, withTimeLimits } from "./records.js"
import { type Device, ROWS, Session, sweep } from "./session.js"

export interface DeviceStoreOptions {
  /** How many characters of rows are saved for a user. The largest queries are left out. It is 50 million. */
  maxSize?: number
}

export function keep(records: Records, options: DeviceStoreOptions, tabs?: Device["tabs"]): DeviceStore {
  const { maxSize = 50_000_000 } = options
  if (!(maxSize >= 0)) throw new TypeError("`maxSize` must be a number of characters")
  const device = { records: withTimeLimits(records), maxSize, tabs }
  return { device, compare: compareRows, attach: (client) => new Keeper(client, device) }
}

class Keeper implements Attachment {
  #session?: Session
  /** The app's `user`, or else the token's claims. */
  #identity?: string
  /** Whom the last token named. */
  #user?: string
  /** The end of all former sessions. */
  #ended: Promise<unknown> = Promise.resolve()
  /** The last session, if it ended only because the user's claims changed. Signing out must still erase it. */
  #former?: Session
  #change?: NewClaims
  #waiting: (() => void)[] = []
  #timer?: Timer
  #isClosed = false

  constructor(
    private readonly client: ClientParts,
    private readonly device: Device,
  ) {
    const { user } = client.options
    if (user !== undefined && typeof user !== "function") throw new TypeError("`user` must be a function")
    queueMicrotask(() => {
      this.identify()
      this.#askForToken(0)
    })
  }

  opening(key: QueryKey) {
    if (isProxied(key) && !this.client.options.user) {
      throw new TypeError("only your proxy knows whose rows these are: to save them, give createClient a `user`")
    }
    if (isProxied(key) && this.device.tabs && !/^(\/|https?:)/i.test(urlOf(key))) {
      throw new TypeError("another tab may fetch this query, so its `url` must begin with / or be a whole URL")
    }
    this.#session?.tabs?.changed(key)
  }

  changed() {
    this.#session?.tabs?.changed()
  }

  identify(user?: string) {
    const { options, token } = this.client
    if (this.#isClosed || (!options.user && user === undefined)) return
    const identity = options.user ? this.#askForUser() : rightsOf(token.text)
    const [isFirst, isSameUser] = [this.#identity === undefined, !options.user && user === this.#user]
    this.#user = user ?? this.#user
    if (identity !== this.#identity) {
      this.#identity = identity
      // A token that is on its way may be the former user's.
      if (!isFirst && user === undefined) token.refresh().catch(() => {})
      if (isSameUser && token.subject !== undefined) this.#changeClaims()
      else this.#changeUser(identity)
    }
    this.#expect(user)
  }

  published(publication: Publication) {
    this.#session?.published(publication)
    this.#change?.published(publication)
  }

  refreshed() {
    this.#session?.tabs?.refreshed()
  }

  erased() {
    return this.#ended
  }

  async saved() {
    if (!this.#session && !this.#isClosed) await new Promise<void>((resolve) => this.#waiting.push(resolve))
    await (this.#session?.saved() ?? this.#ended)
  }

  async close(erase: boolean) {
    this.#isClosed = true
    this.#end(erase ? "erase" : "save")
    for (const resolve of this.#waiting.splice(0)) resolve()
    await this.#ended
    // The client may not have learnt who its user is.
    if (erase) await sweep(this.device).catch(this.client.report)
  }

  #askForToken(failures: number) {
    if (this.#isClosed) return
    this.client.token.update().catch(() => {
      if (this.#identity !== undefined || this.#isClosed) return
      this.#timer = setTimeout(() => this.#askForToken(failures + 1), backOff(failures))
    })
  }

  /** If the app cannot say, nobody is signed in. */
  #askForUser(): string {
    try {
      return `user ${JSON.stringify(this.client.options.user!() ?? null)}`
    } catch (error) {
      this.client.report(error)
      return "user null"
    }
  }

  /** Tokens that name two users under one `user` show that it is wrong, so the client goes on under a name of its own. */
  #expect(user: string | undefined) {
    if (!this.#session || user === undefined) return
    this.#session.user ??= user
    if (this.#session.user === user) return
    this.#changeUser(`${Math.random()}`)
    if (this.#session) this.#session.user = this.#user
  }

  #changeUser(identity: string) {
    this.#end("erase")
    this.client.dispatch({ type: "follow", isNewUser: true })
    this.#begin(identity)
  }

  /** No row is saved or shared under the new claims until the engine has seen them. Meanwhile the client is on its own. */
  #changeClaims() {
    this.#end("leave")
    const change = new NewClaims(this.client, (mayRowsStay) => {
      if (!mayRowsStay) this.client.dispatch({ type: "follow", isNewUser: true })
      // A listener may have changed the user.
      if (change === this.#change) this.#begin(this.#identity!)
    })
    this.#change = change
    if (!this.client.core.isLeading) this.client.dispatch({ type: "restore", saved: undefined })
  }

  #begin(identity: string) {
    if (this.#isClosed) return
    clearTimeout(this.#timer)
    this.#change = undefined
    const owner = `${ROWS}${this.client.options.url} ${identity}`
    const session: Session = new Session(this.client, this.device, owner, (user) => {
      this.client.token.checkUser()
      this.identify()
      if (session === this.#session) this.#expect(user)
      return session === this.#session
    })
    this.#session = session
    for (const resolve of this.#waiting.splice(0)) resolve()
  }

  #end(rows: "save" | "leave" | "erase") {
    const [session, former] = [this.#session, this.#former]
    clearTimeout(this.#timer)
    this.#change?.cancel()
    this.#session = this.#change = undefined
    this.#former = rows === "erase" ? undefined : (session ?? former)
    this.#ended = Promise.all([this.#ended, session?.end(rows), rows === "erase" && former?.erase()]).then(() => {})
  }
}
