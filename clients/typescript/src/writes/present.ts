// The client's owner as the author of new writes, and whose writes the owner's token may carry.
//
// Without the option `user`, the token says both. With it there may be no token, as after a start offline, and the next may
// be that of somebody who has signed in in another tab. So the store remembers whom each `user`'s last token named.

import { names } from "../identity.js"
import { nameIn, personOf } from "../owner.js"
import type { ClientParts } from "../parts.js"
import type { WritesOptions } from "./api.js"
import { type Author, authorOf, differences, ISSUER, isOutdated, isSameUser } from "./author.js"
import { Hold } from "./hold.js"
import type { Organizations } from "./organizations.js"
import type { Outbox } from "./outbox.js"
import { type Entry, ownerOfAuthor, type Saved } from "./saved.js"

const UNPROVEN =
  "a write waits, since `user` is not the token's `sub`, and so the token may be another user's: give createWrites an `author`"

export class Present {
  /** It changes with the user, once that is known. */
  identity?: string
  /** Whose a write would be. It is replaced when the user or the token changes, and filled in if it lacked a token. */
  author: Author = {}
  /** It changes whenever the answer of a method might. */
  revision = 0
  /** Whom the token names, unless it may be the former user's. */
  #bearer?: Author
  #text?: string
  /** The author that the store may be about to fill in, and so contradict the token. */
  #recalling?: Author
  /** What the option `author` last returned. */
  #authorId?: string
  /** For whom the app has released each write. */
  readonly #released = new WeakMap<Entry, Author>()

  constructor(
    private readonly parts: ClientParts,
    private readonly outbox: Outbox,
    private readonly organizations: Organizations,
    private readonly askForAuthor: WritesOptions<unknown>["author"],
    private readonly changed: () => void,
  ) {
    parts.ownership.listeners.add(changed)
    // The app's `user` may need what follows `createWrites`.
    queueMicrotask(() => parts.ownership.identify())
  }

  /** A `user` that returns a promise names nobody, so the token says who is writing. */
  get hasUser(): boolean {
    return nameIn(this.parts.ownership.account) !== undefined
  }

  get isNobody(): boolean {
    const { token, user } = this.parts.options
    return !this.author.user && !this.author.claims && (token !== undefined || user !== undefined)
  }

  /** The app's `user` lags behind its token, as when another tab has signed in with a cookie that they share. */
  get isTorn(): boolean {
    return this.isForeign(this)
  }

