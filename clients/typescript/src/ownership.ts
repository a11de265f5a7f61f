// Decides whose rows a client holds. The core, the stores, the tabs and React all go by it.
//
// Rows go at once if the token or the app's `user` names somebody else. They stay if only the token's other claims change,
// since most such changes alter no query. Only the engine knows which do, so the rows are then *in doubt*, and go unless it
// confirms them soon. Every state carries a label, so these rules also hold for rows that come from a store or a server.

import type { Delta, Label } from "./delta.js"
import type { ClientParts, Publication } from "./device/attachment.js"
import { claimsOf } from "./identity.js"
import { isPersonal } from "./keys.js"
import type { Timer } from "./timing.js"

/** In milliseconds. How long after a change of claims the rows go, unless the engine has confirmed them. */
export const CONFIRMING_TIME = 8000
/** How often a client that has rows asks the app who its user is. */
const WATCH_INTERVAL = 3000

export class Ownership {
  /** What the app's `user` last said, if it has one. */
  declare account?: string
  readonly #client: Omit<ClientParts, "ownership">
  /** Tells a device's store, which must hear of another user before the core does. */
  readonly #tell: (user?: string) => void
  #user?: string
  #claims?: number
  /** There is one while the rows are in doubt. A further change does not put it off. */
  #deadline?: Timer
  #watch?: Timer
  #isClosed = false

  constructor(client: Omit<ClientParts, "ownership">, tell: (user?: string) => void) {
    this.#client = client
    this.#tell = tell
  }

  get isInDoubt(): boolean {
    return this.#deadline !== undefined
  }

  /** It goes into every state that this client publishes while it leads. */
  get label(): Label {
    return { account: this.account, claims: this.isInDoubt ? 0 : this.#claims }
  }

  /** Looks whether the user has changed. `user` is whom a new token names, and the app may have had that for `age` ms. */
  identify(user?: string, age = 0) {
    if (this.#isClosed) return
    const { token, dispatch } = this.#client
    const former = this.account
    const account = this.#askApp()
    if (user === undefined && account === former) return
    const isNewUser = account !== former && former !== undefined
    if (isNewUser || (user ?? this.#user) !== (this.#user ?? user)) {
      this.#claims = undefined
      this.#endDoubt()
    }
    this.account = account
    this.#user = user ?? this.#user
    // A token that is not a JWT has no claims to compare, so `user` alone says whose it is.
    if (user && account && !claimsOf(token.text)) this.#claims = undefined
    else if (user !== undefined) this.#compare(this.#claims, token.claims, age)
    // A token that is on its way may be the former user's.
    else if (isNewUser) token.refresh().catch(() => {})
    this.#tell(user)
    dispatch({ type: "user", user: user && this.#user, isNewUser })
  }

  /** Whether saved rows are not known to be this client's. Another token that is no JWT may be another user's. */
  disowns({ account, claims }: Label): boolean {
    const { token } = this.#client
    this.identify()
    if (account && this.account) return account !== this.account
    return token.text !== undefined && claims !== undefined && claims !== token.claims
  }

  /** The core is about to go on from these rows, or else from any that it has copied. It drops another user's itself. */
  adopt(saved: Delta | undefined) {
    const { state } = this.#client.core
    const { user, claims } = (saved ?? state).resume
    if ((!saved && state.results.size === 0) || user !== (this.#user ?? user)) return
    this.#compare(claims, this.#claims ?? (claims || undefined))
  }

  /** The app says that its user may have changed. With no token and no `user`, only a cookie can tell. */
  refreshed() {
    const { token, core } = this.#client
    if (!token.text && !this.account && [...core.state.results.keys()].some(isPersonal)) this.#doubt(0)
  }

  published({ isCheckpoint }: Publication) {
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

  #compare(former: number | undefined, present: number | undefined, age = 0) {
    this.#claims = present
    if (former !== undefined && former !== present) this.#doubt(age)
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
      return "user null"
    }
  }
}
