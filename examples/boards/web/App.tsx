import { ClientProvider, useQuery, useStatus, useWrites } from "@sharedview/client/react"
import type { PendingWrite } from "@sharedview/client/writes"
import { useCallback, useEffect, useState, useSyncExternalStore } from "react"
import { createRoot } from "react-dom/client"
import { Board } from "./Board"
import { LABELS } from "./Card"
import { Detail } from "./Detail"
import { isOffline, onSwitch, setOffline } from "./network"
import { Avatar, Field, UserChoice } from "./parts"
import { client, describe, me, url, writes } from "./sync"

function App() {
  const [assignee, setAssignee] = useParameter("assignee")
  const [search, setSearch] = useParameter("search")
  const [label, setLabel] = useParameter("label")
  const openTask = useSyncExternalStore(onNavigation, () => location.hash.slice(1))
  const teams = useQuery("teams", { orderBy: 'id COLLATE "C"', limit: 100 })
  const members = useQuery("members")
  const mine = members.rows.map((member) => member.team_id).sort()
  const [team_id] = mine
  const showSearch = useCallback((input: HTMLInputElement | null) => void (input && Object.assign(input, { value: search })), [search])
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
        <input type="search" ref={showSearch} placeholder="Search" onChange={({ target }) => target.value || setSearch("")}
          onKeyUp={({ key, currentTarget }) => key === "Enter" && setSearch(currentTarget.value)} />
        <UserChoice none="Any assignee" value={assignee} onChange={(id) => setAssignee(id ?? "")} />
        {LABELS.map((name) => (
          <label key={name}><input type="checkbox" checked={label === name} onChange={() => setLabel(label === name ? "" : name)} /> {name}</label>
        ))}
        {team_id && <Field label={`Add a task for ${team_id}`} onEnter={add} />}
      </nav>
      <main data-assignee={assignee || undefined} data-search={search || undefined}>
        <Board key={`${assignee} ${search} ${label}`} assignee={assignee} search={search} label={label} />
        {openTask && <Detail key={openTask} id={openTask} />}
      </main>
    </>
  )
}

function Header() {
  const [status, { pending, held, error }] = [useStatus(), useWrites(writes)]
  const users = useQuery("users")
  const isSwitchedOff = useSyncExternalStore(onSwitch, isOffline)
  const [refusals, setRefusals] = useState<string[]>([])
  useEffect(() => writes.onRefusal(({ write, message }) => setRefusals((all) => [...all, `${describe(write as PendingWrite)}. ${message}`])), [])
  return (
    <header data-pending={pending.length}>
      <h1>Kestrel Boards</h1>
      <p>Drag a card, or open it. Join or leave a team. Go offline, keep working, and reload.</p>
      {refusals.length > 0 && <button role="alert" onClick={() => setRefusals([])}>{refusals.map((text) => `Undone: ${text}`).join("\n")}</button>}
      {error && !isSwitchedOff && <span role="alert">Not sent yet: {error.message}</span>}
      {!isSwitchedOff && held.map((write) => <button key={write.id} onClick={() => writes.cancel(write.id)}>Discard {describe(write)}</button>)}
      <output className={status}>{status}{pending.length > 0 && `, ${pending.length} to send`}</output>
      <label><input type="checkbox" checked={isSwitchedOff} onChange={({ target }) => setOffline(target.checked)} /> Go offline</label>
      <a href={`${url}/status`} target="_blank" rel="noopener">Engine</a>
      {users.rows.map((user) => <a key={user.id} href={`?user=${user.id}`} target="_blank" rel="noopener" aria-current={user.id === me}><Avatar user={user} /></a>)}
    </header>
  )
}

/** State that is kept in the address. A reload then asks for the same queries, which are the ones that the device has saved. */
function useParameter(name: string) {
  const value = useSyncExternalStore(onNavigation, () => new URLSearchParams(location.search).get(name) ?? "")
  function choose(chosen: string) {
    const address = new URL(location.href)
    if (chosen) address.searchParams.set(name, chosen)
    else address.searchParams.delete(name)
    history.replaceState(null, "", address)
    dispatchEvent(new PopStateEvent("popstate"))
  }
  return [value, choose] as const
}

function onNavigation(listener: () => void) {
  addEventListener("popstate", listener)
  return () => removeEventListener("popstate", listener)
}

navigator.serviceWorker?.register("/worker.js").catch(console.error)
createRoot(document.getElementById("root") as Element).render(<ClientProvider client={client}><App /></ClientProvider>)
