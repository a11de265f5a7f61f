// What the live queries of one collection ask for, and whether it has that.
//
// A live query publishes nothing more once one of its requests has been rejected, or while one is unanswered, so it would
// keep its rows for good. Only a live query that has no rows yet is therefore ever refused. Any other failure is the whole
// collection's, which then answers every request at once, and is not ready until it has the rows of them all.

import type { LoadSubsetOptions } from "@tanstack/db"
import type { Client, Narrowing, Query, Snapshot } from "../api.js"
import type { LiveClient } from "../client.js"
import type { Column } from "../delta.js"
import { parametersOf } from "../keys.js"
import type { ClientParts } from "../parts.js"
import { reader } from "../values.js"
import { isForEffect, noteRequest } from "./effects.js"
import type { Hold, Holds } from "./holds.js"
import { isForJoin } from "./internals.js"
import { Source } from "./source.js"
import { type Need, needOf } from "./sql.js"
import { type Filter, Supply, statusOf } from "./supply.js"
import { Field } from "./values.js"

interface Demand<T> {
  /** Its live query has asked this collection for nothing before. */
  readonly isFirst: boolean
  readonly isJoin: boolean
  /** There is none until the columns are known. It is an error if the request cannot be written in SQL. */
  plan?: { need: Need; supply: Supply<T> } | Error
  /** It settles the request's promise, until that has been done. */
  waiting?: { resolve(): void; reject(error: Error): void }
  hold?: Hold
  isUnloaded?: boolean
  /** Its live query has been told that the rows are there, although they are still `waiting`. */
  isOwed?: boolean
}

export interface Condition {
  readonly isLoading: boolean
  readonly error?: Error
}

export class Demands<T> {
  /** All of an eager collection's rows. On demand it has none, and tells only the status and the columns. */
  readonly #base: Source<T>
  /** It is called whenever anything may have changed, and must call `answer` once the rows have been copied. */
  onChange = (): unknown => this.answer()
  readonly #supplies = new Map<string, Supply<T>>()
  readonly #demands = new Map<LoadSubsetOptions, Demand<T>>()
  readonly #subscriptions = new WeakSet<object>()
  readonly #unserved = new WeakSet<Source<T>>()
  #fields?: readonly Field[]
  #revision = 0
  #isArranging = false
  #isDue = false

