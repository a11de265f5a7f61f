// Tells a write that keeps failing from one that has met a passing fault. Neither is ever given up.

import type { Entry } from "./saved.js"

/** In milliseconds. It is longer than a client takes to find that it is offline, which is no failure. */
const LASTING_TIME = 10_000

export class Failures {
  /** When each write's attempts began to fail, when the last one did, and why if that has lasted. */
  readonly #runs = new WeakMap<Entry, { since: number; until: number; lasting?: Error }>()

  lastingOf(entry: Entry): Error | undefined {
    return this.#runs.get(entry)?.lasting
  }

  add(entry: Entry, error: Error, triedAt: number) {
    const [former, now] = [this.#runs.get(entry), Date.now()]
    // A device may sleep between two attempts.
    const run = former && (former.lasting || triedAt - former.until < 2 * LASTING_TIME) ? former : undefined
    const isLasting = run && (run.lasting || Math.abs(now - run.since) >= LASTING_TIME)
    this.#runs.set(entry, { since: run?.since ?? triedAt, until: now, lasting: isLasting ? error : undefined })
  }

  end(entry: Entry) {
    this.#runs.delete(entry)
  }
}
