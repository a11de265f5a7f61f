import { ClientProvider, useQuery, useStatus, useWrites } from "@sharedview/client/react"
import { useEffect, useState, useSyncExternalStore } from "react"
import { createRoot } from "react-dom/client"
import { Board } from "./Board"
import { Detail } from "./Detail"
import { isOffline, setOffline } from "./network"
import { Avatar, Field, UserChoice } from "./parts"
import { client, me, url, writes } from "./sync"

function App() {
  const [assignee, setAssignee] = useState<string | null>(null)
  const [search, setSearch] = useState("")
  const openTask = useSyncExternalStore(onHashChange, () => location.hash.slice(1))
  const teams = useQuery("teams", { orderBy: 'id COLLATE "C"', limit: 100 })
  const members = useQuery("members")
  const mine = members.rows.map((member) => member.team_id).sort()
  const [team_id] = mine
  const changing = useWrites(writes).pending.map(({ args }) => args)
  const add = (title: string) => team_id && writes.run("add", { id: crypto.randomUUID().slice(-10), team_id, title, rank: Date.now() })
  return (
    <>
      <Header />
      <nav aria-busy={teams.status === "loading" || members.status === "loading"}>
        {teams.rows.map(({ id }) => (
          <button key={id} data-team={id} data-changing={changing.includes(id)} aria-pressed={mine.includes(id)} onClick={() => writes.run(mine.includes(id) ? "leave" : "join", id)}>
            {id}
          </button>
        ))}
        <input type="search" placeholder="Search" onChange={({ target }) => target.value || setSearch("")}
          onKeyUp={({ key, currentTarget }) => key === "Enter" && setSearch(currentTarget.value)} />
        <UserChoice none="Any assignee" value={assignee} onChange={setAssignee} />
        {team_id && <Field label={`Add a task for ${team_id}`} onEnter={add} />}
      </nav>
      <main data-assignee={assignee} data-search={search || undefined}>
        <Board key={`${assignee} ${search}`} assignee={assignee} search={search} />
        {openTask && <Detail key={openTask} id={openTask} />}
      </main>
    </>
  )
}

function Header() {
  const [status, { pending, error }] = [useStatus(), useWrites(writes)]
  const users = useQuery("users")
  const [refusal, setRefusal] = useState("")
  useEffect(() => writes.onRefusal(({ message }) => setRefusal(message)), [])
  return (
    <header data-pending={pending.length}>
      <h1>Kestrel Boards</h1>
      <p>Drag a card, or open it. Join or leave a team. Go offline, keep working, and reload.</p>
      {refusal && <button role="alert" onClick={() => setRefusal("")}>Undone: {refusal}</button>}
      <output className={status} title={error?.message}>{status}{pending.length > 0 && `, ${pending.length} to send`}</output>
      <label><input type="checkbox" defaultChecked={isOffline()} onChange={({ target }) => setOffline(target.checked)} /> Go offline</label>
      <a href={`${url}/status`} target="_blank" rel="noopener">Engine</a>
      {users.rows.map((user) => <a key={user.id} href={`?user=${user.id}`} target="_blank" rel="noopener" aria-current={user.id === me}><Avatar user={user} /></a>)}
    </header>
  )
}

function onHashChange(listener: () => void) {
  addEventListener("hashchange", listener)
  return () => removeEventListener("hashchange", listener)
}

createRoot(document.getElementById("root") as Element).render(<ClientProvider client={client}><App /></ClientProvider>)
