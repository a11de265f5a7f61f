// What a client gives its own extensions: a device's store, writes, the cache and React. These are only types.

import type { ClientOptions } from "./api.js"
import type { Core, Effect, Event } from "./core.js"
import type { QueryKey } from "./delta.js"
import type { Session } from "./device/session.js"
import type { Network } from "./network.js"
import type { Ownership } from "./ownership.js"
import type { Host } from "./query.js"
import type { Token } from "./token.js"

export type Publication = Extract<Effect, { type: "publish" }>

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
