// The page of browser.test.ts. Every transaction gives all queries the same version, so they must never differ.

import { PGlite } from "@electric-sql/pglite"
import { createCollection } from "@tanstack/db"
import { createElement } from "react"
import { createRoot } from "react-dom/client"
import { type Client, createClient, type Row, type TableQuery, type Transport } from "../../src/index.js"
import { pgliteStore } from "../../src/pglite.js"
import { ClientProvider, useQuery } from "../../src/react.js"
import { sharedviewCollectionOptions } from "../../src/tanstack.js"

export interface Options {
  url: string
  secret: string
  count: number
  transport?: Transport
  /** `apart` gives each query a client of its own, and `pglite` looks at a database in place of the page. */
  kind?: "apart" | "pglite"
}

const report = { looks: 0, torn: 0, example: "", version: "" }
export type Page = Window & { report: typeof report; start(options: Options): Promise<void> }

const versions = (rows: readonly Row[]) => rows.map((row) => row.version).join()

/** Half of the queries change by a move, whose rows the node must read first. */
function queryOf(shape: number): TableQuery {
  const [table, moves] = shape % 2 ? ["items", "AND version IN (SELECT version FROM latest)"] : ["cells", ""]
  return { table, where: `shape = $1 ${moves}`, values: [shape] }
}

/** Each shows a query in an element. */
const WAYS: ((client: Client, query: TableQuery, element: HTMLElement) => unknown)[] = [
  (client, query, element) => client.query(query).subscribe(({ rows }) => element.replaceChildren(versions(rows))),
  (client, query, element) => {
    const Versions = () => versions(useQuery(query).rows)
    createRoot(element).render(createElement(ClientProvider, { client }, createElement(Versions)))
  },
  (client, query, element) => {
    const getKey = (row: Row) => row.version as number
    const collection = createCollection(sharedviewCollectionOptions({ client, query, getKey }))
    collection.subscribeChanges(() => element.replaceChildren(versions(collection.toArray)))
  },
]

function note(shown: string[], count: number) {
  report.looks++
  if (new Set(shown).size > 1) Object.assign(report, { torn: report.torn + 1, example: `${shown}` })
  else if (shown.length === count) report.version = shown[0]!
}

function draw({ count, kind, ...options }: Options) {
  const shared = createClient(options)
  const elements = Array.from({ length: count }, (_, shape) => {
    const element = document.body.appendChild(document.createElement("div"))
    WAYS[shape % WAYS.length]!(kind === "apart" ? createClient(options) : shared, queryOf(shape), element)
    return element
  })
  // A query that has yet to join shows nothing.
  const look = () =>
    note(
      elements.map((it) => it.textContent).filter((text) => text || report.version),
      count,
    )
  // This sees the page after every task that changes it, which is whenever it could be painted.
  const { port1, port2 } = new MessageChannel()
  port1.onmessage = look
  const changes = { subtree: true, childList: true, characterData: true }
  new MutationObserver(() => port2.postMessage(0)).observe(document.body, changes)
}

async function save({ count, kind: _, ...options }: Options) {
  const local = await PGlite.create()
  await local.exec("CREATE TABLE cells (shape int, version int, PRIMARY KEY (shape, version))")
  await local.exec("CREATE TABLE items (LIKE cells INCLUDING ALL)")
  const client = createClient({ ...options, store: pgliteStore(local) })
  await Promise.all(Array.from({ length: count }, (_, shape) => client.query(queryOf(shape)).ready))
  await client.saved()
  setInterval(async () => {
    const { rows } = await local.query<Row>("TABLE cells UNION ALL TABLE items")
    note(rows.length === count ? rows.map((row) => `${row.version}`) : ["a row", "is missing"], count)
  }, 20)
}

Object.assign(window, { report, start: async (options: Options) => (options.kind === "pglite" ? save : draw)(options) })
