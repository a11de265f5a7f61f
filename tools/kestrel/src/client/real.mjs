// Follows shapes with the real client, and prints their rows now and then and when it is told to end.
import { Shape, ShapeStream } from '@electric-sql/client'

const { url, columns, shapes } = JSON.parse(process.argv[2])
const print = (line) => console.log(JSON.stringify(line))

const reporters = shapes.map((params, index) => {
  const stream = new ShapeStream({ url, params, liveSse: index % 4 !== 3, onError: () => ({}) })
  const shape = new Shape(stream)
  let state
  let printedAt = 0
  // Subscribed after the shape, so the shape has already applied these messages.
  stream.subscribe((messages) => {
    if (messages.some(({ headers }) => headers.control === 'must-refetch')) print({ index, refetch: true })
    const { control, global_last_seen_lsn: position } = messages.at(-1)?.headers ?? {}
    if (control !== 'up-to-date') return
    state = { index, position, rows: shape.currentRows }
    if (Date.now() - printedAt > 5000) report(false)
  })
  const report = (last) => {
    printedAt = Date.now()
    if (state) print({ ...state, last, rows: state.rows.map((row) => columns.map((name) => String(row[name]))) })
  }
  return report
})

process.on('SIGTERM', () => {
  reporters.forEach((report) => report(true))
  process.exit()
})
