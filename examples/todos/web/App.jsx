import { ClientProvider, useQuery } from "@sharedview/client/react"
import { StrictMode } from "react"
import { createRoot } from "react-dom/client"
import { client, post, session, setSession } from "./sync.js"

const report = (error) => alert(error.message)
const write = (name, body) => post(name, body).catch(report)

/** A text field that is submitted with Enter. */
function Field({ label, onEnter }) {
  return (
    <form action={(form) => void onEnter(form.get("text"))}>
      <input name="text" placeholder={label} required />
    </form>
  )
}

function List({ list: { id, name } }) {
  return (
    <li>
      <b>{name}</b>
      <Field label="Add a todo" onEnter={(title) => write("add-todo", { id: crypto.randomUUID(), list_id: id, title })} />
      <Field label="Share with" onEnter={(user) => write("share-list", { id, user })} />
      <button onClick={() => write("leave-list", { id })}>Leave</button>
    </li>
  )
}

function Todo({ todo: { id, title, done }, list }) {
  return (
    <li>
      <input type="checkbox" checked={done} onChange={() => write("tick-todo", { id, done: !done })} />
      <b>{title}</b>
      <i>{list.name}</i>
      <button onClick={() => write("delete-todo", { id })}>Delete</button>
    </li>
  )
}

function Lists() {
  const lists = useQuery("my_lists")
  const todos = useQuery("newest_todos")
  const error = lists.error ?? todos.error
  if (error) return <p>{error.message}</p>
  if (lists.status === "loading" || todos.status === "loading") return <p>Loading…</p>
  const byName = lists.rows.toSorted((a, b) => a.name.localeCompare(b.name))
  const listOf = (todo) => lists.rows.find((list) => list.id === todo.list_id)
  return (
    <>
      <h2>Your lists</h2>
      <ul id="lists">{byName.map((list) => <List key={list.id} list={list} />)}</ul>
      <Field label="Add a list" onEnter={(name) => write("add-list", { id: crypto.randomUUID(), name })} />
      <h2>The newest five todos</h2>
      <ul id="todos">{todos.rows.map((todo) => <Todo key={todo.id} todo={todo} list={listOf(todo)} />)}</ul>
    </>
  )
}

function App() {
  if (!session) return <Field label="Sign in as" onEnter={(user) => post("sign-in", { user }).then(setSession, report)} />
  return (
    <ClientProvider client={client}>
      <h1>Hello, {session.user}</h1>
      <button onClick={() => setSession(null)}>Sign out</button>
      <Lists />
    </ClientProvider>
  )
}

createRoot(document.getElementById("root")).render(<StrictMode><App /></StrictMode>)
