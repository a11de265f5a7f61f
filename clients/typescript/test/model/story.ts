import { test } from "node:test"
import type { ClientOptions } from "../../src/index.js"
import { knownIssue } from "../helpers.js"
import { World } from "./world.js"

/** Tells a story over each transport, unless the options name one. Its world judges every state on the way. */
export function story(name: string, tell: (world: World) => Promise<void>, options: Partial<ClientOptions> = {}) {
  for (const transport of options.transport ? [options.transport] : (["websocket", "sse"] as const)) {
    test(`${name}, over ${transport}`, () => inWorld(tell, { transport, ...options }))
  }
}

/** The story of an open bug, which must fail for this reason. */
export function knownStory(name: string, reason: RegExp, tell: (world: World) => Promise<void>) {
  knownIssue(name, reason, () => inWorld(tell, { transport: "websocket" }))
}

async function inWorld(tell: (world: World) => Promise<void>, options: Partial<ClientOptions>) {
  const world = new World(3, options)
  try {
    world.start()
    await tell(world)
    await world.end()
  } finally {
    world.clock.restore()
  }
}
