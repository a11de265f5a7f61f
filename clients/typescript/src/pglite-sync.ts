// Keeps Electric's `pglite-sync` from losing changes. docs/from-electric.md is the manual.

import type { PGliteInterface } from "@electric-sql/pglite"
import { quote } from "./pglite/mirror.js"
import type { Library, OneTableOptions, SyncOptions } from "./pglite-sync/library.js"
import { Subscription } from "./pglite-sync/subscription.js"

interface Extension {
  name: string
  setup(database: PGliteInterface): Promise<{ namespaceObj: object; close(): Promise<void> }>
}

/** Takes the place of `electricSync(options)`, and gives an extension with the same methods. */
export function guardSync<Options extends { metadataSchema?: string }, Guarded extends Extension>(
  electricSync: (options?: Options) => Guarded,
  options?: Options,
): Guarded {
  const extension = electricSync(options)
  const schema = quote(options?.metadataSchema ?? "electric")

  async function setup(database: PGliteInterface) {
    const { namespaceObj, close } = await extension.setup(database)
    const closing = new AbortController()
    const host = { database, library: namespaceObj as Library, schema, closed: closing.signal }

    async function syncShapesToTables(options: SyncOptions) {
      await host.library.initMetadataTables()
      const subscription = new Subscription(host, options)
      await subscription.start()
      return subscription
    }

    async function syncShapeToTable(options: OneTableOptions) {
      const subscription = await syncShapesToTables({ ...options, key: options.shapeKey, shapes: { shape: options } })
      return {
        unsubscribe: subscription.unsubscribe,
        get isUpToDate() {
          return subscription.isUpToDate
        },
        get stream() {
          return subscription.streams.shape
        },
      }
    }

    return {
      namespaceObj: { ...namespaceObj, syncShapesToTables, syncShapeToTable },
      close() {
        closing.abort()
        return close()
      },
    }
  }

  return { ...extension, setup }
}
