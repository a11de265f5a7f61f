// The two kinds of store that a client takes. device/README.md says how to write one.

import type { Delta } from "./delta.js"
import type { Records } from "./device/records.js"
import type { Comparer } from "./replies.js"

/** Keeps a client's state, so that a later client can show it at once and fetch only what it missed. */
export interface Store {
  /** The default of the client's `patience`. It is `Infinity` if the store's readers cannot see that a query is loading. */
  readonly patience?: number
  /** Where pending writes are kept. Without it, a reload loses them. */
  readonly records?: Records
  /** The default of the client's `compare`. */
  readonly compare?: Comparer
  /** Returns the sum of all that was written, as a delta whose `after` is 0, or nothing if the store is empty. */
  load(): Promise<Delta | undefined>
  /**
   * Writes all of the delta in one transaction, or fails and writes none of it. It must fail unless the saved `seq`,
   * which is 0 in an empty store, equals `delta.after`. The client makes one call at a time, merges the deltas that
   * wait meanwhile, and tries again after a failure. If the error has `mayHaveWritten`, it replaces the whole state.
   */
  write(delta: Delta): Promise<void>
  /**
   * Loads, and writes what `next` makes of that, in one transaction. Without it, another client can get in between. It may
   * be called while a write is under way, and must then run after that. With `isErasure`, the app has asked that nothing
   * of its user's remain.
   */
  replace?(next: (saved: Delta | undefined) => Delta, isErasure?: boolean): Promise<void>
}

/** What `indexedDbStore`, `sqliteStore` and `deviceStore` return. An app only passes it to `createClient`. */
export interface DeviceStore {
  readonly patience?: undefined
  readonly device: { readonly records: Records }
  readonly compare?: Comparer
  /** device/attachment.ts has its type. */
  attach(client: never): unknown
}
