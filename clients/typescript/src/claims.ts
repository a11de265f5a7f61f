// A client keeps its rows when only its token's claims change, since most such changes alter no query. Only the engine
// knows which do, so the rows must go unless it confirms them soon. It does not acknowledge a `token` frame, and so only a
// checkpoint on a link that opened with the new claims confirms them.

import type { ClientParts, Publication } from "./device/attachment.js"
import type { Timer } from "./timing.js"

/** In milliseconds. How long new claims must last before a link is opened for them. Some tokens differ every time. */
const SETTLING_TIME = 5000
/** How long the engine then has to confirm the rows. */
const CONFIRMING_TIME = 3000

export class NewClaims {
  readonly #link: number
  #timer: Timer
  #isConfirmed = false
  #isSettled = false
  #isOver = false

  constructor(
    private readonly client: Pick<ClientParts, "core" | "links">,
    private readonly decide: (mayRowsStay: boolean) => void,
  ) {
    this.#link = client.links.opened + 1
    this.#timer = setTimeout(() => this.#settle(), SETTLING_TIME)
  }

  published({ isCheckpoint }: Publication) {
    if (!isCheckpoint || this.client.links.confirmed < this.#link) return
    this.#isConfirmed = true
    if (this.#isSettled) this.#end(true)
  }

  cancel() {
    this.#isOver = true
    clearTimeout(this.#timer)
  }

  #settle() {
    if (this.#isConfirmed) return this.#end(true)
    this.#isSettled = true
    this.#timer = setTimeout(() => this.#end(false), CONFIRMING_TIME)
    this.client.links.reopen()
    if (this.client.core.state.results.size === 0) this.#end(true)
  }

  #end(mayRowsStay: boolean) {
    if (this.#isOver) return
    this.cancel()
    this.decide(mayRowsStay)
  }
}
