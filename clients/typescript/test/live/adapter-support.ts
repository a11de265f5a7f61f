// What the tests of the adapters share: a network that fails on request, a page for React, and each version of TanStack DB.

import { fileURLToPath } from "node:url"
import { build } from "esbuild"
import { Window } from "happy-dom"
import { createElement, type ReactNode, StrictMode } from "react"
import WebSocket from "ws"
import { type Client, type ClientOptions, createClient } from "../../src/index.js"
import { ClientProvider } from "../../src/react.js"
import { isPage } from "./frames.js"
import { setting, token } from "./support.js"

/** One client's connections. */
export class Link {
  firstSyncs = 0
  /** Every first sync waits for this. */
  gate: Promise<unknown> = Promise.resolve()
  readonly errors: unknown[] = []
  readonly #sockets = new Set<WebSocket>()
  #cutsNextPage = false
  #isOffline = false

  connect(options: Partial<ClientOptions> = {}): Client {
    const sockets = this.#sockets
    const isOffline = () => this.#isOffline
    const count = (frame: unknown) => isPage(frame) && this.firstSyncs++
    return createClient({
      url: setting.url,
      token: () => token("1"),
      onError: (error) => this.errors.push(error),
      WebSocket: class extends WebSocket {
        constructor(url: string) {
          super(url)
          sockets.add(this.on("message", count))
          if (isOffline()) queueMicrotask(() => this.terminate())
        }
      },
      fetch: async (url, init) => {
        if (this.#isOffline) throw new TypeError("the device is offline")
        if (url.includes("offset=-1")) {
          this.firstSyncs++
          await this.gate
        }
        const response = await fetch(url, init)
        if (!this.#cutsNextPage || init.method === "POST") return response
        this.#cutsNextPage = false
        const half = (await response.text()).slice(0, 100)
        return new Response(half, response)
      },
      ...options,
    })
  }

  /** Ends the channel now, and cuts the next page short. */
  cut() {
    this.#cutsNextPage = true
    for (const socket of this.#sockets) socket.terminate()
    this.#sockets.clear()
  }

  /** Ends the WebSocket, and lets no request through until the function that it returns is called. */
  goOffline(): () => void {
    this.#isOffline = true
    for (const socket of this.#sockets) socket.terminate()
    return () => {
      this.#isOffline = false
    }
  }

  /** Holds first syncs back until the function that it returns is called. */
  hold(): () => void {
    let release = () => {}
    this.gate = new Promise<void>((resolve) => {
      release = resolve
    })
    return release
  }
}

const window = new Window()
// React needs this much of a browser, and PGlite then expects the rest of it.
const { HTMLIFrameElement, location } = window
Object.assign(globalThis, { window: { HTMLIFrameElement, location, encodeURIComponent } })
const { createRoot } = await import("react-dom/client")

/** A React root in StrictMode. */
export function mount(client: Client, keep = 0) {
  const element = window.document.createElement("div") as unknown as HTMLElement
  const root = createRoot(element)
  const render = (...children: ReactNode[]) =>
    root.render(createElement(StrictMode, null, createElement(ClientProvider, { client, keep }, ...children)))
  return { element, render, unmount: () => root.unmount() }
}

export type TanStack = typeof import("@tanstack/db") & typeof import("../../src/tanstack.js")

/** The oldest version that the package accepts, and the newest, each with a copy of the adapter that uses it. */
export const tanstacks: Record<string, TanStack> = {}
for (const name of ["tanstack-db-oldest", "@tanstack/db"]) {
  const { outputFiles } = await build({
    stdin: {
      contents: 'export * from "@tanstack/db"; export * from "../../src/tanstack.ts"',
      resolveDir: fileURLToPath(new URL(".", import.meta.url)),
    },
    alias: { "@tanstack/db": name },
    bundle: true,
    format: "esm",
    write: false,
  })
  const url = `data:text/javascript,${encodeURIComponent(`${outputFiles[0]!.text}//# sourceURL=${name}`)}`
  const db = await import(url)
  // TanStack DB empties a live query that has had no subscriber for 5 s, which a step of a test can outlast on busy cores.
  const createLiveQueryCollection = (given: object) =>
    db.createLiveQueryCollection({ gcTime: 0, ...(typeof given === "function" ? { query: given } : given) })
  tanstacks[name] = { ...db, createLiveQueryCollection }
}
