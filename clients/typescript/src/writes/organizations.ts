// Which of a token's claims may say in which organization its user acts. No claim's name can tell, so the engine names those
// that its shapes use, and the app adds any others. While neither can say, every claim counts.

import { isVolatile } from "../identity.js"
import { isPersonal, isProxied } from "../keys.js"
import { lenientJson } from "../pages.js"
import type { ClientParts } from "../parts.js"
import { describe } from "../protocol.js"
import { sleep } from "../timing.js"
import type { WritesOptions } from "./api.js"
import { type Author, differences, ISSUER, OPAQUE } from "./author.js"
import type { Outbox } from "./outbox.js"
import { ownerOfClaims } from "./saved.js"

/** In milliseconds. How long the engine's answer lets a write go under a token with other claims. */
const ANSWER_TIME = 10_000
const REQUEST_TIME = 5000

const UNNAMED = "give createWrites `organizationClaims`, which may be empty"

export class Organizations {
  /** It changes whenever the answer of a method might. */
  revision = 0
  readonly #declared?: { name: string; isOptional: boolean }[]
  readonly #owner: string
  /** What the engine last said, on this visit or an earlier one. */
  #named?: readonly string[]
  /** Whether the app has had a query whose claims the engine cannot know, and one whose claims it can. */
  #hasProxied: boolean
  #hasNamed: boolean
  #isRecalled = false
  #askedAt = 0
  #answeredAt = 0
  #asking?: Promise<void>
  #failure?: unknown
  /** Whether the client was live at its last request, which failed. */
  #isRefused = false
  #isLive = false

