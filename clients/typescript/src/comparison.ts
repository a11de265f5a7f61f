// A refetch that downloads only the rows which differ. The core is given one page with all the rows, as if they had been sent.
//
// It does not matter how old the client's rows are, or whose: one is kept only if the engine has a row with the same hash.
// If the engine asks for patience, the client compares later. If anything else goes wrong, it makes a plain first sync.

import type { QueryKey, RowKey, Table, TextRow } from "./delta.js"
import { type Hash, hasher, PARTS, peel, toggle } from "./hashes.js"
import { isProxied } from "./keys.js"
import { isTransient, type Message } from "./protocol.js"
import type { Answer, Comparer, Comparison, Page, Post } from "./replies.js"
import type { State } from "./state.js"
import { backOff, sleep } from "./timing.js"

/** Fewer rows arrive sooner than two more round trips would take. */
const FEWEST_ROWS = 1000
/** A row that has changed needs about 2.6 cells. So the first table will do if 1.5% have, and the second if 9% have. */
const CELLS_PER_ROW = [0.04, 0.25]
const [FEWEST_CELLS, MOST_CELLS] = [160, PARTS << 15]
/** So many fit in the body of one request. */
const MOST_WANTED = 20_000
/** For each request but the first, which the core repeats. */
const MOST_RETRIES = 4

/** A copy, since the rows may be withdrawn meanwhile. */
interface Held {
  table: Table
  names: string[]
  keys: RowKey[]
  texts: TextRow[]
}

export type { Comparer, Comparison }

/**
 * Our stores bring it along, and a client without one takes it as `compare`, so that the core need not include it.
 * It returns nothing unless a comparison is possible, and worth its while.
 */
export function compareRows(query: QueryKey, { results, rows }: State): Comparison | undefined {
  const result = results.get(query)
  const isPlain = !isProxied(query) && !/[?&](group_by|select|include)=/.test(query)
  if (!result || !isPlain || result.members.size < FEWEST_ROWS || result.members.values().next().value) return
  const keys = [...result.members.keys()]
  const names = result.saved.columns.map(({ name }) => name).sort()
  const held = { table: rows.get(keys[0]!)!.table, names, keys, texts: keys.map((key) => rows.get(key)!.text) }
  return async (post, ended) => {
    let first: Answer | undefined
    const page = await compare(held, async (body, after) => {
      for (let failures = 0; failures <= MOST_RETRIES; failures++) {
        const answer = await post(body, after)
        first ??= answer
        if (answer?.event.type === "page") return answer.event.page
        if (!after || !answer || !isTransient(answer.event.status)) return
        await sleep((answer.retryAfter ?? 0) + backOff(failures), ended)
      }
    }).catch(() => {})
    if (page) return { type: "page", id: first!.event.id, page }
    return first?.event.type === "refused" && (first.retryAfter || first.event.status === 409) ? first.event : undefined
  }
}

async function compare({ table, names, keys, texts }: Held, post: Post<Page>): Promise<Page | undefined> {
  const seed = [0, 1].map(() => Math.floor(Math.random() * 2 ** 32))
  const ask = (step: object, after?: Page) => post(JSON.stringify({ compare: { seed, ...step } }), after)
  const hash = hasher(hasher([seed[0]! | 0, seed[1]! | 0])([table.schema, table.name, ...table.primaryKey, ...names]))
  const hashOf = (text: TextRow) => hash(names.map((name) => text[name]))
  let [page, own, different]: [Page?, Hash[]?, Hash[]?] = []
  const sizes = CELLS_PER_ROW.map((it) =>
    Math.min(FEWEST_CELLS + PARTS * Math.ceil((it * keys.length) / PARTS), MOST_CELLS),
  )
  for (const cells of new Set(sizes)) {
    const sum = new Int32Array(3 * cells)
    do {
      page = await ask({ cells }, page)
      if (!page?.comparison || `${Object.keys(page.schema).sort()}` !== `${names}`) return
      const part = new Int32Array(Uint8Array.from(atob(page.comparison.table), (it) => it.charCodeAt(0)).buffer)
      for (let at = 0; at < sum.length; at++) sum[at]! ^= part[at]!
    } while (page.comparison.more)
    own ??= texts.map(hashOf)
    for (const [low, high] of own) toggle(sum, low, high)
    different = peel(sum)
    if (different) break
  }
  if (!different) return

  const wanted = new Map(different.map((it) => [`${it}`, it]))
  const lows = new Set(different.map(([low]) => low))
  const headers: Message["headers"] = { operation: "insert", relation: [table.schema, table.name] }
  const messages: Message[] = []
  for (const [at, text] of texts.entries()) {
    if (lows.has(own![at]![0]) && wanted.delete(`${own![at]}`)) continue
    // Another query's columns have not been compared.
    const isOwn = Object.keys(text).length === names.length
    const value = isOwn ? text : Object.fromEntries(names.map((name) => [name, text[name] ?? null]))
    messages.push({ key: keys[at], value, headers })
  }

  // Each request for rows reads on from the beginning of the first sync, until the last of its rows.
  const [start, all] = [page, [...wanted.values()]]
  do {
    let batch = all.splice(0, MOST_WANTED)
    page = start
    do {
      const bytes = Array.from(new Uint8Array(new Int32Array(batch.flat()).buffer), (it) => String.fromCharCode(it))
      page = await ask({ wanted: btoa(bytes.join("")) }, page)
      if (!page?.messages.every(({ value }) => value && wanted.delete(`${hashOf(value)}`))) return
      for (const message of page.messages) messages.push(message)
      batch = batch.filter((it) => wanted.has(`${it}`))
    } while (batch.length > 0)
  } while (all.length > 0)
  return { ...page, messages }
}
