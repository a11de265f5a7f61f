// Follows the rows that pending guesses use. Once one write has taken such a row out of the app's queries, the engine would
// say nothing more of it, and the next write's guess would lose the row, or keep it after it had been deleted.
//
// A pin is a hidden query by primary key. It is saved like any other, so it also carries the row over a reload.

import type { QueryKey, RowKey } from "../delta.js"
import { withParameters } from "../keys.js"
import type { ClientParts } from "../parts.js"
import type { LiveQuery } from "../query.js"
import { sleep } from "../timing.js"
import { print } from "../values.js"
import { type Definition, definitionOf, PIN } from "./definition.js"
import type { Draft } from "./draft.js"

/** These keep a backlog within a URL's length and a user's quota. The rows of the earliest writes come first. */
const [MAX_PINS, MAX_KEY_LENGTH] = [8, 1500]
/** In milliseconds. How long one pin may keep writes from being sent. */
const PATIENCE = 1000

interface Pin {
  readonly query: LiveQuery
  readonly scope: string
  readonly rows: ReadonlySet<RowKey>
  waited?: Promise<unknown>
}

/** The rows that one scope lacks a pin for, each with its primary key. */
type Lack = { definition: Definition; rows: Map<RowKey, readonly string[]> }

export class Pins {
  /** Whether two writes have been pending at once since the last `clear`. */
  isBurst = false
  readonly #pins = new Map<QueryKey, Pin>()

  constructor(private readonly parts: Pick<ClientParts, "core" | "host">) {}

  /** Pins every row that the draft's guesses use in a burst, and otherwise only those that no query holds. */
  update(draft: Draft) {
    const { state } = this.parts.core
    const results = Array.from(state.results.keys(), (key) => [key, definitionOf(key, state)] as const)
    // An earlier page or another tab has opened these. Offline, no new pin could take their place.
    for (const [key, { isPin, scope }] of results) {
      const rows = isPin && !this.#pins.has(key) ? [...state.results.get(key)!.members.keys()] : []
      if (rows.some((row) => draft.used.has(row))) this.#open(key, scope, rows)
    }
    this.#close(({ rows }) => ![...rows].some((row) => draft.used.has(row)))

    const sources = new Map(results.flatMap(([, it]) => (it.source && !it.isPin ? [[it.scope, it]] : [])))
    const lacks = new Map<string, Lack>()
    for (const [row, { name, values }] of draft.used) {
      const scopes = draft.scopesOf(row)
      if (!this.isBurst && scopes.size > 0) continue
      for (const [scope, definition] of sources) {
        if (scopes.size > 0 ? !scopes.has(scope) : definition.name !== name) continue
        if (this.#some((pin) => pin.scope === scope && pin.rows.has(row))) continue
        if (!lacks.has(scope)) lacks.set(scope, { definition, rows: new Map() })
        lacks.get(scope)!.rows.set(row, values)
      }
    }
    // The rows that come while a pin loads share the next.
    for (const [scope, lack] of lacks) {
      if (this.#pins.size < MAX_PINS && !this.#some((pin) => pin.scope === scope && this.#isLoading(pin)))
        this.#pin(lack)
    }
  }

  /** Resolves when no pin is worth waiting for. A write that was applied sooner could take a row out before it is held. */
  async loaded(signal: AbortSignal) {
    for (const pin of this.#pins.values()) {
      if (!this.#isLoading(pin)) continue
      pin.waited ??= Promise.race([pin.query.ready.catch(() => {}), sleep(PATIENCE, signal)])
      await pin.waited
    }
  }

  clear() {
    this.isBurst = false
    this.#close(() => true)
  }

  #pin({ definition: { source, scope, primaryKey }, rows }: Lack) {
    const [taken, lists] = [[] as RowKey[], primaryKey.map(() => new Set<string>())]
    let length = 0
    for (const [row, values] of rows) {
      if (length > MAX_KEY_LENGTH) break
      length += encodeURIComponent(print(values)).length
      taken.push(row)
      for (const [at, list] of lists.entries()) list.add(values[at]!)
    }
    const where = primaryKey.map((name, at) => `"${name.replaceAll('"', '""')}" = ANY($${at + 1})`).join(" AND ")
    const params = lists.map((list, at) => [`params[${at + 1}]`, print([...list])])
    this.#open(withParameters(source!, { where: PIN + where, ...Object.fromEntries(params) }), scope, taken)
  }

  /** It has no patience, since the app's queries must never wait for its refetch. */
  #open(key: QueryKey, scope: string, rows: RowKey[]) {
    const known = this.#pins.get(key)
    const query = known?.query ?? this.parts.host.open(key, true, 0)
    this.#pins.set(key, { query, scope, rows: new Set([...(known?.rows ?? []), ...rows]) })
  }

  #close(isDone: (pin: Pin) => boolean) {
    for (const [key, pin] of this.#pins) if (isDone(pin) && this.#pins.delete(key)) pin.query.end(0)
  }

  #some(test: (pin: Pin) => boolean): boolean {
    return [...this.#pins.values()].some(test)
  }

  #isLoading({ query }: Pin): boolean {
    return this.parts.core.status(query.key) === "loading"
  }
}
