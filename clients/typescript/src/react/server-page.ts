// The rows with which a server has rendered the page. The browser hydrates with them, and one rule says for how long:
// a query that has shown the page's rows keeps them until its own are loaded, at the page's position or a later one.
//
// The queries that hydrate together give way together, so that they stay at one position. One that outlasts its patience
// is `loading`, and the others go on. So is one that hydrates later, unless their rows are still the page's.

import type { Query, Snapshot } from "../api.js"
import { LiveClient } from "../client.js"
import type { Delta, QueryKey, RowKey } from "../delta.js"
import { wholeOf } from "../device/leader.js"
import { hydrated } from "../hydration.js"
import { CONFIRMING_TIME } from "../ownership.js"
import { type Guesses, type LiveQuery, listen, type Overlay } from "../query.js"
import type { State } from "../state.js"
import { MAX_TIME, type Timer } from "../timing.js"
import { LOADING, type Opener } from "./opening.js"

export class ServerPage {
  readonly #state: Delta
  /** The snapshots never change, since a part of the page may hydrate long after the rest. */
  readonly #rendered = new Map<string, { query: Query; snapshot: Snapshot }>()
  /** The queries whose components show the page's rows, and those that have shown their own. */
  readonly #held = new Set<string>()
  readonly #released = new WeakSet<Query>()
  readonly #listeners = new Set<(nothing: undefined) => void>()
  /** Whether every query shows the page's state, and so is `loading` if the page lacks it. */
  #isWhole = false
  /** The rows may be another user's, or a restore has undone them. */
  #isVoid = false
  #hasBegun = false
  #isPatient = true
  /** Whether the client may yet go on from the page's state. */
  #mayResume = true
  #checking?: Promise<void>
  #frozen?: LiveClient
  #guesses?: Guesses
  /** What `user` said on the server, or else when the page was first looked at. */
  #account?: string
  /** They are there while any component is subscribed. */
  #removers: (() => void)[] = []
  /** It runs from when the client is known to have other claims than the page. */
  #deadline?: Timer
  /** It runs while the client is live and older. A dead link is noticed sooner, so a restore has undone the page. */
  #undone?: Timer
  /** It runs from when the client has reached the page, and only some queries keep it waiting. */
  #patience?: Timer

  constructor(
    private readonly client: LiveClient,
    initial: string,
    private readonly open: ReadonlyMap<string, { query: Query }>,
  ) {
    this.#state = hydrated(initial)
  }

