// Each library, used as its own documents say. `show` is given the rows whenever an app would draw them.

import { setTimeout as sleep } from "node:timers/promises"
import { Shape, ShapeStream } from "@electric-sql/client"
import { PGlite } from "@electric-sql/pglite"
import { electricSync } from "@electric-sql/pglite-sync"
import { useShape } from "@electric-sql/react"
import { createCollection, createLiveQueryCollection } from "@tanstack/db"
import { electricCollectionOptions } from "@tanstack/electric-db-collection"
import React from "react"
import renderer from "react-test-renderer"

export function client(options, show) {
  new Shape(new ShapeStream(options)).subscribe(({ rows }) => show(rows))
}

export function react(options, show) {
  function Tasks() {
    const { data, isLoading } = useShape(options)
    if (!isLoading) show(data)
    return null
  }
  renderer.create(React.createElement(Tasks))
}

export function tanstack(shapeOptions, show, handlers = {}) {
  const getKey = (row) => Number(row.id)
  const collection = createCollection(electricCollectionOptions({ shapeOptions, getKey, startSync: true, ...handlers }))
  collection.subscribeChanges(() => show(collection.toArray))
  return collection
}

/** A live query on a collection that asks for subsets. It shows its rows only while it claims to be ready. */
export const subsets = (syncMode) => (shapeOptions, show) => {
  const tasks = createCollection(electricCollectionOptions({ shapeOptions, syncMode, getKey: (row) => Number(row.id) }))
  const query = createLiveQueryCollection((q) => q.from({ tasks }))
  const look = () => query.status === "ready" && show(query.toArray)
  query.on("status:change", look)
  query.subscribeChanges(look)
  return query
}

// It is not supported, but must do no worse than it did. Its older client loses changes if `onError` has it retry.
export async function pglite({ url, params, fetchClient: fetch }, show) {
  const fetchClient = async (...request) => {
    const response = await fetch(...request)
    return new Response(await response.arrayBuffer(), response)
  }
  const shape = { url, params, fetchClient }
  const local = await PGlite.create({ extensions: { electric: electricSync() } })
  await local.exec("CREATE TABLE tasks (id int8 PRIMARY KEY, project_id int, title text, priority int)")
  await new Promise((onInitialSync) =>
    local.electric.syncShapeToTable({ shape, table: "tasks", primaryKey: ["id"], shapeKey: "tasks", onInitialSync }),
  )
  const look = async () => {
    for (;; await sleep(15)) show((await local.query("SELECT * FROM tasks")).rows)
  }
  look()
}
