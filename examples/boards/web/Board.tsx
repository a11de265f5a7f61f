import { useQuery } from "@sharedview/client/react"
import type { DragEvent } from "react"
import { and, type Filter } from "./Card"
import { Column } from "./Column"
import { ranksBetween } from "./ranks"
import { type Task, writes } from "./sync"

export const COLUMNS = [["backlog", "Backlog"], ["todo", "To do"], ["doing", "Doing"], ["done", "Done"]] as const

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

/** A card goes above or below the one on which it is dropped, whichever is nearer. The heading is above all, and the space at the end below. */
function drop({ target, currentTarget, dataTransfer, clientY }: DragEvent, status: Task["status"]) {
  const id = dataTransfer.getData("task")
  const cards = [...currentTarget.querySelectorAll("li")].filter(({ dataset }) => dataset.id !== id)
  const [list, met] = [(target as Element).closest("ol"), (target as Element).closest("li")]
  if (!id || met?.dataset.id === id) return
  const rankOf = (card?: HTMLElement) => Number(card?.dataset.rank ?? 0)
  if (!list || cards.length === 0) return void writes.run("move", { id, status, rank: Math.max(Date.now(), rankOf(cards[0]) + 1) })
  const middleOf = (card: Element) => card.getBoundingClientRect().top + card.clientHeight / 2
  const place = met ? cards.indexOf(met) + Number(clientY > middleOf(met)) : cards.filter((card) => clientY > middleOf(card)).length
  const above = cards.slice(0, place).reverse()
  const [rank = 0, ...raised] = ranksBetween(cards[place] && rankOf(cards[place]), above.map(rankOf))
  for (const [at, rank] of [...raised.entries()].reverse()) writes.run("rerank", { id: `${above[at]?.dataset.id}`, rank })
  writes.run("move", { id, status, rank })
}
