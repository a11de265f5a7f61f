// How a component opens its query, and what it shows until then.

import type { Client, Query, Snapshot } from "../api.js"

export type Opener = (client: Client) => Query

export const LOADING: Snapshot<never> = Object.freeze({
  status: "loading",
  rows: Object.freeze([]),
  keys: Object.freeze([]),
})
