export type Timer = ReturnType<typeof setTimeout>

/** In milliseconds. A timer that is set for longer fires at once. */
export const MAX_TIME = 2 ** 31 - 1

/**
 * How many milliseconds to wait after so many failures in a row.
 *
 * The first waits are anything up to 100, 200, 400 and 800 ms, which spreads out clients that failed together. After that
 * they stay spread, so a wait varies little: its mean sets the load on the nodes, and its maximum how late a client is.
 * It is about 1 s for the first quarter of a minute, and then about 1.6 s. Each of a query's `refusals` makes it
 * about 1.5 s longer instead, up to a minute.
 */
export function backOff(failures: number, refusals?: number): number {
  if (refusals) return Math.min(refusals, 30) * (1000 + Math.random() * 1000)
  if (failures < 4) return Math.random() * 100 * 2 ** failures
  return (failures < 18 ? 750 : 1350) + Math.random() * 500
}

/** While nothing succeeds, all of a client's queries together may retry so often, and then once in so many milliseconds. */
const FREE_RETRIES = 30
const RETRY_INTERVAL = 2000

/** Keeps the load of an outage from growing with the number of queries that wait for its end. */
export class RetryBudget {
  /** When the next retry is due, by the wall clock. */
  #dueAt = 0

  refill() {
    this.#dueAt = 0
  }

  async spend(signal: AbortSignal) {
    // It is further away than the interval only if the clock has been set back.
    while (Date.now() < this.#dueAt && this.#dueAt <= Date.now() + RETRY_INTERVAL && !signal.aborted)
      await sleep(Math.random() * 500, signal)
    const now = Date.now()
    if (!signal.aborted)
      this.#dueAt = Math.min(Math.max(this.#dueAt, now - FREE_RETRIES * RETRY_INTERVAL), now) + RETRY_INTERVAL
  }
}

/** Ends early if the signal is aborted. */
export function sleep(time: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const end = () => {
      clearTimeout(timer)
      signal.removeEventListener("abort", end)
      resolve()
    }
    const timer = time < Infinity || signal.aborted ? setTimeout(end, signal.aborted ? 0 : time) : undefined
    signal.addEventListener("abort", end)
  })
}
