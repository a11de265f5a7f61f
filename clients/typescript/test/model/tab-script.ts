// What each tab of the model runs: `indexedDbStore`, with other records.

import { keep } from "../../src/device/keeper.js"
import { tabsOf } from "../../src/device/tabs.js"
import type { Records } from "../../src/device.js"
import { type ClientOptions, createClient } from "../../src/index.js"

export { createCache } from "../../src/cache.js"
export { createWrites } from "../../src/writes.js"

export const start = (options: ClientOptions, records: Records) =>
  createClient({ store: keep({ ...records, channel: "app" }, {}, tabsOf("app")), ...options })
