// A tab that was frozen, or a phone that has slept, still takes itself for live until it finds that its connection is gone.

import { sleep } from "../timing.js"

/** In milliseconds. A look that comes twice as late as this shows that the client has not been running. */
const INTERVAL = 2000
/** By then it has caught up, or has given up a silent connection. */
const WAKING_TIME = 8000

export class Wakefulness {
  #lookedAt = Date.now()
  #wokeAt = -Infinity

  constructor(closed: AbortSignal) {
    void this.#watch(closed)
  }

  get hasJustWoken(): boolean {
    this.#look()
    return Date.now() - this.#wokeAt < WAKING_TIME
  }

  async #watch(closed: AbortSignal) {
    for (; !closed.aborted; this.#look()) await sleep(INTERVAL, closed)
  }

  #look() {
    const now = Date.now()
    if (now < this.#lookedAt || now - this.#lookedAt > 2 * INTERVAL) this.#wokeAt = now
    this.#lookedAt = now
  }
}
