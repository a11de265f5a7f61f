// The frames of the protocol, which docs/channels.md describes.

/** One of Electric's messages. It is passed on as it is. */
export type Message = { headers: { control?: string; [name: string]: unknown } }

export interface ShapeEntry {
  id: number
  url?: string
  token?: string
  handle: string
  offset?: string
  expired_handle?: string
  /** The client shows each checkpoint's position through the handle's lift. */
  lifts?: true
}

/** The position of a checkpoint, and the handle of one of its members, which names the history that it is in. */
export type Cursor = { cursor?: string; cursor_handle?: string; cursor_check?: number }

export type OpenFrame = Cursor & { type: "open"; token?: string; shapes: ShapeEntry[]; more?: boolean }

export type ClientFrame =
  | OpenFrame
  | ({ type: "add" } & ShapeEntry)
  | { type: "remove"; id: number }
  | { type: "token"; token: string; ids: number[] }

export type EndedFrame = { type: "ended"; id: number; status: number; headers: Record<string, string>; body: unknown }

export type NodeFrame =
  | { type: "opened"; heartbeat: number }
  | { type: "changes"; id: number; messages: Message[] }
  | { type: "checkpoint"; position: string; check?: number; joined?: { id: number; handle: string }[] }
  | EndedFrame
  | { type: "heartbeat" }
  | { type: "closed"; code: number; reason: string }

/** A frame is well within the node's limit if its shapes have this many characters, which are all ASCII. */
const OPEN_LENGTH = 32_000

/** Lists the shapes in as many frames as it takes. A token that shapes share is sent once in each frame. */
export function openFrames(cursor: Cursor, shapes: ShapeEntry[]): OpenFrame[] {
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
    length += added + (own?.length ?? 0)
  }
  delete frames.at(-1)?.more
  return frames
}
