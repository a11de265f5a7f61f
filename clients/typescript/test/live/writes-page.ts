// The page of writes.test.ts. Each write appends a mark of its own to a card's title, and moves the card.

import { createClient, type Query } from "../../src/index.js"
import { indexedDbStore } from "../../src/indexeddb.js"
import { createWrites } from "../../src/writes.js"

export interface Mark {
  id: number
  board: number
  mark: number
}

export interface Rendered {
  position: string
  pending: Mark[]
  results: Record<string, object[]>
}

const { url, api, token } = Object.fromEntries(new URLSearchParams(location.search))
const client = createClient({ url: url!, token, store: indexedDbStore() })
const writes = createWrites(client, {
  organizationClaims: [],
  url: api,
  guesses: {
    mark(tables, { id, board, mark }: Mark) {
      const card = tables.get("cards", { id })
      if (card) tables.update("cards", { id, board, title: `${card.title} ${mark}` })
    },
  },
})
const queries: Record<string, Query> = { cards: client.query("cards") }

function draw() {
  const shown = Object.entries(queries).filter(([, { status }]) => status === "live" || status === "behind")
  const rendered: Rendered = {
    position: `${client.position}`,
    pending: writes.pending.map(({ args }) => args as Mark),
    results: Object.fromEntries(shown.map(([name, { rows }]) => [name, [...rows]])),
  }
  document.body.textContent = JSON.stringify(rendered)
}

writes.subscribe(draw)
writes.onRefusal(({ write }) => console.debug(`${(write!.args as Mark).mark}`))
queries.cards!.subscribe(draw)
new MutationObserver(() => console.info(document.body.textContent)).observe(document.body, { childList: true })

// A guess knows only the rows that some query holds, so the others wait for the one that has them all.
const ready = queries.cards!.ready.then(() => {
  queries.titles = client.query("titles")
  queries.first = client.query("cards", { where: "board = $1", values: [0], orderBy: "id DESC", limit: 50 })
  for (const query of Object.values(queries)) query.subscribe(draw)
  return Promise.all(Object.values(queries).map((query) => query.ready))
})

const app = { client, writes, ready }
export type WritesPage = typeof app
Object.assign(window, { app })
