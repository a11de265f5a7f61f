// Chooses which of a user's tabs leads: the one that holds a Web Lock. The browser passes the lock on when that tab
// closes or crashes, and a follower steals it when that tab freezes.
//
// No row depends on there being only one leader. Each is a whole client, and whatever it sends or saves is exact.

import type { QueryKey } from "../delta.js"
import type { Publication } from "../parts.js"
import { Follower } from "./follower.js"
import { Leader } from "./leader.js"
import { type Notice, PROTOCOL } from "./messages.js"
import type { Device, Session } from "./session.js"

/** In milliseconds. Each time that a live leader is deposed within this, the next is given twice as long to settle. */
const TURMOIL_TIME = 30_000

/** The tabs that use the store of this name. */
export function tabsOf(store: string): Device["tabs"] {
  // Every build must understand this lock, or it would erase the rows of another build's users.
  const presence = `sharedview ${JSON.stringify(store)} `
  return {
    name: store,
    join: (session) => new Tabs(session, presence + session.owner),
    listen: (take) =>
      Object.assign(new BroadcastChannel(`${presence}users`), { onmessage: ({ data }: MessageEvent) => take(data) }),
    async owners() {
      const { held = [] } = await navigator.locks.query()
      return held.flatMap(({ name }) => (name?.startsWith(presence) ? name.slice(presence.length) : []))
    },
  }
}

export class Tabs {
  readonly #session: Session
  readonly #name = `${PROTOCOL} ${crypto.randomUUID()}`
  /** The name of the leader's lock, and of the channel for notices. */
  readonly #group: string
  readonly #notices: BroadcastChannel
  readonly #reports: BroadcastChannel
  readonly #follower: Follower
  readonly #gone = new AbortController()
  /** The request for the leader's lock. Aborting it gives up the lock, or the place in its queue. */
  #claim = new AbortController()
  #hasLock = false
  /** There is one from when the tab that has the lock has read the store. */
  #leader?: Leader
  #depositions: number[] = []
  #hasLeft = false

  constructor(session: Session, presence: string) {
    const tab = this.#name
    this.#session = session
    this.#group = `${PROTOCOL} ${presence}`
    this.#follower = new Follower(session, tab, {
      send: (request) => this.#post(request),
      takeOver: () => this.#seekLead(true),
      leniency: () => 2 ** Math.max(this.#recentDepositions().length - 1, 0),
    })
    this.#notices = new BroadcastChannel(this.#group)
    this.#notices.onmessage = ({ data }) => this.#take(data)
    this.#reports = new BroadcastChannel(tab)
    this.#reports.onmessage = ({ data }) => this.#follower.take(data)
    const { signal } = this.#gone
    hold(presence, { mode: "shared" }, signal, () => {}).catch(() => {})
    // A leader takes a tab whose lock is free for gone.
    hold(tab, {}, signal, () => this.#hasLock || this.#hasLeft || this.#follower.start()).catch(() => {})
    this.#seekLead(false)
  }

  changed(opened?: QueryKey) {
    this.#follower.changed(opened)
  }

  published(publication: Publication) {
    this.#leader?.published(publication)
  }

  refreshed() {
    this.#post({ type: "refresh" })
  }

  saved(): Promise<void> {
    return this.#hasLock ? this.#session.flush() : this.#follower.saved()
  }

  /** Falls silent at once. The result frees the locks, which can wait for a last write to the store. */
  leave(hasSignedOut: boolean): () => void {
    if (hasSignedOut) this.#post({ type: "signed out" })
    this.#hasLeft = true
    this.#reports.close()
    this.#follower.stop(() => Promise.reject(new Error("the client was closed, or its user changed, before it saved")))
    this.#leader?.end()
    return () => {
      this.#notices.close()
      this.#claim.abort()
      this.#gone.abort()
    }
  }

  #take(notice: Notice) {
    // This holds after leaving too, or a last write could bring back what another tab has erased.
    if (notice.type === "signed out") this.#session.erase().catch(this.#session.client.report)
    if (this.#hasLeft) return
    if (notice.type === "request") {
      if (this.#leader) this.#leader.take(notice)
      else if (this.#hasLock) this.#post({ type: "loading" })
    } else if (notice.type === "loading") {
      this.#follower.heard()
    } else if (notice.type === "leading") {
      if (!this.#hasLock) this.#follower.greet(notice.tab)
    } else if (notice.type === "deposed") {
      this.#follower.forget(notice.tab)
      this.#depositions = [...this.#recentDepositions(), Date.now()]
    } else {
      // The client reports a token that fails.
      this.#session.client.refresh().catch(() => {})
    }
  }

  #seekLead(steal: boolean) {
    this.#claim.abort()
    this.#claim = new AbortController()
    const { signal } = this.#claim
    hold(this.#group, steal ? { steal } : { signal }, signal, () => this.#lead(signal)).catch((error) => {
      if (signal.aborted || this.#hasLeft) return
      // A page that may not store anything is refused locks too, and is then on its own.
      if (error?.name !== "AbortError") return this.#lead(signal)
      this.#leader?.end()
      ;[this.#leader, this.#hasLock] = [undefined, false]
      this.#post({ type: "deposed", tab: this.#name })
      this.#take({ type: "deposed", tab: this.#name })
      this.#seekLead(false)
      this.#follower.start()
      this.#session.follow()
    })
  }

  async #lead(claim: AbortSignal) {
    if (this.#hasLeft) return
    this.#hasLock = true
    const leading = this.#session.lead()
    this.#follower.stop(() => this.#session.flush())
    await leading
    if (claim.aborted || this.#hasLeft) return
    this.#leader = new Leader(this.#session, this.#name)
    this.#post({ type: "leading", tab: this.#name })
  }

  #recentDepositions(): number[] {
    return this.#depositions.filter((time) => Math.abs(Date.now() - time) < TURMOIL_TIME)
  }

  #post(notice: Notice) {
    if (!this.#hasLeft) this.#notices.postMessage(notice)
  }
}

/** Holds a lock from when it is granted until the signal is aborted. It rejects if the lock is stolen. */
async function hold(name: string, options: LockOptions, signal: AbortSignal, granted: () => unknown) {
  await navigator.locks.request(name, options, async () => {
    if (signal.aborted) return
    const aborted = new Promise((resolve) => signal.addEventListener("abort", resolve))
    granted()
    await aborted
  })
}
