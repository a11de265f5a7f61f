// Saves a client's state on any device that can keep texts in transactions. docs/offline.md is the manual.
//
//   device/keeper.ts, session.ts             whose rows they are, and whether this client leads
//   device/format.ts, writer.ts              what is written, and when
//   device/tabs.ts, leader.ts, follower.ts   sharing between tabs

import type { DeviceStore } from "./device/attachment.js"
import { type DeviceStoreOptions, keep } from "./device/keeper.js"
import type { Records } from "./device/records.js"

export type { DeviceStore, DeviceStoreOptions, Records }

export function deviceStore(records: Records, options: DeviceStoreOptions = {}): DeviceStore {
  return keep(records, options)
}
