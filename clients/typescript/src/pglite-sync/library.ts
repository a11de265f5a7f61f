// The parts of `pglite-sync` 0.6 that the guard uses. Any other option is passed on as it is.

import type { Transaction } from "@electric-sql/pglite"

export interface StreamOptions {
  params?: object
  headers?: object
  handle?: string
  offset?: string
  signal?: AbortSignal
  experimentalLiveSse?: boolean
  fetchClient?: typeof fetch
  onError?(error: Error): unknown
}

export interface TableOptions {
  shape: StreamOptions
  table: string
  schema?: string
  onMustRefetch?(transaction: Transaction): Promise<void>
}

export interface SyncOptions {
  key: string | null
  shapes: Record<string, TableOptions>
  onInitialSync?(): void
  onError?(error: Error): void
}

export type OneTableOptions = TableOptions & { shapeKey: string | null }

export interface Sync {
  unsubscribe(): void
  readonly isUpToDate: boolean
  readonly streams: Record<string, unknown>
}

export interface Library {
  initMetadataTables(): Promise<void>
  syncShapesToTables(options: SyncOptions): Promise<Sync>
}

/** A row of its table `subscriptions_metadata`. */
export interface SavedPlace {
  shape_metadata: Record<string, { offset: string }>
  /** The position up to which it has written every shape's changes. */
  last_lsn: string
}
