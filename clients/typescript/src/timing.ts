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
