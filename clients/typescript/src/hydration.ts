// A client's state as one text, which a server puts in the page that it has rendered from that state.

import type { Client } from "./api.js"
import type { Delta } from "./delta.js"

/** The text has the rows of all the client's queries, and no credentials. It is JSON, and is safe inside a `<script>`. */
export function dehydrate(client: Client): string {
  const json = JSON.stringify(client.state(), (_, value) => (value instanceof Map ? [...value] : value))
  return json.replaceAll("<", "\\u003c")
}

export function hydrated(text: string): Delta {
  const { rows, queries, members, ...rest } = JSON.parse(text)
  const lists = Array.from(members as [string, []][], ([query, keys]) => [query, new Map(keys)] as const)
  return { ...rest, rows: new Map(rows), queries: new Map(queries), members: new Map(lists) }
}
