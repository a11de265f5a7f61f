// Whom a token names. Nothing here checks a signature: that is for the engine and the app's API.

import { parseJson } from "./json.js"

type Text = string | null | undefined

/** Sign-in services change these claims whenever they renew a token. Rows, tabs and writes all go by this list. */
const PER_TOKEN = /^(exp|iat|nbf|(origin_)?jti|nonce|(at|c|s)_hash|aio|rh|uti|fva)$/
/** They change these when the same user signs in again. */
const PER_SESSION = /^(auth_time|sid|session_(id|state))$/

/** Whether a shape may filter by the claim. */
export const outlastsRenewal = (claim: string): boolean => !PER_TOKEN.test(claim)

export const isVolatile = (claim: string): boolean => PER_TOKEN.test(claim) || PER_SESSION.test(claim)

export function claimsOf(token: Text): { sub?: unknown; iss?: unknown; exp?: number } | undefined {
  try {
    const payload = atob(token!.split(".")[1]!.replace(/-/g, "+").replace(/_/g, "/"))
    // Rounding a long number could make two users' the same.
    return parseJson(payload, String) as object
  } catch {
    return undefined
  }
}

/** It is empty if there is no token. All tokens that are not JWTs name one user, and the engine tells those apart. */
export function userOf(token: Text): string {
  const claims = claimsOf(token)
  return token ? JSON.stringify([claims?.iss, claims?.sub]) : ""
}

/** Without one, other claims may mean another user. */
export const hasSubject = (token: Text): boolean => claimsOf(token)?.sub != null

/** The `sub` as text. Claims are read as bytes, since most are only compared. Those that JSON had escaped are text already. */
export function subjectIn(claims: { sub?: unknown } | undefined): string | undefined {
  const bytes = claims?.sub?.toString()
  try {
    return bytes && decodeURIComponent(bytes.replace(/[%\x80-\xff]/g, (it) => `%${it.charCodeAt(0).toString(16)}`))
  } catch {
    return bytes
  }
}

/** Whether a `user`, as JSON, is the subject or has it as a part, as `"ada/acme"` has. A number in it may be an organization's. */
export function names(user: string, subject = ""): boolean {
  const text = `${JSON.parse(user)}`
  const inParts = (it: string) => `/${it}/`.replace(/[\s:,|]/g, "/")
  return text === subject || (/\D/.test(subject) && inParts(text).includes(inParts(subject)))
}

export const namesSubject = (user: string, token: Text): boolean => names(user, subjectIn(claimsOf(token)))

/**
 * All that rows can depend on, since a shape may filter by any claim. It is the same for a token that was only renewed.
 * Stores have rows under this name, so it always has four of the renewed claims.
 */
export function rightsOf(token: Text): string {
  const claims = { ...claimsOf(token), exp: 0, iat: 0, nbf: 0, jti: 0 }
  return JSON.stringify(
    Object.fromEntries(Object.entries(claims).map(([name, it]) => [name, PER_TOKEN.test(name) ? 0 : it])),
  )
}

/** Each claim's JSON, in the order of their paths. Each member of an object is a claim of its own. */
export type Claims = Readonly<Record<string, string>>

/** The claims that outlast a renewal. Nothing is known about a token that is not a JWT, so its whole text counts. */
export function lastingClaims(token: Text): Claims {
  const flat = (object: object, path: string): string[][] =>
    Object.entries(object).flatMap(([name, value]) => {
      if (PER_TOKEN.test(path + name)) return []
      const json = JSON.stringify(value)
      return /^{"/.test(json) ? flat(value, `${path}${name}/`) : [[path + name, json]]
    })
  return Object.fromEntries(flat(claimsOf(token) ?? { token: token || undefined }, "").sort())
}

/** The names of the claims that differ, or that only one has. */
export function changedClaims(former: Claims, present: Claims): string[] {
  return Object.keys({ ...former, ...present }).filter((name) => former[name] !== present[name])
}
