// What React Native adds to Hermes, with no more than its version 0.79 has, on a clock that a test moves. There is no
// `crypto`, `TextDecoder`, `URLSearchParams`, stream, IndexedDB or lock.

const nextTask: (action: () => void) => void = setImmediate
const timers = new Map<number, { at: number; action(): void }>()
let [now, lastId] = [1_800_000_000_000, 0]

/** It ignores the options of a listener. */
class Signal {
  aborted = false
  readonly listeners = new Set<() => void>()
  addEventListener = (_: string, listener: () => void) => this.listeners.add(listener)
  removeEventListener = (_: string, listener: () => void) => this.listeners.delete(listener)
}

const DIGITS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"

Object.assign(globalThis, {
  setTimeout: (action: () => void, time = 0) => timers.set(++lastId, { at: now + time, action }) && lastId,
  clearTimeout: (id: number) => timers.delete(id),
  queueMicrotask: (action: () => void) => Promise.resolve().then(action),
  AbortController: class {
    readonly signal = new Signal()
    abort() {
      if (this.signal.aborted) return
      this.signal.aborted = true
      for (const listener of [...this.signal.listeners]) listener()
    }
  },
  URL: class {
    constructor(readonly href: string) {}
  },
  atob(text: string) {
    const bits = Array.from(text, (it) => DIGITS.indexOf(it).toString(2).padStart(6, "0")).join("")
    return String.fromCharCode(...(bits.match(/.{8}/g) ?? []).map((byte) => Number.parseInt(byte, 2)))
  },
})
Date.now = () => now

// Later versions of Hermes have these two. npm has no later one that runs programs.
Object.defineProperty(Array.prototype, "at", {
  value(this: unknown[], index: number) {
    return this[index < 0 ? this.length + index : index]
  },
})
Object.assign(Promise, {
  allSettled: (all: unknown[]) => Promise.all(all.map((it) => Promise.resolve(it).catch(() => {}))),
})

export async function pass(time: number) {
  for (const end = now + time; ;) {
    // This version runs each step of a promise as a task.
    for (let steps = 0; steps < 100; steps++) await new Promise<void>(nextTask)
    const [first] = [...timers].filter(([, { at }]) => at <= end).sort(([, a], [, b]) => a.at - b.at)
    now = first?.[1].at ?? end
    if (!first) return
    timers.delete(first[0])
    first[1].action()
  }
}
