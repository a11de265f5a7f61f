// The related rows of the rows that guesses touch. They leave a query with their parent, and a later guess may bring that back.

import type { QueryKey, RowKey, Table, TextRow } from "../delta.js"
import { linkOf } from "../related.js"
import type { State } from "../state.js"
import { definitionOf } from "./definition.js"

export type Relatives = ReadonlyMap<RowKey, { table: Table; text: TextRow }>

/** By the key of a relation's result. */
export type Kin = ReadonlyMap<QueryKey, Relatives>

/** `former` counts only for a link that no parent in the state has, since the engine has sent all the rows of any other. */
export function kinOf(state: State, touched: readonly TextRow[], former: Kin | undefined): Kin {
  const kin = new Map<QueryKey, Relatives>()
  const rowsOf = (query: QueryKey) =>
    Array.from(state.results.get(query)!.members.keys(), (key) => [key, state.rows.get(key)!] as const)

  function find(query: QueryKey): Relatives {
    const { parents } = definitionOf(query, state)
    if (!parents || kin.has(query)) return kin.get(query) ?? new Map()
    const linksOf = (rows: TextRow[]) => new Set(rows.map((text) => linkOf(text, Object.keys(parents.on))))
    const linkIn = ({ text }: { text: TextRow }) => linkOf(text, Object.values(parents.on))
    const wanted = linksOf([...touched, ...Array.from(find(parents.key).values(), ({ text }) => text)])
    const sent = linksOf(rowsOf(parents.key).map(([, { text }]) => text))
    const all = [...[...(former?.get(query) ?? [])].filter(([, row]) => !sent.has(linkIn(row))), ...rowsOf(query)]
    const found = all.filter(([, row]) => wanted.has(linkIn(row)))
    kin.set(query, new Map(found.map(([key, { table, text }]) => [key, { table, text }])))
    return kin.get(query)!
  }

  for (const query of state.results.keys()) find(query)
  return kin
}
