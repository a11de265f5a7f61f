// What the engine sends and takes. docs/protocol.md describes the messages and the frames.

import type { Column, Relation, TextRow } from "./delta.js"

/** A control message has no `key`. The `value` of an update may have only the columns that changed. */
export interface Message {
  key?: string
  value?: TextRow
  /** What a message of an aggregate adds to its group's number of rows, and to each total that changes. */
  rows?: number
  add?: Record<string, Total>
  headers: {
    control?: string
    operation?: "insert" | "update" | "delete" | "add"
    relation?: [string, string]
    sort_key?: string | null
    /** The number of a related row's relation. */
    related?: number
    /** A first page has these in a control message, if the query includes any. */
    relations?: (Relation & { schema: Schema })[]
  }
}

export type Total = number | Sum | Extremes

/** The values are counted by their scale, or by their text if they are not finite. */
export interface Sum {
  sum: string
  counts: Record<string, number>
}

/** `count` is of all the values, but only those whose keys are before `end` are listed. */
export interface Extremes {
  count: number
  values: [sortKey: string, text: string, count: number][]
  end?: string
}

/** The `electric-schema` header. */
export type Schema = Record<
  string,
  { dims?: number; pk_index?: number } & Omit<Column, "name" | "isArray" | "keyIndex">
>

export interface ShapeEntry {
  id: number
  url?: string
  token?: string
  handle?: string
  offset?: string
}

export interface Cursor {
  cursor?: string
  cursor_handle?: string
  cursor_check?: number
}

export type OpenFrame = Cursor & {
  type: "open"
  client?: string
  token?: string
  shapes: ShapeEntry[]
  more?: boolean
  refetch_windows?: boolean
}

export type ClientFrame =
  | OpenFrame
  | ({ type: "add" } & ShapeEntry)
  | { type: "remove"; id: number }
  | { type: "token"; token: string; ids?: number[] }

export interface CheckpointFrame {
  type: "checkpoint"
  position: string
  check?: number
  behind?: boolean
  joined?: { id: number; handle: string }[]
}

export interface EndedFrame {
  type: "ended"
  id: number
  status: number
  headers: Record<string, string | undefined>
  body: unknown
}

export type NodeFrame =
  | { type: "opened"; heartbeat: number; opens?: boolean }
  | { type: "changes"; id: number; messages: Message[] }
  | CheckpointFrame
  | EndedFrame
  | { type: "heartbeat" }
  | { type: "closed"; code: number; reason: string }

/** The whole first sync of a shape that was added with the offset -1. */
export interface PageFrame {
  type: "page"
  id: number
  handle: string
  offset: string
  schema: Schema
  messages: Message[]
}

export const MAX_SHAPES = 1000

/** A transaction cannot be resumed halfway, and a first sync can. So a query refetches once one has been cut this often. */
export const MAX_CUTS = 3

/** A 4xx that may be a gateway's counts only after so many in a row, which take 9 s. */
export const MAX_DENIALS = 12

/** Whether the same request may succeed later, or on another node. */
export const isTransient = (status: number): boolean => status === 408 || status === 429 || status >= 500

export const refusesOffset = (status: number, body: unknown): boolean =>
  status === 400 && (body as { errors?: { offset?: unknown } } | undefined)?.errors?.offset !== undefined

/** The text of an error's body, which may be a proxy's. */
export function describe(status: number, body: unknown): string {
  const { message, errors } = (body ?? {}) as { message?: unknown; errors?: object }
  const text = typeof body === "string" ? body.slice(0, 200) : typeof message === "string" ? message : ""
  return `${status} ${text}${errors ? `: ${JSON.stringify(errors)}` : ""}`.trim()
}

/** A frame is well within the node's limit if its shapes have this many characters, which are all ASCII. */
const OPEN_LENGTH = 32_000

/** Lists the shapes in as many frames as it takes. A token that shapes share is sent once in each frame. */
export function openFrames(cursor: Cursor & Pick<OpenFrame, "client">, shapes: ShapeEntry[]): OpenFrame[] {
  const frames: OpenFrame[] = []
  let length = Infinity
  for (const { token, ...shape } of shapes) {
    const added = JSON.stringify(shape).length
    if (length + added + (token?.length ?? 0) > OPEN_LENGTH) {
      frames.push({ type: "open", ...cursor, token, shapes: [], more: true })
      length = token?.length ?? 0
    }
    const frame = frames.at(-1)!
    const own = token === frame.token ? undefined : (token ?? "")
    frame.shapes.push({ ...shape, token: own })
    if (cursor.cursor !== undefined && /[?&](limit|group_by|select)=/.test(shape.url ?? ""))
      frame.refetch_windows = true
    length += added + (own?.length ?? 0)
  }
  delete frames.at(-1)?.more
  return frames
}
