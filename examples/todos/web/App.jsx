import { ClientProvider, useInfiniteQuery, useQuery, useWrites } from "@sharedview/client/react"
import { StrictMode } from "react"
import { createRoot } from "react-dom/client"
import { client, session, setSession, signIn, writes } from "./sync.js"

/** A text field that is submitted with Enter. */
function Field({ label, onEnter }) {
  function submit(event) {
    event.preventDefault()
    onEnter(new FormData(event.target).get("text"))
    event.target.reset()
  }
  return (
    <form onSubmit={submit}>
      <input name="text" placeholder={label} required />
    </form>
  )
}

function List({ list: { id, name } }) {
  const add = (title) => writes.run("addTodo", { id: crypto.randomUUID(), list_id: id, title, created_at: new Date() })
  return (
    <li>
      <b>{name}</b>
      <Field label="Add a todo" onEnter={add} />
      <Field label="Share with" onEnter={(user) => writes.run("shareList", { id, user })} />
      <button onClick={() => writes.run("leaveList", { id })}>Leave</button>
    </li>
  )
}

function Todo({ todo: { id, title, done }, list }) {
  return (
    <li>
      <input type="checkbox" checked={done} onChange={() => writes.run("tickTodo", { id, done: !done })} />
      <b>{title}</b>
      <i>{list.name}</i>
      <button onClick={() => writes.run("deleteTodo", { id })}>Delete</button>
    </li>
  )
}

function Lists() {
  const lists = useQuery("lists")
  const todos = useInfiniteQuery("todos", { orderBy: "created_at DESC", limit: 5 })
  const error = lists.error ?? todos.error
  if (error) return <p>{error.message}</p>
  if (lists.status === "loading" || todos.status === "loading") return <p>Loading…</p>
  const byName = lists.rows.toSorted((a, b) => a.name.localeCompare(b.name))
  const listOf = (todo) => lists.rows.find((list) => list.id === todo.list_id)
  return (
    <>
      <h2>Your lists</h2>
      <ul id="lists">{byName.map((list) => <List key={list.id} list={list} />)}</ul>
      <Field label="Add a list" onEnter={(name) => writes.run("addList", { id: crypto.randomUUID(), name })} />
      <h2>The newest todos</h2>
      <ul id="todos">{todos.rows.map((todo) => <Todo key={todo.id} todo={todo} list={listOf(todo)} />)}</ul>
      {todos.hasMore && <button onClick={todos.loadMore}>Show more</button>}
    </>
  )
}

/** A write that keeps failing is never thrown away, and later ones wait for it, so the user must be able to give it up. */
function HeldWrites() {
  return useWrites(writes).held.map(({ id, message }) => (
    <p key={id} role="alert">{message} <button onClick={() => writes.cancel(id)}>Discard</button></p>
  ))
}

function App() {
  if (!session) return <Field label="Sign in as" onEnter={signIn} />
  return (
    <ClientProvider client={client}>
      <h1>Hello, {session.user}</h1>
      <button onClick={() => setSession(null)}>Sign out</button>
      <HeldWrites />
      <Lists />
    </ClientProvider>
  )
}

createRoot(document.getElementById("root")).render(<StrictMode><App /></StrictMode>)
