// Our client against the node's part of each transcript. live/transcripts.test.ts tests the node against the client's part.

import assert from "node:assert/strict"
import { test } from "node:test"
import { createClient } from "../src/index.js"
import { seeded } from "./helpers.js"
import { Clock } from "./model/clock.js"
import { App, frameIn, type Line, TOKEN, transcripts } from "./transcripts/player.js"

const ENGINE = "http://engine.test"

for (const [name, lines] of transcripts) {
  test(`the client says and shows what ${name} has`, async (t) => {
    const clock = new Clock(seeded(1))
    const said: Line[] = []
    const answers: ((response: Response) => void)[] = []
    const sockets: Socket[] = []
    class Socket {
      readyState = 1
      onopen?: () => void
      onclose?: () => void
      onmessage?: (event: { data: string }) => void
      constructor() {
        sockets.unshift(this)
        said.push({ connect: true })
        queueMicrotask(() => this.onopen?.())
      }
      send = (text: string) => said.push({ client: frameIn(text) })
      close() {}
    }
    function fetch(url: string) {
      said.push({ get: url.slice(ENGINE.length) })
      return new Promise<Response>((answer) => answers.push(answer))
    }
    const app = new App(createClient({ url: ENGINE, token: TOKEN, transport: "websocket", WebSocket: Socket, fetch }))
    t.after(() => app.client.close().finally(clock.restore))

    let shown = {}
    for (const [index, line] of lines.entries()) {
      const { get, response, connect, client, node, cut } = line
      app.act(line)
      for (let waits = 0; (get || connect || client) && said.length === 0 && waits < 50; waits++) await clock.pass(20)
      if (get || connect || client) assert.deepEqual(said.shift(), line)
      if (response) answers.shift()!(Response.json(response.body, response))
      if (node) sockets[0]!.onmessage!({ data: JSON.stringify(node) })
      if (cut) sockets[0]!.onclose!()
      await clock.pass(0)
      shown = lines[index + 1]?.shows ?? shown
      assert.deepEqual([index, app.shown], [index, shown])
    }
    assert(Object.keys(shown).length > 0, "it has not been recorded")
    assert.deepEqual(said, [])
  })
}
