// Reads a file of measurements (plot, series, x, y, separated by tabs), and draws an SVG of each plot beside it.
// `make plots` and `make bench-sweep` write such files: node plots.mjs FILE [PREFIX OF THE IMAGES' NAMES]
import { readFileSync, writeFileSync } from 'node:fs'
import { dirname, join } from 'node:path'

const [file, prefix = ''] = process.argv.slice(2)
const SIZE = 'rows or values in the transaction'
const PLOTS = {
  write: { title: 'CPU for a write that concerns no subscription, ns', across: 'subscriptions on the node' },
  memory: { title: 'Heap beyond the big shared views, MiB', across: 'subscriptions on the node' },
  storm: { title: 'A storm on 30,000 subscriptions: commit to last row, ms', across: 'rows delivered' },
  'time-owner': { title: 'Each user sees their own tasks: commit to last client, ms', across: SIZE },
  'cpu-owner': { title: 'Each user sees their own tasks: CPU, ms', across: SIZE },
  'time-team': { title: 'Every user sees all tasks: commit to last client, ms', across: SIZE },
  'cpu-team': { title: 'Every user sees all tasks: CPU, ms', across: SIZE },
}
const COLOURS = ['#0072b2', '#d55e00', '#009e73', '#cc79a7', '#e69f00', '#000000']
const [LEFT, TOP, WIDTH, HEIGHT] = [60, 40, 400, 220]

const text = (x, y, attributes, words) => `<text x='${x.toFixed()}' y='${y.toFixed()}' ${attributes}>${words}</text>`
const label = (value) => value.toLocaleString('en', { notation: 'compact' })
const median = (values) => values.toSorted((a, b) => a - b)[values.length >> 1]
const distinct = (values) => [...new Set(values)]

// Logarithmic, over whole powers of ten.
function axis(values, start, length) {
  const low = Math.floor(Math.log10(Math.min(...values)))
  const high = Math.ceil(Math.log10(Math.max(...values)))
  const ticks = Array.from({ length: high - low + 1 }, (_, step) => 10 ** (low + step))
  return { ticks, at: (value) => start + (length * (Math.log10(value) - low)) / (high - low) }
}

// Every measurement is a dot, and the line joins their medians.
function series(points, colour, x, y) {
  const place = (across, up) => [x.at(across).toFixed(), y.at(up).toFixed()]
  const middle = (across) => place(across, median(points.filter((p) => p.x === across).map((p) => p.y)))
  const line = distinct(points.map((point) => point.x)).map(middle)
  const dots = distinct(points.map((point) => `M${place(point.x, point.y)}h0`))
  return `<g stroke='${colour}' fill='none'><polyline points='${line.join(' ')}' stroke-width='1.5'/>
<path d='${dots.join('')}' stroke-width='5' stroke-linecap='round'/></g>`
}

function draw({ title, across }, points) {
  const x = axis(points.map((point) => point.x), LEFT, WIDTH)
  const y = axis(points.map((point) => point.y), TOP + HEIGHT, -HEIGHT)
  const rule = (path) => `<path d='${path}' stroke='#e4e4e4'/>`
  return [
    `<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 700 310' width='700' font-family='sans-serif' font-size='12'>`,
    `<rect width='700' height='310' fill='white'/>`,
    text(LEFT, 24, `font-size='14' font-weight='bold'`, title),
    text(LEFT + WIDTH / 2, 298, `text-anchor='middle'`, across),
    ...x.ticks.map((tick) => rule(`M${x.at(tick).toFixed()} ${TOP}v${HEIGHT}`) + text(x.at(tick), 277, `text-anchor='middle'`, label(tick))),
    ...y.ticks.map((tick) => rule(`M${LEFT} ${y.at(tick).toFixed()}h${WIDTH}`) + text(LEFT - 8, y.at(tick) + 4, `text-anchor='end'`, label(tick))),
    ...distinct(points.map((point) => point.series)).flatMap((name, index) => [
      series(points.filter((point) => point.series === name), COLOURS[index], x, y),
      text(LEFT + WIDTH + 12, TOP + 12 + 18 * index, `fill='${COLOURS[index]}'`, name),
    ]),
    '</svg>\n',
  ].join('\n')
}

const lines = readFileSync(file, 'utf8').split('\n').map((line) => line.split('\t'))
const points = lines.map(([plot, series, x, y]) => ({ plot, series, x: Number(x), y: Number(y) }))
for (const [name, plot] of Object.entries(PLOTS)) {
  const measured = points.filter((point) => point.plot === name)
  if (measured.length > 0) writeFileSync(join(dirname(file), `${prefix}${name}.svg`), draw(plot, measured))
}
