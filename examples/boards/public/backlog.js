// An endless, live list of the million tasks.
//
// It holds two windows: the tasks from some id down, and those above it. They belong to one client, so together they are
// an unbroken stretch of the list at one moment. When the reader scrolls near either end, two new windows are opened
// round the task at the top of the screen. The list therefore costs the same however far it has been scrolled.

import { copy, fill, flash } from "/elements.js"

/** The `limit` of both windows in shapes.toml. A window with fewer rows has reached the end of the list. */
const LIMIT = 60
const SPARE_ROWS = 20
const NEWEST = 2 ** 31 - 1

export function openBacklog(backlog, client, teamOf, vote) {
  const [list, slider] = [backlog.querySelector("ol"), backlog.querySelector("input")]
  const elements = new Map()
  // The windows that are on the screen, and those that will replace them once both have their rows.
  let shown, next

  function open(from, isJump) {
    for (const it of next?.windows ?? []) it.close()
    const windows = ["newer_tasks", "older_tasks"].map((name) => client.query(name, { params: { from } }))
    next = { isJump, from, windows }
    for (const window of windows) window.subscribe(update)
    // They have their rows already if they are the ones on the screen.
    queueMicrotask(update)
  }

  const isReady = ({ windows }) => windows.every(({ status }) => status === "live" || status === "behind")

  function update() {
    const arrived = next && isReady(next) ? next : undefined
    if (arrived) {
      for (const it of shown?.windows ?? []) it.close()
      ;[shown, next] = [arrived, undefined]
    }
    if (shown) draw(arrived)
  }

  const topElement = () => [...list.children].find((it) => it.offsetTop + it.offsetHeight > list.scrollTop)
  const isFull = (window) => window.rows.length === LIMIT

  function draw(arrived) {
    const place = arrived?.isJump ? { id: arrived.from, offset: 0 } : readingPlace()
    const [newer, older] = shown.windows
    const tasks = isReady(shown) ? [...newer.rows.toReversed(), ...older.rows] : []
    list.ariaBusy = !isReady(shown)
    list.dataset.from = shown.from
    const ids = new Set(tasks.map((task) => task.id))
    for (const [id, element] of elements) {
      if (ids.has(id)) continue
      element.remove()
      elements.delete(id)
    }
    tasks.forEach((task, index) => {
      if (!elements.has(task.id)) elements.set(task.id, copy("task"))
      const element = elements.get(task.id)
      const before = element.textContent
      fill(element, task, teamOf[task.project_id])
      element.querySelector(".number").textContent = task.id.toLocaleString("en")
      element.onclick = () => vote(task.id)
      if (!arrived && element.textContent !== before) flash(element, 1400)
      if (list.children[index] !== element) list.insertBefore(element, list.children[index])
    })
    const anchor = tasks.find((task) => task.id <= place.id)
    if (anchor) list.scrollTop = elements.get(anchor.id).offsetTop + place.offset
    keepRowsInHand()
  }

  /** The task that stays put when others come and go. At the very top, the reader follows the newest instead. */
  function readingPlace() {
    const element = topElement()
    if (!element) return { id: shown.from, offset: 0 }
    if (list.scrollTop === 0 && !isFull(shown.windows[0])) return { id: NEWEST, offset: 0 }
    return { id: Number(element.dataset.id), offset: list.scrollTop - element.offsetTop }
  }

  function keepRowsInHand() {
    const element = topElement()
    if (!element || next) return
    const spare = SPARE_ROWS * element.offsetHeight
    const [newer, older] = shown.windows
    const isNearTop = isFull(newer) && list.scrollTop < spare
    const isNearBottom = isFull(older) && list.scrollHeight - list.scrollTop - list.clientHeight < spare
    const from = Number(element.dataset.id)
    if ((isNearTop || isNearBottom) && from !== shown.from) open(from, false)
    if (!slider.matches(":active")) slider.value = element.dataset.id
  }

  list.onscroll = keepRowsInHand
  slider.onchange = () => open(slider.value === slider.max ? NEWEST : Number(slider.value), true)
  open(NEWEST, true)
}
