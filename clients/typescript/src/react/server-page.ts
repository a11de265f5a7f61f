// The rows with which a server has rendered the page. The browser hydrates with them, and keeps showing them until its own
// client can replace them all at once, so that the page is neither blank nor older for a moment.

import type { Client, Query, Snapshot } from "../api.js"
import { LiveClient } from "../client.js"
import type { Delta } from "../delta.js"
import { hydrated } from "../hydration.js"
import { CONFIRMING_TIME } from "../ownership.js"
import { listen } from "../query.js"
import type { Timer } from "../timing.js"

export class ServerPage {
  /** Whether components must show `rendered`. Once they have ceased to, they never do again. */
  isShown = false
  readonly #state: Delta
  /** It never changes, since a part of the page may hydrate long after the rest. */
  readonly #rendered = new Map<string, Snapshot>()
  readonly #listeners = new Set<(nothing: undefined) => void>()
  #frozen?: Client
  /** What `user` said on the server, or else when the page was first looked at. */
  #account?: string
  /** They are there from the first subscription. */
  #removers?: (() => void)[]
  /** It runs from when the client is known to have other claims than the page. */
  #deadline?: Timer
  /** It runs while the client is live and older. A dead link is noticed sooner, so a restore has undone the page. */
  #undone?: Timer

  constructor(
    private readonly client: LiveClient,
    initial: string,
    private readonly open: ReadonlyMap<string, { query: Query }>,
  ) {
    this.#state = hydrated(initial)
  }

  rendered(key: string, open: (client: Client) => Query): Snapshot {
    this.isShown ||= !this.#removers
    this.#frozen ??= frozenAt(this.client, this.#state)
    if (!this.#rendered.has(key)) this.#rendered.set(key, open(this.#frozen).snapshot)
    return this.#rendered.get(key)!
  }

  /** The listener is called when the page ceases to be shown. */
  subscribe(listener: () => void): () => void {
    if (!this.#removers) {
      const removers: (() => void)[] = []
      this.#removers = removers
      if (this.isShown) this.#resume()
      else void this.#resumeIfOwn()
      // By then all the components that hydrate together have opened their queries.
      queueMicrotask(() => {
        removers.push(listen(this.client.parts().host.listeners, this.#check), this.client.onClose(this.#check))
        this.#check()
      })
    }
    return listen(this.#listeners, listener)
  }

  /** The client goes on from the page's state, unless it has one of its own, or a store. */
  #resume() {
    const { options, core, dispatch } = this.client.parts()
    if (options.store || core.state.seq > 0 || !this.#mayBeOwn) return
    dispatch({ type: "follow" })
    dispatch({ type: "restore", saved: this.#state })
  }

  /** Nothing is hydrating, so the rows are not on the screen, and this may be the client of the next user. */
  async #resumeIfOwn() {
    const { token, ownership } = this.client.parts()
    // The client reports a token that fails.
    await token.update().catch(() => {})
    const { resume } = this.#state
    if (token.text && token.claims === resume.claims && !ownership.disowns(resume)) this.#resume()
  }

  get #mayBeOwn(): boolean {
    const [{ token, ownership, host }, { user, account }] = [this.client.parts(), this.#state.resume]
    ownership.identify()
    this.#account ??= account ?? ownership.account
    const isOtherAccount = ownership.account && this.#account !== ownership.account
    return (token.user ?? user) === user && !isOtherAccount && !host.hasRefreshed && this.client.status !== "closed"
  }

  readonly #check = () => {
    const { client } = this
    const isOlder =
      ["behind", "live"].includes(client.status) && client.position! < BigInt(this.#state.resume.cursor ?? 0)
    const isMissing = (key: string) =>
      this.#rendered.get(key)?.status === "behind" && this.open.get(key)!.query.status === "loading"
    const hasGuesses = client.parts().host.overlay?.pending.length
    if (!this.isShown || !this.#mayBeOwn || hasGuesses || !(isOlder || [...this.open.keys()].some(isMissing)))
      return this.#end()
    if (isOlder && client.status === "live") this.#undone ??= setTimeout(() => this.#end(), CONFIRMING_TIME)
    else this.#undone = void clearTimeout(this.#undone)
    const { claims = this.#state.resume.claims } = client.parts().token
    if (claims !== this.#state.resume.claims) this.#deadline ??= setTimeout(() => this.#end(), CONFIRMING_TIME)
  }

  #end() {
    clearTimeout(this.#deadline)
    clearTimeout(this.#undone)
    this.isShown = false
    for (const remove of this.#removers!.splice(0)) remove()
    for (const listener of [...this.#listeners]) listener(undefined)
  }
}

/** A client with the same parsers, which shows this state and fetches nothing. */
function frozenAt(client: LiveClient, state: Delta): Client {
  const frozen = new LiveClient({ ...client.parts().options, store: undefined })
  const { core, dispatch } = frozen.parts()
  dispatch({ type: "follow" })
  core.state.restore(state)
  return frozen
}
