// Follows a query with Electric's own client, and writes what it delivers and shows as a checker's record.
//
//   node follow.mjs URL[,URL...] FOLDER long-poll|sse QUERY_JSON
//
// Each request goes to one of the URLs at random, and is noted in FOLDER/<transport>.requests.
// It creates FOLDER/<transport>.ready once it is up to date, and ends at the position in FOLDER/finish.

import { appendFileSync, existsSync, readFileSync, writeFileSync } from "node:fs"
import { setTimeout as sleep } from "node:timers/promises"
import { Shape, ShapeStream } from "@electric-sql/client"

const [urls, folder, transport, json] = process.argv.slice(2)
const query = JSON.parse(json)
const nodes = urls.split(",")

function record(event) {
  const entry = { Client: { name: transport, at: Date.now() * 1000, event } }
  appendFileSync(`${folder}/${transport}.jsonl`, JSON.stringify(entry) + "\n")
}

// The client has parsed numbers, and the checker compares Postgres's text.
const asText = (row) =>
  row && Object.fromEntries(Object.entries(row).map(([column, value]) => [column, value === null ? null : `${value}`]))

let position = -1n
let lastLiveTransport
const stream = new ShapeStream({
  url: `${nodes[0]}/v1/shape`,
  params: { table: query.table, where: query.predicate, params: query.params },
  liveSse: transport === "sse",
  onError: (error) => (record({ Failure: `${error}` }), {}),
  fetchClient: (address, options) => {
    const asked = new URL(address).searchParams
    if (asked.has("live")) lastLiveTransport = asked.has("live_sse") ? "sse" : "long-poll"
    appendFileSync(`${folder}/${transport}.requests`, `${asked}\n`)
    return fetch(`${address}`.replace(nodes[0], nodes[Math.floor(Math.random() * nodes.length)]), options)
  },
  // With no load balancer, requests keep meeting dead nodes, and the client's own back-off grows to 32 s.
  ...(nodes.length > 1 && { backoffOptions: { initialDelay: 100, maxDelay: 500, multiplier: 2, maxRetries: Infinity } }),
})

record({ Start: query })
stream.subscribe((messages) => {
  if (messages.some(({ headers }) => headers.control === "must-refetch")) return record("Refetch")
  record({ Messages: JSON.stringify(messages.map((message) => ({ ...message, value: asText(message.value) }))) })
  position = BigInt(messages.at(-1)?.headers.global_last_seen_lsn ?? position)
})
const shape = new Shape(stream)
shape.subscribe(({ value }) => record({ Shown: Object.fromEntries([...value].map(([key, row]) => [key, asText(row)])) }))

await shape.rows
writeFileSync(`${folder}/${transport}.ready`, "")
const finish = () => existsSync(`${folder}/finish`) && readFileSync(`${folder}/finish`, "utf8")
while (!finish() || position < BigInt(finish())) await sleep(20)
if (nodes.length === 1 && lastLiveTransport !== transport) throw new Error(`the client fell back to ${lastLiveTransport}`)
process.exit(0)
