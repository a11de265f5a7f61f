// When a live query that reads our collections, directly or through others, publishes and is ready.
//
// Left alone, it is ready for good once it has been, takes no changes while a source has failed, and publishes whatever
// the live queries that it reads are waiting for. So it could be ready with rows that Postgres never had, or keep revoked
// ones. If it threw, the others would miss that commit. Live queries that read none of our collections are not affected.

import type { Collection } from "@tanstack/db"
import type { Timer } from "../timing.js"
import type { Holds } from "./holds.js"
import { after } from "./holds.js"
import {
  type Builder,
  builderOf,
  commitNow,
  isFilteringByJoin,
  type Key,
  type Load,
  loadAgain,
  mendJoins,
  type Supervisor,
  sourcesOf,
  superviseLiveQueries,
  type Target,
  withoutPartners,
} from "./internals.js"
import { errorOf } from "./source.js"

/** What live queries must know of a collection that their rows come from. */
export interface Origin {
  readonly holds: Pick<Holds, "isGuessing" | "isLive">
  readonly patience: number
  /** Whether it has failed by a refusal that a sign-in or a deploy may end. */
  mayRecover(): boolean
}

interface Reader {
  schedule(): void
}

const origins = new WeakMap<object, readonly Origin[]>()
const publishers = new WeakMap<object, Publisher>()
/** Those that would give their wait up if their client went offline, or came back. */
const stalled = new Set<Publisher>()

/** Puts the live queries of a collection under these rules. */
export function adopt(collection: object, origin: Origin): void {
  origins.set(collection, [origin])
}

/** It is called when a client's status has changed. */
export const runStalled = (): void => scheduleAll(stalled)

function scheduleAll(waiting: Set<Reader>): void {
  for (const publisher of [...waiting]) if (waiting.delete(publisher)) publisher.schedule()
}

export function originsOf(collection: Collection): readonly Origin[] {
  const builder = builderOf(collection)
  return builder ? sourcesOf(builder).flatMap(originsOf) : (origins.get(collection) ?? [])
}

/** Returns whether a live query among the sources has yet to publish. The reader is then run again when that has. */
export const awaitsAny = (sources: readonly Collection[], reader: Reader): boolean =>
  sources.some((source) => publishers.get(source)?.delays(reader))

/** The collections that subqueries have put in these values. */
function childrenOf(values: readonly unknown[]): Collection[] {
  return values.flatMap((value) => {
    if (typeof value !== "object" || value === null) return []
    if ("_lifecycle" in value) return [value as Collection, ...childrenOf((value as Collection).toArray)]
    return Array.isArray(value) || Object.getPrototypeOf(value) === Object.prototype
      ? childrenOf(Object.values(value))
      : []
  })
}

/** A listener's error is only logged. It comes once the change has been made, whereas any other error comes `again`. */
function despiteListeners(change: () => void, again?: () => void): void {
  try {
    change()
  } catch (error) {
    again?.()
    console.error(error)
  }
}

class Publisher implements Supervisor {
  /** How many changes the live query had worked out when it last published. */
  #published = 0
  /** The loads that a list waits for. Each has the function that ends TanStack DB's own wait for it. */
  readonly #pages = new Map<Load, () => void>()
  /** Its present wait includes a change of its window. */
  #isTurning = false
  /** It has taken a guess during its present wait. */
  #hasGuess = false
  /** It has worked out rows for a window that has not loaded. */
  #isUnsure = false
  /** It publishes although it waits. */
  #isHurried = false
  #wasHeld = false
  /** Those that read it, and wait until it has published. */
  readonly #readers = new Set<Reader>()
  /** It runs from when its present wait first kept changes back. */
  #timer?: Timer
  #isLate = false
  /** It has given its present wait up, and is loading. */
  #isIncomplete = false
  #isRunning = false
  #isClosed = false
  /** It can take no more changes, and has no rows. */
  #hasFailed = false
  private readonly collection: Collection
  readonly #loadingChildren = new Set<Collection>()
  readonly #ends: (() => void)[]

