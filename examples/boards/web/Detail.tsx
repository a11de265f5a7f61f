import { useQuery, useStatus } from "@sharedview/client/react"
import { LABELS } from "./Card"
import { Avatar, EditableText, Field, UserChoice } from "./parts"
import { writes } from "./sync"

export function Detail({ id }: { id: string }) {
  const { rows: [task], status } = useQuery("tasks", {
    where: "id = $1",
    values: [id],
    include: { labels: true, comments: { orderBy: "at", include: { author: true } } },
  })
  const close = <a href="#" aria-label="Close">✕</a>
  const waiting = useStatus() === "behind" ? "This task will open when you are back online." : "Loading…"
  if (!task) return <aside>{close}<p>{status === "loading" ? waiting : "This task is not in one of your teams."}</p></aside>
  const has = (name: string) => task.labels.some((label) => label.name === name)
  return (
    <aside>
      {close}
      <small>{task.team_id} · {id} · {task.status}</small>
      <EditableText label="Title" value={task.title} onSave={(title) => writes.run("rename", { id, title })} />
      <UserChoice none="Unassigned" value={task.assignee_id} onChange={(assignee_id) => writes.run("assign", { id, assignee_id })} />
      <p>
        {LABELS.map((name) => (
          <button key={name} className={name} aria-pressed={has(name)} onClick={() => writes.run(has(name) ? "unlabel" : "label", { task_id: id, name })}>
            {name}
          </button>
        ))}
      </p>
      {task.comments.map(({ id, author, body }) => <blockquote key={id}><Avatar user={author} />{body}</blockquote>)}
      <Field label="Add a comment" onEnter={(body) => writes.run("comment", { id: crypto.randomUUID(), task_id: id, body, at: new Date().toISOString() })} />
    </aside>
  )
}
