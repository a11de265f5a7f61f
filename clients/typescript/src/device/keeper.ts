// Decides whose rows a client holds. Nothing is read from the store or from another tab until that is known, and the
// session ends before the core hears of another user, so nothing of theirs can reach the former's store or tabs.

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

/** In milliseconds. How long new claims must last before rows are saved under them. Some tokens differ every time. */
const SETTLING_TIME = 5000
/** How long the engine then has to confirm the rows for those claims. */
const CONFIRMING_TIME = 3000

export function keep(records: Records, options: DeviceStoreOptions, tabs?: Device["tabs"]): DeviceStore {
  const { maxSize = 50_000_000 } = options
  if (!(maxSize >= 0)) throw new TypeError("`maxSize` must be a number of characters")
  return { attach: (client) => new Keeper(client, { records: withTimeLimits(records), maxSize, tabs }) }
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
  /** While the claims are new: the first link to open with them, and whether all rows have been published from one. */
  #change?: { link: number; isConfirmed?: boolean; isSettled?: boolean }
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
      if (isSameUser && token.hasSubject) this.#changeClaims()
      else this.#changeUser(identity)
    }
    this.#expect(user)
  }

  published(publication: Publication) {
    this.#session?.published(publication)
    const change = this.#change
    if (!change || !publication.isCheckpoint || this.client.links.confirmed < change.link) return
    change.isConfirmed = true
    if (change.isSettled) this.#begin(this.#identity!)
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

  /** The rows stay, since the engine says which queries the new claims change. Meanwhile the client is on its own. */
  #changeClaims() {
    this.#end("leave")
    this.#change = { link: this.client.links.opened + 1 }
    this.#timer = setTimeout(() => this.#settle(), SETTLING_TIME)
    if (!this.client.core.isLeading) this.client.dispatch({ type: "restore", saved: undefined })
  }

  /**
   * No row may be saved or shared under claims that it was not fetched with, until the engine has seen them. It does not
   * acknowledge a `token` frame, so only a checkpoint on a new link shows that. Without one, the rows go.
   */
  #settle() {
    const [{ core, links, dispatch }, change] = [this.client, this.#change!]
    if (change.isConfirmed) return this.#begin(this.#identity!)
    change.isSettled = true
    this.#timer = setTimeout(() => {
      dispatch({ type: "follow", isNewUser: true })
      // A listener may have changed the user.
      if (change === this.#change) this.#begin(this.#identity!)
    }, CONFIRMING_TIME)
    links.reopen()
    if (change === this.#change && core.state.results.size === 0) this.#begin(this.#identity!)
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
    this.#session = this.#change = undefined
    this.#former = rows === "erase" ? undefined : (session ?? former)
    this.#ended = Promise.all([this.#ended, session?.end(rows), rows === "erase" && former?.erase()]).then(() => {})
  }
}
