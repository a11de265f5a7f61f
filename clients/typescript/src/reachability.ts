// Decides when the client may use the network, and when what it is waiting for has been lost.
//
// Silence may mean a slow link, which needs more time, or a dead one, which needs another attempt. So attempts are given ever
// longer, and a cheap request tells the two apart: if one such probe is lost and a later one is answered, the network has
// been away, and whatever was asked meanwhile is asked again.

import { sleep, type Timer } from "./timing.js"

/** In milliseconds. How long a request is silent before the first probe, and the time from each probe to the next. */
export const PROBE_INTERVAL = 2000
const PROBE_TIME = 5000

/** Something that waits for the network. */
export interface Watch {
  /** Bytes have come, and more should within so many milliseconds. */
  heard(quiet?: number): void
  end(): void
}

interface Waiter {
  restart(): void
  /** When its silence becomes suspicious, by the wall clock, which goes on while a device sleeps. */
  dueAt: number
  /** When it was first known to be waiting on a network that had lost a probe. */
  lostAt?: number
  timer?: Timer
}

export class Reachability {
  isPaused = false
  readonly #ask: (signal: AbortSignal) => Promise<unknown>
  readonly #waiters = new Set<Waiter>()
  /** Whether a probe has been lost, and nothing has come since. */
  #isDown = false
  #probing?: AbortController

  /** `ask` makes a probe. Any answer will do, even a gateway's refusal. */
  constructor(ask: (signal: AbortSignal) => Promise<unknown>) {
    this.#ask = ask
  }

  /** Calls `restart` if the attempt should be made again. That ends the watch. */
  watch(restart: () => void, quiet = PROBE_INTERVAL): Watch {
    const waiter: Waiter = { restart, dueAt: Infinity, lostAt: this.#isDown ? Date.now() : undefined }
    const expect = (time: number) => {
      clearTimeout(waiter.timer)
      waiter.dueAt = Date.now() + time
      if (time < Infinity && this.#waiters.has(waiter)) waiter.timer = setTimeout(() => this.#probe(waiter), time)
    }
    this.#waiters.add(waiter)
    expect(quiet)
    return {
      heard: (time = quiet) => {
        ;[waiter.lostAt, this.#isDown] = [undefined, false]
        expect(time)
      },
      end: () => this.#end(waiter),
    }
  }

  /** Sleeps until the time has passed or the network is back, and for as long as the client is paused. */
  async wait(time: number, signal: AbortSignal) {
    do {
      const woken = new AbortController()
      const wake = () => woken.abort()
      const watch = this.watch(wake, Infinity)
      signal.addEventListener("abort", wake)
      if (!signal.aborted) await sleep(this.isPaused ? Infinity : time, woken.signal)
      signal.removeEventListener("abort", wake)
      watch.end()
    } while (this.isPaused && !signal.aborted)
  }

  setPaused(isPaused: boolean) {
    if (isPaused === this.isPaused) return
    this.isPaused = isPaused
    this.#restart(() => true)
  }

  reconnect() {
    if (!this.isPaused) this.#restart(() => true)
  }

  /** Timers may have stood still, as while a page was hidden. */
  wake() {
    if ([...this.#waiters].some(isOverdue)) this.#restart(isOverdue)
  }

  close() {
    this.#probing?.abort()
  }

  #end(waiter: Waiter): boolean {
    clearTimeout(waiter.timer)
    return this.#waiters.delete(waiter)
  }

  #restart(isChosen: (waiter: Waiter) => boolean) {
    this.#isDown = false
    this.#probing?.abort()
    for (const waiter of [...this.#waiters]) if (isChosen(waiter) && this.#end(waiter)) waiter.restart()
  }

  async #probe(due: Waiter) {
    // A timer may fire a little before the wall clock agrees.
    due.dueAt = Math.min(due.dueAt, Date.now())
    if (this.#probing && !this.#probing.signal.aborted) return
    const probing = new AbortController()
    const { signal } = probing
    this.#probing = probing
    while (!this.isPaused && !signal.aborted && [...this.#waiters].some(isOverdue)) {
      const [request, sentAt] = [new AbortController(), Date.now()]
      void sleep(PROBE_TIME, signal).then(() => request.abort())
      this.#ask(request.signal).then(
        () => signal.aborted || this.#restart(({ lostAt = Infinity }) => lostAt <= sentAt),
        () => {},
      )
      await sleep(PROBE_INTERVAL, signal)
      if (signal.aborted) return
      this.#isDown = true
      for (const waiter of this.#waiters) if (isOverdue(waiter)) waiter.lostAt ??= Date.now()
    }
    probing.abort()
  }
}

const isOverdue = ({ dueAt }: Waiter) => dueAt <= Date.now()
