// Keeps a channel connected to some node. Any node will do, since the opening frames say all there is to know.

import { QueryError, type Transport } from "./api.js"
import type { Event } from "./core.js"
import { withParameters } from "./keys.js"
import type { Fetch } from "./pages.js"
import type { ClientFrame, NodeFrame, OpenFrame, PageFrame } from "./protocol.js"
import { PROBE_INTERVAL, type Reachability, type Watch } from "./reachability.js"
import { backOff, MAX_TIME, type Timer } from "./timing.js"
import { type Link, type LinkEvents, openPost, openWebSocket } from "./transports.js"

export interface ConnectionOptions {
  url: string
  fetch: Fetch
  WebSocket?: typeof WebSocket
  /** Without it, a WebSocket and a POST are tried in turn, and the POST is a poll if responses do not stream. */
  transport?: Transport
  reachability: Reachability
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
/** The pause between two polls, in which changes gather. */
const POLL_DELAY = 100
/** If a poll's first checkpoint comes this long before its end, responses stream. */
const STREAMING_LEAD = 1000
/**
 * After a poll that brought nothing, the next is no longer than a page of a first sync. The core then sees that a
 * transaction is being cut, although a runtime that cannot stream shows nothing of a response that does not end.
 */
const SHORT_POLL_BYTES = 1 << 20
/** The codes with which a node closes a channel for a frame that is malformed or too long, and what a POST gets instead. */
const REFUSALS: Record<number, number> = { 1002: 400, 1009: 413 }

export class Connection {
  readonly #options: ConnectionOptions
  readonly #events: ConnectionEvents
  #link?: Link
  /** While there is a link this is its deadline for the next frame, and otherwise the time of the next attempt. */
  #timer?: Timer
  #reopening?: Timer
  /** There is one from `start` until `stop`. */
  #watch?: Watch
  /** It changes whenever an attempt is given up. */
  #attempt = 0
  /** How long a link may be silent, by the heartbeat that a node has last promised. */
  #silence = 6000
  #isOpened = false
  /**
   * How many polls and open WebSockets in a row have fallen silent. Each may have been receiving one large frame, of
   * which it tells nothing until the end, so the next is given twice as long.
   */
  #silentSockets = 0
  #position?: string
  /** The attempts since the last checkpoint that have failed. */
  #failures = 0
  /** Those of them that ran out of time. A refusal is no sign of a slow network. */
  #timeouts = 0
  /** That of the link, or of the last attempt. */
  #transport?: Transport
  /** Whether the next attempt is a POST, although the runtime has a WebSocket. */
  #skipsSocket = false
  /** Whether a WebSocket has ever worked, so that a POST was only reached during an outage. */
  #hasSocketWorked = false
  /** A WebSocket is tried once after a poll has worked. If that fails, it is not tried again until a poll fails. */
  #socketTrial?: "begun" | "failed"
  #canStream = true
  /** Whether the last poll has left the client current, so that the next may wait for changes. */
  #mayWait = false
  /** Whether the link is such a poll. */
  #isWaiting = false
  #wasPollLost = false
  /** When the link had its first checkpoint or heartbeat, and whether the latest said that it is current. */
  #settledAt = 0
  #isCurrent = false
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
    this.#mayWait = false
    if (!this.#link || this.#link.send(frame)) return
    this.#isOutdated = true
    this.#reopenIfOutdated()
  }

