// What an effect hears, if it reads our collections. Other effects are not affected.
//
// Left alone, one that joins hears of the rows that a join adds and takes back within one commit, and of rows whose
// partners have yet to load. And a sign-out would end any effect for good.

import { type Collection, deepEquals } from "@tanstack/db"
import {
  type Change,
  type EffectSupervisor,
  type Gate,
  type Subscription,
  superviseEffects,
} from "./effect-internals.js"
import { isHeldBack } from "./internals.js"
import { awaitsAny, originsOf } from "./live-queries.js"

type Row = Change[0][1]

const isOurs = (source: Collection) => originsOf(source).length > 0

/** For each subscription, how many of its requests are unanswered, and the effect that it belongs to. */
const [unanswered, effects] = [new WeakMap<object, number>(), new WeakMap<object, Effect>()]

export const isForEffect = (subscription?: object): boolean => effects.has(subscription!)

/** It is called with each request that must wait for its rows. */
export function noteRequest(subscription: object, answered: Promise<void>): void {
  const add = (count: number) => unanswered.set(subscription, (unanswered.get(subscription) ?? 0) + count)
  const end = () => {
    add(-1)
    effects.get(subscription)?.wake()
  }
  add(1)
  answered.then(end, end)
}

class Effect implements EffectSupervisor, Gate {
  readonly #sources: Collection[] = []
  readonly #subscriptions: Subscription[] = []
  /** The query's result. Within a commit a key can have several values, each of which has been added so many times. */
  readonly #rows = new Map<unknown, { row: Row; count: number }[]>()
  readonly #heard = new Map<unknown, Row>()
  readonly #changed = new Set<unknown>()
  #isShown = false
  #isGated = false
  schedule = (): void => {}
  readonly wake = (): void => void (this.#isGated && this.isDue && this.schedule())

  constructor(private readonly insert: (gate: Gate) => void) {}

  subscribed(source: Collection, subscription: Subscription, schedule: () => void): void {
    this.#sources.push(source)
    this.#subscriptions.push(subscription)
    this.schedule = schedule
    effects.set(subscription, this)
    subscription.once("unsubscribed", source.on("status:change", this.wake))
    if (this.#isGated || this.#sources.length < 2 || !this.isOurs) return
    this.#isGated = true
    this.insert(this)
  }

  get isOurs(): boolean {
    return this.#sources.some(isOurs)
  }

  outlasts(source: Collection): boolean {
    return originsOf(source).some((origin) => origin.mayRecover())
  }

  take(changes: Change[]): void {
    for (const [[key, row], count] of changes) {
      const values = this.#rows.get(key) ?? []
      const same = values.find((it) => deepEquals(it.row[0], row[0]))
      if (same) same.count += count
      else values.push({ row, count })
      this.#rows.set(key, values)
      this.#changed.add(key)
    }
  }

  /** Its rows leave while a source is loading, since they may be revoked, and the others' would lack their partners. */
  get isDue(): boolean {
    if (this.#lacksRows) return this.#isShown
    return (!this.#isShown || this.#changed.size > 0) && !this.#isWaiting
  }

  release(): Change[] {
    const isShown = !this.#lacksRows
    const keys = isShown === this.#isShown ? this.#changed : new Set([...this.#heard.keys(), ...this.#rows.keys()])
    const changes: Change[] = []
    for (const key of keys) {
      const [before, after] = [this.#heard.get(key), isShown ? this.#settle(key) : undefined]
      if (before && after && deepEquals(before[0], after[0])) continue
      if (before) changes.push([[key, before], -1])
      if (after) changes.push([[key, after], 1])
      if (after) this.#heard.set(key, after)
      else this.#heard.delete(key)
    }
    this.#changed.clear()
    this.#isShown = isShown
    return changes
  }

  /** Returns the key's row, and forgets the values that have cancelled out. */
  #settle(key: unknown): Row | undefined {
    const values = this.#rows.get(key) ?? []
    const count = values.reduce((sum, it) => sum + it.count, 0)
    const row = count > 0 ? values.filter((it) => it.count > 0).at(-1)!.row : undefined
    if (row) this.#rows.set(key, [{ row, count }])
    else this.#rows.delete(key)
    return row
  }

  get #lacksRows(): boolean {
    return this.#sources.some((source) => isOurs(source) && !source.isReady())
  }

  /** Whether it has only a part of some commit. */
  get #isWaiting(): boolean {
    const isLoading = (it: Subscription) => isHeldBack(it) || (!this.#isShown && unanswered.get(it))
    return this.#subscriptions.some(isLoading) || awaitsAny(this.#sources, this)
  }
}

let isGoverning = false

/** It must be called before any effect is made of one of our collections. */
export function governEffects(): void {
  if (!isGoverning) superviseEffects((insert) => new Effect(insert))
  isGoverning = true
}
