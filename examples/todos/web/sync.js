import { createClient } from "@sharedview/client"
import { indexedDbStore } from "@sharedview/client/indexeddb"

export const session = JSON.parse(sessionStorage.getItem("session"))
export const client = createClient({ url: import.meta.env.VITE_SYNC_URL, token: session?.token, store: indexedDbStore() })

export async function setSession(session) {
  await client.close({ erase: true })
  sessionStorage.setItem("session", JSON.stringify(session))
  location.reload()
}

/** Calls a route of server.js. */
export async function post(name, body) {
  const response = await fetch(`/api/${name}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${session?.token}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
  })
  if (!response.ok) throw new Error(`${name} failed: ${response.statusText}`)
  return response.json()
}
