import { once } from "node:events"
import { type AddressInfo, connect, createServer, type Socket } from "node:net"

/** A device's network, which can be taken away. */
export class Network {
  /** In both directions. */
  bytes = 0
  #isUp = true
  readonly #sockets = new Set<Socket>()

  /** Returns the address at which the device reaches a server on this machine. */
  async to(url: string): Promise<string> {
    const relay = createServer((near) => {
      if (!this.#isUp) return void near.destroy()
      const far = connect(Number(new URL(url).port), "127.0.0.1")
      this.#sockets.add(near.unref())
      for (const end of [near, far]) end.on("data", ({ length }) => Object.assign(this, { bytes: this.bytes + length }))
      near.pipe(far.unref()).pipe(near)
      near.on("error", () => {}).on("close", () => this.#sockets.delete(near) && far.destroy())
      far.on("error", () => {}).on("close", () => near.destroy())
    })
    await once(relay.listen(0, "127.0.0.1").unref(), "listening")
    return `http://127.0.0.1:${(relay.address() as AddressInfo).port}`
  }

  async offline(work: () => Promise<unknown>) {
    this.#isUp = false
    for (const socket of this.#sockets) socket.destroy()
    try {
      await work()
    } finally {
      this.#isUp = true
    }
  }
}
