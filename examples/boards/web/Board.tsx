import { useInfiniteQuery, useQuery } from "@sharedview/client/react"
import type { DragEvent } from "react"
import { Backlog } from "./Backlog"
import { and, Card, type Filter, include } from "./Card"
import { type Task, writes } from "./sync"

const COLUMNS = [["backlog", "Backlog"], ["todo", "To do"], ["doing", "Doing"], ["done", "Done"]] as const

export function Board({ assignee, search }: { assignee: string | null; search: string }) {
  let filter: Filter = { values: [] }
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
      {status === "backlog" ? <Backlog filter={and(filter, "status =", status)} /> : <Column filter={and(filter, "status =", status)} />}
    </section>
  ))
}

function Column({ filter }: { filter: Filter }) {
  const { rows, status, loadMore } = useInfiniteQuery("tasks", { ...filter, include, orderBy: "rank DESC", limit: 25 })
  return (
    <ol aria-busy={status === "loading"} onScroll={({ currentTarget: it }) => it.scrollHeight - it.scrollTop < 2 * it.clientHeight && loadMore()}>
      {rows.map((task) => <Card key={task.id} task={task} />)}
    </ol>
  )
}

/** A card goes above the one on which it is dropped, or else to the top of the column. */
function drop({ target, dataTransfer }: DragEvent, status: Task["status"]) {
  const below = (target as Element).closest("li")
  const above = below?.previousElementSibling as HTMLElement | undefined
  const rank = below && above ? (Number(above.dataset.rank) + Number(below.dataset.rank)) / 2 : Date.now()
  const id = dataTransfer.getData("task")
  if (id) writes.run("move", { id, status, rank })
}
