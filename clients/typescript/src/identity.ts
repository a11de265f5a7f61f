// Whom a token names. Nothing here checks a signature: that is for the engine and the app's API.

type Text = string | null | undefined

/** Sign-in services change these when they renew a token, or when the same user signs in again. */
export const VOLATILE =
  /^(exp|iat|nbf|auth_time|(origin_)?jti|nonce|sid|session_(id|state)|(at|c|s)_hash|aio|rh|uti|fva)$/

export function claimsOf(token: Text): { sub?: unknown; iss?: unknown; exp?: number } | undefined {
  try {
    const payload = atob(token!.split(".")[1]!.replace(/-/g, "+").replace(/_/g, "/"))
    // Parsing rounds a long number, and could make two users' the same.
    return JSON.parse(payload.replace(/("\s*:\s*)(\d{16,})(?=\s*[,}])/g, '$1"$2"'))
  } catch {
    return undefined
  }
}

/** It is empty if there is no token. All tokens that are not JWTs name one user, and the engine tells those apart. */
export function userOf(token: Text): string {
  const claims = claimsOf(token)
  return token ? JSON.stringify([claims?.iss, claims?.sub]) : ""
}

/** All that rows can depend on, since a shape may filter by any claim. It is the same for a token that was only renewed. */
export const rightsOf = (token: Text): string => JSON.stringify({ ...claimsOf(token), exp: 0, iat: 0, nbf: 0, jti: 0 })

/** Who is acting, and where: each claim that outlasts a sign-in, as JSON that does not depend on the order of keys. */
export type Standing = Readonly<Record<string, string>>

/** An organization can be in a claim of any name, so only those that are known to be volatile are left out. */
export function standingOf(token: Text): Standing {
  const lasting = Object.entries(claimsOf(token) ?? {}).filter(([name]) => !VOLATILE.test(name))
  return inOrder(lasting.map(([name, value]) => [name, JSON.stringify(value, withKeysInOrder)]))
}

/** The names of the claims that differ, or that only one has. */
export function changedClaims(former: Standing, present: Standing): string[] {
  return Object.keys({ ...former, ...present }).filter((name) => former[name] !== present[name])
}

const inOrder = <Value>(entries: [string, Value][]): Record<string, Value> =>
  Object.fromEntries(entries.sort(([a], [b]) => (a < b ? -1 : 1)))

const withKeysInOrder = (_: string, value: unknown): unknown =>
  value && typeof value === "object" && !Array.isArray(value) ? inOrder(Object.entries(value)) : value
