// Electric's side: what its requests say, how they are made over HTTP, and what its clients expect in answer.

import type { Message } from "./frames.js"

/** The parameters that say how to go on in a shape, and not which shape it is. */
const LIVE_PARAMETERS = ["live", "live_sse", "experimental_live_sse", "cursor"]
const PLACE_PARAMETERS = ["offset", "handle", "expired_handle", "cache-buster"]
/** A response that is cut short is asked for this often. After that the client's own back-off takes over. */
const ATTEMPTS = 3
/** An attached stream puts its stamp in this. It is not sent on. */
export const STAMP_HEADER = "sharedview-stamp"

/** A response that has arrived in full. */
export interface Page {
  response: Response
  messages?: Message[]
  /** The position at which a subset was read. */
  readAt?: string
}

/** Where a stream is. After a subset its handle and offset are spelt differently, but its place is the same. */
export interface Place {
  /** The URL without the parameters that change from one request to the next. */
  shape: string
  table: string
  handle?: string
  position?: string
}

export class ShapeRequest {
  readonly url: URL
  /** What Electric's client gave, and what is sent on. */
  readonly given: RequestInit
  readonly init: RequestInit
  readonly place: Place
  /** The stream's name in the `cursor` that a member was given. */
  readonly name?: string
  /** Its headers, as a text that is the same for two requests that are sure to be given the same shape. */
  readonly credentials: string
  /** How many responses its stream had been given when it began to make the headers. */
  readonly stamp?: number
  /** Answers it out of turn, if it is a stream's own. */
  answer?: (response: Response) => void

  constructor(url: URL, init: RequestInit) {
    this.url = url
    this.given = init
    const { [STAMP_HEADER]: stamp, ...others } = (init.headers ?? {}) as Record<string, string>
    this.init = stamp === undefined ? init : { ...init, headers: others }
    if (stamp !== undefined) this.stamp = Number(stamp)
    const shape = new URL(url)
    for (const name of url.searchParams.keys()) {
      const isOther = LIVE_PARAMETERS.includes(name) || PLACE_PARAMETERS.includes(name) || name.startsWith("subset__")
      if (isOther) shape.searchParams.delete(name)
    }
    const [handle, offset] = [this.parameter("handle"), this.parameter("offset")]
    this.place = placeOf(shape.href, handle, offset)
    this.name = this.parameter("cursor")?.split(".")[1]
    // A node lifts a first sync only if it names an expired handle. A stream that had forgotten its own has none.
    if (offset === "-1" && liftOf(handle) && !this.parameter("expired_handle")) url.searchParams.set("expired_handle", "none")
    const [headers, claims] = [new Headers(this.init.headers), claimsOf(this.bearerToken)]
    headers.delete("accept")
    if (claims) headers.delete("authorization")
    // Parsing rounds a long number, and could make two users' the same.
    const longNumbers = claims && payloadOf(this.bearerToken!).match(/\d{16,}/g)
    // A token that has only been renewed differs only in its times.
    this.credentials = JSON.stringify([[...headers], { ...claims, exp: 0, iat: 0, nbf: 0 }, longNumbers])
  }

  /** The place to which a success or a 409 takes the stream. */
  placeAfter({ headers }: Response): Place {
    const [handle, offset] = [headers.get("electric-handle") ?? undefined, headers.get("electric-offset") ?? undefined]
    return placeOf(this.place.shape, handle, offset)
  }

  parameter(name: string) {
    return this.url.searchParams.get(name) ?? undefined
  }

  get table() {
    return this.place.table
  }

  get isLive() {
    return this.parameter("live") === "true"
  }

  get isBetweenPages() {
    return /^\d+_p/.test(this.parameter("offset") ?? "")
  }

  /** Whether it begins a refetch as the client in `pglite-sync` does. Later ones add a `cache-buster`. */
  get isOldRefetch() {
    return this.parameter("offset") === "-1" && this.parameter("handle") !== undefined && !this.parameter("cache-buster")
  }

  get wantsEvents() {
    return this.isLive && (this.parameter("live_sse") ?? this.parameter("experimental_live_sse")) === "true"
  }

  /** Whether it asks for the next part of the shape's stream, unlike a request for a subset. */
  get isForStream() {
    const isSubset = [...this.url.searchParams.keys()].some((name) => name.startsWith("subset__"))
    return !isSubset && (this.init.method ?? "GET").toUpperCase() === "GET"
  }

  get bearerToken() {
    return new Headers(this.init.headers).get("authorization")?.match(/^bearer +(.*)$/i)?.[1]
  }

  /** The request that is not live, and goes on from a place. */
  from(handle: string, offset: string) {
    return this.with({ ...Object.fromEntries(LIVE_PARAMETERS.map((name) => [name, undefined])), handle, offset })
  }

