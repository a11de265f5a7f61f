import { useQuery } from "@sharedview/client/react"
import type { DragEvent } from "react"
import { and, type Filter } from "./Card"
import { Column } from "./Column"
import { ranksBetween } from "./ranks"
import { type Task, writes } from "./sync"

const COLUMNS = [["backlog", "Backlog"], ["todo", "To do"], ["doing", "Doing"], ["done", "Done"]] as const

export function Board({ assignee, search, label }: { assignee: string; search: string; label: string }) {
  let filter: Filter = label ? { where: "id IN (SELECT task_id FROM labels WHERE name = $1)", values: [label] } : { values: [] }
  if (assignee) filter = and(filter, "assignee_id =", assignee)
  if (search) filter = and(filter, "title ILIKE", `%${search.replace(/[\\%_]/g, "\\$&")}%`)
  const counts = useQuery("tasks", { ...filter, groupBy: ["status"], select: { n: "count(*)" } })
  if (counts.status === "error") return <p role="alert">{counts.error?.message}</p>
  return COLUMNS.map(([status, name]) => (
    <section key={status} id={status} onDragOver={(event) => event.preventDefault()} onDrop={(event) => drop(event, status)}>
      <h2>
        {name}
        {counts.status !== "loading" && <data>{(counts.rows.find((row) => row.status === status)?.n ?? 0).toLocaleString("en")}</data>}
      </h2>
      <Column filter={and(filter, "status =", status)} />
    </section>
  ))
}

/** A card goes above the one on which it is dropped, or else to the top of the column. */
function drop({ target, currentTarget, dataTransfer }: DragEvent, status: Task["status"]) {
  const id = dataTransfer.getData("task")
  const cards = [...currentTarget.querySelectorAll("li")].filter(({ dataset }) => dataset.id !== id)
  const below = (target as Element).closest("li")
  if (!id || below?.dataset.id === id) return
  const rankOf = (card?: HTMLElement) => Number(card?.dataset.rank ?? 0)
  if (!below) return void writes.run("move", { id, status, rank: Math.max(Date.now(), rankOf(cards[0]) + 1) })
  const above = cards.slice(0, cards.indexOf(below)).reverse()
  const [rank = 0, ...raised] = ranksBetween(rankOf(below), above.map(rankOf))
  for (const [at, rank] of [...raised.entries()].reverse()) writes.run("rerank", { id: `${above[at]?.dataset.id}`, rank })
  writes.run("move", { id, status, rank })
}
