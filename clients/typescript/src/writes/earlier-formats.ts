// What earlier builds saved of a write. The patterns say which claims those builds recorded, and so must never change.

import { lenientJson } from "../pages.js"
import { unpack } from "./args.js"
import { type Author, authorWith } from "./author.js"
import type { Entry, Saved } from "./saved.js"

interface Format1 {
  writes: (Omit<Entry, "author" | "madeAt"> & { user?: string; tenant?: string })[]
  position?: string
}

const ISSUER = /^\/iss$/
const ISSUER_OR_TENANT =
  /^\/iss$|[/_:-](tid|o\/id|(active|current)?(org|organi[sz]ation|tenant|workspace|team|account)([/_-]?id)?)$/i

/** It has no checksum, so all that can be checked is that each write is well formed. */
export function fromFormat1(owner: string, { writes, position }: Format1): Saved {
  const [, engine = "", ...rest] = owner.split(" ")
  const identity = rest.slice(0, -1).join(" ")
  const user = /^user (?!null$)(.*)/s.exec(identity)?.[1]
  const entries = writes.map(({ writer, number, time, name, args, kinds, tenant, user: named }): Entry => {
    unpack({ args, kinds })
    const isWhole = owner.endsWith(` ${writer}`) && [name, kinds].every((it) => typeof it === "string")
    if (!isWhole || ![number, time].every(Number.isSafeInteger)) throw new TypeError("a write lacks a field")
    const author = { user, ...authorInFormat1(identity, named, tenant) }
    return { writer, number, time, name, args, kinds, author, server: { engine }, madeAt: time }
  })
  return { writes: entries, position: position && `${BigInt(position)}` }
}

function authorInFormat1(identity: string, named = identity, tenant = ""): Author {
  if (identity.startsWith("{")) {
    const author = authorWith(JSON.parse(identity))
    // Nothing was recorded of a token that could not be read.
    return Object.keys(author.claims!).length > 0 ? author : { ...author, recorded: "^(?!/opaque$)", isUnknown: true }
  }
  const pair = lenientJson(named)
  if (!Array.isArray(pair)) return {}
  // That build may have failed to read the token, so this does not say that it had no issuer.
  if (pair.every((it) => it === null)) return { claims: {}, recorded: "^$" }
  const token = { iss: pair[0], sub: pair[1] }
  const { subject, claims } = authorWith(token)
  const tenants = Array.from(tenant.matchAll(/(\/.*?)=(.*?)(?: (?=\/)|$)/gs), ([, path, value]) => [path, value])
  const recorded = identity.startsWith("user ") ? ISSUER.source : ISSUER_OR_TENANT.source
  return { subject, claims: { ...claims, ...Object.fromEntries(tenants) }, recorded }
}
