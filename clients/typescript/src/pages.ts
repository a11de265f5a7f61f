// Requests over HTTP. The core is given a whole response or a refusal, and never a part.

import type { QueryKey } from "./delta.js"
import { isProxied } from "./keys.js"
import { MAX_CUTS } from "./protocol.js"
import type { Reachability } from "./reachability.js"
import type { Answer } from "./replies.js"
import type { Timer } from "./timing.js"

export type Fetch = (url: string, init: RequestInit) => Promise<Response>

/** The life for which a request is made. */
export interface Asker {
  readonly id: number
  readonly query: QueryKey
  readonly ended: AbortController
  /** How many milliseconds it may be silent. It doubles each time that it runs out. */
  patience: number
  /** How many responses in a row have been cut among changes. */
  cuts?: number
}

export function refusal(id: number, status: number, body: unknown, headers = {}): Answer {
  return { event: { type: "refused", id, status, headers, body } }
}

/** Returns nothing if the request should be made again at once, or when the client has been resumed. */
export async function ask(
  fetch: Fetch,
  reachability: Reachability,
  life: Asker,
  url: string,
  init: RequestInit,
): Promise<Answer | undefined> {
  const { id, query, patience, ended } = life
  const request = new AbortController()
  const abort = () => request.abort()
  let [text, isRestarted, timer]: [string, boolean, Timer?] = ["", false]
  const watch = reachability.watch(() => {
    isRestarted = true
    abort()
  })
  const expectMore = () => {
    clearTimeout(timer)
    if (!request.signal.aborted) timer = setTimeout(abort, patience)
  }
  const read = async () => {
    const get = (redirect?: RequestRedirect) => fetch(url, { ...init, redirect, signal: request.signal })
    // A browser reports a redirect to a page of another origin as a failure of the network, unless it does not follow it.
    const response = await get().catch(async (error) => {
      const response = isProxied(query) && (await get("manual"))
      // Only a browser hides where it leads. Elsewhere the network really has failed.
      if (!response || response.headers.has("location")) throw error
      return response
    })
    await readText(response, (more) => {
      text += more
      watch.heard()
      expectMore()
    })
    const answer = interpret(id, query, response, text)
    if (answer.event.type === "page") life.cuts = 0
    return answer
  }
  // Node 20 never finishes reading a body that is aborted while it is being inflated.
  const aborted = new Promise<never>((_, reject) => request.signal.addEventListener("abort", () => reject("silence")))
  ended.signal.addEventListener("abort", abort)
  expectMore()
  try {
    return await Promise.race([read(), aborted])
  } catch (error) {
    if (isRestarted) return
    if (/"op_position":\d/.test(text)) life.cuts = (life.cuts ?? 0) + 1
    // The changes since the last page are more than a string can hold, or a connection carry. A first sync comes in pages.
    if (error instanceof RangeError || life.cuts === MAX_CUTS) return refusal(id, 409, undefined)
    const cause = error instanceof Error && error.cause ? ` (${error.cause})` : ""
    if (request.signal.aborted) life.patience *= 2
    return refusal(id, 503, `no whole response: ${error}${cause}`)
  } finally {
    clearTimeout(timer)
    watch.end()
    ended.signal.removeEventListener("abort", abort)
  }
}

function interpret(id: number, query: QueryKey, { status, headers, redirected }: Response, text: string): Answer {
  if (status && status !== 200) {
    const retryAfter = Math.min(Number(headers.get("retry-after")) || 0, 60) * 1000
    return { ...refusal(id, status, lenientJson(text), Object.fromEntries(headers)), retryAfter }
  }
  const [handle, offset, header] = ["handle", "offset", "schema"].map((name) => headers.get(`electric-${name}`))
  const hint = "A proxy must pass on the engine's headers, and expose them to other origins"
  // A proxy may end a body cleanly although the node did not, and then only its syntax shows that.
  const given = handle && offset && JSON.parse(text)
  // A long schema or ticket comes beside the body, if the request allows that.
  const schema = given && (given.schema ?? JSON.parse(header!))
  // It may be a sign-in page or a maintenance page. A redirect that was not followed has no status.
  if (!schema)
    return refusal(id, redirected || !status ? 401 : 400, `the response is not a shape's. ${hint}`, {
      location: "",
      "retry-after": "",
    })
  const { body = given, ticket = headers.get("sharedview-ticket") } = given
  if (isProxied(query) && !ticket) {
    return refusal(id, 400, `no ticket came: set --ticket-lifetime, and have the proxy add ticket_for. ${hint}`)
  }
  const [messages, comparison] = typeof body.table === "string" ? [[], body] : [body]
  const isUpToDate = messages.at(-1)?.headers.control === "up-to-date"
  const page = { handle, offset, schema, messages, isUpToDate, comparison }
  return { event: { type: "page", id, page }, ticket }
}

export async function readText(response: Response, take: (text: string) => void): Promise<void> {
  // React Native has no streams.
  if (!response.body) return take(await response.text())
  const reader = response.body.getReader()
  const decoder = new TextDecoder()
  for (let read = await reader.read(); !read.done; read = await reader.read()) {
    take(decoder.decode(read.value, { stream: true }))
  }
}

export function lenientJson(text: string): unknown {
  try {
    return JSON.parse(text)
  } catch {
    return text
  }
}