  /** Whose rows are shown. It differs from `author` while nothing proves that the token is that of the app's `user`. */
  get viewer(): Author {
    return this.isTorn ? this.author : (this.#bearer ?? this.author)
  }

  update() {
    const { owner } = this.parts.ownership
    const [identity, text] = [personOf(owner), owner.token]
    if (this.hasUser && identity !== this.identity) this.#changeUser(nameIn(identity)!)
    this.identity = identity
    this.organizations.see(text)
    const formerId = this.#authorId
    try {
      this.#authorId = this.askForAuthor?.()?.toString()
    } catch {
      // `run` throws the same error.
      this.#authorId = undefined
    }
    if (formerId !== this.#authorId) this.revision++
    if (text !== this.#text || (this.hasUser && formerId !== this.#authorId)) this.#takeToken(text)
  }

  owns(author: Author): boolean {
    return this.identity !== undefined && !this.isNobody && isSameUser(author, this.viewer)
  }

  /** Whether writes that are not the present user's may yet be this person's, from before a change of the app. */
  resembles(author: Author): boolean {
    if (!this.#bearer || this.owns(author)) return false
    if (author.subject !== undefined) return author.subject === this.viewer.subject
    return !(author.user && this.author.user)
  }

  /** Whether the option `author` shows a write to be this user's, whose tokens have no `sub` and may differ in anything. */
  ownsByAuthorId(entry: Entry): boolean {
    const [author, { viewer }] = [this.authorOf(entry), this]
    if ([author, viewer].some((it) => it.user || it.subject !== undefined || !it.claims)) return false
    return this.hasAuthorId(entry) === true && differences(author, viewer, (path) => path === ISSUER).length === 0
  }

  /** Whether a write that names nobody is known not to be for this token. */
  disowns(entry: Entry): boolean {
    return this.hasAuthorId(entry) === false || this.organizations.certain(entry.author, this.viewer).length > 0
  }

  /** Whether the option `author` returns what it did for this write, if it returned something both times. */
  hasAuthorId({ authorId }: Entry): boolean | undefined {
    return authorId === undefined || this.#authorId === undefined ? undefined : authorId === this.#authorId
  }

  /** Whose a write is, and for which organization. */
  authorOf(entry: Entry): Author {
    return this.#released.get(entry) ?? entry.author
  }

  isReleased(entry: Entry): boolean {
    return this.#released.has(entry)
  }

  /** Gives a write to the present token's user and organization. */
  release(entry: Entry) {
    this.#released.set(entry, { ...this.viewer })
    this.revision++
  }

  /** The claims by which the present token may be for another organization than the author's. */
  differences(author: Author): string[] {
    return this.organizations.possible(author, this.viewer).claims
  }

  /** Whether the rows may be another user's or another organization's than the write is. */
  isElsewhere(entry: Entry): boolean {
    return this.isForeign(entry) || this.differences(this.authorOf(entry)).length > 0
  }

  /** Why a write that is not foreign must wait, if it must. */
  hold(entry: Entry): Hold | undefined {
    const [author, bearer] = [this.authorOf(entry), this.#bearer]
    if (!bearer) return author.claims && new Hold("a write waits for its user to sign in again", false)
    // Unless the request's `user` is taken from the token, the API compares the two.
    const id = author.subject ?? entry.authorId ?? this.author.subject ?? this.#authorId
    if (id === undefined && bearer.subject !== undefined)
      return this.#recalling ? new Hold(UNPROVEN, false) : new Hold(UNPROVEN, true, "user")
    const { claims, doubt } = this.organizations.possible(author, this.viewer)
    const listed = claims.map((path) => path.slice(1)).join(", ")
    const message = doubt
      ? `a write waits, since this token has another ${listed}, which may mean another organization, and ${doubt}`
      : `a write waits for a token of its own organization, and this one has another ${listed}`
    if (claims.length > 0) return new Hold(message, true, "organization", claims)
    if (isOutdated(bearer, author)) return new Hold("a write waits for a newer token than this tab has", true)
  }

  /** The user has signed out. */
  forget() {
    if (this.author.user) this.outbox.note(ownerOfAuthor(this.author.user))
  }

  /**
   * Whether the token names another user than a write's author, although the app's `user` is the same. If that `user` was
   * stale, the write has somebody else's `sub`, and only the id from the option `author` is right.
   */
  isForeign(entry: Pick<Entry, "author" | "authorId">): boolean {
    const { subject = this.author.subject } = this.authorOf(entry as Entry)
    const { authorId = subject } = entry
    return this.#bearer !== undefined && subject !== undefined && ![subject, authorId].includes(this.#bearer.subject)
  }

  #changeUser(user: string) {
    this.forget()
    const author: Author = user === "null" ? {} : { user }
    this.author = author
    this.#text = this.#bearer = undefined
    this.revision++
    // The client reports a token that fails.
    this.parts.token.update().catch(() => {})
    if (!author.user) return
    const remember = (saved: Saved) => saved.author && this.author === author && this.#fillIn(saved.author)
    this.#recalling = author
    void this.outbox.recall(ownerOfAuthor(user), remember).then(() => {
      if (this.#recalling !== author) return
      this.#recalling = undefined
      this.#takeToken(this.#text)
      this.changed()
    })
  }

  /** New writes share the object until they are saved. */
  #fillIn(known: Author) {
    Object.assign(this.author, known)
    this.revision++
  }

  #takeToken(text: string | undefined) {
    const { user, subject, claims, members } = this.author
    const bearer = { user, ...authorOf(text) }
    ;[this.#text, this.#bearer] = [text, text ? bearer : undefined]
    this.revision++
    if (!user) this.author = bearer
    if (!user || !text) return
    // A request with no `sub` names the app's `user`, and the API checks that.
    const isKnown =
      bearer.subject === subject || names(user, bearer.subject) || bearer.subject === (this.#authorId ?? null)
    if (!isKnown && subject !== undefined) {
      // Either `user` is stale, or they have a new `sub`. This page makes no writes, and with `author` the next begins afresh.
      if ((this.#authorId ?? subject) !== subject) this.forget()
      return
    }
    if (!isKnown && this.#recalling) return
    // The token may be somebody else's, so it says only in which organization the page is.
    const author = isKnown ? bearer : { ...bearer, subject: undefined }
    if (!claims && !this.isTorn) Object.assign(this.author, author)
    if (JSON.stringify([subject, claims, members]) !== JSON.stringify([author.subject, author.claims, author.members]))
      this.outbox.note(ownerOfAuthor(user), () => ({ author }))
    this.author = author
  }
}
