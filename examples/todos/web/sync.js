import { createChannel } from "@sharedview/client"
import { electricCollectionOptions } from "@tanstack/electric-db-collection"
import { createCollection } from "@tanstack/react-db"

const url = import.meta.env.VITE_SYNC_URL
export const session = JSON.parse(sessionStorage.getItem("session"))
const headers = { Authorization: `Bearer ${session?.token}` }

export function setSession(session) {
  sessionStorage.setItem("session", JSON.stringify(session))
  location.reload()
}

/** Calls a route of server.js. A write answers with `{ txid }`. */
export async function post(name, body) {
  const response = await fetch(`/api/${name}`, {
    method: "POST",
    headers: { ...headers, "Content-Type": "application/json" },
    body: JSON.stringify(body),
  })
  if (!response.ok) throw new Error(`${name} failed: ${response.statusText}`)
  return response.json()
}

const channel = createChannel({ url })

function collection(shape, handlers) {
  const shapeOptions = channel.attach({
    url: `${url}/v1/shapes/${shape}`,
    headers,
    parser: { timestamptz: (text) => new Date(text) },
    onError: (error) => (error.status === 401 ? setSession(null) : console.error(error)),
  })
  return createCollection(electricCollectionOptions({ shapeOptions, getKey: (row) => row.id, ...handlers }))
}

/** A handler that sends the changed row to a route. */
const send = (name) => ({ transaction }) => post(name, transaction.mutations[0].modified)

export const lists = collection("my_lists", { onInsert: send("add-list"), onDelete: send("leave-list") })
export const todos = collection("newest_todos", {
  onInsert: send("add-todo"),
  onUpdate: send("tick-todo"),
  onDelete: send("delete-todo"),
})
