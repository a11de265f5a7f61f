// The page of speed.test.ts. It draws the first fifty rows of one large query.

import { createClient } from "../../src/index.js"
import { indexedDbStore } from "../../src/indexeddb.js"

const { url, secret, count, store } = Object.fromEntries(new URLSearchParams(location.search))

/** It is told how many milliseconds the client has spent on a change, from its frame to the end of the listener. */
let changed = (_: number) => {}
let spent = 0

class TimedSocket extends WebSocket {
  override set onmessage(take: (event: MessageEvent) => void) {
    super.onmessage = (event) => {
      const [{ rows }, start] = [query, performance.now()]
      take(event)
      spent += performance.now() - start
      if (query.rows === rows) return
      changed(spent)
      spent = 0
    }
  }
}

const client = createClient({
  url: url!,
  secret,
  WebSocket: TimedSocket,
  store: store ? indexedDbStore({ name: store }) : undefined,
})
const query = client.query({ table: "tasks", where: "part <= $1", values: [Number(count) / 10_000] })
query.subscribe(({ rows }) => rows.length)

/** When the rows were ready, and when they had been painted, from the start of the navigation. */
const shown = query.ready.then(async () => {
  const ready = performance.now()
  for (const row of query.rows.slice(0, 50)) {
    document.body.appendChild(document.createElement("div")).append(Object.values(row).join(" "))
  }
  await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)))
  return { ready, painted: performance.now() }
})

const nextChange = () =>
  new Promise<number>((resolve) => {
    changed = resolve
  })
const app = { shown, rows: () => query.rows, saved: () => client.saved(), nextChange }
export type SpeedPage = typeof app
Object.assign(window, { app })
