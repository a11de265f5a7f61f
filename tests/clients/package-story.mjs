// Runs the stories of package.mjs, each on a page of its own.

import assert from "node:assert/strict"
import { after, test } from "node:test"
import { Gate, Page } from "./package-page.mjs"
import { until } from "./until.mjs"

const setting = JSON.parse(process.argv[2])
export const { createChannel, refetchUnfinished } = await import(setting.package)
export const HOUR = 3_600_000
let failures = 0

/** A stream is attached, or has a `fetchClient` of its own, or shares one with all the page's streams. */
const WAYS = ["attached", "own", "shared"]

/** Whatever else a test shows, the default listener must never see two streams at different versions. */
export function story(name, tell, { ways = WAYS, ...options } = {}) {
  if (setting.knownIssue ? !name.startsWith(`known issue: ${setting.knownIssue}`) : name.startsWith("known issue")) return
  for (const way of ways.filter((way) => way === (setting.way ?? way))) {
    test(`${name} (${way})`, async () => {
      const page = new Page(createChannel, way, options)
      try {
        await tell(page)
        assert.deepEqual(page.torn, [], "a checkpoint was torn")
      } catch (error) {
        failures++
        throw error
      } finally {
        page.close()
      }
    })
  }
}

/** Fails if the default listener hears of none of many checkpoints, although the stream has their rows and asks for more. */
export async function assertPresent(page, followed, message) {
  for (let commits = 0; commits < 20; commits++) {
    page.node.commit()
    const { version } = page.node
    await until("its rows", () => followed.version === `${version}` && page.last?.position >= version)
    await page.settle()
    if (page.agreed >= version) return
  }
  assert.fail(message)
}

/** Follows a table with a stream that can be paused alone. */
export function followVisibly(page, table, more) {
  let setVisibility
  const runtimeVisibility = { subscribe: (listener) => ((setVisibility = listener), () => {}) }
  return Object.assign(page.follow(table, { ...more, runtimeVisibility }), { setVisibility })
}

/** Gives a stream a function for headers, whose next call can be held up. */
export function slowHeaders() {
  let next
  async function slow() {
    const gate = next
    next = undefined
    await gate?.pass()
    return "true"
  }
  return { headers: { slow }, hold: () => (next = new Gate()) }
}

/** Begins a second loop while a listener holds up the first, which then hides the second's request from any pause. */
export async function hideRequest({ setVisibility }, { listener, request, hold }) {
  setVisibility("hidden")
  setVisibility("visible")
  await request.reached
  const oldLoop = hold()
  listener.open()
  await oldLoop.reached
}

/** Has the node answer a first sync with three pages. `beforePage` is given the offset that is asked for. */
export function servePages({ node }, beforePage) {
  const fetch = node.fetch.bind(node)
  node.fetch = async (url, init) => {
    const [response, offset] = [await fetch(url, init), new URL(url).searchParams.get("offset")]
    const next = { "-1": "1_pA", "1_pA": "1_pB" }[offset]
    if (!next || !response.ok) return response
    await beforePage?.(offset)
    response.headers.set("electric-offset", next)
    return Response.json([node.row("")], { headers: response.headers })
  }
}

/** Returns the control messages of a stream's first sync. */
export async function controlsOf({ stream }) {
  const controls = []
  stream.subscribe((messages) => messages.forEach(({ headers }) => controls.push(headers.control)))
  await until("its rows", () => controls.includes("up-to-date"))
  return controls
}

/** Call it after the last story. Electric's client leaves timers running. */
export const exitAtEnd = () => after(() => setTimeout(() => process.exit(failures > 0 ? 1 : 0), 100))
