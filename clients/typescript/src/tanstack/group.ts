// The collections of one client. All its queries change before any is heard from, so the first news copies them all.
//
// A live query takes no changes while one of its sources has failed, and keeps its rows. So when rows are withdrawn, every
// collection is ready while the live queries let go of them. That never lasts until a promise settles, or React renders.

import type { Client } from "../api.js"
import type { Copy } from "./copy.js"
import type { Demands } from "./demands.js"
import { Holds } from "./holds.js"
import { createBatcher, type Key, listsHavePublished } from "./internals.js"

type AnyCopy = Omit<Copy<object, Key>, "demands"> & {
  readonly demands: Pick<Demands<unknown>, "onChange" | "close" | "isOnDemand" | "requests">
}

/** No frame is drawn between the rounds, so a live query that never stops asking must not keep them going. */
const MAX_ROUNDS = 20

const groups = new WeakMap<Client, Group>()

export function groupOf(client: Client): Group {
  if (!groups.has(client)) groups.set(client, new Group(client))
  return groups.get(client)!
}

class Group {
  readonly holds: Holds
  readonly #copies = new Set<AnyCopy>()
  readonly #together = createBatcher()
  #isUpdating = false
  #mustWake = false

  constructor(client: Client) {
    client.onClose(() => this.#update())
    this.holds = new Holds(client, () => queueMicrotask(() => this.#update([...this.#copies])))
  }

  /** Returns the function that ends it. */
  add(copy: AnyCopy): () => void {
    this.#copies.add(copy)
    // A live query that asks for rows while it takes a change must get at once those that are there.
    copy.demands.onChange = () => (this.#isUpdating ? copy.answer() : this.#update())
    this.#update()
    return () => {
      this.#copies.delete(copy)
      copy.demands.close()
    }
  }

  #stale(): AnyCopy[] {
    return [...this.#copies].filter((copy) => copy.isStale)
  }

  #update(first = this.#stale()): void {
    if (this.#isUpdating) return
    this.#isUpdating = true
    try {
      for (let stale = first; stale.length > 0; stale = this.#stale()) this.#copy(stale)
    } finally {
      this.#isUpdating = false
    }
  }

  #copy(stale: AnyCopy[]): void {
    const all = [...this.#copies]
    const isWithdrawal = stale.some((copy) => copy.isWithdrawn)
    const copyRows = (copy: AnyCopy) => copy.copyRows((deletes) => this.holds.changing(deletes))
    this.#together([...this.#steps(stale, copyRows), ...this.#steps(stale, (copy) => copy.answer())])
    this.holds.published()
    if (isWithdrawal || this.#mustWake) this.#inTurn(all, (copy) => copy.wake())
    this.#mustWake = false
    // Failures come first, or a live query could be ready between one source's recovery and another's failure.
    all.sort((a, b) => Number(a.isWhole) - Number(b.isWhole))
    this.#inTurn(all, (copy) => copy.copyStatus())
    if (isWithdrawal && all.some(({ demands }) => demands.isOnDemand)) void this.#emptyLists()
  }

  /** A list that has lost its rows asks for others a few times, and publishes only once it asks no more. */
  async #emptyLists(): Promise<void> {
    const requests = () => [...this.#copies].reduce((sum, { demands }) => sum + demands.requests, 0)
    for (let round = 0; round < MAX_ROUNDS; round++) {
      const before = requests()
      const ends = [...this.#copies].filter(({ demands }) => demands.isOnDemand).map((copy) => copy.takeRequests())
      await listsHavePublished()
      for (const end of ends) end()
      this.#mustWake = true
      this.#update([...this.#copies])
      if (requests() === before) return
    }
  }

  /** In a batch, a live query would say that it is ready before it has run, and before it has asked for its partners. */
  #inTurn(copies: AnyCopy[], change: (copy: AnyCopy) => void): void {
    for (const step of this.#steps(copies, change)) {
      try {
        step()
      } catch (error) {
        console.error(error)
      }
    }
  }

  #steps(copies: AnyCopy[], step: (copy: AnyCopy) => void): (() => unknown)[] {
    return copies.map((copy) => () => this.#copies.has(copy) && step(copy))
  }
}