  constructor(
    private readonly parts: ClientParts,
    private readonly outbox: Outbox,
    { organizationClaims, writers }: WritesOptions<unknown>,
    private readonly closed: AbortSignal,
    private readonly changed: () => void,
  ) {
    this.#declared = organizationClaims?.map((it) =>
      typeof it === "string" ? { name: it, isOptional: false } : { name: it.claim, isOptional: it.optional === true },
    )
    this.#hasProxied = typeof writers === "object"
    this.#hasNamed = !this.#hasProxied
    this.#owner = ownerOfClaims(parts.options.url)
    const recalled = outbox.recall(this.#owner, ({ claims, hasProxied = false }) => {
      this.#named ??= claims
      this.#hasProxied ||= hasProxied
      this.revision++
    })
    void recalled.then(() => (this.#isRecalled = true))
  }

  /** Notes the kinds of the open queries. It asks ahead of need, so that a device that goes offline knows the names. */
  update(present: Author, isLive: boolean) {
    this.#isLive = isLive
    for (const key of this.parts.core.queries.keys()) {
      if (isProxied(key) ? this.#hasProxied : this.#hasNamed || !isPersonal(key)) continue
      if (isProxied(key)) this.#hasProxied = true
      else this.#hasNamed = true
      this.#remember()
    }
    if (this.#named || !isLive || !this.#isRecalled || this.#answeredAt || isRecent(this.#askedAt)) return
    if (this.#hasNamed && present.claims && !(OPAQUE in present.claims)) void this.#ask()
  }

  /** Whether any claim differs, whether or not it counts. */
  differ(author: Author, present: Author): boolean {
    return this.#others(author, present).length > 0
  }

  /** The claims that differ, and are known to count. */
  certain(author: Author, present: Author): string[] {
    return differences(author, present, (path) => this.#verdict(path))
  }

  /** The claims that differ and may count, with the reason if the client cannot tell whether they do. */
  possible(author: Author, present: Author): { claims: string[]; doubt?: string; isAsking?: boolean } {
    const claims = this.certain(author, present)
    const others = claims.length > 0 ? [] : this.#doubtful(author, present)
    if (others.length === 0) return { claims }
    const doubt = this.#lastingDoubt(author, present)
    if (this.#hasNamed && !this.#named && !this.#answeredAt)
      return { claims: others, doubt: this.#unanswered, isAsking: !this.#failure }
    return { claims: doubt ? others : [], doubt }
  }

  /**
   * The claims for which a write must wait for the engine, if any. A deploy may have made one count since its last answer.
   * An engine that serves rows and `isRefused` may never answer, as behind a gateway.
   */
  awaited(author: Author, present: Author): { claims: string[]; doubt: string; isRefused: boolean } | undefined {
    if (!this.#hasNamed || isRecent(this.#answeredAt) || this.certain(author, present).length > 0) return
    const claims = this.#doubtful(author, present)
    return claims.length > 0 ? { claims, doubt: this.#unanswered, isRefused: this.#isRefused } : undefined
  }

  /** Asks the engine if a write waits for it. */
  async confirm(author: Author, present: Author) {
    if (this.awaited(author, present)) await this.#ask()
  }

  /**
   * Whether two tokens with no `sub` are one user's, if the engine's claims can tell. The shape of the writers knows its user
   * by some of those, so it is enough that all are the same.
   */
  isOneUser(author: Author, present: Author): boolean | undefined {
    const isNamed = (path: string) => this.#named!.some((name) => isWithin(path, name) || isItemOf(path, name))
    if (!this.#named || this.#hasProxied || author.recorded || !present.claims) return
    if (!Object.keys(author.claims ?? {}).some(isNamed)) return
    const differing = differences(author, present, (path) => path === ISSUER || isNamed(path))
    return present.subject === undefined && differing.length === 0
  }

  /** Says which of the app's claims none of these tokens has, since it may be misspelt. */
  mistake(...authors: Author[]): string | undefined {
    const paths = authors.flatMap(({ subject, claims, members }) => [
      ...Object.keys({ ...claims, ...members }),
      ...(subject === undefined ? [] : ["/sub"]),
    ])
    const isReal = (name: string) =>
      [...paths, ...(this.#named ?? []).map(pathOf)].some((path) => isWithin(path, name) || isItemOf(path, name))
    const missing = this.#declared?.find(({ name, isOptional }) => !isOptional && !isReal(name))?.name
    return (
      missing &&
      `\`organizationClaims\` names ${missing}, which the token lacks. Correct it, or write { claim: "${missing}", optional: true }`
    )
  }

  forget() {
    this.outbox.note(this.#owner)
  }

  get #unanswered(): string {
    return `the engine has yet to say which claims its shapes use${this.#failure ? ` (${this.#failure})` : ""}`
  }

  #lastingDoubt(author: Author, present: Author): string | undefined {
    if (this.#declared) return this.mistake(author, present)
    if (this.#hasProxied) return `the engine cannot know which claims your own server goes by: ${UNNAMED}`
    return this.#named ? undefined : `the engine does not answer GET /v1/shapes: upgrade it, or ${UNNAMED}`
  }

  #others(author: Author, present: Author): string[] {
    return differences(author, present, (path) => (path === OPAQUE ? false : undefined))
  }

  /** OpenID Connect defines the volatile claims, so no app can mean an organization by them. */
  #doubtful(author: Author, present: Author): string[] {
    return this.#others(author, present).filter((path) => !isVolatile(path.slice(1)))
  }

  #verdict(path: string): boolean | undefined {
    // Two issuers may give one `sub` to different people. An app that names its claims has said whether they can.
    if (path === ISSUER && !this.#declared) return true
    if (this.#declared?.some(({ name }) => isWithin(path, name) || isItemOf(path, name))) return true
    if (this.#named?.some((name) => isItemOf(path, name))) return true
    return this.#named?.some((name) => isWithin(path, name)) ? undefined : false
  }

  #remember() {
    this.revision++
    this.outbox.note(this.#owner, (former) => ({
      claims: this.#named ?? former.claims,
      hasProxied: this.#hasProxied || former.hasProxied,
    }))
  }

  #ask(): Promise<void> {
    const request = new AbortController()
    this.#askedAt = Date.now()
    this.#asking ??= Promise.race([this.#fetch(request.signal), this.#giveUp(request)])
      .then(
        (claims) => {
          const isNews = claims !== undefined && JSON.stringify(claims) !== JSON.stringify(this.#named)
          ;[this.#named, this.#answeredAt, this.#failure] = [claims ?? this.#named, Date.now(), undefined]
          if (isNews) this.#remember()
        },
        (error) => {
          this.#failure = error
        },
      )
      .finally(() => {
        request.abort()
        this.#asking = undefined
        this.#isRefused = this.#isLive && this.#failure !== undefined
        this.revision++
        this.changed()
      })
    return this.#asking
  }

  async #giveUp(request: AbortController): Promise<never> {
    this.closed.addEventListener("abort", () => request.abort(), { signal: request.signal })
    await sleep(REQUEST_TIME, request.signal)
    throw new Error("it has not answered")
  }

  /** Returns nothing if the engine, or a gateway before it, has no such path. */
  async #fetch(signal: AbortSignal): Promise<string[] | undefined> {
    const { url, fetch = globalThis.fetch } = this.parts.options
    const headers = { authorization: `Bearer ${this.parts.token.text}` }
    const response = await fetch(`${`${url}`.replace(/\/$/, "")}/v1/shapes`, { headers, signal })
    const body = lenientJson(await response.text())
    if (response.status === 404) return
    const claims = (body as { claims?: unknown } | null)?.claims
    if (response.ok && Array.isArray(claims)) return claims.map(String)
    throw new Error(describe(response.status, body))
  }
}

const isRecent = (time: number) => Math.abs(Date.now() - time) < ANSWER_TIME

/** A claim's name, or a JSON pointer, as `Claims` spells it. */
const pathOf = (name: string) => (name.startsWith("/") ? name.replaceAll("~1", "/").replaceAll("~0", "~") : `/${name}`)

/** A dot may also stand between an object and its member. Taking one claim for another can only hold a write. */
const inSteps = (path: string) => `${path}/`.replaceAll(".", "/")

const isWithin = (path: string, name: string) => inSteps(path).startsWith(inSteps(pathOf(name)))

/** Whether the name points into the list at this path, as `/orgs/0` does. */
function isItemOf(path: string, name: string): boolean {
  const [list, item] = [inSteps(path), inSteps(pathOf(name))]
  return item.startsWith(list) && /^\d+\//.test(item.slice(list.length))
}