  with(parameters: Record<string, string | undefined>) {
    const url = new URL(this.url)
    for (const [name, value] of Object.entries(parameters)) {
      if (value === undefined) url.searchParams.delete(name)
      else url.searchParams.set(name, value)
    }
    return new ShapeRequest(url, this.init)
  }

  /**
   * Makes the request, and reads all of the response. Electric's clients give up on one that is cut short, and older
   * ones skip its changes if they are told to go on, so they are never shown one.
   */
  async fetchWhole(fetch: typeof globalThis.fetch): Promise<Page> {
    for (let attempt = 1; ; attempt++) {
      const response = await fetch(this.url.href, attempt === 1 ? this.init : { ...this.init, cache: "reload" })
      if (!response.body || this.init.method === "HEAD") return { response }
      try {
        const text = await response.text()
        // A proxy may end a body cleanly although the node did not, and then only its syntax shows that.
        const body = response.status === 200 ? JSON.parse(text) : undefined
        const messages = Array.isArray(body) ? body : undefined
        return { response: new Response(text, response), messages, readAt: body?.metadata?.position }
      } catch (error) {
        if (attempt === ATTEMPTS || this.init.signal?.aborted) throw error
      }
    }
  }
}

function placeOf(shape: string, handle: string | undefined, offset: string | undefined): Place {
  return { shape, table: tableOf(shape), handle: handle?.replace(/(\.from\d+)?\.ahead$/, ""), position: offset?.match(/^(\d+)_[0s]/)?.[1] }
}

function tableOf(shape: string) {
  const { pathname, searchParams } = new URL(shape)
  return searchParams.get("table") ?? pathname
}

/** After a restore, a handle can have a number by which its stream is shown positions of its own. See `lift.rs`. */
export function liftOf(handle: string | undefined) {
  return handle?.match(/\.lift(\d+)$/)?.[1]
}

/** One of the channel's positions, as a stream with that handle is shown it. */
export function shownTo(handle: string | undefined, position: string) {
  const lift = liftOf(handle)
  if (lift === undefined) return position
  const lifted = BigInt(lift) + BigInt(position) / 8n
  return lifted > BigInt(position) ? `${lifted}` : position
}

function payloadOf(token: string) {
  return atob(token.split(".")[1]!.replace(/-/g, "+").replace(/_/g, "/"))
}

/** The claims of a JSON Web Token, if it is one. */
export function claimsOf(token: string | undefined): { exp?: number } | undefined {
  if (token === undefined) return undefined
  try {
    return JSON.parse(payloadOf(token))
  } catch {
    return undefined
  }
}

export function upToDate(position: string): Message {
  return { headers: { control: "up-to-date", global_last_seen_lsn: position } }
}

export function messagesResponse(messages: Message[], headers: Record<string, string>): Response {
  const text = JSON.stringify(messages)
  const init = { headers: { ...headers, "content-type": "application/json", "electric-up-to-date": "true" } }
  // A browser reads each body in a task of its own, and may paint between two shapes. Electric's client copies the
  // body of a 200 to a new response, but takes a 201 as it is. So all shapes change within the present task, and so does a check end.
  return Object.assign(new Response(text, { ...init, status: 201 }), { text: async () => text })
}

/**
 * An event stream that ends at once, and leaves its client where it was. Electric's client takes the third for the
 * fault of a proxy, and goes on with long polls.
 */
export function emptyEvents(request: ShapeRequest): Response {
  const place = ["handle", "offset", "cursor"].map((name) => [`electric-${name}`, request.parameter(name) ?? ""])
  return new Response("", { headers: { ...Object.fromEntries(place), "content-type": "text/event-stream" } })
}

/**
 * It changes nothing in a stream, wherever that is, and so has it make its request anew. Electric's clients require these
 * headers, and keep what they have if they read nothing from them. A copy of it makes the newer send an empty offset.
 */
export function askAgainResponse(): Response {
  const headers = { "electric-handle": "", "electric-offset": "", "electric-cursor": "", "electric-schema": "null" }
  const response = new Response("[]", { status: 201, headers })
  const get = response.headers.get.bind(response.headers)
  response.headers.get = (name) => get(name) || null
  return response
}

/** Calls back if the response is read by a client that keeps its place after an error. Only those look for this header. */
export function watchForNewerClient({ headers }: Response, onSeen: () => void) {
  const get = headers.get.bind(headers)
  headers.get = (name) => (name === "electric-snapshot" && onSeen(), get(name))
}

/** A node takes a first sync with a handle that it did not issue for one with none, and gives it a new one. A lift is kept. */
export function refetchResponse(handle: string): Response {
  const headers = { "electric-handle": liftOf(handle) ? handle : `${handle}-next` }
  return Response.json([{ headers: { control: "must-refetch" } }], { status: 409, headers })
}
