// All of the syncing: Electric's own client, pointed at a named shape.

import { ShapeStream, isChangeMessage } from "/electric.js"

/** A shape's rows, which survive being offline. `onChanges` hears of whole transactions only. */
export function follow({ syncUrl, token }, name, onChanges) {
  const rows = new Map()
  let place = {}
  let connection

  function connect() {
    connection = new AbortController()
    const stream = new ShapeStream({
      url: `${syncUrl}/v1/shapes/${name}`,
      headers: { Authorization: `Bearer ${token}` },
      liveSse: true,
      signal: connection.signal,
      onError: () => ({}), // A response that was cut short is asked for again.
      ...place,
    })
    let changes = []
    let fresh = !place.offset
    stream.subscribe((messages) => {
      for (const message of messages) {
        const { control, global_last_seen_lsn: position } = message.headers
        if (isChangeMessage(message)) changes.push(message)
        if (control === "must-refetch") [changes, fresh] = [[], true]
        if (control !== "up-to-date") continue
        if (fresh) rows.clear()
        for (const { key, value, headers } of changes) {
          if (headers.operation === "delete") rows.delete(key)
          else rows.set(key, { ...rows.get(key), ...value })
        }
        place = { handle: stream.shapeHandle, offset: `${position}_0` }
        onChanges(changes, fresh)
        ;[changes, fresh] = [[], false]
      }
    })
  }

  connect()
  return { rows, connect, disconnect: () => connection.abort() }
}
