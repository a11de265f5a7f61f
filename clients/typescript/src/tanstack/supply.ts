// The queries that answer all the requests with one filter and order. Those differ only by their limits, or by their keys.

import type { Narrowing, QueryError } from "../api.js"
import { encode } from "../keys.js"
import { print, reader } from "../values.js"
import type { Page } from "./pages.js"
import type { Source } from "./source.js"
import type { Need } from "./sql.js"

/** A part with neither a limit nor keys has every row that passes the filter. */
interface Part<T> {
  readonly query: Source<T>
  readonly limit?: number
  readonly keys?: readonly string[]
}

export type Filter = Pick<Need["choice"], "where" | "values">

const readList = reader([{ name: "list", type: "text", isArray: true }], {})

/** How many characters of a URL the keys of one query may take. Many proxies refuse a URL of over 8 KB. */
const MAX_KEY_TEXT = 6000
/** A client can have 1,000 queries. Rather than take more than this many, a supply loads the rows of every key. */
const MAX_PARTS = 200

export const statusOf = (error: Error): number | undefined => (error as QueryError).status

export class Supply<T> {
  /** The newest comes first. */
  #parts: Part<T>[] = []
  #isWide = false
  #pages: Page[] = []

  constructor(
    private readonly choice: Need["choice"],
    private readonly open: (narrowing: Narrowing) => Source<T>,
    /** The filters of the shape's queries whose rows the client has while it is not live, as after a reload. */
    private readonly held: () => Filter[],
  ) {}

  get queries(): Source<T>[] {
    return this.#parts.map(({ query }) => query)
  }

  /** Whether its largest window has loaded, and lacks rows that are needed. */
  get isShort(): boolean {
    const [largest] = this.#parts
    return !!largest?.limit && largest.query.isReady && !this.#pages.every(pagesIn(largest))
  }

  /** From the next `arrange` on, it loads every row that passes the filter. */
  widen(): void {
    this.#isWide = true
  }

