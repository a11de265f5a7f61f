// The page and the node of package.mjs. Every shape has one row, whose `version` is the position.

import { setTimeout as sleep } from "node:timers/promises"
import { Shape, ShapeStream } from "@electric-sql/client"
import { ShapeStream as OldShapeStream } from "./node_modules/@electric-sql/pglite-sync/node_modules/@electric-sql/client/dist/index.mjs"
import { until } from "./until.mjs"

export { OldShapeStream }

let [passed, pages] = [0, 0]
const now = performance.now.bind(performance)
performance.now = () => now() + passed
export const passTime = (milliseconds) => void (passed += milliseconds)

export const token = (sub, claims) => `Bearer e30.${btoa(JSON.stringify({ sub, ...claims }))}.`
const userOf = (token) => (token ? atob(token.split(".")[1]).match(/"sub":"?(\w*)/)[1] : "")
const tableOf = (url) => new URL(url, "http://node").searchParams.get("table")

/** Holds up whoever passes it, until it is opened. */
export class Gate {
  reached = new Promise((resolve) => (this.reach = resolve))
  opened = new Promise((resolve) => (this.open = resolve))

  pass() {
    this.reach()
    return this.opened
  }
}

/** One channel of the node. `write` sends the text of a frame, which takes as long as the node's downloads do. */
class Link {
  shapes = new Map()

  constructor(node, write, cut) {
    Object.assign(this, { node, write, cut })
    node.links.add(this)
    this.send({ type: "opened", heartbeat: node.heartbeat })
  }

  send(frame) {
    const isGarbled = frame.type === "changes" && this.node.garblesNextChange
    if (isGarbled) this.node.garblesNextChange = false
    const write = () => this.write(isGarbled ? "{" : JSON.stringify(frame), frame.type === "changes" ? this.node.downloadTime : 0)
    const enqueue = () => (this.sent = (this.sent ?? sleep(0)).then(() => this.node.links.has(this) && write()).catch(() => {}))
    if (this.node.held) this.node.held.push({ frame, enqueue })
    else enqueue()
  }

  receive(text) {
    const frame = JSON.parse(text)
    if (frame.type === "open") this.node.opened.push(frame)
    if (frame.type === "remove") this.shapes.delete(frame.id)
    for (const shape of frame.shapes ?? (frame.type === "add" ? [frame] : [])) {
      const [table, user] = [tableOf(shape.url), userOf(shape.token ?? frame.token)]
      if (shape.handle.includes(".lift") && !shape.lifts) this.node.refusals[table] = 409
      this.shapes.set(shape.id, { table, user, handle: shape.handle, through: parseInt(shape.offset ?? frame.cursor) })
    }
    const code = text.length > 72 * 1024 ? 1009 : this.shapes.size > 1000 ? 1008 : undefined
    if (code) this.send({ type: "closed", code, reason: "" })
    else this.due ??= setTimeout(() => ((this.due = undefined), this.checkpoint()))
  }

  checkpoint() {
    const [{ version, refusals }, joined] = [this.node, []]
    for (const [id, shape] of this.shapes) {
      if (refusals[shape.table]) {
        this.shapes.delete(id)
        const [status, headers] = [refusals[shape.table], { "content-type": "application/json" }]
        this.send({ type: "ended", id, status, headers, body: status === 409 ? [{ headers: { control: "must-refetch" } }] : {} })
        continue
      }
      if (shape.through < version) this.send({ type: "changes", id, messages: [this.node.row(shape.user, { lsn: `${version}` })] })
      if (!shape.isMember) joined.push({ id, handle: shape.handle })
      Object.assign(shape, { through: version, isMember: true })
    }
    if (this.shapes.size > 0) this.send({ type: "checkpoint", position: `${version}`, check: version + 100, joined })
  }
}

class Node {
  version = 1
  heartbeat = 1e9
  downloadTime = 0
  links = new Set()
  refusals = {}
  requests = []
  opened = []

  row(owner, headers) {
    return { key: "row", value: { owner, version: `${this.version}` }, headers: { operation: "insert", ...headers } }
  }

  commit() {
    this.version++
    this.links.forEach((link) => link.checkpoint())
  }

  refuse(table, status) {
    this.refusals[table] = status
    this.commit()
  }

  holdFrames() {
    this.held = []
  }

  /** Lets the frames go up to the next checkpoint. When there is none, it stops holding them and returns false. */
  releaseCheckpoint() {
    const count = this.held.findIndex(({ frame }) => frame.type === "checkpoint") + 1
    this.held.splice(0, count || Infinity).forEach(({ enqueue }) => enqueue())
    if (count === 0) this.held = undefined
    return count > 0
  }

  async fetch(input, init) {
    if (input.endsWith?.("/channel")) return this.post(init)
    const { url, headers: sent } = input instanceof Request ? input : { url: input, headers: new Headers(init.headers) }
    const [query, table, user] = [new URL(url).searchParams, tableOf(url), userOf(sent.get("authorization"))]
    this.requests.push(url)
    await (table === "hanging" ? new Promise(() => {}) : sleep(0))
    const [handle, position] = [table.replace(/(\.lift\d+)?$/, `${user}${query.has("expired_handle") ? "'" : ""}$1`), `${this.version}`]
    const headers = { "electric-handle": handle, "electric-offset": `${position}_0`, "electric-schema": "{}" }
    if (this.refusals[table]) return Response.json({}, { status: this.refusals[table] })
    if (sent.get("authorization") === this.expiredToken) return Response.json({}, { status: 401 })
    if (query.has("subset__where")) {
      const metadata = { xmin: "0", xmax: "0", xip_list: [], database_lsn: "0", snapshot_mark: 1, position }
      Object.assign(headers, { "electric-offset": `${parseInt(query.get("offset"))}_sahead`, "electric-snapshot": "true" })
      return Response.json({ metadata, data: [this.row(user)] }, { headers })
    }
    if (query.get("offset") !== "-1" && query.has("handle") && query.get("handle") !== handle) {
      return Response.json([{ headers: { control: "must-refetch" } }], { status: 409, headers: { "electric-handle": handle } })
    }
    return Response.json([this.row(user), { headers: { control: "up-to-date", global_last_seen_lsn: position } }], { headers })
  }

  post({ body, signal }) {
    // A node answers like this when some 70 shapes in a row have an expired token.
    if (this.expiredToken && body.includes(this.expiredToken.split(" ")[1])) return Response.json({}, { status: 429 })
    const start = (events) => {
      const write = async (text, time) => {
        for (; time > 0; time -= 100, await sleep(100)) events.enqueue(Buffer.from(":\n"))
        events.enqueue(Buffer.from(`data: ${text}\n\n`))
      }
      const link = new Link(this, write, () => this.links.delete(link) && events.close())
      signal.addEventListener("abort", () => link.cut())
      body.split("\n").forEach((text) => link.receive(text))
    }
    return new Response(new ReadableStream({ start }))
  }

  get WebSocket() {
    const node = this
    return class {
      OPEN = 1
      readyState = 1

      constructor() {
        const write = async (data, time) => (time && (await sleep(time)), this.onmessage({ data }))
        this.link = new Link(node, write, () => (this.close(), this.onclose()))
        queueMicrotask(() => this.onopen())
      }

      send = (text) => this.link.receive(text)
      close = () => node.links.delete(this.link)
    }
  }
}

export class Page {
  node = new Node()
  streams = new Set()
  /** The versions that the default listener saw, at each call at which a stream was not at the position. */
  torn = []
  #aborts = []
  #name = `${++pages}`

  /** The URLs that the streams have asked the package for. */
  asked = []
  /** Whether subsets go straight to the node. */
  hidesSubsets = false

  /** `way` is how its streams are put on the channel. */
  constructor(createChannel, way, options) {
    this.way = way
    const { WebSocket } = this.node
    const fetch = (...request) => this.node.fetch(...request)
    this.channel = createChannel({ url: "http://node", fetch, WebSocket, transport: "websocket", patience: 100, ...options })
    this.sharedFetchClient = this.channel.fetchClient
    this.channel.onCheckpoint((checkpoint) => (this.last = checkpoint), { partial: true })
    this.channel.onCheckpoint(({ position }) => {
      const versions = [...this.streams].map(({ version }) => version)
      if (versions.some((version) => version !== undefined && version !== `${position}`)) this.torn.push(`${versions} at ${position}`)
      else if (!versions.includes(undefined)) this.agreed = Number(position)
    })
  }

  /** The options of a stream. Each copy of them is a stream's own, if they are attached. */
  options(table, more) {
    // The name keeps the pages from sharing the client library's memory of expired handles.
    const options = { url: "http://node/v1/shape", onError() {}, ...more, params: { table, page: this.#name, ...more?.params } }
    if (this.way === "attached") return this.channel.attach(options)
    return { ...options, fetchClient: this.way === "shared" ? this.sharedFetchClient : this.channel.fetchClient }
  }

  /** With `isOld` it uses the client that is in `pglite-sync`. */
  follow(table, { isOld, ...more } = {}) {
    const stop = new AbortController()
    const options = { ...this.options(table, { ...more, signal: stop.signal }) }
    const fetchClient = (url, init) => {
      this.asked.push(url)
      return this.hidesSubsets && url.includes("subset__") ? this.node.fetch(url, init) : (0, options.fetchClient)(url, init)
    }
    const stream = new (isOld ? OldShapeStream : ShapeStream)({ ...options, fetchClient })
    const shape = new Shape(stream)
    const followed = {
      stream,
      get version() {
        return shape.currentRows[0]?.version
      },
      abort: (reason) => (this.streams.delete(followed), stop.abort(reason)),
      stall() {
        const gate = new Gate()
        stream.subscribe(() => gate.pass())
        // A gate that nobody holds would be collected, and the stream with it.
        return (followed.gate = gate)
      },
    }
    this.streams.add(followed)
    this.#aborts.push(followed.abort)
    return followed
  }

  /** Commits, and waits until the default listener has seen that. `meanwhile` is called as it waits. */
  async agrees(meanwhile) {
    this.node.commit()
    const { version } = this.node
    await until(() => `all agree, but ${this.last?.absent} are absent and ${this.torn} torn`, async () => {
      if (this.agreed >= version || this.torn.length > 0) return true
      // A heartbeat brings a checkpoint too.
      if (this.node.downloadTime === 0) this.node.links.forEach((link) => link.checkpoint())
      if (meanwhile) await meanwhile()
    })
  }

  /** Commits until a checkpoint has left the shape two commits behind. */
  async misses(table) {
    const version = this.node.version + 3
    await until("a later checkpoint", () => (this.node.commit(), this.last?.position >= version))
    if (!this.last.absent.some((url) => tableOf(url) === table)) throw new Error(`${table} is not absent`)
  }

  /** Lets what has been sent arrive. A test can miss a bug if this is too short, but cannot fail for it. */
  settle() {
    return sleep(30)
  }

  close() {
    this.#aborts.forEach((abort) => abort())
    this.channel.close()
  }
}