  constructor(
    private readonly builder: Builder,
    private readonly target: Target<object, Key>,
  ) {
    this.collection = target.collection as unknown as Collection
    publishers.set(this.collection, this)
    if (this.#isOurs) mendJoins(builder)
    this.#ends = sourcesOf(builder).map((source) =>
      source.on("status:change", ({ status }) => {
        if (originsOf(source).length === 0) return
        if (status === "cleaned-up") return this.#fail(new Error("a collection that it reads has been cleaned up"))
        if (status === "loading") this.#leaveReady()
        // A live query that has failed and lost its rows does not run again, and its timer would keep Node.js alive.
        if (status === "error") this.#endTimer()
        else this.schedule()
      }),
    )
  }

  schedule(): void {
    if (!this.#isClosed && this.builder.currentSyncState?.subscribedToAllCollections) this.builder.scheduleGraphRun()
  }

  run(run: () => void): void {
    if (this.#isRunning || this.#hasFailed) return
    this.#isRunning = true
    try {
      run()
      const state = this.builder.currentSyncState
      if (!state || this.collection.status !== "error" || this.collection.size === 0 || !this.#isOurs) return
      // TanStack DB would let it keep revoked rows.
      while (state.graph.pendingWork()) state.graph.run()
      state.flushPendingChanges()
    } catch (error) {
      if (!this.#isOurs) throw error
      // TanStack DB would drop the runs of all the live queries that come after it.
      console.error(error)
      this.#fail(errorOf(error))
    } finally {
      this.#isRunning = false
    }
  }

  flush(publish: () => void): void {
    const { builder, collection } = this
    const origins = originsOf(collection)
    if (origins.length === 0) {
      this.#published = builder.currentSyncState!.messagesCount
      publish()
      return
    }
    const isWaiting = this.#isWaiting
    const isGuessing = origins.some(({ holds }) => holds.isGuessing)
    if (!isWaiting) this.#endTimer()
    this.#isTurning &&= isWaiting
    this.#hasGuess = isWaiting && (this.#hasGuess || isGuessing)
    this.#isUnsure = isWaiting && (this.#isUnsure || (this.#isTurning && !isGuessing && this.#hasChanges))

    // Revoked rows must go at once. A guess must be shown offline too, if need be among rows that are incomplete.
    const isDoubtful = this.#isJoining || this.#isUnsure
    const isOffline = origins.some(({ holds }) => !holds.isLive)
    const isImpatient = isOffline ? isDoubtful && this.#hasGuess : this.#isLate
    this.#isIncomplete = isWaiting && (this.#isIncomplete || isImpatient)
    const isLoading = this.#lacksRows || collection.status === "error" || this.#isIncomplete
    if (isLoading) this.#leaveReady()
    this.#isHurried = (collection.isReady() || collection.size > 0) && (isLoading || (this.#hasGuess && !isDoubtful))

    const isHeld = this.#isHeld
    this.#wasHeld = isHeld
    if (isHeld && (this.#hasGuess || this.#isLate)) stalled.add(this)
    if (isHeld && this.#hasChanges && collection.isReady()) this.#startTimer(origins)
    if (isHeld || this.#isClosed) return
    this.#published = builder.currentSyncState!.messagesCount
    if (this.#isHurried) {
      for (const endWait of this.#pages.values()) endWait()
      withoutPartners(builder, () => despiteListeners(publish, publish))
    } else despiteListeners(publish, publish)
    if (isLoading) this.#loadChildren()
    scheduleAll(this.#readers)
  }

  track(load: Load, mustWait: boolean | undefined, track: Builder["trackOrderedLoadPromise"]): void {
    const wait = (loaded: () => void, failed: () => void) => {
      this.#pages.set(load, loaded)
      this.#isTurning ||= this.builder.hasActiveWindowOperation()
      const settle = (tell: () => void) => () => {
        this.#pages.delete(load)
        tell()
        if (this.#pages.size === 0) this.schedule()
      }
      load.then(settle(loaded), settle(failed))
    }
    // biome-ignore lint/suspicious/noThenProperty: a promise could not end the wait at once.
    track(this.#isOurs ? { then: wait } : load, mustWait || this.#pages.size > 0)
  }

  becomeReady(markReady: () => void): void {
    if (this.#hasFailed) return
    if (!this.collection.isReady() && this.#isOurs) {
      const isBehind = this.#hasChanges || this.builder.currentSyncState?.graph.pendingWork()
      if (isBehind || this.#lacksRows || this.#isJoining || this.#pages.size > 0 || this.#isIncomplete) return
    }
    despiteListeners(markReady)
    for (const child of this.#loadingChildren) {
      if (!this.collection.isReady()) return
      this.#loadingChildren.delete(child)
      if (child.status === "loading") despiteListeners(() => child._lifecycle.markReady())
    }
  }

  close(): void {
    this.#isClosed = true
    this.#endTimer()
    stalled.delete(this)
    for (const end of this.#ends) end()
  }

  /** Its rows could no longer be withdrawn, so they go now. */
  #fail(error: Error): void {
    if (this.#hasFailed || this.#isClosed) return
    this.#hasFailed = true
    this.#endTimer()
    const { collection, target } = this
    const children = childrenOf(collection.toArray)
    if (collection.status !== "error") target.markError(error)
    target.begin()
    for (const key of [...collection.keys()]) target.write({ type: "delete", key })
    despiteListeners(() => commitNow(target, []))
    for (const child of children) {
      origins.set(child, originsOf(collection))
      child._lifecycle.cleanup()
    }
    scheduleAll(this.#readers)
  }

  /** The changes may be revocations. */
  #startTimer(origins: readonly Origin[]): void {
    this.#timer ??= after(Math.max(...origins.map(({ patience }) => patience)), () => {
      this.#isLate = true
      this.schedule()
    })
  }

  #endTimer(): void {
    clearTimeout(this.#timer)
    ;[this.#timer, this.#isLate] = [undefined, false]
  }

  #leaveReady(): void {
    if (!this.collection.isReady()) return
    loadAgain(this.collection)
    this.#loadChildren()
  }

  #loadChildren(): void {
    for (const child of childrenOf(this.collection.toArray)) {
      if (!child.isReady()) continue
      origins.set(child, originsOf(this.collection))
      this.#loadingChildren.add(child)
      loadAgain(child)
    }
  }

  get #isOurs(): boolean {
    return originsOf(this.collection).length > 0
  }

  get #hasChanges(): boolean {
    return this.builder.currentSyncState?.messagesCount !== this.#published
  }

  get #lacksRows(): boolean {
    return sourcesOf(this.builder).some((source) => !source.isReady() && originsOf(source).length > 0)
  }

  /** Returns whether it has yet to publish. The reader is then run again when it has. */
  delays(reader: Reader): boolean {
    // One whose wait has just ended may not have run yet.
    const isBehind = this.#isOurs && !this.#hasFailed && (this.#wasHeld || this.#isHeld)
    if (isBehind) this.#readers.add(reader)
    return isBehind
  }

  /** Whether it has only a part of some commit. */
  get #isJoining(): boolean {
    return this.builder.hasPendingSourceRecovery() || awaitsAny(sourcesOf(this.builder), this)
  }

  get #isWaiting(): boolean {
    return this.#pages.size > 0 || isFilteringByJoin(this.builder) || this.#isJoining
  }

  /** Whether its rows may be older than those of its sources. */
  get #isHeld(): boolean {
    return !this.#isHurried && this.#isWaiting
  }
}

let isGoverning = false

/** It must be called before any live query is made of one of our collections. */
export function governLiveQueries(): void {
  if (!isGoverning) superviseLiveQueries((builder, target) => new Publisher(builder, target))
  isGoverning = true
}
