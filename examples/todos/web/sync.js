import { createClient } from "@sharedview/client"
import { indexedDbStore } from "@sharedview/client/indexeddb"
import { createWrites } from "@sharedview/client/writes"

export const session = JSON.parse(sessionStorage.getItem("session"))
export const client = createClient({ url: import.meta.env.VITE_SYNC_URL, token: session?.token, store: indexedDbStore() })

export const writes = session && createWrites(client, {
  url: "/api/write",
  organizationClaims: [],
  guesses: {
    addList: (tables, list) => tables.insert("lists", list),
    shareList() {},
    leaveList() {},
    addTodo: (tables, todo) => tables.get("lists", { id: todo.list_id }) && tables.insert("todos", { ...todo, done: false }),
    tickTodo: (tables, todo) => tables.update("todos", todo),
    deleteTodo: (tables, todo) => tables.delete("todos", todo),
  },
})
writes?.onRefusal((refusal) => alert(refusal.message))

export async function setSession(session) {
  if (writes?.pending.length && !confirm("Some of your changes have not reached the server. Discard them?")) return
  await client.close({ erase: true })
  sessionStorage.setItem("session", JSON.stringify(session))
  location.reload()
}

export async function signIn(user) {
  const headers = { "Content-Type": "application/json" }
  const response = await fetch("/api/sign-in", { method: "POST", headers, body: JSON.stringify({ user }) })
  await setSession(await response.json())
}
