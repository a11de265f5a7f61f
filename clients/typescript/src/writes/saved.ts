// The records that hold pending writes. ../device/README.md specifies them.

import { WRITES } from "../device/records.js"
import type { Packed } from "./args.js"
import type { Author } from "./author.js"

/** The `url` of the client, and that of `createWrites` unless it has a `send`. */
export interface Server {
  readonly engine: string
  readonly api?: string
}

export interface Content extends Packed {
  readonly name: string
  /** It is filled in from the store, and then fixed, before the write is saved. */
  author: Author
  /** What the option `author` returned. */
  readonly authorId?: string
  /** Where it was to go. */
  readonly server?: Server
  /** By the device's clock, which may be wrong. Before it is saved, it is raised to the last time seen from Postgres. */
  madeAt: number
}

export interface Entry extends Content {
  readonly writer: string
  readonly number: number
  /** It orders the writes of all writers. It is infinite until the store has been listed, and then later than all in it. */
  time: number
}

/** Where writes were last removed that had this author, or any. */
export interface Level {
  readonly position: string
  readonly raisedAt: number
  readonly author?: Author
}

export interface Saved {
  readonly writes?: readonly Entry[]
  /** The writes must be refused. They are copies, so this may be saved though the original was not. */
  readonly areCancelled?: boolean
  /** A floor, and when it was raised. */
  readonly position?: string
  readonly raisedAt?: number
  /** The same for each organization. Without them, the floor is that of all. */
  readonly levels?: readonly Level[]
  /** The last time that had then been seen from Postgres. */
  readonly sourceTime?: number
  /** Whom the last token of one `user` named. */
  readonly author?: Author
  /** The optional `organizationClaims` that some token has had. */
  readonly seen?: readonly string[]
}

export const idOf = ({ writer, number }: Entry): string => `${writer}.${number}`

/** One address may change in a deploy. If nothing is the same, this may be another database, as in another region. */
export const isFor = ({ server }: Entry, { engine, api }: Server): boolean =>
  !server || server.engine === engine || (api !== undefined && server.api === api)

/** The name says whose the writes are, and how late, in case the record cannot be read. */
export function ownerOf({ writes, areCancelled }: Saved): string {
  const last = writes!.at(-1)!
  const { user = null, subject = null } = last.author
  return `${WRITES}at ${last.time} ${areCancelled ? "cancel" : "run"} ${idOf(last)} [${user},${JSON.stringify(subject)}]`
}

export const timeIn = (owner: string): number => Number(/^writes at (\d{1,15}) /.exec(owner)?.[1] ?? 0)

export const cancelledIn = (owner: string): string | undefined => /^writes at \d+ cancel (\S+) /.exec(owner)?.[1]

export function mayBelongTo(owner: string, { user, subject }: Author): boolean {
  if (!timeIn(owner) || (!user && subject === undefined)) return true
  return owner.includes(` [${user},`) || owner.endsWith(`,${JSON.stringify(subject)}]`)
}

export const ownerOfFloor = (url: string, identity: string): string => `${WRITES}${url} ${identity} floor`
export const ownerOfAuthor = (user: string): string => `${WRITES}user ${user} author`
export const ownerOfClaims = (url: string): string => `${WRITES}${url} claims`

/** Whether the owner has writes or cancellations. */
export const isQueued = (owner: string): boolean =>
  owner.startsWith(WRITES) && !/ (floor|author|claims|copy)$/.test(owner)
