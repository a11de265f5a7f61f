// Gives a client the session of whoever owns its rows. Nothing is read from the store or from another tab until that is
// known, and the session ends before the core hears of another user, so nothing of theirs can reach the former's store or tabs.

import { compareRows } from "../comparison.js"
import type { QueryKey } from "../delta.js"
import { claimsOf, namesSubject } from "../identity.js"
import { isPersonal, isProxied, urlOf } from "../keys.js"
import { NOBODY, type Verdict } from "../owner.js"
import type { ClientParts, Publication } from "../parts.js"
import { backOff, type Timer } from "../timing.js"
import { type Author, authorOf, differences, isRestless } from "../writes/author.js"
import type { Attachment, DeviceStore } from "./attachment.js"
import type { Announcement } from "./messages.js"
import { type Records, withTimeLimits } from "./records.js"
import { type Device, ROWS, Session, sweep } from "./session.js"

/** In milliseconds. How long new claims must last before rows are saved under them. Some tokens differ every time. */
const SETTLING_TIME = 5000
/** How long two tabs may differ in their claims. One of them may only have yet to notice a switch. */
const AGREEING_TIME = 4000
/** How often a tab that has a group of its own looks whether the others have gone, or have its claims. */
const RETURNING_INTERVAL = 1000

const NEEDS_USER = "only your server knows whose rows these are: to save them, give createClient a `user`"

/** What this tab's tokens have said under one identity, to be compared with another tab's. */
interface Binding {
  /** What the last token said, if the identity lacks that. */
  author?: Author
  /** Answers of the app's `token` in a row. A claim that differs in each says nothing about rows. */
  samples?: Author[]
}

export interface DeviceStoreOptions {
  /** How many characters of rows are saved for a user. The largest queries are left out. It is 50 million. */
  maxSize?: number
}

export function keep(records: Records, options: DeviceStoreOptions, tabs?: Device["tabs"]): DeviceStore {
  const { maxSize = 50_000_000 } = options
  if (!(maxSize >= 0)) throw new TypeError("`maxSize` must be a number of characters")
  const device = { records: withTimeLimits(records), maxSize, tabs }
  return { device, compare: compareRows, namesSubject, attach: (client) => new Keeper(client, device) }
}

class Keeper implements Attachment {
  #session?: Session
  /** The end of all former sessions. */
  #ended: Promise<unknown> = Promise.resolve()
  /** The erasures that have failed, by the owner or the user whose rows are left. */
  readonly #owed = new Map<string, () => Promise<unknown>>()
  #hasWarned = false
  /** The last session, if it ended only because the user's claims changed. Signing out must still erase it. */
  #former?: Session
  #binding?: Binding
  /** While there is no session since the claims have changed, whether the new ones have lasted. */
  #newClaims?: "settling" | "settled"
  readonly #announcements?: ReturnType<NonNullable<Device["tabs"]>["listen"]>
  /** Since when the leader has had other claims. */
  #differsSince?: number
  /** The last session that began because they differed. */
  #apart?: Session
  /** What the token says of the tab that leads under the `user` alone, as far as this one knows. */
  #first?: Author
  /** What this tab last announced as that leader. */
  #announced?: Author
  #waiting: (() => void)[] = []
  #timer?: Timer
  #isClosed = false

  constructor(
    private readonly client: ClientParts,
    private readonly device: Device,
  ) {
    const { user } = client.options
    if (user !== undefined && typeof user !== "function") throw new TypeError("`user` must be a function")
    this.#announcements = device.tabs?.listen((announcement) => this.#hear(announcement))
    queueMicrotask(() => {
      client.ownership.identify()
      this.#askForToken(0)
    })
  }

  get session(): Session | undefined {
    return this.#session
  }

  opening(key: QueryKey) {
    const { user } = this.client.options
    if (!user && isProxied(key)) throw new TypeError(NEEDS_USER)
    if (!user && isPersonal(key)) this.client.ownership.expectPersonalRows()
    if (isProxied(key) && this.device.tabs && !/^(\/|https?:)/i.test(urlOf(key))) {
      throw new TypeError("another tab may fetch this query, so its `url` must begin with / or be a whole URL")
    }
    this.#session?.tabs?.changed(key)
  }

  changed() {
    this.#session?.tabs?.changed()
  }

