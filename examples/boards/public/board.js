// One user's board. All of its queries change together, so no frame shows a team's button without its cards.

import { createClient } from "@sharedview/client"
import { indexedDbStore } from "@sharedview/client/indexeddb"
import { openBacklog } from "/backlog.js"
import { copy, fill, flash } from "/elements.js"
import { createNetwork } from "/network.js"

const count = (number, noun) => `${number} ${noun}${number === 1 ? "" : "s"}`

async function openBoard(user) {
  const board = document.querySelector("main").appendChild(copy("board"))
  const part = (name) => board.querySelector(`.${name}`)
  board.id = part("name").textContent = user
  part("avatar").textContent = user[0]

  const session = await (await fetch(`/sign-in?user=${user}`)).json()
  document.getElementById("status").href = session.statusUrl
  const write = (action, id) =>
    fetch(`/${action}?id=${id}`, { method: "POST", headers: { Authorization: `Bearer ${session.token}` } })
  const elements = new Map()
  let clicked, resuming

  const network = createNetwork()
  // Two users sign in on this page. With one store, the first would erase the other's rows.
  const store = indexedDbStore({ name: user })
  const client = createClient({ url: session.syncUrl, token: session.token, store, ...network.options })
  const [cards, teams] = [client.query("my_cards"), client.query("my_teams")]
  cards.subscribe(drawCards)
  teams.subscribe(({ rows, status }) => {
    const mine = rows.map((row) => row.team_id)
    for (const button of part("teams").children) button.ariaPressed = mine.includes(button.dataset.team)
    part("teams").ariaBusy = status === "loading"
  })
  client.onDelta(narrate)
  openBacklog(part("backlog"), client, session.teamOf, (id) => write("vote", id))

  function drawCards({ rows, status, error }) {
    part("state").textContent = error?.message ?? status
    part("stages").ariaBusy = status === "loading"
    const before = new Map([...elements].map(([id, element]) => [id, element.getBoundingClientRect()]))
    for (const [id, element] of elements) {
      if (rows.some((card) => card.id === id)) continue
      element.remove()
      elements.delete(id)
    }
    const stages = board.querySelectorAll(".stage ul")
    for (const card of rows) {
      if (!elements.has(card.id)) elements.set(card.id, copy("card"))
      const element = elements.get(card.id)
      // A row that has not changed is the same object.
      if (before.size > 0 && element.row !== card) flash(element, 1400)
      element.row = card
      fill(element, card, session.teamOf[card.project_id])
      element.onclick = () => write("advance", card.id)
      const list = stages[card.stage]
      const next = [...list.children].find((other) => Number(other.dataset.id) > card.id)
      if (element.parentNode !== list) list.insertBefore(element, next)
    }
    for (const list of stages) list.previousElementSibling.dataset.count = list.children.length
    // Each card glides from where it was.
    for (const [id, element] of elements) {
      const [from, to] = [before.get(id), element.getBoundingClientRect()]
      if (from?.x === to.x && from?.y === to.y) continue
      const start = from ? `translate(${from.x - to.x}px, ${from.y - to.y}px)` : "scale(0.7)"
      element.animate({ transform: [start, "none"] }, { duration: 250, easing: "ease-out" })
    }
  }

  function narrate(delta) {
    const say = (text) => flash(Object.assign(part("news"), { textContent: text }), 2000)
    const changes = [...delta.rows.values()]
      .filter(({ table }) => table.name === "cards")
      .map(({ before, after }) => ({ operation: !before ? "insert" : after ? "update" : "delete", row: after ?? before }))
    if (changes.length === 0) return
    const ofTeam = changes.filter(({ operation }) => operation === clicked?.operation)
    if (elements.size === 0 && !clicked) {
      say(`${cards.status === "live" ? "First sync" : "Saved on this device"}: ${count(changes.length, "card")}.`)
    } else if (resuming) {
      say(`Back online: fetched only what was missed, ${count(changes.length, "change")}.`)
    } else if (ofTeam.length > 1) {
      const time = Math.round(performance.now() - clicked.at)
      const [verb, outcome] = clicked.operation === "insert" ? ["Joined", "arrived"] : ["Left", "went"]
      say(`${verb} ${clicked.team}: ${count(ofTeam.length, "card")} ${outcome} ${time} ms after the click.`)
      clicked = null
    }
    resuming = false
    for (const { operation, row } of changes.slice(-3)) {
      const line = part("wire").appendChild(copy("message"))
      line.firstChild.textContent = line.firstChild.className = operation
      line.lastChild.textContent = JSON.stringify(row)
    }
    while (part("wire").children.length > 3) part("wire").firstElementChild.remove()
  }

  for (const team of new Set(Object.values(session.teamOf))) {
    const button = part("teams").appendChild(document.createElement("button"))
    button.textContent = button.dataset.team = team
    button.onclick = () => {
      const leaving = button.ariaPressed === "true"
      clicked = { team, operation: leaving ? "delete" : "insert", at: performance.now() }
      write(leaving ? "leave" : "join", team)
    }
  }

  part("network").onclick = () => {
    const offline = board.classList.toggle("offline")
    part("teams").inert = part("stages").inert = part("backlog").inert = offline
    part("network").textContent = offline ? "Go online" : "Go offline"
    if (offline) part("news").textContent = "Offline. Everyone else keeps working."
    resuming = !offline
    network.setOnline(!offline)
  }
}

await Promise.all(["Ada", "Ben"].map(openBoard))
