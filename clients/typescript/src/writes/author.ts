// Who made a write, and in which organization. That is fixed when the write is made, and compared with each later token.

import { checksum } from "../checksum.js"
import { claimsOf, isVolatile } from "../identity.js"

/** By path, such as `/app_metadata/org_id`. */
export type Claims = Readonly<Record<string, string | readonly string[]>>

export interface Author {
  /** The app's `user`, as JSON. */
  user?: string
  /** The token's `sub`. */
  subject?: string
  /** The token's claims that may name an organization. There are none if no token was known. */
  claims?: Claims
  /** The names of each object's objects that have no such claim, as in `"organization": {"acme": {}}`. */
  members?: Claims
  /** The token's `iat`, and a checksum of all that it says of its user, roles included. */
  issue?: { at: number; rights: number }
  /** Format 1 recorded only the claims whose paths match this pattern, and no lists. */
  recorded?: string
  /** Format 1 recorded nothing of them, so only their row of the table of writers can show who they are. */
  isUnknown?: boolean
}

/** Says whether a write must wait while the claim at this path differs, or leaves that to the claim's name. */
export type Verdicts = (path: string) => boolean | undefined

const endsIn = (words: string) => new RegExp(`[/_:.-](${words})$`)
/** What a user may do, and how they signed in. */
const RIGHTS = endsIn(
  "roles?|rol|permissions?|perms?|per|scopes?|scp|admin|entitlements|features|fea|fpm|flags|plan|pla|tier|" +
    "amr|acr|aal|mfa|verified|ver|version",
)
/** When and where a token was made. */
const ISSUING = endsIn("at|time|timestamp|expires|nonce|ip|ipaddr|(session|token|request|trace|event)_id")
const RENEWED = /^\/(exp|iat|nbf|jti)$/
const PROFILE =
  /^(\/user_metadata)?\/((given_|family_|middle_|first_|last_|full_|display_|nick|(preferred_)?user)?name|email|phone(_number)?|picture|avatar(_url)?|locale|zoneinfo)$/
const PLACE =
  /org|tenant|space|team|account|company|project|customer|realm|[/_:.-](iss|aud|t?id|uuid|slug|code|site|shop|store|group)$/

const inWords = (path: string) => path.replace(/([a-z])([A-Z])/g, "$1_$2").toLowerCase()

/** Whether a claim is about its user, so that a shape may filter by it, and not about one token or session. */
export const isLasting = (path: string): boolean => !isVolatile(path.slice(1)) && !ISSUING.test(inWords(path))

const isIncidental = (path: string) => !isLasting(path) || [RIGHTS, PROFILE].some((it) => it.test(inWords(path)))

/** Whether a claim has another value in each of these tokens. */
export const isRestless = (path: string, samples: Author[]): boolean =>
  new Set(samples.map(({ claims }) => `${claims?.[path]}`)).size === samples.length

/** A token that cannot be read may be anybody's, so its checksum stands for its claims. */
export function authorOf(token: string | undefined, verdicts?: Verdicts): Author {
  if (!token) return {}
  const claims: Record<string, unknown> = claimsOf(token) ?? { opaque: checksum(token, 0) }
  const rights = checksum(JSON.stringify(Object.entries(authorWith(claims, isLasting).claims!).sort()), 0)
  return {
    ...authorWith(claims, verdicts),
    issue: typeof claims.iat === "number" ? { at: claims.iat, rights } : undefined,
  }
}

/** Whether the present token is from before a change of rights that the author's has. The API might refuse the write for good. */
export const isOutdated = ({ issue: present }: Author, { issue: authors }: Author): boolean =>
  present !== undefined && authors !== undefined && present.at < authors.at && present.rights !== authors.rights

export function authorWith({ sub, ...others }: Record<string, unknown>, verdicts?: Verdicts): Author {
  const subject = utf8(sub?.toString())
  const members: Record<string, string[]> = {}
  const find = (value: unknown, path: string, parent = ""): [string, Claims[string]][] => {
    // Without a `sub`, an address or a role may be all that tells two users apart.
    const isLeftOut = subject === undefined ? RENEWED.test(path) : isIncidental(path) && !verdicts?.(path)
    if (value === null || isLeftOut) return []
    if (Array.isArray(value)) return [[path, value.map((item) => JSON.stringify(item))]]
    if (typeof value !== "object") return [[path, `${value}`]]
    const found = Object.entries(value).flatMap(([name, inner]) => find(inner, `${path}/${name}`, path))
    if (parent && found.length === 0)
      members[parent] = [...(members[parent] ?? []), path.slice(parent.length + 1)].sort()
    return found
  }
  return { subject, claims: Object.fromEntries(find(others, "")), members }
}

/**
 * The claims by which the present token may be for another organization than the author's. That can be in a claim of any
 * name. But an app's `user` includes it, and is meant for tokens whose claims keep changing, so there only likely names count.
 */
export function differences(author: Author, present: Author, verdicts: Verdicts): string[] {
  if (!author.claims || !present.claims || author.claims === present.claims) return []
  // An earlier record has no `members`.
  const [before, now] = [author, present].map((it) => ({
    ...(author.members && present.members && it.members),
    ...it.claims,
  }))
  return Object.keys({ ...before, ...now }).filter((path) => {
    const [was, is] = [before![path], now![path]]
    if (JSON.stringify(was) === JSON.stringify(is)) return false
    if (author.recorded && (Array.isArray(is) || !new RegExp(author.recorded, "i").test(path))) return false
    const isLikely = !isIncidental(path) && (!author.user || !present.user || PLACE.test(inWords(path)))
    return verdicts(path) ?? (isLikely && !isPartOf(was, is) && !isPartOf(is, was))
  })
}

/** A list that has only gained or only lost some items says where its user may act, and not where they are acting. */
const isPartOf = (part: unknown, whole: unknown) =>
  Array.isArray(part) && Array.isArray(whole) && part.length > 0 && part.every((item) => whole.includes(item))

/** Whether the author's writes are the present user's to see, to cancel and to erase. */
export function isSameUser(author: Author, present: Author): boolean {
  if (author.user && present.user) return author.user === present.user
  if (author.subject !== present.subject) return false
  if (author.subject !== undefined) return !differences(author, present, () => true).includes("/iss")
  if (author.claims && present.claims) return differences(author, present, () => true).length === 0
  return !author.claims && !present.claims && author.user === present.user
}

/** Whether a `user` is the subject, or has it as a part, as `"ada/acme"` has. A number in it may be an organization's. */
export function names(user: string, subject = ""): boolean {
  const text = `${JSON.parse(user)}`
  return text === subject || (/\D/.test(subject) && text.split(/[\s/:,]/).includes(subject))
}

/** The core reads a token's claims as bytes, since it only compares them. Those that JSON had escaped are text already. */
function utf8(bytes: string | undefined): string | undefined {
  try {
    return bytes && decodeURIComponent(bytes.replace(/[%\x80-\xff]/g, (it) => `%${it.charCodeAt(0).toString(16)}`))
  } catch {
    return bytes
  }
}