  identify({ former: { user: former }, owner: { identity, user: named }, hasToken, identity: change }: Verdict) {
    if (this.#isClosed || identity === undefined) return
    const [user, bound] = [hasToken ? named : undefined, this.#session?.user]
    if (change === "claims") this.#changeClaims()
    else if (change) {
      this.#binding = {}
      this.#changeUser(identity)
    }
    if (hasToken) this.#takeToken(this.#user!)
    if (former && former !== this.#user) this.#signOut(former)
    else if (change && bound && identity === NOBODY) this.#signOut(bound)
    if (user && (user !== former || bound === undefined) && user === this.#holder) {
      if (!this.#isClosed) this.#announcements?.postMessage({ type: "signed in", user })
    }
  }

  published(publication: Publication) {
    this.#session?.published(publication)
    this.#beginIfConfirmed()
    this.#announceClaims()
    this.#warnIfNameless()
  }

  refreshed() {
    this.client.ownership.refreshing()
    this.#session?.tabs?.refreshed()
  }

  async erased() {
    await this.#ended
    const errors: unknown[] = []
    for (const [name, erase] of [...this.#owed])
      await erase().then(
        () => this.#owed.delete(name),
        (error) => errors.push(error),
      )
    if (errors.length > 0) throw errors[0]
  }

  async saved() {
    if (this.#apart) await this.#returnIfWelcome()
    if (!this.#session && !this.#isClosed) await new Promise<void>((resolve) => this.#waiting.push(resolve))
    await (this.#session?.saved() ?? this.#ended)
  }

  async close(erase: boolean) {
    const user = this.#user || this.#holder
    if (erase && !this.#isClosed) this.#announcements?.postMessage({ type: "signed out", user })
    this.#isClosed = true
    this.#announcements?.close()
    this.#end(erase ? "erase" : "save")
    for (const resolve of this.#waiting.splice(0)) resolve()
    await this.#ended
    if (!erase) return
    // The client may not have learnt who its user is.
    this.#owed.set(user ?? "", () => sweep(this.device, undefined, user))
    await this.erased()
  }

  get #identity(): string | undefined {
    return this.client.ownership.owner.identity
  }

  get #user(): string | undefined {
    return this.client.ownership.owner.user
  }

  get #holder(): string | undefined {
    return this.client.ownership.owner.holder
  }

  #warnIfNameless() {
    if (this.#hasWarned || !this.client.ownership.isNameless || this.client.core.state.results.size === 0) return
    this.#hasWarned = true
    this.client.report(new TypeError(`there is no JWT, so ${NEEDS_USER}`))
  }

  /** Reports a failure, and leaves the erasure for `erased` to try again. */
  #owe(name: string, erase: () => Promise<unknown>, attempt = erase()): Promise<unknown> {
    return attempt.catch((error) => {
      this.#owed.set(name, erase)
      this.client.report(error)
    })
  }

  /** The user may have other tabs with other claims, as in another organization. */
  #signOut(user: string) {
    if (this.#isClosed || !this.#announcements) return
    this.#announcements.postMessage({ type: "signed out", user })
    this.#ended = this.#ended.then(() => this.#owe(user, () => sweep(this.device, this.#session?.owner, user)))
  }

  /** Tabs that have left this one's group can come back, once its rows are those of their own claims. */
  #announceClaims() {
    const [{ core, ownership }, author] = [this.client, this.#binding?.author]
    if (!author?.claims || author === this.#announced || !core.isLeading || ownership.isInDoubt || !this.#isFirst)
      return
    this.#announced = author
    this.#announcements?.postMessage({ type: "leading", owner: this.#session!.owner, author })
  }

  get #isFirst(): boolean {
    return this.#session?.owner === this.#ownerOf(this.#identity!)
  }

  #hear(announcement: Announcement) {
    if (announcement.type === "leading") {
      if (announcement.owner === this.#ownerOf(this.#identity!)) this.#first = announcement.author
      return
    }
    const [{ refresh }, session] = [this.client, this.#session ?? this.#former]
    const isOwn = announcement.user !== undefined && announcement.user === session?.user
    if (announcement.type === "signed out") {
      if (isOwn) session?.erase().catch(this.client.report)
      // The client reports a token that fails.
      if (isOwn || !announcement.user) refresh().catch(() => {})
    } else if (announcement.type === "signed in" && isOwn) this.#session?.revive()
  }

  #askForToken(failures: number) {
    if (this.#isClosed) return
    this.client.token.update().catch(() => {
      this.client.ownership.identify()
      if (this.#identity !== undefined || this.#isClosed) return
      this.#timer = setTimeout(() => this.#askForToken(failures + 1), backOff(failures))
    })
  }

  /** The identity's holder gets its session back after any other user or none. */
  #takeToken(user: string) {
    const [{ ownership, token }, binding, session] = [this.client, this.#binding!, this.#session]
    if (!session) return
    const { account } = ownership
    if (account || !claimsOf(token.text)) binding.author = { ...authorOf(token.text), user: account }
    if (user && this.#holder === undefined && session.user === undefined) return this.#goAlone("leave")
    session.user ??= user
    if (session.user === user) return
    if (!user || user !== this.#holder) return this.#goAlone()
    this.#changeUser(this.#identity!)
    if (this.#session) this.#session.user = this.#user
  }

  /** Rows from the store or from another tab must be those of the user whom the token names. */
  #expect(session: Session, user: string) {
    session.user ??= user
    if (session.user !== user) this.#goAlone()
    else if (user) this.client.ownership.witness(user)
  }

  /** This tab's claims that differ from a leader's, each with its path. */
  #claimsUnlike(leader: Author) {
    const [{ token }, { author = {}, samples }] = [this.client, this.#binding!]
    // If a token is no JWT, `user` alone says whose it is.
    const isOpaque = author.user !== undefined && !claimsOf(token.text)
    const counts = (path: string) => !isOpaque && !(samples && isRestless(path, samples))
    return differences(leader, author, counts).map((path) => [path, author.claims![path]])
  }

  /** A shape may filter by any claim that `user` leaves out, so a tab whose claims differ starts a group of its own. */
  #admitLeader(leader: Author = {}, hasExpired: boolean): boolean {
    if (this.#isFirst) this.#first = leader
    const own = this.#claimsUnlike(leader)
    if (own.length === 0) {
      this.#differsSince = undefined
      return true
    }
    // The client reports a token that fails.
    if (this.#differsSince === undefined) this.#sampleTokens(this.#binding!).catch(() => {})
    this.#differsSince ??= Date.now()
    if (!hasExpired && Math.abs(Date.now() - this.#differsSince) < AGREEING_TIME) this.client.dispatch({ type: "copy" })
    else {
      this.#changeUser(`${this.#identity} ${JSON.stringify(own)}`, "leave")
      if (this.#session) this.#session.user = this.#user
      if (this.client.ownership.account) this.#apart = this.#session
      void this.#returnIfWelcome()
    }
    return false
  }

  /** A reload looks for rows under the `user` alone, so the tab returns there once no tab with other claims does. */
  async #returnIfWelcome() {
    const session = this.#apart
    if (!session || session !== this.#session) return
    const owners = await this.device.tabs!.owners().catch(() => undefined)
    if (session !== this.#session) return
    const isAlone = owners && !owners.includes(this.#ownerOf(this.#identity!))
    if (!(isAlone || this.#agreesWithFirst) || session.isErased) {
      clearTimeout(this.#timer)
      this.#timer = setTimeout(() => this.#returnIfWelcome(), RETURNING_INTERVAL)
      return
    }
    this.#end("leave")
    this.#begin(this.#identity!)
    this.#session!.user = session.user
  }

  get #agreesWithFirst(): boolean {
    if (!this.#first?.claims || !this.#binding?.author?.claims || this.client.ownership.isInDoubt) return false
    return this.#claimsUnlike(this.#first).length === 0
  }

  #ownerOf(identity: string): string {
    return `${ROWS}${this.client.options.url} ${identity}`
  }

  async #sampleTokens(binding: Binding) {
    const samples: Author[] = []
    while (samples.length < 3 && !this.#isClosed)
      samples.push(await this.client.token.update().then(() => binding.author!))
    binding.samples = samples
  }

  /** Tokens that name two users under one `user` show that it is wrong, so the client goes on under a name of its own. */
  #goAlone(rows?: "leave") {
    this.#changeUser(`${Math.random()}`, rows)
    if (this.#session) this.#session.user = this.#user
  }

  #changeUser(identity: string, rows: "leave" | "erase" = "erase") {
    this.#end(rows)
    this.client.dispatch({ type: "follow", isNewUser: true })
    this.#begin(identity)
  }

  /** No row is saved or shared under the new claims until the engine has seen them. Meanwhile the client is on its own. */
  #changeClaims() {
    this.#end("leave")
    this.#newClaims = "settling"
    this.#timer = setTimeout(() => {
      this.#newClaims = "settled"
      this.#beginIfConfirmed()
    }, SETTLING_TIME)
    if (!this.client.core.isLeading) this.client.dispatch({ type: "restore", saved: undefined })
  }

  #beginIfConfirmed() {
    if (this.#newClaims !== "settled" || this.client.ownership.isInDoubt) return
    this.#begin(this.#identity!)
    if (this.#session) this.#session.user ??= this.#user
  }

  #begin(identity: string) {
    if (this.#isClosed) return
    clearTimeout(this.#timer)
    this.#newClaims = this.#differsSince = this.#announced = undefined
    const owner = this.#ownerOf(identity)
    this.#owed.delete(owner)
    const admits = (user: string | undefined) => {
      this.client.token.checkUser()
      this.client.ownership.identify()
      if (session === this.#session && user !== undefined) this.#expect(session, user)
      return session === this.#session
    }
    const session: Session = new Session(this.client, this.device, owner, admits, {
      author: () => this.#binding?.author,
      admits: (leader, hasExpired) => this.#admitLeader(leader, hasExpired),
    })
    this.#session = session
    for (const resolve of this.#waiting.splice(0)) resolve()
  }

  #end(rows: "save" | "leave" | "erase") {
    const [session, former] = [this.#session, this.#former]
    clearTimeout(this.#timer)
    this.#session = this.#newClaims = undefined
    this.#former = rows === "erase" ? undefined : (session ?? former)
    const ended = session && this.#owe(session.owner, () => session.erase(), session.end(rows))
    const erased = rows === "erase" && former && this.#owe(former.owner, () => former.erase())
    this.#ended = Promise.all([this.#ended, ended, erased]).then(() => {})
  }
}
