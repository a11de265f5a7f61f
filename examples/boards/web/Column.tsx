// An endless, live list, which costs the same however far it has been scrolled.
//
// It holds two windows: the tasks from some place down, and those above it. They belong to one client, so together they are
// an unbroken stretch of the list at one moment. Near either end, it moves on to two round the task at the top of the screen.

import { useQuery } from "@sharedview/client/react"
import { useEffect, useLayoutEffect, useRef, useState } from "react"
import { and, Card, type Filter, include } from "./Card"

const [LIMIT, SPARE] = [60, 25]

/** Any number of tasks may have one rank, so a place in the list has an id too. */
type Place = { rank: number; id: string }
const TOP: Place = { rank: Infinity, id: "" }

function beside(filter: Filter, { rank, id }: Place, side: "above" | "below"): Filter {
  const { where, values } = and(filter, side === "above" ? "rank >=" : "rank <=", rank)
  const tie = `(rank <> $${values.length} OR id ${side === "above" ? "<" : ">="} $${values.length + 1})`
  return { where: `${where} AND ${tie}`, values: [...values, id] }
}

function useStretch(filter: Filter, place: Place) {
  const isAtTop = place === TOP
  const above = useQuery(isAtTop ? null : "tasks", { ...beside(filter, place, "above"), include, orderBy: "rank, id DESC", limit: LIMIT })
  const below = useQuery("tasks", { ...(isAtTop ? filter : beside(filter, place, "below")), include, orderBy: "rank DESC", limit: LIMIT })
  const isLoading = (above.status === "loading" && !isAtTop) || below.status === "loading"
  return { isLoading, above: isLoading ? [] : above.rows, below: isLoading ? [] : below.rows }
}

export function Column({ filter }: { filter: Filter }) {
  const [from, setFrom] = useState(TOP)
  const [next, setNext] = useState(from)
  const { isLoading, above, below } = useStretch(filter, from)
  // A reload begins at the top, and only open queries are exact then.
  useStretch(filter, TOP)
  if (!useStretch(filter, next).isLoading && next !== from) setFrom(next)
  const tasks = [...above.toReversed(), ...below]

  const list = useRef<HTMLOListElement>(null)
  function keepTasksInHand() {
    const { children, scrollTop } = list.current as HTMLOListElement
    const top = [...children].findIndex((card) => (card as HTMLElement).offsetTop >= scrollTop)
    const isNearEnd = (above.length === LIMIT && top < SPARE) || (below.length >= SPARE && tasks.length - top < SPARE)
    const task = tasks[top]
    if (task && isNearEnd && next === from && (task.id !== from.id || task.rank !== from.rank)) setNext(task)
  }
  useEffect(keepTasksInHand)

  // A browser keeps its place when cards are added above, unless the list is scrolled to the very top.
  const shown = useRef<{ from: Place; first: HTMLElement | null }>({ from, first: null })
  useLayoutEffect(() => {
    const [cards, former] = [list.current as HTMLOListElement, shown.current]
    if (former.from !== from && cards.scrollTop === 0) cards.scrollTop = former.first?.offsetTop ?? 0
    shown.current = { from, first: cards.querySelector("li") }
  })

  return (
    <ol ref={list} aria-busy={isLoading} data-from={from.rank} data-from-id={from.id} onScroll={keepTasksInHand}>
      {tasks.map((task) => <Card key={task.id} task={task} />)}
    </ol>
  )
}
