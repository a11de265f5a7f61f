// Asks the app who its user is, and carries out the verdicts of owner.ts. The core, the stores, the tabs, the cache, writes and
// React all go by it.

import type { Core, Event } from "./core.js"
import type { Delta, Label } from "./delta.js"
import { isPersonal } from "./keys.js"
import { disowns, judge, NOBODY, type Owner, type Verdict } from "./owner.js"
import type { Timer } from "./timing.js"
import type { Token } from "./token.js"

/** In milliseconds. How long after a change of claims the rows go, unless the engine has confirmed them. */
export const CONFIRMING_TIME = 8000
/** How often a client that has rows asks the app who its user is. */
const WATCH_INTERVAL = 3000
/** A token that comes later than this after the app's `user` has answered may be that of somebody who has signed in since. */
const PROMPT_TIME = 5000

/** What it needs of the client. */
interface Parts {
  readonly options: { user?: () => unknown; store?: object }
  readonly core: Core
  readonly host: { cache?: { isInUse: boolean } }
  readonly token: Token
  readonly network: { isFresh: boolean; isConfirmed: boolean; refreshTickets(): unknown }
  dispatch(event: Event): void
  report(error: unknown): void
}

export class Ownership {
  /** Each is called when the owner may have changed, once the core has heard. */
  readonly listeners = new Set<() => void>()
  readonly #client: Parts
  /** Tells a device's store, which must hear of another user before the core does. */
  readonly #tell: (verdict: Verdict) => void
  #owner: Owner = {}
  #isPersonal = false
  /** When the identity was taken, the token's `misses` at that time, and whether the page had had another. */
  #tenure?: { since: number; misses: number; isSwitch: boolean }
  readonly #privateName: string
  /** There is one while the rows are in doubt. A further change does not put it off. */
  #deadline?: Timer
  #watch?: Timer
  #isClosed = false

  constructor(client: Parts, tell: (verdict: Verdict) => void) {
    this.#client = client
    this.#tell = tell
    const { store } = client.options
    // Only a device's store has a use for an identity.
    this.#privateName = store && "attach" in store ? `${Math.random()}` : ""
  }

  get owner(): Owner {
    return this.#owner
  }

  /** What the app's `user` last said, if it has one. */
  get account(): string | undefined {
    return this.#owner.account
  }

  /** Whether nothing names the user, so that the rows are saved for no later visit. */
  get isNameless(): boolean {
    return this.#owner.identity === this.#privateName
  }

  get isInDoubt(): boolean {
    return this.#deadline !== undefined
  }

  /** It goes into every state that this client publishes while it leads. */
  get label(): Label {
    return { account: this.account, claims: this.isInDoubt ? 0 : this.#owner.claims }
  }

  /** Looks whether the user has changed. `user` is whom a new token names, and the app may have had that for `age` ms. */
  identify(user?: string, age = 0) {
    if (this.#isClosed) return
    const { token, dispatch } = this.#client
    const account = this.#askApp()
    if (user === undefined && account === this.account) return
    const verdict = this.#judge(account, user)
    if (verdict.rows === "withdrawn") this.#endDoubt()
    if (verdict.rows === "doubted") this.#doubt(age)
    // A token that is on its way, or has just come, may be the former user's.
    if (verdict.isNewAccount) token.refresh().catch(() => {})
    this.#tell(verdict)
    dispatch({ type: "user", user: user && this.#owner.user, isNewUser: verdict.isNewAccount })
    for (const listener of this.listeners) listener()
  }

  /** The store or another tab has rows that were fetched for this identity with this user's token. */
  witness(user: string) {
    this.#owner = { ...this.#owner, holder: this.#owner.holder ?? user }
  }

  /** The app has called `refresh`. It may have its next user's token only by now. */
  refreshing() {
    if (this.#tenure?.isSwitch) this.#beginTenure()
  }

  /** The app is about to open a query whose rows depend on the user, and has no `user`. */
  expectPersonalRows() {
    if (this.#isPersonal) return
    this.#isPersonal = true
    if (this.#owner.identity !== undefined) this.#tell(this.#judge(this.account))
  }

  disowns(label: Label): boolean {
    this.identify()
    return disowns(this.#owner, label, this.#client.token)
  }

  /** The core is about to go on from these rows, or else from any that it has copied. It drops another user's itself. */
  adopt(saved: Delta | undefined) {
    const { state } = this.#client.core
    const { user, claims } = (saved ?? state).resume
    if ((!saved && state.results.size === 0) || user !== (this.#owner.user ?? user)) return
    this.#owner = { ...this.#owner, claims: this.#owner.claims ?? (claims || undefined) }
    if (claims !== undefined && claims !== this.#owner.claims) this.#doubt(0)
  }

  /** The app says that its user may have changed. With no token and no `user`, only a cookie can tell. */
  refreshed() {
    const { token, core } = this.#client
    if (!token.text && !this.account && [...core.state.results.keys()].some(isPersonal)) this.#doubt(0)
  }

  published({ isCheckpoint }: { isCheckpoint: boolean }) {
    const { network, dispatch } = this.#client
    this.watch()
    if (!this.isInDoubt || !isCheckpoint || !network.isConfirmed) return
    this.#endDoubt()
    dispatch({ type: "user" })
  }

  close() {
    this.#isClosed = true
    clearTimeout(this.#deadline)
    clearTimeout(this.#watch)
  }

  #judge(account: string | undefined, user?: string): Verdict {
    const { token } = this.#client
    const tenure = this.#tenure
    const isLate = !!tenure && (token.misses > tenure.misses || Date.now() - tenure.since > PROMPT_TIME)
    const { namesSubject } = Object(this.#client.options.store)
    const sight = {
      namesSubject,
      account,
      user,
      token,
      isPersonal: this.#isPersonal,
      privateName: this.#privateName,
      isLate,
    }
    const verdict = judge(this.#owner, sight)
    this.#owner = verdict.owner
    if (verdict.identity === "user") this.#beginTenure()
    return verdict
  }

  #beginTenure() {
    this.#tenure = { since: Date.now(), misses: this.#client.token.misses, isSwitch: !!this.#tenure }
  }

  #doubt(age: number) {
    this.#deadline ??= setTimeout(() => {
      this.#endDoubt()
      this.#client.dispatch({ type: "unconfirmed" })
    }, CONFIRMING_TIME - age)
    const { network } = this.#client
    network.isFresh = network.isConfirmed = false
    void network.refreshTickets()
  }

  #endDoubt() {
    clearTimeout(this.#deadline)
    this.#deadline = undefined
  }

  /** Looks for another user from now on, for as long as any rows may be shown. */
  watch() {
    const { core, host } = this.#client
    if (this.#isClosed || (core.state.results.size === 0 && !host.cache?.isInUse)) return
    this.#watch ??= setTimeout(() => {
      this.#watch = undefined
      this.watch()
      this.identify()
      this.#client.token.checkUser(WATCH_INTERVAL)
    }, WATCH_INTERVAL)
  }

  /** If the app cannot say, nobody is signed in. */
  #askApp(): string | undefined {
    const { options, report } = this.#client
    try {
      const user: unknown = options.user?.() ?? null
      if (!(user instanceof Promise)) return options.user && `user ${JSON.stringify(user)}`
      // Every promise prints alike, so the client goes on under a name of its own.
      if (!this.account) report(new TypeError("`user` cannot be async"))
      return this.account ?? Math.random().toString(36)
    } catch (error) {
      report(error)
      return NOBODY
    }
  }
}
