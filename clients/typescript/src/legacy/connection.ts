// Keeps a channel connected to some node. Any node will do, since the opening frames say all there is to know.

import type { ClientFrame, NodeFrame, OpenFrame } from "./frames.js"
import { openPost, openWebSocket } from "./transports.js"
import type { Link, LinkEvents } from "./transports.js"

export type Transport = "websocket" | "sse"

export interface ConnectionOptions {
  url: string
  fetch: typeof fetch
  WebSocket?: typeof WebSocket
  /** In the order in which they are tried. */
  transports: Transport[]
}

export interface ConnectionEvents {
  /** Returns the frames that open a link. Whatever an earlier link sent after its last checkpoint is void. */
  opening(): OpenFrame[]
  frame(frame: NodeFrame): void
  /** The channel itself got a 4xx, so trying again will not help. */
  refused(response: Response): void
}

/** All times are in milliseconds. The first two double while attempts fail. */
const RETRY_DELAY = 100
const CONNECT_TIME = 3000
const MAX_DOUBLINGS = 5
/** How late a heartbeat may be at the least. A late one costs only a resume, but many at once are a burden. */
const MIN_LATENESS = 1000
/** Over POST each change to the shapes takes a new request, so those that come together share one. */
const REOPEN_DELAY = 20
/** The codes with which a node closes a channel for what its frames say, and the statuses that a POST gets for that. */
const REFUSALS: Record<number, number> = { 1002: 400, 1009: 413 }

export class Connection {
  readonly #options: ConnectionOptions
  readonly #events: ConnectionEvents
  #link?: Link
  /** While there is a link this is its deadline for the next frame, and otherwise the time of the next attempt. */
  #timer?: ReturnType<typeof setTimeout>
  #reopening?: ReturnType<typeof setTimeout>
  /** How long the link may be silent. It is zero until the link has opened. */
  #silence = 0
  /**
   * How many WebSockets in a row have opened and then fallen silent. Each may have been receiving one large frame, of
   * which it tells nothing until the end, so the next is given twice as long.
   */
  #silentSockets = 0
  #isWebSocket = false
  #position?: string
  /** The attempts since the last checkpoint that have failed. */
  #failures = 0
  #transport = 0
  /** Whether the link has had a checkpoint or a heartbeat. */
  #isSettled = false
  /** Whether the link lacks a frame that it could not send. */
  #isOutdated = false

  constructor(options: ConnectionOptions, events: ConnectionEvents) {
    this.#options = options
    this.#events = events
  }

  /** Sends a frame, or else sees to it that a link is opened, whose first frames make up for it. */
  send(frame: ClientFrame) {
    if (!this.#link) return this.start()
    if (this.#link.send(frame)) return
    this.#isOutdated = true
    this.#reopenIfOutdated()
  }

  start() {
    this.#timer ??= setTimeout(() => this.#open(), 0)
  }

  stop() {
    const link = this.#link
    clearTimeout(this.#timer)
    clearTimeout(this.#reopening)
    this.#link = this.#timer = this.#reopening = undefined
    this.#isSettled = this.#isOutdated = false
    link?.close()
  }

  /** Gives up on the link, and tries another after a while. */
  retry() {
    const { transports } = this.#options
    this.#transport = this.#isSettled ? 0 : (this.#transport + 1) % transports.length
    this.stop()
    const delay = Math.random() * RETRY_DELAY * 2 ** Math.min(this.#failures++, MAX_DOUBLINGS)
    this.#timer = setTimeout(() => this.#open(), delay)
  }

  get isSettled() {
    return this.#isSettled
  }

  #open() {
    this.stop()
    const { url, fetch, WebSocket, transports } = this.#options
    const first = this.#events.opening()
    const events: LinkEvents = {
      frame: (frame) => link === this.#link && this.#receive(frame),
      progress: () => link === this.#link && this.#silence > 0 && this.#expectFrameWithin(this.#silence),
      end: (refusal) => {
        if (link !== this.#link) return
        this.retry()
        if (refusal && refusal.status < 500) this.#events.refused(refusal)
      },
    }
    const isWebSocket = transports[this.#transport] === "websocket"
    const link = isWebSocket ? openWebSocket(WebSocket!, url, first, events) : openPost(fetch, url, first, events)
    ;[this.#link, this.#isWebSocket, this.#silence] = [link, isWebSocket, 0]
    // Each transport has two attempts before it is given longer, since one may have met the same dead node.
    this.#expectFrameWithin(CONNECT_TIME * 2 ** Math.min(this.#failures >> 2, MAX_DOUBLINGS))
  }

  #receive(frame: NodeFrame) {
    if (frame.type === "closed") {
      const status = REFUSALS[frame.code]
      this.retry()
      return status && this.#events.refused(Response.json({ message: frame.reason }, { status }))
    }
    if (frame.type === "opened") this.#silence = frame.heartbeat + Math.max(frame.heartbeat / 2, MIN_LATENESS)
    if (frame.type === "checkpoint") {
      // A link's first checkpoint may only repeat the cursor, with the large frame still to come.
      if (frame.position !== this.#position || this.#isSettled) this.#silentSockets = 0
      ;[this.#failures, this.#position] = [0, frame.position]
    }
    if (frame.type === "checkpoint" || frame.type === "heartbeat") this.#isSettled = true
    this.#expectFrameWithin(this.#silence * (this.#isWebSocket ? 2 ** this.#silentSockets : 1))
    this.#reopenIfOutdated()
    this.#events.frame(frame)
  }

  /** A node whose machine has died closes nothing, so silence is the only sign. */
  #expectFrameWithin(time: number) {
    clearTimeout(this.#timer)
    this.#timer = setTimeout(() => {
      if (this.#isWebSocket && this.#silence > 0) this.#silentSockets++
      this.retry()
    }, time)
  }

  /** Each link is left to reach a checkpoint, or shapes that keep coming and going would starve the others. */
  #reopenIfOutdated() {
    if (this.#isOutdated && this.#isSettled) this.#reopening ??= setTimeout(() => this.#open(), REOPEN_DELAY)
  }
}
