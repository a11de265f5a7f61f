// Prints why a run of `make test` failed in a few lines, since CI may keep only the end of its output.
//
//   node failures.mjs LOG

import { readFileSync } from "node:fs"
import { stripVTControlCharacters } from "node:util"

const [LINES, WIDTH] = [12, 240]
/** Nextest prints this above a test's output, and again in its summary. */
const FAILED = /^ +(?:FAIL|TIMEOUT|LEAK-FAIL|ABORT|SIG[A-Z]+) \[ *([\d.]+s)\] \(.*?\) (.*)/
/** What Node's test runner, a panic, a test's error and the other steps' tools begin with. */
const REASON = /^(✖ failing tests|not ok |thread .* panicked at|Error: |error(\[\w+\])?: |Diff in |FAIL|.*: (FailedOtherwise|Passed) in )|: error TS/
/** Nodes' logs, stacks, the checker's counts and the test harness's own lines. */
const NOISE =
  /^(\d{4}-\d\d-\d\dT|\d+: .*(::|<|\{)|\d+: \w+$|at (\.?\/|.*:\d+:\d+\)?( \{)?$)|--- end of|note: |[Ss]tack backtrace|Caused by|test |failures:|running |std(out|err) ─|states by kind|(Error: )?\d+ (transactions|states|streams|of the|responses were)|$)/

/** The lines from the first reason on, or else the last ones, and the place in the test that its stack names. */
function reasons(lines) {
  const first = lines.findIndex((line) => REASON.test(line))
  const told = (first < 0 ? lines.slice(-30) : lines.slice(first)).filter((line) => !NOISE.test(line))
  const places = lines.flatMap((line) => line.match(/^at \.\/(tests\/.*)/)?.[1] ?? []).slice(0, 3)
  return [...places, ...told].join(" | ")
}

const log = stripVTControlCharacters(readFileSync(process.argv[2], "utf8")).split("\n")
const outputs = new Map()
let output = []
for (const line of log) {
  const [, time, name] = line.match(FAILED) ?? []
  if (name || /^ +(PASS|SLOW|LEAK|Summary) \[/.test(line)) output = []
  else output.push(line.trim())
  if (name && !outputs.has(`${name} (${time})`)) outputs.set(`${name} (${time})`, output)
}
if (outputs.size === 0) {
  const steps = log.flatMap((line) => line.match(/\*\*\* \[.*: (time-.*)\]/)?.[1] ?? [])
  outputs.set(steps.join(" "), log.map((line) => line.trim()))
}

const failures = [...outputs].slice(0, LINES)
for (const [name, lines] of failures) {
  const text = `FAILED ${name}: ${reasons(lines)}`.slice(0, Math.floor(LINES / failures.length) * WIDTH)
  for (let at = 0; at < text.length; at += WIDTH) console.log(text.slice(at, at + WIDTH))
}
if (outputs.size > LINES) console.log(`${outputs.size - LINES} more tests failed`)
