import { test } from "node:test"
import type { ClientOptions } from "../../src/index.js"
import { World } from "./world.js"

/** Tells a story over each transport, unless the options name one. Its world judges every state on the way. */
export function story(name: string, tell: (world: World) => Promise<void>, options: Partial<ClientOptions> = {}) {
  for (const transport of options.transport ? [options.transport] : (["websocket", "sse"] as const)) {
    test(`${name}, over ${transport}`, async () => {
      const world = new World(3, { transport, ...options })
      try {
        world.start()
        await tell(world)
        await world.end()
      } finally {
        world.clock.restore()
      }
    })
  }
}
