// All of the syncing: Electric's own client, pointed at named shapes, with one channel to carry them.

import { ShapeStream, isChangeMessage } from "@electric-sql/client"
import { createChannel } from "@sharedview/client"

/** One user's shapes. They share a WebSocket, and change together. */
export class Sync {
  #session
  #shapes = new Set()

  constructor(session) {
    this.#session = session
    this.channel = createChannel({ url: session.syncUrl })
  }

  /** Returns a shape, whose `rows` survive being offline. `onChanges` hears of whole transactions only. */
  follow(name, params = {}, onChanges = () => {}) {
    const shape = { name, params, onChanges, rows: new Map(), place: undefined }
    this.#shapes.add(shape)
    this.#connect(shape)
    return shape
  }

  drop(shape) {
    shape.connection.abort()
    this.#shapes.delete(shape)
  }

  goOffline() {
    for (const shape of this.#shapes) shape.connection.abort()
  }

  goOnline() {
    for (const shape of this.#shapes) this.#connect(shape)
  }

  #connect(shape) {
    shape.connection = new AbortController()
    const options = this.channel.attach({
      url: `${this.#session.syncUrl}/v1/shapes/${shape.name}`,
      params: shape.params,
      headers: { Authorization: `Bearer ${this.#session.token}` },
      signal: shape.connection.signal,
      ...shape.place,
    })
    const stream = new ShapeStream(options)
    let changes = []
    let fresh = !shape.place
    stream.subscribe((messages) => {
      for (const message of messages) {
        const { control, global_last_seen_lsn: position } = message.headers
        if (isChangeMessage(message)) changes.push(message)
        if (control === "must-refetch") [changes, fresh] = [[], true]
        if (control !== "up-to-date") continue
        if (fresh) shape.rows.clear()
        for (const { key, value, headers } of changes) {
          if (headers.operation === "delete") shape.rows.delete(key)
          else shape.rows.set(key, { ...shape.rows.get(key), ...value })
        }
        shape.place = { handle: stream.shapeHandle, offset: `${position}_0` }
        shape.onChanges(changes, fresh)
        ;[changes, fresh] = [[], false]
      }
    })
  }
}
