// The collections of one client. All its queries change before any is heard from, so the first news copies them all.

import type { Client } from "../api.js"
import type { Copy } from "./copy.js"
import type { Demands } from "./demands.js"
import { Holds } from "./holds.js"
import { createBatcher, type Key } from "./internals.js"
import { runStalled } from "./live-queries.js"

type AnyCopy = Omit<Copy<object, Key>, "demands"> & {
  readonly demands: Pick<Demands<unknown>, "onChange" | "close">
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

  constructor(client: Client) {
    client.onClose(() => this.#update())
    client.onStatus(runStalled)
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
    this.#inTurn(stale, (copy) => copy.read())
    const copyRows = (copy: AnyCopy) => copy.copyRows((deletes) => this.holds.changing(deletes))
    this.#together([...this.#steps(stale, copyRows), ...this.#steps(stale, (copy) => copy.answer())])
    this.holds.published()
    this.#inTurn(stale, (copy) => copy.copyStatus())
  }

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
