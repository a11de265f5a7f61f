// What the network brings back for a query's request. These are only types.

import type { QueryKey } from "./delta.js"
import type { EndedFrame, Message, Schema } from "./protocol.js"
import type { State } from "./state.js"

/** A whole response to a `fetch` effect. */
export interface Page {
  handle: string
  offset: string
  schema: Schema
  messages: Message[]
  isUpToDate: boolean
  /** It takes the place of the messages in the answer to a comparison, which the core is never given. */
  comparison?: { table: string; more: boolean }
}

export type Refusal = Omit<EndedFrame, "type">

export type Reply =
  | { type: "page"; id: number; page: Page }
  /** What a request got in place of a page. The status is 503 if there was no response. */
  | ({ type: "refused" } & Refusal)

export interface Answer {
  event: Reply
  ticket?: string | null
  /** How many milliseconds to wait before asking again. */
  retryAfter?: number
}

/** Posts a body with the handle and the offset of the response before. */
export type Post<Result> = (body: string, after?: Page) => Promise<Result | undefined>

/** One attempt at a first sync. It gives a page or a refusal for the core, or nothing if the rows must be downloaded. */
export type Comparison = (post: Post<Answer>, ended: AbortSignal) => Promise<Reply | undefined>

/** It is what `compareRows` is. */
export type Comparer = (key: QueryKey, state: State) => Comparison | undefined
