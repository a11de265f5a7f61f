import WebSocket from "ws"

/** Whether a WebSocket's message is a first sync, as a response to `offset=-1` is. */
export const isPage = (frame: unknown): boolean => String(frame).startsWith('{"type":"page"')

/** A WebSocket that reports each first sync that it is sent. */
export const reportingPages = (report: () => void): (new (url: string) => WebSocket) =>
  class extends WebSocket {
    constructor(url: string) {
      super(url)
      this.on("message", (frame) => isPage(frame) && report())
    }
  }
