// The page of tabs.test.ts. With a token it draws its queries, and without one it only reads the store.

import { Ledger } from "../../src/device/format.js"
import { indexedDbRecords } from "../../src/device/indexeddb.js"
import { createClient, type Row } from "../../src/index.js"
import { indexedDbStore } from "../../src/indexeddb.js"

export interface Seen {
  position: string
  results: [string, object[]][]
}

const parameters = new URLSearchParams(location.search)
let token = parameters.get("token")

const withTitles = ({ id, cards }: Row) => ({ id, titles: (cards as Row[]).map(({ title }) => title).join() })

function draw() {
  const client = createClient({ url: parameters.get("url")!, token: () => token, raw: true, store: indexedDbStore() })
  for (const id of parameters.get("names")!.split(",")) {
    const element = document.body.appendChild(Object.assign(document.createElement("pre"), { id }))
    const isNested = id === "nested"
    const query = isNested ? client.query("boards", { include: { cards: { orderBy: "id" } } }) : client.query(id)
    query.subscribe(({ rows, status }) => {
      element.className = status
      element.textContent = JSON.stringify(isNested ? rows.map(withTitles) : rows)
    })
  }
  const look = (): Seen => ({
    position: `${client.position ?? 0}`,
    results: Array.from(document.querySelectorAll(".live, .behind"), (it) => [it.id, JSON.parse(it.textContent)]),
  })
  new MutationObserver(() => console.info(JSON.stringify(look()))).observe(document.body, {
    subtree: true,
    childList: true,
  })
  function signOut() {
    token = null
    return client.refresh()
  }
  return { client, look, signOut }
}

/** What each user has in the store. */
async function stored(): Promise<(Seen & { user: string })[]> {
  const records = indexedDbRecords("sharedview default")
  const states = []
  for (const owner of await records.owners()) {
    const saved = new Ledger(owner, Infinity).read(await records.read(owner))
    if (!saved) continue
    const results = Array.from(saved.changes, ([key, advance]): [string, object[]] => {
      const edits = [...advance!.edits.values()].sort((a, b) => (a!.sortKey! < b!.sortKey! ? -1 : 1))
      return [key.split("/").at(-1)!, edits.map((edit) => edit!.text)]
    })
    states.push({ user: owner.match(/"sub":"(\w+)"/)![1]!, position: saved.resume.cursor!, results })
  }
  return states
}

export type TabsPage = ReturnType<typeof draw> & { stored: typeof stored }
Object.assign(window, { app: { stored, ...(token && draw()) } })
