// The collections of one client. All its queries change before any is heard from, so the first news copies them all.
//
// A live query takes no changes while one of its sources has failed, and keeps its rows. So when rows are withdrawn, every
// collection is ready until the live queries have let go of them. That ends before anything is drawn.

import type { Client } from "../api.js"
import type { Copy } from "./copy.js"
import type { Demands } from "./demands.js"
import { Holds } from "./holds.js"
import { createBatcher, type Key, listsHavePublished } from "./internals.js"

type AnyCopy = Omit<Copy<object, Key>, "demands"> & {
  readonly demands: Pick<Demands<unknown>, "onChange" | "close" | "isOnDemand">
}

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
  #withdrawals = 0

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
    let hasDeleted = false
    const copyRows = (copy: AnyCopy) => {
      if (copy.copyRows()) hasDeleted = true
    }
    this.#together([...this.#steps(stale, copyRows), ...this.#steps(stale, (copy) => copy.answer())])
    this.holds.published(hasDeleted)
    if (isWithdrawal) this.#together(this.#steps(all, (copy) => copy.wake()))
    if (isWithdrawal && all.some(({ demands }) => demands.isOnDemand)) void this.#awaitLists()
    if (this.#withdrawals === 0) this.#together(this.#steps(all, (copy) => copy.copyStatus()))
  }

  async #awaitLists(): Promise<void> {
    this.#withdrawals++
    await listsHavePublished()
    this.#withdrawals--
    this.#update([...this.#copies])
  }

  #steps(copies: AnyCopy[], step: (copy: AnyCopy) => void): (() => unknown)[] {
    return copies.map((copy) => () => this.#copies.has(copy) && step(copy))
  }
}
