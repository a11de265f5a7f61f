// What a token says of its user and their organization. A write keeps that as its author, and tabs compare theirs.

import { checksum } from "../checksum.js"
import { claimsOf, isVolatile, outlastsRenewal, subjectIn } from "../identity.js"

/** By path, such as `/app_metadata/org_id`. A slash in a name is not escaped. */
export type Claims = Readonly<Record<string, string | readonly string[]>>

export interface Author {
  /** The app's `user`, as JSON. */
  user?: string
  /** The token's `sub`. */
  subject?: string
  /** The token's other claims. There are none if no token was known. */
  claims?: Claims
  /** The names of each object's objects that have no claim, as in `"organization": {"acme": {}}`. */
  members?: Claims
  /** The token's `iat` or else its `exp`, and a checksum of all that it says of its user, roles included. */
  issue?: { at?: number; until?: number; rights: number }
  /** Earlier builds did not set it, and left out some claims of a token with a `sub`. */
  isWhole?: boolean
  /** Format 1 recorded only the claims whose paths match this pattern, and no lists. */
  recorded?: string
  /** Format 1 recorded nothing of them, so only their row of the table of writers can show who they are. */
  isUnknown?: boolean
}

/** Says whether a difference at this path counts. With no answer it does, unless a list has only grown or only shrunk. */
export type Verdicts = (path: string) => boolean | undefined

export const [ISSUER, OPAQUE] = ["/iss", "/opaque"]

/** Whether a claim has another value in each of these tokens. */
export const isRestless = (path: string, samples: Author[]): boolean =>
  new Set(samples.map(({ claims }) => `${claims?.[path]}`)).size === samples.length

/** A token that cannot be read may be anybody's, so its checksum stands for its claims. */
export function authorOf(token: string | undefined): Author {
  if (!token) return {}
  const claims: Record<string, unknown> = claimsOf(token) ?? { opaque: checksum(token, 0) }
  const author = authorWith(claims)
  const lasting = Object.entries(author.claims!).filter(([path]) => !isVolatile(path.slice(1)))
  const rights = checksum(JSON.stringify(lasting.sort()), 0)
  const { iat: at, exp: until } = claims
  const time = typeof at === "number" ? { at } : typeof until === "number" ? { until } : undefined
  return { ...author, issue: time && { ...time, rights } }
}

/** Whether the present token is from before a change of rights that the author's has. The API might refuse the write for good. */
export function isOutdated({ issue: present }: Author, { issue: authors }: Author): boolean {
  if (!present || !authors || present.rights === authors.rights) return false
  return (["at", "until"] as const).some((time) => (present[time] ?? Infinity) < (authors[time] ?? 0))
}

export function authorWith({ sub, ...others }: Record<string, unknown>): Author {
  const members: Record<string, string[]> = {}
  const find = (value: unknown, path: string, parent = ""): [string, Claims[string]][] => {
    if (value === null || !outlastsRenewal(path.slice(1))) return []
    if (Array.isArray(value)) return [[path, value.map((item) => JSON.stringify(item))]]
    if (typeof value !== "object") return [[path, `${value}`]]
    const found = Object.entries(value).flatMap(([name, inner]) => find(inner, `${path}/${name}`, path))
    if (parent && found.length === 0)
      members[parent] = [...(members[parent] ?? []), path.slice(parent.length + 1)].sort()
    return found
  }
  const claims: Record<string, Claims[string]> = {}
  // A name with a slash may spell the path of a nested claim.
  for (const [path, value] of find(others, "")) claims[path] = path in claims ? `${claims[path]} ${value}` : value
  return { subject: subjectIn({ sub }), claims, members, isWhole: true }
}

/** The paths of the claims that count, and that the present token has otherwise than the author's. */
export function differences(author: Author, present: Author, verdicts: Verdicts): string[] {
  if (!author.claims || !present.claims || author.claims === present.claims) return []
  // An earlier record has no `members`.
  const [before, now] = [author, present].map((it) => ({
    ...(author.members && present.members && it.members),
    ...it.claims,
  }))
  return Object.keys({ ...before, ...now }).filter((path) => {
    const [was, is] = [before![path], now![path]]
    if (JSON.stringify(was) === JSON.stringify(is) || !outlastsRenewal(path.slice(1))) return false
    if (author.recorded && (Array.isArray(is) || !new RegExp(author.recorded, "i").test(path))) return false
    if (isAbridged(path, author, present) || isAbridged(path, present, author)) return false
    return verdicts(path) ?? (!isPartOf(was, is) && !isPartOf(is, was))
  })
}

/** `4bf6f264` left out roles and the like, and so had only the name of an object that had nothing else. */
function isAbridged(path: string, { isWhole, subject, members = {} }: Author, other: Author): boolean {
  if (isWhole || subject === undefined) return false
  return Object.entries(members).some(([parent, names]) => {
    const objects = [names].flat().map((name) => `${parent}/${name}/`)
    if (path !== parent) return objects.some((it) => path.startsWith(it))
    return objects.every((it) => Object.keys(other.claims!).some((claim) => claim.startsWith(it)))
  })
}

/** A list that has only gained or only lost some items says where its user may act, and not where they are acting. */
const isPartOf = (part: unknown, whole: unknown) =>
  Array.isArray(part) && Array.isArray(whole) && part.length > 0 && part.every((item) => whole.includes(item))

/** Whether the author's writes are the present user's to see, to cancel and to erase. */
export function isSameUser(author: Author, present: Author): boolean {
  if (author.user && present.user) return author.user === present.user
  if (author.subject !== present.subject) return false
  if (author.subject !== undefined) return !differences(author, present, () => true).includes(ISSUER)
  if (author.claims && present.claims) return differences(author, present, () => true).length === 0
  return !author.claims && !present.claims && author.user === present.user
}
