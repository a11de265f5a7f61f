// The page of channel-browser.mjs. Every transaction gives all shapes the same version, so they must never differ.

import { Shape, ShapeStream } from "@electric-sql/client"
import { PGlite } from "@electric-sql/pglite"
import { electricSync } from "@electric-sql/pglite-sync"
import { useShape } from "@electric-sql/react"
import { createChannel } from "@sharedview/client"
import { createCollection } from "@tanstack/db"
import { electricCollectionOptions } from "@tanstack/electric-db-collection"
import { createElement } from "react"
import { createRoot } from "react-dom/client"

const versions = (rows) => rows.map((row) => row.version).join()

/** Half of the shapes change by a move, whose rows the node must read first. */
function paramsOf(shape, secret) {
  const [table, moves] = shape % 2 ? ["items", "AND version IN (SELECT version FROM latest)"] : ["cells", ""]
  return { table, where: `shape = ${shape} ${moves}`, secret }
}

/** Each shows a shape in an element. */
const LIBRARIES = {
  client(options, element) {
    new Shape(new ShapeStream(options)).subscribe(({ rows }) => (element.textContent = versions(rows)))
  },
  events: (options, element) => LIBRARIES.client({ ...options, liveSse: true }, element),
  react: (options, element) => createRoot(element).render(createElement(() => versions(useShape(options).data))),
  tanstack(shapeOptions, element) {
    const collection = createCollection(electricCollectionOptions({ shapeOptions, getKey: (row) => row.version, startSync: true }))
    collection.subscribeChanges(() => (element.textContent = versions(collection.toArray)))
  },
}

window.start = ({ url, secret, count, transport }) => {
  const channel = transport === "none" ? undefined : createChannel({ url, transport })
  const elements = Array.from({ length: count }, (_, shape) => {
    const params = paramsOf(shape, secret)
    const element = document.body.appendChild(document.createElement("div"))
    const options = { url: `${url}/v1/shape`, params }
    const onChannel = channel && shape & 8 ? channel.attach(options) : { ...options, fetchClient: channel?.fetchClient }
    Object.values(LIBRARIES)[(shape >> 1) % 4](onChannel, element)
    return element
  })
  const report = (window.report = { looks: 0, torn: 0, checkpoints: 0, example: "", version: undefined })
  function look(isCheckpoint) {
    // A shape that has yet to join shows nothing.
    const shown = elements.map((element) => element.textContent).filter((text) => text || isCheckpoint || report.version)
    report.looks++
    if (new Set(shown).size > 1) Object.assign(report, { torn: report.torn + 1, example: `${shown}` })
    else if (shown.length === count) report.version = shown[0]
  }
  channel?.onCheckpoint(() => (report.checkpoints++, look(true)))
  // An observer sees the page at the end of every task that changes it, which is whenever it could be painted.
  const { port1, port2 } = new MessageChannel()
  port1.onmessage = () => look(false)
  new MutationObserver(() => port2.postMessage(0)).observe(document.body, { subtree: true, childList: true, characterData: true })
  const eachFrame = () => (look(false), requestAnimationFrame(eachFrame))
  eachFrame()
}

/** PGlite writes to its tables later than a checkpoint, so it has a page of its own, which looks with a query. */
window.startLocally = async ({ url, secret, count }) => {
  const report = (window.report = { looks: 0, torn: 0, checkpoints: 0, version: undefined })
  const [channel, local] = [createChannel({ url }), await PGlite.create({ extensions: { electric: electricSync() } })]
  channel.onCheckpoint(() => report.checkpoints++)
  const shapes = {}
  for (let number = 0; number < count; number++) {
    const [table, shape] = [`shape${number}`, channel.attach({ url: `${url}/v1/shape`, params: paramsOf(number, secret) })]
    await local.exec(`CREATE TABLE ${table} (shape int, version int PRIMARY KEY, note text)`)
    shapes[table] = { shape, table, primaryKey: ["version"] }
  }
  await new Promise((onInitialSync) => local.electric.syncShapesToTables({ key: "all", shapes, onInitialSync }))
  const query = Object.keys(shapes).map((table) => `SELECT version FROM ${table}`).join(" UNION ALL ")
  setInterval(async () => {
    const shown = (await local.query(query)).rows.map((row) => `${row.version}`)
    report.looks++
    if (shown.length === count && new Set(shown).size === 1) report.version = shown[0]
    else Object.assign(report, { torn: report.torn + 1, example: `${shown}` })
  }, 20)
}

window.setHidden = (hidden) => {
  Object.defineProperty(document, "hidden", { value: hidden, configurable: true })
  document.dispatchEvent(new Event("visibilitychange"))
}
