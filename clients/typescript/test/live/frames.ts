/** Whether a WebSocket's message is a first sync, as a response to `offset=-1` is. */
export const isPage = (frame: unknown): boolean => String(frame).startsWith('{"type":"page"')
