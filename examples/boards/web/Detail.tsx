import { useQuery, useStatus } from "@sharedview/client/react"
import { COLUMNS } from "./Board"
import { LABELS } from "./Card"
import { Avatar, EditableText, Field, UserChoice } from "./parts"
import { cache, type Task, writes } from "./sync"

const detailOf = (id: string) =>
  ({ where: "id = $1", values: [id], include: { labels: true, comments: { orderBy: "at", include: { author: true } } } }) as const

// The device can answer only with relations that it has seen, and no card has comments. So this asks for those of no task.
cache.preload("tasks", detailOf("")).catch(console.error)

export function Detail({ id }: { id: string }) {
  // Until the engine answers, the task is as it was when it was last open, or else as its card has it.
  const { rows: [task], status } = useQuery("tasks", { ...detailOf(id), local: true })
  const [isExact, isOnline] = [status === "live" || status === "behind", useStatus() === "live"]
  const close = <a href="#" aria-label="Close">✕</a>
  const waiting = isOnline ? "Loading…" : "This task will open when you are back online."
  if (!task) return <aside>{close}<p>{isExact ? "This task is not in one of your teams." : waiting}</p></aside>
  const has = (name: string) => task.labels.some((label) => label.name === name)
  return (
    <aside data-status={status}>
      {close}
      <small>{task.team_id} · {id}</small>
      <EditableText label="Title" value={task.title} onSave={(title) => writes.run("rename", { id, title })} />
      <p>
        <select aria-label="Column" value={task.status} onChange={({ target }) => writes.run("move", { id, status: target.value as Task["status"], rank: Date.now() })}>
          {COLUMNS.map(([value, name]) => <option key={value} value={value}>{name}</option>)}
        </select>
        <UserChoice none="Unassigned" value={task.assignee_id} onChange={(assignee_id) => writes.run("assign", { id, assignee_id })} />
      </p>
      <p>
        {LABELS.map((name) => (
          <button key={name} className={name} aria-pressed={has(name)} onClick={() => writes.run(has(name) ? "unlabel" : "label", { task_id: id, name })}>
            {name}
          </button>
        ))}
      </p>
      {task.comments.map(({ id, author, body }) => <blockquote key={id}><Avatar user={author} />{body}</blockquote>)}
      <Field label="Add a comment" onEnter={(body) => writes.run("comment", { id: crypto.randomUUID(), task_id: id, body, at: new Date().toISOString() })} />
      {!isExact && !isOnline && <small>{status === "cached" ? "Newer" : "Other"} comments will load when you are back online.</small>}
    </aside>
  )
}
