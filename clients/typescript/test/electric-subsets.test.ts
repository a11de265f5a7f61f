// An open race in Electric's client, against a stand-in for a node. See journal/bugs/provisional-mark-dropped-early.md.

import assert from "node:assert/strict"
import { type TestContext, test } from "node:test"
import { setImmediate } from "node:timers/promises"
import { isControlMessage, ShapeStream } from "@electric-sql/client"
import { knownIssue } from "./helpers.js"

/** A place at which a call waits until `open` is called. */
class Gate {
  open = () => {}
  #reach = () => {}
  readonly reached = new Promise<void>((resolve) => (this.#reach = resolve))
  readonly #opened = new Promise<void>((resolve) => (this.open = resolve))

  pass(): Promise<void> {
    this.#reach()
    return this.#opened
  }
}

/** `isResumed` is whether the stream is paused and resumed during a listener. A second loop then has the request. */
async function overtakeSubset(t: TestContext, isResumed: boolean): Promise<void> {
  const [listener, refetch, reply, oldLoop, stop] = [
    new Gate(),
    new Gate(),
    new Gate(),
    new Gate(),
    new AbortController(),
  ]
  t.after(() => stop.abort())
  // The client's own timers would keep the process for a minute.
  t.mock.timers.enable({ apis: ["setTimeout"] })
  const [controls, offsets] = [[] as string[], [] as string[]]
  let [position, setVisibility, beforeRequest] = [1, (_: "hidden" | "visible") => {}, undefined as Gate | undefined]

  async function fetchClient(url: unknown): Promise<Response> {
    // The second loop outlives the stream's signal.
    if (stop.signal.aborted) await new Gate().pass()
    const query = new URL(`${url}`).searchParams
    offsets.push(query.get("offset")!)
    const [handle, schema] = [query.get("handle") ?? "old", { "electric-schema": "{}" }]
    if (query.has("subset__where")) {
      await reply.pass()
      const metadata = { snapshot_mark: 1, xmin: "1", xmax: "1", xip_list: [], database_lsn: "1" }
      const data = [{ key: "1", value: { id: "1" }, headers: { operation: "insert" } }]
      return Response.json({ metadata, data }, { headers: { ...schema, "electric-offset": "1_sahead" } })
    }
    if (query.has("cursor") && handle === "old") {
      await refetch.pass()
      return Response.json([], { status: 409, headers: { "electric-handle": "new" } })
    }
    await setImmediate()
    position++
    const place = { "electric-handle": handle, "electric-offset": `${position}_0`, "electric-cursor": `${position}` }
    const upToDate = { headers: { control: "up-to-date", global_last_seen_lsn: `${position}` } }
    return Response.json([upToDate], { headers: { ...schema, ...place, "electric-up-to-date": "" } })
  }
  async function slow(): Promise<string> {
    const gate = beforeRequest
    beforeRequest = undefined
    await gate?.pass()
    return "true"
  }
  const stream = new ShapeStream({
    url: "http://node/v1/shape",
    params: { table: `resumed_${isResumed}` },
    log: "changes_only",
    headers: { slow },
    fetchClient,
    signal: stop.signal,
    runtimeVisibility: {
      subscribe(listener) {
        setVisibility = listener
        return () => {}
      },
    },
  })
  stream.subscribe((messages) => {
    controls.push(...messages.filter(isControlMessage).map(({ headers }) => headers.control))
    return isResumed ? listener.pass() : undefined
  })
  if (isResumed) {
    await listener.reached
    setVisibility("hidden")
    setVisibility("visible")
    await refetch.reached
    beforeRequest = oldLoop
    listener.open()
    await oldLoop.reached
  }
  await refetch.reached

  const subset = stream.requestSnapshot({ where: "true" })
  await reply.reached
  refetch.open()
  if (isResumed) while (!controls.includes("must-refetch") || controls.at(-1) !== "up-to-date") await setImmediate()
  reply.open()
  await subset
  for (const later = position + 3; position < later;) await setImmediate()
  // A node would refuse the reply's offset, if it were sent under the new handle.
  const isDropped = controls.lastIndexOf("must-refetch") > controls.indexOf("subset-end")
  assert(isDropped || offsets.includes("1_sahead"), "rows from before a refetch were kept")
}

test("Electric's client drops a subset's rows at a refetch", (t) => overtakeSubset(t, false))

knownIssue("it does so too if the refetch overtakes the subset", /were kept/, (t) => overtakeSubset(t, true))
