// The "Go offline" button: a network that can be unplugged, for all of a user's tabs. An app of your own needs none of this.

const KEY = `offline ${new URLSearchParams(location.search).get("user") ?? "ada"}`
let socket: WebSocket | undefined

export const isOffline = () => localStorage.getItem(KEY) === "true"

export function setOffline(value: boolean) {
  localStorage.setItem(KEY, `${value}`)
  if (value) socket?.close()
}
addEventListener("storage", () => isOffline() && socket?.close())

/** For `createClient`. */
export const unpluggable = {
  transport: "websocket" as const,
  fetch: (url: string, init: RequestInit) => (isOffline() ? Promise.reject(new TypeError("offline")) : fetch(url, init)),
  WebSocket: class extends WebSocket {
    constructor(url: string) {
      if (isOffline()) throw new TypeError("offline")
      super(url)
      socket = this
    }
  },
}
