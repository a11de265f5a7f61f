// How a device's store is joined to a client. These are only types, so an app with no such store bundles none of it.

import type { ClientOptions } from "../api.js"
import type { Core, Effect, Event } from "../core.js"
import type { QueryKey } from "../delta.js"
import type { Network } from "../network.js"
import type { Ownership } from "../ownership.js"
import type { Host } from "../query.js"
import type { Token } from "../token.js"
import type { Device, Session } from "./session.js"

export type Publication = Extract<Effect, { type: "publish" }>

/** What `indexedDbStore`, `sqliteStore` and `deviceStore` return. An app only passes it to `createClient`. */
export interface DeviceStore {
  readonly patience?: undefined
  readonly device: Device
  readonly compare: ClientOptions["compare"]
  attach(client: ClientParts): Attachment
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
  session(): Session | undefined
  /** The client's `refresh`, without telling other tabs. */
  refresh(): Promise<void>
}

export interface Attachment {
  readonly session: Session | undefined
  /** The app is about to open a query. It throws if the query's rows could reach another user. */
  opening(key: QueryKey): void
  /** The set of open queries has changed. */
  changed(): void
  /** The user may have changed. `user` is whom a new token names, and the core has yet to hear of it. */
  identify(user?: string): void
  published(publication: Publication): void
  /** The app has called `refresh`. */
  refreshed(): void
  /** Resolves when the rows of all former users have been erased, and rejects if some are left. */
  erased(): Promise<unknown>
  saved(): Promise<void>
  close(erase: boolean): Promise<void>
}
