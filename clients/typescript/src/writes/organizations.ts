// Compares the organization in which a write was made with the present token's, by the claims that the app has named.
//
// A name that no token has had may be misspelt. While there is one, any other claim may be the one that was meant.

import { claimsOf, isVolatile } from "../identity.js"
import type { WritesOptions } from "./api.js"
import { type Author, differences, OPAQUE } from "./author.js"
import type { Outbox } from "./outbox.js"
import { ownerOfClaims } from "./saved.js"

type Declared = WritesOptions<unknown>["organizationClaims"]

/** OpenID Connect and OAuth define these, as they do the volatile ones, so no misspelt name of an organization can mean one. */
const STANDARD =
  /^\/(((given|family|middle)_|nick|preferred_user)?name|(email|phone_number)(_verified)?|picture|locale|zoneinfo|updated_at|a[cm]r|scope|roles?)$/

/** Throws unless the app has given the option `organizationClaims`, in a form that can be right. */
export function checkClaims(declared: Declared) {
  if (declared === undefined) {
    throw new TypeError(
      "createWrites needs `organizationClaims`: the token's claims by which your API knows in which organization a user " +
        'acts, such as ["org_id"], or [] if it goes by none. A pending write is not sent while one of them has changed',
    )
  }
  // In a JSON pointer, `~` begins `~0` or `~1`.
  const isClaim = (name: unknown) => typeof name === "string" && !/^\/?$|^\/.*~(?![01])/.test(name)
  if (!Array.isArray(declared) || !declared.every((it) => isClaim(it?.claim ?? it)))
    throw new TypeError("`organizationClaims` must be an array of claims' names or JSON pointers")
}

export class Organizations {
  /** It changes whenever the answer of a method might. */
  revision = 0
  readonly #declared: { name: string; isOptional: boolean }[]
  readonly #owner: string
  /** The names that some token on this device has had. */
  readonly #seen = new Set<string>()
  #token?: string

  constructor(
    url: string,
    private readonly outbox: Outbox,
    declared: Declared,
  ) {
    this.#declared = declared.map((it) =>
      typeof it === "string" ? { name: it, isOptional: false } : { name: it.claim, isOptional: it.optional === true },
    )
    this.#owner = ownerOfClaims(url)
    if (!this.#declared.some(({ isOptional }) => isOptional)) return
    void outbox.recall(this.#owner, ({ seen = [] }) => {
      for (const name of seen) this.#seen.add(name)
      this.revision++
    })
  }

  /** Notes which of the names a token has. A claim that is `null` shows as well as any that its name is right. */
  see(token: string | undefined) {
    if (token === this.#token) return
    this.#token = token
    const paths = pathsIn(claimsOf(token))
    for (const { name, isOptional } of this.#declared) {
      if (this.#seen.has(name) || !paths.some((path) => isNamed(path, name))) continue
      this.#seen.add(name)
      this.revision++
      if (isOptional)
        this.outbox.note(this.#owner, ({ seen = [] }) => ({ seen: [...new Set([...seen, ...this.#seen])] }))
    }
  }

  /** Whether any claim differs, whether or not it counts. */
  differ(author: Author, present: Author): boolean {
    return this.#others(author, present).length > 0
  }

  /** The named claims that differ. */
  certain(author: Author, present: Author): string[] {
    return differences(author, present, (path) => this.#declared.some(({ name }) => isNamed(path, name)))
  }

  /** The claims that differ and may count, with the reason if the client cannot tell whether they do. */
  possible(author: Author, present: Author): { claims: string[]; doubt?: string } {
    const [claims, [unseen]] = [this.certain(author, present), this.#unseen(author, present)]
    if (claims.length > 0 || !unseen) return { claims }
    return {
      claims: this.#others(author, present).filter((path) => !isVolatile(path.slice(1)) && !STANDARD.test(path)),
      doubt: `\`organizationClaims\` names ${unseen.name}, which no token on this device has had, so it may be misspelt`,
    }
  }

  /** Says which of the app's names cannot be right for this token. */
  mistake(author: Author): string | undefined {
    const letters = (path: string) => path.toLowerCase().replace(/[^a-z\d]/g, "")
    for (const { name, isOptional } of this.#unseen(author)) {
      const lack = `\`organizationClaims\` names ${name}, which the token lacks.`
      const like = Object.keys(author.claims!).find((path) => letters(path) === letters(name))
      if (like) return `${lack} It has ${like}`
      if (!isOptional) return `${lack} Correct it, or write { claim: "${name}", optional: true }`
    }
  }

  forget() {
    this.outbox.note(this.#owner)
  }

  #unseen(...authors: Author[]) {
    const isIn = ({ claims, members }: Author, name: string) =>
      Object.keys({ ...claims, ...members }).some((path) => isNamed(path, name))
    return this.#declared.filter(({ name }) => !this.#seen.has(name) && !authors.some((it) => isIn(it, name)))
  }

  #others(author: Author, present: Author): string[] {
    return differences(author, present, (path) => (path === OPAQUE ? false : undefined))
  }
}

const pathsIn = (value: unknown, path = ""): string[] =>
  typeof value === "object" && value && !Array.isArray(value)
    ? [path, ...Object.entries(value).flatMap(([name, inner]) => pathsIn(inner, `${path}/${name}`))]
    : [path]

/** A claim's name, or a JSON pointer, as `Claims` spells it. */
const pathOf = (name: string) => (name.startsWith("/") ? name.replaceAll("~1", "/").replaceAll("~0", "~") : `/${name}`)

/** A dot may also stand between an object and its member. Taking one claim for another can only hold a write. */
const inSteps = (path: string) => `${path}/`.replaceAll(".", "/")

/** Whether the name is that of the claim at this path or of an object around it, or points into a list there, as `/orgs/0` does. */
function isNamed(path: string, name: string): boolean {
  const [claim, named] = [inSteps(path), inSteps(pathOf(name))]
  return claim.startsWith(named) || (named.startsWith(claim) && /^\d+\//.test(named.slice(claim.length)))
}