  start() {
    if (!this.#watch) this.#openIn(0)
  }

  close() {
    this.#isClosed = true
    this.stop()
  }

  stop(isPlanned = false, isCut = false) {
    this.#attempt++
    this.#link?.close()
    this.#watch?.end()
    clearTimeout(this.#timer)
    clearTimeout(this.#reopening)
    this.#link = this.#watch = this.#timer = this.#reopening = undefined
    this.#isSettled = this.#isCatchingUp = this.#isOutdated = this.#isWaiting = this.#mayWait = this.canOpen = false
    this.#events.dispatch({ type: "disconnected", isPlanned, isCut })
  }

  /** Replaces the link, if there is one, without asking for new credentials. */
  reopen() {
    this.#mayWait = false
    if (this.#link) void this.#open(false)
  }

  /** Gives up on the link, and tries another after a while. */
  retry(isCut?: boolean, refusals?: number) {
    const isSocket = this.#transport === "websocket"
    this.#skipsSocket = this.#isSettled ? this.#transport === "poll" : isSocket
    this.#socketTrial = isSocket && this.#socketTrial ? "failed" : undefined
    if (this.#transport === "poll") this.#wasPollLost = !this.#isOpened
    this.stop(false, isCut)
    this.#openIn(backOff(this.#failures++, refusals))
  }

  /** The network has changed, or the client has been paused or resumed. */
  readonly #restart = () => {
    this.#failures = this.#timeouts = this.#silentSockets = 0
    this.#skipsSocket &&= !this.#canStream
    this.#socketTrial = undefined
    this.stop(!this.#options.reachability.isPaused)
    this.#openIn(0)
  }

  #openIn(time: number) {
    this.#watchFor(Infinity)
    if (!this.#options.reachability.isPaused) this.#schedule(time, () => this.#open())
  }

  #watchFor(quiet: number) {
    this.#watch?.end()
    if (!this.#isClosed) this.#watch = this.#options.reachability.watch(this.#restart, quiet)
  }

  async #open(needsCredentials = true) {
    const { url, fetch, WebSocket, transport: chosen } = this.#options
    const mayWait = this.#mayWait
    if (this.#link && this.#hasSocketWorked && this.#transport !== "poll") this.#skipsSocket = false
    if (this.#link) this.stop(true)
    const attempt = ++this.#attempt
    const transport = chosen ?? (WebSocket && !this.#skipsSocket ? "websocket" : this.#canStream ? "sse" : "poll")
    // Each transport has two attempts before it is given longer, since one may have met the same dead node.
    const time = CONNECT_TIME * 2 ** Math.min(this.#timeouts >> 2, 5)
    ;[this.#transport, this.#isOpened, this.#mayWait] = [transport, false, mayWait]
    this.#watchFor(Infinity)
    this.#expectFrameWithin(2 * time)
    const isCurrent = () => attempt === this.#attempt && !this.#isClosed
    try {
      await (needsCredentials && this.#events.prepare())
      if (!isCurrent()) return
      const first = this.#events.opening()
      if (first.length === 0) return this.stop()
      const events: LinkEvents = {
        frame: (frame) => isCurrent() && this.#receive(frame),
        progress: () => isCurrent() && this.#isOpened && this.#expectMore(),
        end: (refusal) => isCurrent() && this.#lose(refusal),
      }
      const isPoll = transport === "poll"
      this.#isWaiting = isPoll && this.#mayWait
      const poll = this.#isWaiting ? "news" : "now"
      const query = isPoll ? { poll, most_bytes: this.#wasPollLost ? SHORT_POLL_BYTES : undefined } : {}
      this.#link =
        transport === "websocket"
          ? openWebSocket(WebSocket!, url, first, events)
          : openPost(fetch, withParameters(url, query), first, events)
      this.#watchFor(this.#isWaiting ? this.#silence - MIN_LATENESS : PROBE_INTERVAL)
      this.#expectFrameWithin(isPoll ? Math.max(time, this.#patience) : time)
    } catch {
      if (isCurrent()) this.retry()
    }
  }

  #lose(refusal?: QueryError) {
    // A browser does not say why a WebSocket was refused.
    const error = refusal ?? (!this.#isOpened && new QueryError(`could not open ${this.#options.url}`, 503))
    // A gateway may take any POST for malformed. If the node does, the WebSocket that used to work will say so too.
    const isDoubtful = refusal?.status === 400 && this.#transport !== "websocket" && this.#hasSocketWorked
    this.retry(true)
    if (error && !isDoubtful) this.#events.dispatch({ type: "rejected", error })
  }

  /** A poll costs a node more than a stream, so the client tries for one whenever that may have become possible. */
  #pollAgain() {
    const mayWait = this.#isCurrent && !this.#isOutdated
    this.#canStream ||= Date.now() - this.#settledAt > STREAMING_LEAD && mayWait
    this.#skipsSocket = this.#socketTrial === "failed"
    this.#socketTrial ??= "begun"
    this.#wasPollLost = false
    if (this.#isCurrent) this.#silentSockets = 0
    this.stop(true, true)
    this.#mayWait = mayWait
    this.#openIn(POLL_DELAY)
  }

  #receive(frame: NodeFrame) {
    if (frame.type === "closed") {
      if (frame.code === 1000 && this.#transport === "poll" && this.#isSettled) return this.#pollAgain()
      const status = REFUSALS[frame.code]
      return this.#lose(status ? new QueryError(frame.reason, status) : undefined)
    }
    if (frame.type === "opened") {
      this.#isOpened = true
      this.canOpen = this.#transport === "websocket" && frame.opens === true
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
      // The client was current a moment ago, and the poll goes on until it knows better.
      if (this.#isCatchingUp && this.#isWaiting) frame.behind = false
    }
    if (frame.type === "checkpoint" || frame.type === "heartbeat") {
      if (!this.#isSettled) this.#settledAt = Date.now()
      this.#isSettled = true
      this.#isCurrent = frame.type === "checkpoint" && !frame.behind && !this.#isCatchingUp
    }
    if (this.#isSettled && this.#transport === "websocket")
      [this.#hasSocketWorked, this.#socketTrial] = [true, undefined]
    this.#expectMore()
    this.#reopenIfOutdated()
    this.#events.frame(frame)
  }

  get #patience(): number {
    return Math.min(this.#silence * (this.#transport === "sse" ? 1 : 2 ** this.#silentSockets), MAX_TIME)
  }

  #expectMore() {
    this.#expectFrameWithin(this.#patience)
    this.#watch?.heard(this.#silence)
  }

  /** A node whose machine has died closes nothing, so silence is the only sign. */
  #expectFrameWithin(time: number) {
    this.#schedule(time, () => {
      const transport = this.#link && this.#transport
      if (transport === "sse") this.#canStream = false
      else if (transport === "poll" || this.#isOpened) this.#silentSockets++
      this.#timeouts++
      this.retry(true)
    })
  }

  #schedule(time: number, action: () => void) {
    clearTimeout(this.#timer)
    if (!this.#isClosed) this.#timer = setTimeout(action, time)
  }

  /** Each link is left to make progress, or shapes that keep coming and going would starve the others. */
  #reopenIfOutdated() {
    if (this.#isOutdated && (this.#isSettled ? !this.#isCatchingUp : this.#isWaiting))
      this.#reopening ??= setTimeout(() => this.#open(), REOPEN_DELAY)
  }
}
