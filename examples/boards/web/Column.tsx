// An endless, live list, which costs the same however far it has been scrolled.
//
// It holds two windows: the tasks from some rank down, and those above it. They belong to one client, so together they are
// an unbroken stretch of the list at one moment. Near either end, it moves on to two round the task at the top of the screen.

import { useQuery } from "@sharedview/client/react"
import { useEffect, useLayoutEffect, useRef, useState } from "react"
import { and, Card, type Filter, include } from "./Card"

const [LIMIT, SPARE] = [60, 25]

function useStretch(filter: Filter, from: number) {
  const isAtTop = from === Infinity
  const above = useQuery(isAtTop ? null : "tasks", { ...and(filter, "rank >", from), include, orderBy: "rank, id DESC", limit: LIMIT })
  const below = useQuery("tasks", { ...and(filter, "rank <=", from), include, orderBy: "rank DESC", limit: LIMIT })
  const isLoading = (above.status === "loading" && !isAtTop) || below.status === "loading"
  return { isLoading, above: isLoading ? [] : above.rows, below: isLoading ? [] : below.rows }
}

export function Column({ filter }: { filter: Filter }) {
  const [from, setFrom] = useState(Infinity)
  const [next, setNext] = useState(from)
  const { isLoading, above, below } = useStretch(filter, from)
  // A reload begins at the top, and only open queries stay on the device.
  useStretch(filter, Infinity)
  if (!useStretch(filter, next).isLoading && next !== from) setFrom(next)
  const tasks = [...above.toReversed(), ...below]

  const list = useRef<HTMLOListElement>(null)
  function keepTasksInHand() {
    const { children, scrollTop } = list.current as HTMLOListElement
    const top = [...children].findIndex((card) => (card as HTMLElement).offsetTop >= scrollTop)
    const isNearEnd = (above.length === LIMIT && top < SPARE) || (below.length >= SPARE && tasks.length - top < SPARE)
    if (top >= 0 && isNearEnd && next === from) setNext(tasks[top]?.rank ?? from)
  }
  useEffect(keepTasksInHand)

  // A browser keeps its place when cards are added above, unless the list is scrolled to the very top.
  const shown = useRef<{ from: number; first: HTMLElement | null }>({ from, first: null })
  useLayoutEffect(() => {
    const [cards, former] = [list.current as HTMLOListElement, shown.current]
    if (former.from !== from && cards.scrollTop === 0) cards.scrollTop = former.first?.offsetTop ?? 0
    shown.current = { from, first: cards.querySelector("li") }
  })

  return (
    <ol ref={list} aria-busy={isLoading} data-from={from} onScroll={keepTasksInHand}>
      {tasks.map((task) => <Card key={task.id} task={task} />)}
    </ol>
  )
}
