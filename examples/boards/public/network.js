// The "Go offline" button: a network that can be unplugged. An app of your own needs none of this.

export function createNetwork() {
  const sockets = new Set()
  let isOnline = true
  const requireOnline = () => {
    if (!isOnline) throw new TypeError("offline")
  }
  return {
    /** For `createClient`. */
    options: {
      transport: "websocket",
      fetch: async (...request) => {
        requireOnline()
        return fetch(...request)
      },
      WebSocket: class extends WebSocket {
        constructor(url) {
          requireOnline()
          super(url)
          sockets.add(this)
          this.addEventListener("close", () => sockets.delete(this))
        }
      },
    },
    setOnline(value) {
      isOnline = value
      if (!isOnline) for (const socket of sockets) socket.close()
    },
  }
}
