// Which first syncs are asked for on the channel, where they take one round trip.

import type { QueryKey } from "./delta.js"
import { isProxied, limitOf } from "./keys.js"

/** The node sends 64 KiB at most, which more rows than this would hardly fit. */
const MOST_ROWS = 200
/** A frame that is too long would end the whole channel. */
const LONGEST_KEY = 16_000

/** Queries that differ only by their values. */
export const kindOf = (key: QueryKey): string => key.replace(/&params%5B[^&]*/g, "")

export const suitsChannel = (key: QueryKey): boolean =>
  (limitOf(key) ?? 0) <= MOST_ROWS && !isProxied(key) && key.length <= LONGEST_KEY
