import type { ResultOf, Value } from "@sharedview/client"
import { memo } from "react"
import { Avatar } from "./parts"

export type Filter = { where?: string; values: Value[] }

/** Adds a condition, such as `status =`, with its value. */
export const and = ({ where, values }: Filter, condition: string, value: Value): Filter => ({
  where: `${where ? `${where} AND ` : ""}${condition} $${values.length + 1}`,
  values: [...values, value],
})

export const LABELS = ["bug", "feature", "urgent"]

export const include = { assignee: true, labels: { orderBy: "name" } } as const

/** A task stays the same object until it or one of its related rows changes, so a change renders one card. */
export const Card = memo(({ task }: { task: ResultOf<"tasks", { include: typeof include }> }) => (
  <li draggable data-id={task.id} data-team={task.team_id} data-rank={task.rank} onDragStart={({ dataTransfer }) => dataTransfer.setData("task", task.id)}>
    <a href={`#${task.id}`} draggable={false}>
      <b>{task.title}</b>
      <small>{task.id}</small>
      {task.labels.map(({ name }) => <mark key={name} className={name}>{name}</mark>)}
      <Avatar user={task.assignee} />
    </a>
  </li>
))
