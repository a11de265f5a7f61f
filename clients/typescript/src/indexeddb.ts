// Saves a client's state in a browser, whose tabs then share one connection. docs/offline.md is the manual.

import { indexedDbRecords } from "./device/indexeddb.js"
import { keep } from "./device/keeper.js"
import { tabsOf } from "./device/tabs.js"
import type { DeviceStore, DeviceStoreOptions } from "./device.js"

export interface IndexedDbStoreOptions extends DeviceStoreOptions {
  /** Clients whose stores have different names share nothing. It is `default`. */
  name?: string
}

export function indexedDbStore(options: IndexedDbStoreOptions = {}): DeviceStore {
  if (typeof options !== "object") throw new TypeError("indexedDbStore takes options, such as { name }")
  const { name = "default" } = options
  // Only pages from HTTPS or localhost have locks. Node has them too, but a server's clients are not one person's tabs.
  const hasTabs = "indexedDB" in globalThis && globalThis.navigator?.locks !== undefined
  return keep(indexedDbRecords(`sharedview ${name}`), options, hasTabs ? tabsOf(name) : undefined)
}
