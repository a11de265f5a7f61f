// Who is writing now, and whose writes the present token may carry.
//
// Without the option `user`, the token says both. With it there may be no token, as after a start offline, and the next may
// be that of somebody who has signed in in another tab. So the store remembers whom each `user`'s last token named.

import type { ClientParts } from "../device/attachment.js"
import { hasSubject, rightsOf } from "../identity.js"
import {
  type Author,
  authorOf,
  differences,
  isOutdated,
  isRestless,
  isSameUser,
  names,
  type Verdicts,
} from "./author.js"
import type { Outbox } from "./outbox.js"
import { type Entry, ownerOfAuthor, type Saved } from "./saved.js"

/** In milliseconds. A token that comes this soon after the app has named its `user`, at the first call, is that user's. */
const PROMPT_TIME = 15_000

/** Why a write cannot be sent with the present token. */
export class Hold extends Error {
  constructor(
    message: string,
    /** The token is the author's, so it can at least have the write refused. */
    readonly isAuthors = false,
  ) {
    super(message)
  }
}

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
  #isUserAsync = false
  /** The token's answers up to this one came before the app's `user` last changed. */
  #formerAnswers = -1
  /** When the app named its `user`, and a call of `token` for them that is under way. */
  #namedAt = 0
  #call?: Promise<void>
  #promptText?: string
  /** The author that the store may be about to fill in, and so contradict that token. */
  #recalling?: Author
  /** Whether `author` is known to be the app's `user`. */
  #isProven = false
  /** Whether that is known from the store, and not from this page's first token. */
  #isRemembered = false
  /** The claims that differ from one call of `token` to the next, and those that have been seen not to. */
  readonly #isRestless = new Map<string, boolean>()

  constructor(
    private readonly parts: ClientParts,
    private readonly outbox: Outbox,
    private readonly organizationClaims: readonly string[] | undefined,
    private readonly changed: () => void,
  ) {}

  /** A `user` that returns a promise names nobody, so the token says who is writing. */
  get hasUser(): boolean {
    return Boolean(this.parts.options.user) && !this.#isUserAsync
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
    const { token } = this.parts
    if (this.hasUser) this.#askForUser()
    if (!this.hasUser) this.identity = !token.user || hasSubject(token.text) ? token.user : rightsOf(token.text)
    const text = token.answers > this.#formerAnswers ? token.text : undefined
    if (text !== this.#text) this.#takeToken(text)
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

  differences(author: Author): string[] {
    return differences(author, this.viewer, this.#verdicts)
  }

  /** Whether the rows are another user's or another organization's than the write is. */
  isElsewhere(entry: Entry): boolean {
    return this.isForeign(entry) || this.differences(entry.author).length > 0
  }

  /** Why a write that is not foreign must wait, if it must. */
  hold({ author, authorId }: Entry): Hold | undefined {
    if (!this.#bearer) return author.claims && new Hold("a write waits for its user to sign in again")
    // Unless the request's `user` is taken from the token, the API compares the two.
    if (!this.#isProven && (author.subject ?? authorId) === undefined && this.#bearer.subject !== undefined)
      return new Hold("a write waits for a reload, since the first token came late and may be another user's")
    const claims = this.differences(author).map((path) => path.slice(1))
    if (claims.length > 0)
      return new Hold(
        `a write waits for a token of its own organization, and this one has another ${claims.join(", ")}`,
        true,
      )
    if (isOutdated(this.#bearer, author)) return new Hold("a write waits for a newer token than this tab has", true)
  }

  /** A function that signs a token for each call may put other claims in each. Those name no organization. */
  async findRestlessClaims({ author }: Entry) {
    const paths = this.differences(author).filter((path) => !this.#isRestless.has(path))
    if (paths.length === 0) return
    const { token } = this.parts
    const samples = [author, authorOf(token.text)]
    while (samples.length < 4) samples.push(await token.update().then(() => authorOf(token.text)))
    for (const path of paths) this.#isRestless.set(path, isRestless(path, samples))
    this.revision++
  }

  /** An app that changes its user without a reload may have their token only by the time that it calls `refresh`. */
  refreshing(answered: Promise<void>) {
    if (this.#formerAnswers >= 0) this.#asked(answered)
  }

  /** The user has signed out. */
  forget() {
    if (this.author.user) this.outbox.note(ownerOfAuthor(this.author.user))
  }

  readonly #verdicts: Verdicts = (path) =>
    this.organizationClaims?.some((name) =>
      `${path}/`.replaceAll(".", "/").startsWith(`/${name}/`.replaceAll(".", "/")),
    ) ?? (this.#isRestless.get(path) ? false : undefined)

  /**
   * Whether the token names another user than a write's author, although the app's `user` is the same. If that `user` was
   * stale, the write has somebody else's `sub`, and only the id from the option `author` is right.
   */
  isForeign({ author: { subject = this.author.subject }, authorId = subject }: Pick<Entry, "author" | "authorId">) {
    return this.#bearer !== undefined && subject !== undefined && ![subject, authorId].includes(this.#bearer.subject)
  }

  #askForUser() {
    const { options, token } = this.parts
    let user = "null"
    try {
      const given = options.user!() ?? null
      this.#isUserAsync = "then" in Object(given)
      if (this.#isUserAsync) return this.#dropUser()
      user = JSON.stringify(given)
    } catch {
      // If the app cannot say, nobody is signed in.
    }
    const [identity, isFirst] = [`user ${user}`, this.identity === undefined]
    if (identity === this.identity) return
    this.forget()
    const author: Author = user === "null" ? {} : { user }
    ;[this.identity, this.author, this.#isProven, this.#namedAt] = [identity, author, false, Date.now()]
    this.#text = this.#bearer = this.#promptText = undefined
    this.#isRemembered = false
    this.revision++
    // A token that is on its way may be the former user's.
    if (!isFirst) this.#formerAnswers = token.answers
    this.#asked(isFirst ? token.update() : token.refresh())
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

  #dropUser() {
    this.author = {}
    this.#text = this.#bearer = undefined
    this.revision++
  }

  #asked(call: Promise<void>) {
    const answered = () => {
      this.changed()
      if (this.#call === call) this.#call = undefined
    }
    this.#call = call
    call.then(answered, answered)
  }

  /** New writes share the object until they are saved. */
  #fillIn(known: Author) {
    Object.assign(this.author, known)
    this.#isProven = this.#isRemembered = true
    this.revision++
  }

  #takeToken(text: string | undefined) {
    const { user, subject, claims, members } = this.author
    const bearer = { user, ...authorOf(text, this.#verdicts) }
    ;[this.#text, this.#bearer] = [text, text ? bearer : undefined]
    this.revision++
    if (!user) this.author = bearer
    if (!user || !text) return
    if (this.#call && Math.abs(Date.now() - this.#namedAt) < PROMPT_TIME) this.#promptText = text
    // A request with no `sub` names the app's `user`, and the API checks that.
    const isKnown = bearer.subject === subject || names(user, bearer.subject)
    if (!isKnown && (text !== this.#promptText || this.#recalling)) return
    // Either `user` is stale, or they have a new `sub`. This page makes no writes, and the next begins afresh.
    if (!isKnown && this.#isRemembered) return this.forget()
    if (!claims && !this.isTorn) Object.assign(this.author, bearer)
    if (JSON.stringify([subject, claims, members]) !== JSON.stringify([bearer.subject, bearer.claims, bearer.members]))
      this.outbox.note(ownerOfAuthor(user), () => ({ author: bearer }))
    ;[this.author, this.#isProven] = [bearer, true]
  }
}
