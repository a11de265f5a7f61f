import type { TestContext } from "node:test"
import WebSocket from "ws"
import { type ClientOptions, createClient } from "../../src/index.js"
import { setting, token } from "./support.js"

/** A client that counts its requests over HTTP, and the rows that it is sent by any way. */
export function connect(t: TestContext, raw: boolean, options: Partial<ClientOptions> = {}) {
  const seen = { requests: 0, rows: 0, sockets: [] as WebSocket[] }
  const count = (text: string) => {
    seen.rows += text.split('"operation"').length - 1
  }
  const client = createClient({
    url: setting.url,
    token: token("1"),
    raw,
    ...options,
    WebSocket: class extends WebSocket {
      constructor(url: string) {
        super(url)
        seen.sockets.push(this.on("message", (text) => count(String(text))))
      }
    },
    fetch: async (url, init) => {
      const response = await fetch(url, init)
      seen.requests++
      if (init.method !== "POST") count(await response.clone().text())
      return response
    },
  })
  t.after(() => client.close())
  return { client, seen }
}
