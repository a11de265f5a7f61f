// What tabs say to each other. Tabs of two builds can be open at once, so any change here or to `Advance` that the
// other cannot ignore, and any new kind of query, needs a new `PROTOCOL`. Each build's tabs then have a leader of their own.

import type { QueryKey, ResumeToken } from "../delta.js"
import type { Changes } from "../state.js"
import type { Author } from "../writes/author.js"

export const PROTOCOL = "sharedview 2"

/** All that a follower wants, so that any one of these is enough for a new leader. The leader answers each. */
export interface Request {
  type: "request"
  /** The name of the channel on which the tab takes reports, and of a lock that it holds for as long as it lives. */
  tab: string
  /** It rises when `queries` change. */
  version: number
  /** Each has its patience. */
  queries: Map<QueryKey, number>
  /** Those that the app has just opened, which try again if they had failed. */
  opened: QueryKey[]
  /** How often the tab has asked for the whole state. */
  wholes: number
  /** How often the app has called `saved`. */
  saves: number
}

/**
 * It goes to all the tabs of one user. A tab that has the lock says `loading` while it reads the store, then `leading`,
 * and `deposed` if it finds that the lock was stolen.
 */
export type Notice =
  Request | { type: "leading" | "deposed"; tab: string } | { type: "loading" | "refresh" | "signed out" }

/**
 * It goes to all the tabs of a store, whatever their claims or their build, so it can only gain fields and types. `user` is
 * whom a token names. A tab that signs out before it has had a token does not know that. A leader says what its claims are.
 */
export type Announcement =
  | { type: "signed in"; user: string }
  | { type: "signed out"; user?: string }
  | { type: "leading"; owner: string; author: Author }

/** Why a query has no result in the tab that leads. Unless it is final, that tab is trying again. */
export interface Failure {
  message: string
  status: number
  isFinal: boolean
  /** Whether a final one is no verdict, so that kept rows are still shown. */
  isOutage?: boolean
}

/** It goes from the leader to one follower. */
export interface Report {
  /** The tab that sent it. */
  leader: string
  /** It names a run of reports that begins with the whole state. Their numbers count from 0. */
  run: string
  number: number
  changes: Changes
  resume: ResumeToken
  /** What the leader's token says, if the tabs are grouped by the app's `user`. */
  author?: Author
  /** Whether the leader's rows may still be those of its former claims. */
  isInDoubt?: boolean
  /** When the leader's token expires, in seconds. */
  expiry?: number
  isLive: boolean
  isCheckpoint: boolean
  /** A browser slows the timers of a hidden tab, to as little as one a minute. */
  isHidden: boolean
  isPaused?: boolean
  /** That of the request which `missing` is about. */
  version: number
  /** The follower's queries that have no result. */
  missing: Map<QueryKey, Failure | undefined>
  /** Why the engine keeps refusing the leader's token, while its queries keep their rows. */
  denial?: Pick<Failure, "message" | "status">
  saved?: { saves: number; error?: string }
}

export const isHidden = (): boolean => globalThis.document?.hidden ?? false
