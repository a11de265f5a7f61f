// Keeps a channel connected to some node. Any node will do, since the opening frames say all there is to know.

import { QueryError, type Transport } from "./api.js"
import type { Event } from "./core.js"
import type { Fetch } from "./pages.js"
import type { ClientFrame, NodeFrame, OpenFrame, PageFrame } from "./protocol.js"
import { backOff, type Timer } from "./timing.js"
import { type Link, type LinkEvents, openPost, openWebSocket } from "./transports.js"

export interface ConnectionOptions {
  url: string
  fetch: Fetch
  WebSocket?: typeof WebSocket
  /** In the order in which they are tried. */
  transports: Transport[]
}

export interface ConnectionEvents {
  /** Gets the credentials for a link. */
  prepare(): Promise<void>
  /** The frames that open a link. There are none if there is nothing to follow. */
  opening(): OpenFrame[]
  frame(frame: NodeFrame | PageFrame): void
  /** After `disconnected`, no more frames of the link will come. */
  dispatch(event: Extract<Event, { type: "disconnected" | "rejected" }>): void
}

/** All times are in milliseconds. This one doubles while attempts run out of it. */
const CONNECT_TIME = 3000
/** How late a heartbeat may be at the least. A late one costs only a resume, but many at once are a burden. */
const MIN_LATENESS = 1000
/** Over POST each change to the shapes takes a new request, so those that come together share one. */
const REOPEN_DELAY = 20
/** The codes with which a node closes a channel for a frame that is malformed or too long, and what a POST gets instead. */
const REFUSALS: Record<number, number> = { 1002: 400, 1009: 413 }

export class Connection {
  readonly #options: ConnectionOptions
  readonly #events: ConnectionEvents
  #link?: Link
  /** While there is a link this is its deadline for the next frame, and otherwise the time of the next attempt. */
  #timer?: Timer
  #reopening?: Timer
  /** It changes whenever an attempt is given up. */
  #attempt = 0
  /** How long the link may be silent. It is zero until the link has opened. */
  #silence = 0
  /**
   * How many WebSockets in a row have opened and then fallen silent. Each may have been receiving one large frame, of
   * which it tells nothing until the end, so the next is given twice as long.
   */
  #silentSockets = 0
  #position?: string
  /** The attempts since the last checkpoint that have failed. */
  #failures = 0
  /** Those of them that ran out of time. A refusal is no sign of a slow network. */
  #timeouts = 0
  #transport = 0
  /** Whether the first transport has ever worked, so that the second was only reached during an outage. */
  #hasFirstWorked = false
  /** Whether the link has had a checkpoint or a heartbeat. */
  #isSettled = false
  /** Whether its only checkpoint has repeated the cursor, with changes still to come. */
  #isCatchingUp?: boolean
  /** Whether the link lacks a frame that it could not send. */
  #isOutdated = false
  #isClosed = false
  /** Whether the link takes shapes that have no rows yet. */
  canOpen = false

  constructor(options: ConnectionOptions, events: ConnectionEvents) {
    this.#options = options
    this.#events = events
  }

