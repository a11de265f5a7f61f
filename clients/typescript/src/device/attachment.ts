// How a device's store is joined to a client. These are only types, so an app with no such store bundles none of it.

import type { QueryKey } from "../delta.js"
import type { Verdict } from "../owner.js"
import type { ClientParts, Publication, UserStore } from "../parts.js"
import type { DeviceStore as Opaque } from "../store.js"

export interface DeviceStore extends Opaque {
  namesSubject(user: string, token: string | undefined): boolean
  attach(client: ClientParts): Attachment
}

export interface Attachment {
  readonly session: UserStore | undefined
  /** The app is about to open a query. It throws if the query's rows could reach another user. */
  opening(key: QueryKey): void
  /** The set of open queries has changed. */
  changed(): void
  /** The user may have changed, and the core has yet to hear of it. */
  identify(verdict: Verdict): void
  published(publication: Publication): void
  /** The app has called `refresh`. */
  refreshed(): void
  /** Resolves when the rows of all former users have been erased, and rejects if some are left. */
  erased(): Promise<unknown>
  saved(): Promise<void>
  close(erase: boolean): Promise<void>
}
