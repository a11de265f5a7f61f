// The engine against the client's part of each transcript, which is sent as it stands and not by our client.
// With REWRITE=1, our client does the app's part instead, and all that follows is recorded anew.

import assert from "node:assert/strict"
import { once } from "node:events"
import { readFileSync, writeFileSync } from "node:fs"
import { test } from "node:test"
import { setTimeout as sleep } from "node:timers/promises"
import WebSocket from "ws"
import { createClient } from "../../src/index.js"
import type { Message } from "../../src/protocol.js"
import { App, fileOf, frameIn, type Line, TOKEN, transcripts } from "../transcripts/player.js"
import { setting, source, token, until } from "./support.js"

type Frame = NonNullable<Line["node"]>

/** The values of these fields differ from one database to the next. A client only hands them back. */
const OPAQUE = /^(electric-)?(handle|offset)$|^(position|check|lsn|txids|heartbeat)$/
const HEADERS = /^(electric-(handle|offset|schema)|sharedview-refetch-reason)$/
const realToken = token("ada")

await source.query(readFileSync(fileOf("setup.sql"), "utf8"))

async function get(path: string): Promise<NonNullable<Line["response"]>> {
  const response = await fetch(setting.url + path, { headers: { authorization: `Bearer ${realToken}` } })
  const headers = Object.fromEntries([...response.headers].filter(([name]) => HEADERS.test(name)))
  return { status: response.status, headers, body: await response.json() }
}

async function replay(lines: Line[]) {
  const actual = new Map<unknown, unknown>([[TOKEN, realToken]])
  const translate = (_: string, value: unknown) => actual.get(value) ?? value
  /** Returns what came, with the transcript's opaque values in place of its own, which it notes. */
  function matched(recorded: unknown, came: unknown): unknown {
    if (!recorded || !came || typeof came !== "object") return came
    const pairs = Object.entries(came).map(([name, value]) => {
      const other = (recorded as Record<string, unknown>)[name]
      // A sort key begins with a digest, which covers the table's oid.
      if (name === "sort_key") return [name, value.replace(/^\w+/, `${other}`.split(".")[0])]
      if (OPAQUE.test(name)) actual.set(other, value)
      return [name, OPAQUE.test(name) ? other : matched(other, value)]
    })
    return Array.isArray(came) ? pairs.map(([, value]) => value) : Object.fromEntries(pairs)
  }
  const expect = (recorded: unknown, came: unknown) => assert.deepEqual(matched(recorded, came), recorded)

  // A node may send more checkpoints and heartbeats, and the frames of different shapes in any order.
  const news = (frames: Frame[]) =>
    frames
      .filter(({ type }) => type !== "checkpoint" && type !== "heartbeat")
      .sort((a, b) => ("id" in a ? a.id : 0) - ("id" in b ? b.id : 0))
  const checkpoints = (frames: Frame[]) => frames.filter((frame) => frame.type === "checkpoint")
  const joins = (frames: Frame[]) =>
    new Map(checkpoints(frames).flatMap((it) => it.joined?.map((it) => [it.id, it]) ?? []))
  const came: Frame[] = []
  const due: Frame[] = []
  async function expectFrames() {
    const last = due.at(-1)
    if (!last) return
    const hasAll = () =>
      news(came).length >= news(due).length && [...joins(due).keys()].every((id) => joins(came).has(id))
    const isWhole = () => last.type !== "checkpoint" || came.at(-1)?.type === "checkpoint"
    await until(
      () => `${JSON.stringify(due)} have come, and not ${JSON.stringify(came)}`,
      () => hasAll() && isWhole(),
    )
    expect(news(due), news(came))
    for (const [id, join] of joins(due)) expect(join, joins(came).get(id))
    if (last.type === "checkpoint") {
      const { position, check } = checkpoints(came).at(-1)!
      expect({ position: last.position, check: last.check }, { position, check })
      actual.set(`${last.position}_${last.check}`, `${position}_${check}`)
    }
    came.length = due.length = 0
  }

  const withoutControls = ({ body, ...rest }: NonNullable<Line["response"]>) => ({
    ...rest,
    body: Array.isArray(body)
      ? body.filter((it: Message) => !/up-to-date|snapshot-end/.test(JSON.stringify(it.headers)))
      : body,
  })
  let [socket, path]: [WebSocket?, string?] = []
  try {
    for (const line of [...lines, {}]) {
      if (line.node) due.push(line.node)
      if (line.node || line.shows) continue
      await expectFrames()
      if (line.cut || line.connect) socket?.removeAllListeners("message").terminate()
      if (line.sql) await source.query(line.sql)
      if (line.connect) {
        socket = new WebSocket(`${setting.url}/v1/channel`).on("message", (text) => came.push(JSON.parse(`${text}`)))
        await once(socket, "open")
      }
      if (line.client) socket!.send(JSON.stringify(line.client, translate))
      path = line.get?.replace(/(?<==)[^&]+/g, (it) => `${translate("", it)}`) ?? path
      if (line.response) expect(withoutControls(line.response), withoutControls(await get(path!)))
    }
  } finally {
    socket?.terminate()
  }
}

async function record(name: string, former: Line[]) {
  const lines: Line[] = []
  let [socket, shown]: [WebSocket?, string?] = [undefined, "{}"]
  let writing: Promise<unknown> | undefined
  function look() {
    if (shown !== JSON.stringify(app.shown)) lines.push({ shows: app.shown })
    shown = JSON.stringify(app.shown)
  }
  class Socket extends WebSocket {
    constructor(url: string) {
      super(url)
      socket = this
      lines.push({ connect: true })
      this.on("message", (text) => lines.push({ node: JSON.parse(`${text}`) }))
      queueMicrotask(() => this.on("message", look))
    }
    override send(text: string) {
      queueMicrotask(() => lines.push({ client: frameIn(text) }))
      super.send(text)
    }
  }
  const app: App = new App(
    createClient({
      url: setting.url,
      transport: "websocket",
      WebSocket: Socket,
      token: () => Promise.resolve(writing).then(() => realToken),
      async fetch(url) {
        lines.push({ get: url.slice(setting.url.length) })
        const response = await get(url.slice(setting.url.length))
        lines.push({ response })
        setTimeout(look, 20)
        return Response.json(response.body, response)
      },
    }),
  )
  for (const line of former.filter((it) => it.note ?? it.sql ?? it.open ?? it.grow ?? it.close)) {
    lines.push(line)
    app.act(line)
    look()
    if (line.cut) socket!.terminate()
    if (line.sql) writing = source.query(line.sql)
    if (!line.note) await sleep(700)
  }
  await app.client.close()
  writeFileSync(fileOf(name), lines.map((line) => `${JSON.stringify(line).replaceAll(realToken, TOKEN)}\n`).join(""))
}

for (const [name, lines] of transcripts) {
  test(`the engine answers as ${name} has it`, () => (process.env.REWRITE ? record(name, lines) : replay(lines)))
}