  /** Opens the queries that these needs lack, and closes those that they can do without. */
  arrange(needs: readonly Need[]): void {
    const whole = this.#parts.find(isWhole)
    if (whole?.query.isReady) this.#keepOnly([this.#smallestWindow()])
    else if (this.choice.column) this.#pack(new Set(needs.flatMap(({ keys }) => keys!)))
    else if (this.choice.orderBy) this.#grow(needs.map(({ page }) => page!))
    else this.widen()
    if (this.#isWide && !whole) this.#add({})
  }

  /** Returns a function that says whether a need's rows are loaded now, or else why they have been refused. */
  survey(): (need: Need) => boolean | Error {
    const loaded = this.#parts.filter(({ query }) => query.isReady)
    const [isCovered, hasPage] = [
      coverageOf(loaded),
      loaded.some(isWhole) ? () => true : loaded[0] && pagesIn(loaded[0]),
    ]
    const isLoaded = (need: Need) => {
      const { page } = need
      if (!isCovered(need)) return false
      if (page) page.wasLoaded ||= hasPage!(page)
      return page?.wasLoaded ?? true
    }
    const refused = this.queries.find(({ error }) => error)
    if (!refused || (this.#hasOutgrown() && !this.#parts.some(isWhole))) return isLoaded
    const mayLoad = coverageOf(this.#parts.filter(({ query }) => !query.error))
    const isComing = this.queries.some(({ isReady, error }) => !isReady && !error)
    return (need) => isLoaded(need) || (isComing && mayLoad(need) ? false : refused.error!)
  }

  close(): void {
    for (const { query } of this.#parts.splice(0)) query.close()
  }

  /** A larger window downloads only its new rows. One that is larger than the engine allows gives way to all the rows. */
  #grow(pages: Page[]): void {
    this.#pages = pages
    const windows = this.#parts.filter((part) => part.limit)
    const [largest, loaded] = [windows[0], windows.find(({ query }) => query.isReady)]
    if (this.#hasOutgrown()) this.widen()
    this.#keepOnly([largest, loaded, this.#smallestWindow()])
    const limit = Math.max(...pages.map(({ limit }) => limit))
    if (limit > (largest?.limit ?? 0)) this.#add({ limit })
    // The client may have the rows of a new window already.
    while (this.isShort) this.#add({ limit: 2 * this.#parts[0]!.limit! })
  }

  #hasOutgrown(): boolean {
    const [largest, ...others] = this.#parts.filter(({ limit }) => limit).map(({ query }) => query)
    return !!largest?.error && statusOf(largest.error) === 400 && others.some(({ isReady }) => isReady)
  }

  /** It is what the app asks for after a reload, so it stays open for the store. */
  #smallestWindow(): Part<T> | undefined {
    return this.#parts.filter(({ limit }) => limit).at(-1)
  }

  #pack(wanted: ReadonlySet<string>): void {
    const missing = new Set(wanted)
    const packs = this.#parts.filter(({ keys }) => keys)
    // A key belongs to the newest part that has loaded it, so no row leaves while its next part is on the way.
    const loaded = packs.filter(
      ({ query, keys }) => query.isReady && keys!.filter((key) => missing.delete(key)).length > 0,
    )
    const coming = packs.filter(({ keys }) => keys!.filter((key) => missing.delete(key)).length > 0)
    this.#keepOnly([...loaded, ...coming])
    if (missing.size > 0) this.#adopt(missing)
    if (missing.size === 0) return
    // New keys take over the parts that are no larger than they are, so a key is downloaded only a few times.
    const taken = new Set(coming.flatMap(({ keys }) => keys!))
    const rests = loaded.map(({ keys }) => keys!.filter((key) => wanted.has(key) && !taken.has(key)))
    const lists = listsOf(missing)
    const last = lists.at(-1)!
    for (const rest of rests.sort((a, b) => a.length - b.length)) {
      if (rest.length > last.length || listsOf([...last, ...rest]).length > 1) break
      last.push(...rest)
    }
    if (this.#parts.length + lists.length > MAX_PARTS) this.widen()
    else for (const keys of lists) this.#add({ keys })
  }

  /** The store has the parts that were made as the keys came and went. Their keys are no longer `missing`. */
  #adopt(missing: Set<string>): void {
    const isSame = (a: Filter, b: Filter) => a.where === b.where && print(a.values) === print(b.values)
    const held = this.held()
    for (const filter of held) {
      if (filter.where !== this.#filterOf([]).where) continue
      const keys = readList({ list: filter.values.at(-1) as string }).list as string[]
      const own = this.#filterOf(keys)
      if (!isSame(filter, { ...own, values: own.values.map(print) })) continue
      if (keys.filter((key) => missing.delete(key)).length > 0) this.#add({ keys })
    }
    if (missing.size === 0 || !held.some((filter) => isSame(filter, this.choice))) return
    this.widen()
    missing.clear()
  }

  #filterOf(keys?: readonly string[]): Filter {
    const { where, values, column } = this.choice
    if (!keys) return { where, values }
    return { where: `${where ? `${where} AND ` : ""}${column} = ANY($${values.length + 1})`, values: [...values, keys] }
  }

  #add({ limit, keys }: Omit<Part<T>, "query">): void {
    const narrowing = { ...this.#filterOf(keys), ...(limit && { orderBy: this.choice.orderBy, limit }) }
    this.#parts.unshift({ query: this.open(narrowing), limit, keys })
  }

  #keepOnly(kept: readonly (Part<T> | undefined)[]): void {
    const dropped = this.#parts.filter((part) => !isWhole(part) && !kept.includes(part))
    this.#parts = this.#parts.filter((part) => !dropped.includes(part))
    for (const { query } of dropped) query.close()
  }
}

const isWhole = ({ limit, keys }: Part<unknown>) => !limit && !keys

function coverageOf(parts: readonly Part<unknown>[]): (need: Need) => boolean {
  if (parts.some(isWhole)) return () => true
  const held = new Set(parts.flatMap(({ keys }) => keys ?? []))
  const largest = Math.max(0, ...parts.map(({ limit }) => limit ?? 0))
  return ({ keys, page }) => (keys ? keys.every((key) => held.has(key)) : !!page && page.limit <= largest)
}

/** Returns a function that says whether a window that has loaded has a page's rows. One that is not full has all. */
function pagesIn({ query, limit }: Part<unknown>): (page: Page) => boolean {
  let rows: readonly unknown[] | undefined
  return (page) => {
    rows ??= query.confirmed
    return rows.length < limit! || page.isIn(rows)
  }
}

/** They are sorted, so that the same keys make the same queries after a reload. */
function listsOf(keys: Iterable<string>): string[][] {
  const lists: string[][] = []
  let room = 0
  for (const key of [...keys].sort()) {
    const { length } = `=${encode(`"${key}",`)}`
    if (length > room) {
      lists.push([])
      room = MAX_KEY_TEXT
    }
    lists.at(-1)!.push(key)
    room -= length
  }
  return lists
}
