export type Timer = ReturnType<typeof setTimeout>

/** A random number of milliseconds, up to a limit that doubles with each failure, from 100 ms to 3.2 s. */
export const backOff = (failures: number): number => Math.random() * 100 * 2 ** Math.min(failures, 5)

/** Ends early if the signal is aborted. */
export function sleep(time: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const end = () => {
      clearTimeout(timer)
      signal.removeEventListener("abort", end)
      resolve()
    }
    const timer = setTimeout(end, signal.aborted ? 0 : time)
    signal.addEventListener("abort", end)
  })
}
