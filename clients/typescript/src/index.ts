// docs/client.md is the manual. To read the code, start at core.ts.
//
//   core.ts, state.ts                  the rules, and the published state, with no I/O
//   client.ts, query.ts, results.ts    what the app holds
//   network.ts, token.ts, pages.ts     requests and their credentials
//   owner.ts, ownership.ts             whose rows and writes they are
//   connection.ts, transports.ts       the channel
//   reachability.ts                    pauses, and a network that has been away
//   delta.ts, store.ts, saver.ts       what a store is given, and when

import type { Client, ClientOptions } from "./api.js"
import { LiveClient } from "./client.js"

export * from "./api.js"
export * from "./delta.js"
export { dehydrate } from "./hydration.js"
export type { Checked, KeyOf, OptionsOf, ParamsOf, ResultOf, RowOf, ShapeName, Shapes } from "./shapes.js"
export type { Store } from "./store.js"

/** Makes a client. It connects when it has a query, and disconnects when it has none. */
export function createClient(options: ClientOptions): Client {
  return new LiveClient(options)
}