  constructor(
    private readonly client: Client,
    private readonly open: (narrowing?: Narrowing) => Query<T>,
    isOnDemand: boolean,
    private readonly holds?: Holds,
  ) {
    this.#base = new Source(open(isOnDemand ? { where: "false" } : undefined), this.#parts)
    this.#base.subscribe(() => {
      this.#fields = undefined
      this.#update()
    })
  }

  get snapshots(): Snapshot<T>[] {
    return this.#queries.filter(({ isReady }) => isReady).map(({ snapshot }) => snapshot)
  }

  /** Some item differs whenever `snapshots`, `condition` or the work of `answer` may. */
  get version(): unknown[] {
    return [this.#revision, ...this.#queries.map(({ snapshot }) => snapshot)]
  }

  get condition(): Condition {
    if (!this.#base.isReady) return { isLoading: true, error: this.#base.error }
    let isLoading = false
    for (const [, demand, outcome] of this.#outcomes()) {
      if (outcome instanceof Error && !isRefusable(demand, outcome)) return { isLoading: true, error: outcome }
      isLoading ||= !outcome && (!demand.waiting || demand.hold?.isOverdue === true)
    }
    return { isLoading }
  }

  /** Whether the engine has found fault with a narrowed query that it has never served. */
  isMistake(error: Error): boolean {
    return statusOf(error) === 400 && this.#queries.some((query) => query.error === error && this.#unserved.has(query))
  }

  load(request: LoadSubsetOptions): true | Promise<void> {
    if (request.limit === 0) return true
    const demand: Demand<T> = { isFirst: this.#meet(request), isJoin: isForJoin(request) }
    this.#demands.set(request, demand)
    const answered = new Promise<void>((resolve, reject) => {
      demand.waiting = { resolve, reject }
    })
    this.#update()
    if (!demand.waiting) return true
    // A list publishes nothing while it waits, and a guess must be shown offline too. The rows still come when they can.
    demand.isOwed = !demand.isFirst && !demand.isJoin && this.holds?.isGuessing
    if (demand.isOwed) return true
    if (request.subscription) noteRequest(request.subscription, answered)
    if (demand.isJoin) demand.hold = this.holds?.take(request.subscription!, this.#base.patience, demand.isFirst)
    if (demand.hold?.isStarved && demand.plan && "supply" in demand.plan) {
      demand.plan.supply.widen()
      this.#update()
    }
    return answered
  }

  /** The rows stay for a moment, since TanStack DB often asks for the same again at once. */
  unload(request: LoadSubsetOptions): void {
    const demand = this.#demands.get(request)
    if (!demand) return
    demand.isUnloaded = true
    demand.hold?.release()
    demand.waiting?.resolve()
    this.#updateSoon()
  }

  /** Settles the requests that can be. The collection must have the rows of `snapshots`, or none if it `isLoading`. */
  answer(): void {
    const { isLoading } = this.condition
    for (const [request, demand, outcome] of this.#outcomes()) {
      if (outcome instanceof Error && isRefusable(demand, outcome)) {
        demand.waiting!.reject(outcome)
        this.unload(request)
      } else if (isLoading ? mayAnswerEmpty(request) && (outcome === true || !demand.isFirst) : outcome === true) {
        demand.hold?.release()
        demand.waiting?.resolve()
        demand.waiting = undefined
      } else if (isLoading) demand.hold?.release()
    }
  }

  close(): void {
    for (const request of this.#demands.keys()) this.unload(request)
    this.#demands.clear()
    this.#base.close()
    for (const supply of this.#supplies.values()) supply.close()
  }

  get #parts(): ClientParts {
    return (this.client as LiveClient).parts()
  }

  get #queries(): Source<T>[] {
    return [this.#base, ...[...this.#supplies.values()].flatMap(({ queries }) => queries)]
  }

  /** Whether each request's rows are loaded, or else why they have been refused. */
  #outcomes(): [LoadSubsetOptions, Demand<T>, boolean | Error][] {
    const surveys = new Map(Array.from(this.#supplies.values(), (supply) => [supply, supply.survey()]))
    const isKnown = this.#base.isReady
    return Array.from(this.#demands, ([request, demand]) => {
      const { plan } = demand
      return [
        request,
        demand,
        isKnown && !!plan && (plan instanceof Error ? plan : surveys.get(plan.supply)!(plan.need)),
      ]
    })
  }

  /** Returns whether the request is the first of its subscription. */
  #meet({ subscription }: LoadSubsetOptions): boolean {
    if (!subscription) return true
    if (this.#subscriptions.has(subscription)) return false
    this.#subscriptions.add(subscription)
    subscription.once("unsubscribed", () => {
      for (const request of this.#demands.keys()) {
        if (request.subscription !== subscription) continue
        this.unload(request)
        this.#demands.delete(request)
      }
    })
    return true
  }

  #updateSoon(): void {
    if (this.#isDue) return
    this.#isDue = true
    queueMicrotask(() => {
      this.#isDue = false
      this.#update()
    })
  }

  #update(): void {
    // Opening or closing a query may call the listeners of the others.
    if (this.#isArranging) this.#updateSoon()
    else {
      this.#isArranging = true
      try {
        this.#arrange()
      } finally {
        this.#isArranging = false
      }
      this.#revision++
      this.onChange()
    }
  }

  #arrange(): void {
    const needs = new Map<Supply<T>, Need[]>()
    const outcomes = this.#outcomes()
    // A list lets go of its rows once it believes that it has others.
    const isOwing = outcomes.some(([, { isOwed, isUnloaded }, outcome]) => isOwed && !isUnloaded && !outcome)
    for (const [request, demand, outcome] of outcomes) {
      const isSpare = demand.isUnloaded && !(isOwing && outcome === true)
      // A request that has failed the collection counts until its live query ends, which would only make it again.
      if (isSpare && (!(outcome instanceof Error) || isRefusable(demand, outcome))) {
        this.#demands.delete(request)
        continue
      }
      if (this.#base.isReady) demand.plan ??= this.#plan(request, demand)
      else if (demand.plan instanceof Error) demand.plan = undefined
      if (!demand.plan || demand.plan instanceof Error) continue
      const { supply, need } = demand.plan
      if (!needs.get(supply)?.push(need)) needs.set(supply, [need])
    }
    for (const [name, supply] of this.#supplies) {
      if (!needs.has(supply)) {
        this.#supplies.delete(name)
        supply.close()
      } else if (this.client.status !== "closed") supply.arrange(needs.get(supply)!)
    }
  }

  #plan(request: LoadSubsetOptions, { isFirst, isJoin }: Demand<T>): Demand<T>["plan"] {
    const base = this.#base
    const { raw, parsers = {} } = this.#parts.options
    const parse = (column: Column, text: string) =>
      reader([column], raw ? undefined : parsers)({ [column.name]: text })[column.name]
    this.#fields ??= this.client
      .state()
      .queries.get(base.key)!
      .columns.map((column) => new Field(column, parse))
    try {
      const need = needOf(request, this.#fields, { isFirst, isJoin })
      const name = JSON.stringify(need.choice)
      const supply: Supply<T> =
        this.#supplies.get(name) ??
        new Supply(
          need.choice,
          (narrowing) => this.#follow(narrowing, supply),
          () => this.#held(),
        )
      this.#supplies.set(name, supply)
      return { need, supply }
    } catch (error) {
      return error as Error
    }
  }

  #held(): Filter[] {
    const { core } = this.#parts
    // Its key ends with its filter, after the shape and the `params` that all its queries share.
    const start = this.#base.key.replace(/where=false$/, "")
    return [...core.state.results.keys()].flatMap((key) => {
      if (!(key.startsWith(start) || key === start.slice(0, -1)) || core.status(key) !== "behind") return []
      const [where, ...values] = parametersOf(`?${key.slice(start.length)}`)
      const isFilter = (where?.[0] ?? "where") === "where" && values.every(([name]) => name.startsWith("params["))
      return isFilter ? { where: where?.[1], values: values.map(([, value]) => value) } : []
    })
  }

  #follow(narrowing: Narrowing, supply: Supply<T>): Source<T> {
    const query = new Source(this.open(narrowing), this.#parts)
    let wasReady = query.isReady
    if (!wasReady) this.#unserved.add(query)
    query.subscribe(() => {
      const hasOnlyOtherRows = wasReady && query.isReady
      wasReady = query.isReady
      if (wasReady) this.#unserved.delete(query)
      if (hasOnlyOtherRows && !supply.isShort) this.onChange()
      else this.#update()
    })
    return query
  }
}

/** A join has rows before it asks for their partners. A 401 is for the token, and the request must outlast that. */
const isRefusable = ({ isFirst, isJoin, waiting }: Demand<unknown>, error: Error): boolean =>
  isFirst && !isJoin && waiting !== undefined && statusOf(error) !== 401

/**
 * A list that took an empty collection for its page would later fill up with other screens' rows, if a join drops its own.
 * But an effect would hear of no row's exit while it waited.
 */
const mayAnswerEmpty = ({ limit, subscription }: LoadSubsetOptions): boolean => !limit || isForEffect(subscription)
