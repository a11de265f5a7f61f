// A day of a phone's app. It runs on Hermes, and prints what the app shows at each step.

import { createCache } from "../src/cache.js"
import { deviceStore } from "../src/device.js"
import { createClient, type Query, type Row } from "../src/index.js"
import { followApp } from "../src/react-native.js"
import { createWrites } from "../src/writes.js"
import { MemoryRecords } from "../test/model/records.js"
import { commit, engine } from "./engine.js"
import { pass } from "./platform.js"

declare const print: (text: string) => void

/** Its claims are `{ "sub": "ada", "exp": 1900000000 }`. */
const TOKEN = "e30.eyJzdWIiOiJhZGEiLCJleHAiOjE5MDAwMDAwMDB9.signature"
const records = new MemoryRecords()
const show = (step: string, { status, rows }: Query) =>
  print(`${step}: ${status} ${rows.map(({ id, body }) => `${typeof id} ${id} ${body}`).join(", ")}`.trim())

function start(currentState: string) {
  const onError = (error: unknown) => print(`${(error as Error).stack}`)
  const client = createClient({
    url: "https://sync.test",
    token: async () => TOKEN,
    store: deviceStore(records),
    onError,
  })
  let enter = (_: string) => {}
  const addEventListener = (_: string, listener: typeof enter) => {
    enter = listener
    return { remove() {} }
  }
  followApp(client, { AppState: { currentState, addEventListener } })
  createCache(client)
  const writes = createWrites(client, {
    organizationClaims: [],
    url: "https://api.test/write",
    guesses: { add: (tables, note: Row) => tables.insert("notes", note) },
  })
  return { client, writes, enter }
}

async function live() {
  commit(["notes", { id: "9007199254740993", body: "é" }])
  let app = start("active")
  const all = { where: "body ILIKE $1 OR id > 0", values: ["%(a)%"] }
  const list = app.client.query("notes", all)
  await pass(1000)
  show("started", list)
  list.close()

  app.enter("background")
  const { length } = engine.requests
  app.writes.run("add", { id: 2, body: "offline" })
  await pass(60_000)
  await app.client.close()
  app = start("background")
  const [again, byId] = [all, { where: "id = $1", values: [2] }].map((it) =>
    app.client.query("notes", { ...it, local: true }),
  )
  await pass(1000)
  show("restarted", again!)
  show("by id", byId!)
  print(`requests meanwhile: ${engine.requests.length - length}`)
  byId!.close()

  engine.refusesSockets = true
  app.enter("active")
  await pass(10_000)
  commit(["notes", { id: "3", body: "polled" }])
  await pass(1000)
  show("polling", again!)
  const sent = engine.requests.filter((url) => url.endsWith("/write"))
  print(`pending: ${app.writes.pending.length}, sent: ${sent.length}`)
  await app.client.close({ erase: true })
  print(`owners after signing out: ${[...records.byOwner.keys()].filter((owner) => owner.startsWith("rows")).length}`)
}

live().catch((error) => print(error.stack))
