import { setImmediate as nextTask } from "node:timers/promises"

/** Takes the place of the global timers, of `Date.now` and of `Math.random`, so that a run repeats exactly. */
export class Clock {
  now = 1_800_000_000_000
  readonly timers = new Map<number, { at: number; action: () => void }>()
  readonly restore: () => void

  constructor(random: (limit: number) => number) {
    const [globals, now, former] = [{ setTimeout, clearTimeout }, Date.now, Math.random]
    let lastId = 0
    Object.assign(globalThis, {
      setTimeout: (action: () => void, time = 0) => {
        this.timers.set(++lastId, { at: this.now + (time < 2 ** 31 ? time : 1), action })
        return lastId
      },
      clearTimeout: (id: number) => this.timers.delete(id),
    })
    Date.now = () => Math.floor(this.now)
    Math.random = () => random(1_000_000) / 1_000_000
    this.restore = () => {
      Object.assign(globalThis, globals)
      ;[Date.now, Math.random] = [now, former]
    }
  }

  async pass(time: number) {
    const end = this.now + time
    for (;;) {
      await nextTask()
      const [first] = [...this.timers].filter(([, { at }]) => at <= end).sort(([, a], [, b]) => a.at - b.at)
      if (!first) break
      this.now = Math.max(this.now, first[1].at)
      this.timers.delete(first[0])
      first[1].action()
    }
    this.now = end
  }
}
