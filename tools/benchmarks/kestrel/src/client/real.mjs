// Follows shapes with the real client, and prints their rows now and then and when it is told to end.
import { BackoffDefaults, Shape, ShapeStream } from '@electric-sql/client'

const { url, columns, shapes } = JSON.parse(process.argv[2])
const print = (line) => console.log(JSON.stringify(line))
// The client parses arrays and jsonb. This gives back the text that Postgres prints for them.
const text = (value) => {
  if (Array.isArray(value)) return `{${value}}`
  return typeof value === 'object' ? JSON.stringify(value).replace(/[:,]/g, '$& ') : String(value)
}

// The clients whose connection has failed, and that have not been up to date since.
const behind = new Set()

const reporters = shapes.map((params, index) => {
  const failed = () => (behind.add(index), {})
  const backoffOptions = { ...BackoffDefaults, onFailedAttempt: failed }
  const stream = new ShapeStream({ url, params, liveSse: index % 4 !== 3, onError: failed, backoffOptions })
  const shape = new Shape(stream)
  let state
  let printedAt = 0
  // Subscribed after the shape, so the shape has already applied these messages.
  stream.subscribe((messages) => {
    if (messages.some(({ headers }) => headers.control === 'must-refetch')) print({ index, refetch: true })
    const { control, global_last_seen_lsn: position } = messages.at(-1)?.headers ?? {}
    if (control !== 'up-to-date') return
    behind.delete(index)
    state = { index, position, rows: shape.currentRows }
    if (Date.now() - printedAt > 5000) report(false)
  })
  const report = (last) => {
    printedAt = Date.now()
    if (state) print({ ...state, last, rows: state.rows.map((row) => columns.filter((name) => name in row).map((name) => text(row[name]))) })
  }
  return report
})

// After an outage a client backs off for up to 32 s. All other clients are current by now, so nothing else
// delays it.
process.on('SIGTERM', async () => {
  if (behind.size > 0) console.log(`waiting for ${behind.size} that are backing off`)
  const deadline = Date.now() + 45_000
  while (behind.size > 0 && Date.now() < deadline) await new Promise((resolve) => setTimeout(resolve, 100))
  reporters.forEach((report) => report(true))
  process.exit()
})