  /** What a component hydrates with. */
  hydrate(key: string, open: Opener): Snapshot {
    this.#isWhole ||= !this.#hasBegun
    const own = this.open.get(key)?.query
    if (!own || !this.#released.has(own)) this.#held.add(key)
    return this.#render(key, open).snapshot
  }

  /** What a component must show, unless that is its own query's snapshot. */
  snapshot(key: string, open: Opener): Snapshot | undefined {
    const own = this.open.get(key)?.query
    if (this.#isVoid || this.#released.has(own!) || !(this.#isWhole || this.#held.has(key))) return this.#release(key)
    const isReady = own && this.#hasReached && !this.#isAwaited(own)
    if (own?.status === "error" || (isReady && !this.#isWhole)) return this.#release(key)
    this.#held.add(key)
    if (!this.#isPatient || this.#hasMovedOn) return LOADING
    const { query, snapshot } = this.#render(key, open)
    const { host, core } = this.#frozen!.parts()
    this.#guesses ??= this.client.parts().host.overlay?.over(core.state, host.results)
    if (this.#guesses?.isLoading) return LOADING
    if (!this.#guesses?.hasGuesses) return snapshot
    // A part that hydrates later must get the rows as the server had them.
    host.overlay = this.#guesses as Overlay
    try {
      return query.snapshot
    } finally {
      host.overlay = undefined
    }
  }

  /** The query has been closed, so its rows are not on the screen. */
  closed(key: string) {
    this.#held.delete(key)
  }

  /** The listener is called whenever `snapshot` might give something else. */
  subscribe(listener: () => void): () => void {
    if (!this.#hasBegun && this.#isWhole && !this.client.parts().options.store) this.#resume()
    this.#hasBegun = true
    if (this.#listeners.size === 0)
      this.#removers = [listen(this.client.parts().host.listeners, this.#check), this.client.onClose(this.#check)]
    const remove = listen(this.#listeners, listener)
    // By then all the components that hydrate together have opened their queries.
    this.#checking ??= Promise.resolve().then(() => {
      this.#checking = undefined
      this.#check()
    })
    return () => {
      remove()
      if (this.#listeners.size === 0) for (const remove of this.#removers.splice(0)) remove()
    }
  }

  #render(key: string, open: Opener) {
    this.#frozen ??= frozenAt(this.client, this.#state)
    if (!this.#rendered.has(key)) {
      const query = open(this.#frozen)
      this.#rendered.set(key, { query, snapshot: query.snapshot })
    }
    return this.#rendered.get(key)!
  }

  #release(key: string): undefined {
    const own = this.open.get(key)?.query
    if (own && !lacksRows(own)) this.#released.add(own)
    this.#held.delete(key)
  }

  /** The client goes on from the page's state, unless it has one of its own. Its store and other tabs get a copy. */
  #resume() {
    const { core, dispatch } = this.client.parts()
    this.#mayResume = false
    if (core.state.seq > 0 || !this.#mayBeOwn) return
    this.#frozen ??= frozenAt(this.client, this.#state)
    dispatch({ type: "follow" })
    dispatch({ type: "copy", changes: wholeOf(this.#frozen.parts().core.state), resume: this.#state.resume })
    dispatch({ type: "restore", saved: undefined })
  }

  /** Rows that are not on the screen, or that would be saved, need more than `#mayBeOwn`: this may be the next user's client. */
  get #isOwn(): boolean {
    const [{ token, ownership }, { resume }] = [this.client.parts(), this.#state]
    return Boolean(token.text) && token.claims === resume.claims && !ownership.disowns(resume)
  }

  get #mayBeOwn(): boolean {
    const [{ token, ownership, host }, { user, account }] = [this.client.parts(), this.#state.resume]
    ownership.identify()
    this.#account ??= account ?? ownership.account
    const isOtherAccount = ownership.account && this.#account !== ownership.account
    return (token.user ?? user) === user && !isOtherAccount && !host.hasRefreshed && this.client.status !== "closed"
  }

  /** Whether some component has rows of its own that the page's commit may not have had. */
  get #hasMovedOn(): boolean {
    if (this.#isWhole) return false
    const shown = new Set(Array.from(this.open.values(), ({ query }) => this.#released.has(query) && query.key))
    const { state } = this.client.parts().core
    return [...state.results.keys()].some((key) => shown.has(key.split("#")[0]!) && !isAsIn(this.#state, state, key))
  }

  get #hasReached(): boolean {
    const { status, position } = this.client
    return ["behind", "live"].includes(status) && position! >= BigInt(this.#state.resume.cursor ?? 0)
  }

  readonly #check = () => {
    const { client } = this
    const { core, token } = client.parts()
    if (this.#checking || this.#isVoid) return
    // A client with a store leads only once it has read that.
    if (this.#mayResume && core.isLeading && this.#isOwn) this.#resume()
    if (!this.#isWhole && this.#held.size === 0 && client.status !== "closed") return
    if (!this.#mayBeOwn) return this.#void()
    if (client.status === "live" && !this.#hasReached) this.#undone ??= setTimeout(this.#void, CONFIRMING_TIME)
    else this.#undone = void clearTimeout(this.#undone)
    const { claims = this.#state.resume.claims } = token
    if (claims !== this.#state.resume.claims) this.#deadline ??= setTimeout(this.#void, CONFIRMING_TIME)
    if (this.#hasReached) {
      const awaited = [...this.open]
        .filter(([key, { query }]) => this.#rendered.get(key)?.snapshot.status === "behind" && this.#isAwaited(query))
        .map(([, { query }]) => query as LiveQuery)
      const time = Math.min(...awaited.map(({ patience }) => patience))
      // Offline, nothing is gained by giving up the wait for the writers.
      const mayGiveUp = client.status === "live" || awaited.some(lacksRows)
      if (awaited.length === 0) [this.#isWhole, this.#patience] = [false, void clearTimeout(this.#patience)]
      else if (time <= MAX_TIME && mayGiveUp) this.#patience ??= setTimeout(this.#split, time)
    }
    this.#tell()
  }

  /** Whether a query has no rows of its own, or a write would hide them. */
  #isAwaited(query: Query): boolean {
    return lacksRows(query) || (this.#isPatient && this.client.parts().host.overlay?.mayHideRows === true)
  }

  readonly #split = () => {
    this.#isWhole = this.#isPatient = false
    this.#tell()
  }

  readonly #void = () => {
    for (const timer of [this.#deadline, this.#undone, this.#patience]) clearTimeout(timer)
    this.#isVoid = true
    this.#tell()
  }

  #tell() {
    for (const listener of [...this.#listeners]) listener(undefined)
  }
}

/** The rows of a `local` query may be older than the page's. */
const lacksRows = ({ status }: Query) => ["loading", "cached", "partial"].includes(status)

/** Whether a result has the rows that it has on the page. */
function isAsIn(page: Delta, { results, rows }: State, key: QueryKey): boolean {
  const [{ members, saved }, former] = [results.get(key)!, page.members.get(key)]
  const isSame = (row: RowKey) =>
    former?.has(row) &&
    saved.columns.every(({ name }) => page.rows.get(row)!.after![name] === rows.get(row)!.text[name])
  return page.queries.has(key) && members.size === (former?.size ?? 0) && [...members.keys()].every(isSame)
}

/** A client with the same parsers, which shows this state and fetches nothing. */
function frozenAt(client: LiveClient, state: Delta): LiveClient {
  const frozen = new LiveClient({ ...client.parts().options, store: undefined })
  const { core, dispatch } = frozen.parts()
  dispatch({ type: "follow" })
  core.state.restore(state)
  return frozen
}