  /** If there is no link, the next one's opening frames make up for this one. */
  send(frame: ClientFrame) {
    if (!this.#link || this.#link.send(frame)) return
    this.#isOutdated = true
    this.#reopenIfOutdated()
  }

  start() {
    if (!this.#timer) this.#schedule(0, () => this.#open())
  }

  close() {
    this.#isClosed = true
    this.stop()
  }

  stop(isPlanned = false) {
    this.#attempt++
    this.#link?.close()
    clearTimeout(this.#timer)
    clearTimeout(this.#reopening)
    this.#link = this.#timer = this.#reopening = undefined
    this.#isSettled = this.#isCatchingUp = this.#isOutdated = this.canOpen = false
    this.#events.dispatch({ type: "disconnected", isPlanned })
  }

  /** Replaces the link, if there is one, without asking for new credentials. */
  reopen() {
    if (this.#link) void this.#open(false)
  }

  /** Gives up on the link, and tries another after a while. */
  retry() {
    this.#transport = this.#isSettled ? 0 : (this.#transport + 1) % this.#options.transports.length
    this.stop()
    this.#schedule(backOff(this.#failures++), () => this.#open())
  }

  get #isWebSocket() {
    return this.#options.transports[this.#transport] === "websocket"
  }

  async #open(needsCredentials = true) {
    if (this.#link && this.#hasFirstWorked) this.#transport = 0
    if (this.#link) this.stop(true)
    const attempt = ++this.#attempt
    // Each transport has two attempts before it is given longer, since one may have met the same dead node.
    const time = CONNECT_TIME * 2 ** Math.min(this.#timeouts >> 2, 5)
    this.#silence = 0
    this.#expectFrameWithin(2 * time)
    const isCurrent = () => attempt === this.#attempt && !this.#isClosed
    try {
      await (needsCredentials && this.#events.prepare())
      if (!isCurrent()) return
      const first = this.#events.opening()
      if (first.length === 0) return this.stop()
      const events: LinkEvents = {
        frame: (frame) => isCurrent() && this.#receive(frame),
        progress: () => isCurrent() && this.#silence > 0 && this.#expectFrameWithin(this.#silence),
        end: (refusal) => isCurrent() && this.#lose(refusal),
      }
      const { url, fetch, WebSocket } = this.#options
      this.#link = this.#isWebSocket
        ? openWebSocket(WebSocket!, url, first, events)
        : openPost(fetch, url, first, events)
      this.#expectFrameWithin(time)
    } catch {
      if (isCurrent()) this.retry()
    }
  }

  #lose(refusal?: QueryError) {
    // A browser does not say why a WebSocket was refused.
    const error = refusal ?? (this.#silence === 0 && new QueryError(`could not open ${this.#options.url}`, 503))
    // A gateway may take any POST for malformed. If the node does, the WebSocket that used to work will say so too.
    const isDoubtful = refusal?.status === 400 && this.#transport && this.#hasFirstWorked
    this.retry()
    if (error && !isDoubtful) this.#events.dispatch({ type: "rejected", error })
  }

  #receive(frame: NodeFrame) {
    if (frame.type === "closed") {
      const status = REFUSALS[frame.code]
      return this.#lose(status ? new QueryError(frame.reason, status) : undefined)
    }
    if (frame.type === "opened") {
      this.canOpen = this.#isWebSocket && frame.opens === true
      this.#silence = frame.heartbeat + Math.max(frame.heartbeat / 2, MIN_LATENESS)
    }
    if (frame.type === "checkpoint") {
      // A link's first checkpoint may only repeat the cursor, with the large frame still to come.
      const isRepeat = frame.position === this.#position && !this.#isSettled
      if (!isRepeat) this.#silentSockets = 0
      this.#isCatchingUp = isRepeat && frame.behind
      this.#failures = 0
      this.#timeouts = 0
      this.#position = frame.position
    }
    if (frame.type === "checkpoint" || frame.type === "heartbeat") this.#isSettled = true
    this.#hasFirstWorked ||= this.#isSettled && this.#transport === 0
    this.#expectFrameWithin(this.#silence * (this.#isWebSocket ? 2 ** this.#silentSockets : 1))
    this.#reopenIfOutdated()
    this.#events.frame(frame)
  }

  /** A node whose machine has died closes nothing, so silence is the only sign. */
  #expectFrameWithin(time: number) {
    this.#schedule(time, () => {
      if (this.#isWebSocket && this.#silence > 0) this.#silentSockets++
      this.#timeouts++
      this.retry()
    })
  }

  #schedule(time: number, action: () => void) {
    clearTimeout(this.#timer)
    if (!this.#isClosed) this.#timer = setTimeout(action, time)
  }

  /** Each link is left to make progress, or shapes that keep coming and going would starve the others. */
  #reopenIfOutdated() {
    if (this.#isOutdated && this.#isSettled && !this.#isCatchingUp)
      this.#reopening ??= setTimeout(() => this.#open(), REOPEN_DELAY)
  }
}
