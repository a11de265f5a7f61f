// Optimistic writes as an app sees them. docs/writes.md is the manual.

import type { ProxiedQuery, TableQuery } from "../api.js"
import type { KeyOf, ParamsOf, RowOf, ShapeName } from "../shapes.js"

/** The client's rows, with the earlier guesses. Each row is named by its shape, and found by its primary key. */
export interface Tables {
  /** Returns nothing unless some query holds the row. */
  get<Name extends ShapeName>(shape: Name, key: KeyOf<Name>): RowOf<Name> | undefined
  /** Says that the shape, with these `params` if it takes any, will have the row. */
  insert<Name extends ShapeName>(shape: Name, row: RowOf<Name>, params?: ParamsOf<Name>): void
  update<Name extends ShapeName>(shape: Name, row: KeyOf<Name> & Partial<RowOf<Name>>): void
  delete<Name extends ShapeName>(shape: Name, key: KeyOf<Name>): void
}

/** Says what a write will do. It runs again whenever rows change, so it must depend only on its arguments. */
// biome-ignore lint/suspicious/noExplicitAny: each guess declares the type of its own arguments.
export type Guess = (tables: Tables, args: any) => void

export type ArgsOf<It extends Guess> = Parameters<It> extends [unknown?, ...infer Args] ? Args : never

/** The body of a request to the app's API. */
export interface SentWrite {
  readonly writer: string
  /** It counts a writer's writes from 1. */
  readonly number: number
  /** The write must wait unless the writer's row has reached this number. */
  readonly after: number
  /**
   * It takes the place of `after`, which then equals `number`. It comes with a `madeAt` that must be checked, so an API that
   * knows neither applies nothing.
   */
  readonly afterIfChecked?: number
  /** Who made it. It must not be applied as another user's, whose cookie the browser may have by now. */
  readonly user?: string
  readonly name: string
  readonly args?: unknown
  /** In milliseconds since 1970. The write must wait if another writer's row `overtaking-WRITER` was written later. */
  readonly madeAt?: number
  /** The write must not be applied, and this must be recorded as the reason. */
  readonly refusal?: string
}

export interface WritesOptions<Guesses> {
  /** Each write is posted there as JSON, with the client's `token` and `fetch`. */
  url?: string
  /** Takes the place of `url`. */
  send?: (write: SentWrite, request: { token?: string; signal: AbortSignal }) => Promise<Response>
  /** The query that has the user's rows of the API's table of writers. It is the named shape `writers`. */
  writers?: string | ProxiedQuery | TableQuery
  /**
   * The user's id as the API knows it, if that is neither the token's `sub` nor, without one, the client's `user`. It is
   * also needed if `user` does not name the `sub`, as `ada/acme` does. Take it from where `user` comes from, and not from the token.
   */
  author?: () => string | number | null | undefined
  /**
   * The token's claims by which your API knows in which organization a user acts, as names or JSON pointers, such as
   * `["org_id", "/app/tenant"]`, or `[]` if it goes by none. A write is held while one differs from when it was made. One that
   * the token lacks is an error, unless it is `optional`. Until some token on the device has had it, all claims count.
   */
  organizationClaims: readonly (string | { claim: string; optional?: boolean })[]
  guesses: Guesses
}

export interface PendingWrite {
  /** It is the same in every tab, and after a reload. */
  readonly id: string
  readonly name: string
  readonly args: unknown
}

/**
 * - `failing`: the write has been failing for 10 s, and is tried again until it succeeds or is cancelled.
 * - `organization`: the token or the `url` may be for another organization than the write was made in.
 * - `user`: nothing shows that the token is that of the client's `user`.
 * - `unknown`: the write was saved without its author, and may be another user's. Its `args` are withheld.
 * - `overtaken`: later writes were sent while a device's store could not be read.
 * - `old`: it is about 90 days old or more, and may have been applied already.
 */
export type HoldReason = "failing" | "organization" | "user" | "unknown" | "overtaken" | "old"

export interface HeldWrite extends PendingWrite {
  readonly reason: HoldReason
  readonly message: string
  /** The paths of the claims that differ, such as `/org_id`. */
  readonly claims: readonly string[]
}

export interface Write {
  /** Resolves when the write would survive a reload. If it rejects, the write is still sent while the page stays open, unless `confirmed` rejects too. */
  readonly saved: Promise<void>
  /** Resolves when the queries have its real result. It rejects with a `Refusal`, or if the client is closed first. */
  readonly confirmed: Promise<void>
}

/** It is replaced whenever any of it changes. */
export interface WritesSnapshot {
  /** The user's writes that are neither confirmed nor refused, from all tabs and earlier visits, in order. */
  readonly pending: readonly PendingWrite[]
  /** The writes that keep failing, or are not sent since that might do harm. All but the `unknown` are `pending` too. */
  readonly held: readonly HeldWrite[]
  /** Why they are not getting through. The client keeps trying. */
  readonly error?: Error
}

export interface Writes<Guesses extends Record<string, Guess> = Record<string, Guess>> extends WritesSnapshot {
  readonly snapshot: WritesSnapshot
  /** Shows the write's guess in every query, saves it and sends it. `args` is JSON, with `bigint`s and `Date`s. */
  run<Name extends keyof Guesses & string>(name: Name, ...args: ArgsOf<Guesses[Name]>): Write
  /** Sends a held write as the present user's, in the present organization. That holds until either changes, or a reload. */
  release(id: string): void
  /** Has a pending or held write refused, unless it gets applied first. It resolves when that would survive a reload. */
  cancel(id: string): Promise<void>
  subscribe(listener: (snapshot: WritesSnapshot) => void): () => void
  /** It hears of all refusals, also of writes that were made in another tab or before a reload. */
  onRefusal(listener: (refusal: Refusal) => void): () => void
}

/** The API throws one to refuse a write, and the client gives the app one with the same message. */
export class Refusal extends Error {
  override readonly name = "Refusal"

  constructor(
    message: string,
    /** Only the client sets it. */
    readonly write?: PendingWrite,
  ) {
    super(message)
  }
}
