// What a client gives its own extensions: a device's store, writes, the cache and React. These are only types.

import type { ClientOptions } from "./api.js"
import type { Core, Effect, Event } from "./core.js"
import type { QueryKey } from "./delta.js"
import type { Records } from "./device/records.js"
import type { Network } from "./network.js"
import type { Ownership } from "./ownership.js"
import type { Host } from "./query.js"
import type { Token } from "./token.js"

export type Publication = Extract<Effect, { type: "publish" }>

/** One user's part of a device's store. device/session.ts describes its members. */
export interface UserStore {
  readonly owner: string
  readonly user?: string
  readonly records: Records
  readonly isErased: boolean
  readonly isWriting: boolean
  readonly client: Pick<ClientParts, "report">
  admits(user: string | undefined): boolean
  awaitBeforeErasing(writing: Promise<unknown>): void
  writeRows(): Promise<void>
  swept(): Promise<void>
}

export interface ClientParts {
  readonly options: ClientOptions
  readonly core: Core
  readonly host: Host
  readonly token: Token
  readonly ownership: Ownership
  readonly network: Pick<Network, "isFresh" | "isConfirmed" | "refreshTickets" | "reachability">
  /** A function changes what queries show. It runs as soon as no listener is running, and then the listeners are told. */
  dispatch(step: Event | (() => void)): void
  report(error: unknown): void
  /** The queries that are open, each with its patience. */
  open(): Map<QueryKey, number>
  /** That of the user whose rows the device's store has for this client, if it has such a store and knows its user. */
  session(): UserStore | undefined
  /** The client's `refresh`, without telling other tabs. */
  refresh(): Promise<void>
}
