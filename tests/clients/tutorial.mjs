// Follows docs/tutorial.md as its reader does: creates the page's files in an empty folder, runs the page's commands
// as an ordinary user, and tries the application in Chromium.
//
//   node tutorial.mjs '{"page":…,"example":…,"installed":…,"dist":…,"folder":…,"ports":[…],"browser":…}'
//
// Two things differ. The ports are free ones, and the packages of other projects are copied from `installed`, where
// they were fetched once with the example's lock file.

import assert from "node:assert/strict"
import { execFileSync, spawn } from "node:child_process"
import { once } from "node:events"
import fs from "node:fs"
import path from "node:path"
import { chromium } from "playwright-core"
import { until } from "./until.mjs"

const { page, example, installed, dist, folder, ports, browser: executablePath } = JSON.parse(process.argv[2])
const NOBODY = 65534

// A block of code is a file if the line before it is the file's name in bold. Other shell blocks are commands.
const blocks = [...fs.readFileSync(page, "utf8").matchAll(/^(?:\*\*`(\S+)`\*\*\n\n)?```(\w*)\n(.*?)^```$/gms)]
const files = Object.fromEntries(blocks.filter(([, name]) => name).map(([, name, , text]) => [name, text]))
const localized = (text) =>
  text.replace(/\b(5433|3000|5173)\b/g, (port) => ports[["5433", "3000", "5173"].indexOf(port)]).replace("/path/to/dist", dist)
const commands = blocks.filter(([, name, language]) => !name && language === "sh").map((block) => localized(block[3]))

for (const [name, text] of Object.entries(files)) {
  assert.equal(text, fs.readFileSync(path.join(example, name), "utf8"), `the page's ${name} is not the example's`)
}

fs.mkdirSync(folder)
execFileSync("cp", ["-a", `${installed}/node_modules`, `${installed}/package-lock.json`, folder])
for (const [name, text] of Object.entries(files)) {
  fs.mkdirSync(path.dirname(path.join(folder, name)), { recursive: true })
  fs.writeFileSync(path.join(folder, name), localized(text))
}
const user = process.getuid() === 0 ? { uid: NOBODY, gid: NOBODY } : {}
if (user.uid) execFileSync("chown", ["-R", `${NOBODY}:${NOBODY}`, folder])
const shell = { ...user, cwd: folder, env: { PATH: process.env.PATH, HOME: folder, npm_config_offline: "true" } }
const run = (command) => `${execFileSync("bash", ["-c", command], shell)}`

/** Runs a command until it prints what the page says that it does. It ends with this process, however that ends. */
async function terminal(command, expected) {
  const child = spawn("bash", ["-c", `exec 3<&0; (read -u 3; kill -TERM 0) >&- 2>&- &\n${command}`], { ...shell, detached: true })
  let output = ""
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => (output += text)).pipe(process.stdout)
  assert(fs.readFileSync(page, "utf8").includes(`\`${expected}\``), `the page does not say ${expected}`)
  await until(`${command} prints ${expected}`, () => {
    assert.equal(child.exitCode, null, `${command} has ended`)
    return output.includes(localized(expected))
  })
  return function pressControlC() {
    process.kill(-child.pid, "SIGINT")
    return once(child, "close")
  }
}

assert.equal(commands.length, 5, "the page has a command that this test does not run")
const [install, database, engine, curl, server] = commands
run(install)
const stopDatabase = await terminal(database, "Postgres is ready.")
const startEngine = () => terminal(engine, "sharedview is ready at http://127.0.0.1:3000")
let stopEngine = await startEngine()
assert.match(run(curl), /"Home".*"insert".*"up-to-date"/s)
const stopServer = await terminal(server, "Open http://127.0.0.1:5173")

const browser = await chromium.launch({ executablePath })
const problems = []

async function signIn(name) {
  const tab = await browser.newPage()
  const counts = { sockets: 0, firstSyncs: 0, liveRequests: 0 }
  tab.setDefaultTimeout(60_000)
  // The application throws if it ever has a todo without its list.
  tab.on("pageerror", (error) => problems.push(error.message))
  tab.on("dialog", (dialog) => problems.push(dialog.message()) && dialog.dismiss().catch(() => {}))
  tab.on("websocket", (socket) => (counts.sockets += socket.url().endsWith("/v1/channel")))
  tab.on("websocket", (socket) => socket.on("framereceived", ({ payload }) => (counts.firstSyncs += payload.includes('"type":"page"'))))
  tab.on("request", (request) => {
    if (request.method() !== "GET") return
    counts.firstSyncs += request.url().includes("offset=-1")
    counts.liveRequests += request.url().includes("live=true")
  })
  await tab.goto(localized("http://127.0.0.1:5173"))
  const enter = async (label, text) => {
    await tab.getByPlaceholder(label).first().fill(text)
    await tab.keyboard.press("Enter")
  }
  await enter("Sign in as", name)
  await tab.getByText(`Hello, ${name}`).waitFor()
  const describe = (items) => items.map((item) => item.querySelector("b").textContent + (item.querySelector(":checked") ? " ✓" : ""))
  const press = (button) => tab.getByRole("button", { name: button }).first().click()
  return { name, tab, counts, enter, press, shown: () => tab.$$eval("li", describe) }
}

/** Waits until these users see these lists and todos. */
async function see(users, ...expected) {
  for (const user of users) {
    let shown
    const isRight = async () => `${(shown = await user.shown())}` === `${expected}`
    await until(() => `${user.name} sees [${expected}], and not [${shown}]. ${problems}`, isRight)
  }
}

const chores = [100, 99, 98, 97].map((number) => `Chore ${number}`)
const [ada, ben] = [await signIn("ada"), await signIn("ben")]
await see([ada], "Home", ...chores, "Chore 96")
await see([ben])
await ada.enter("Share with", "ben")
await see([ben], "Home", ...chores, "Chore 96")
await ben.enter("Add a todo", "Buy milk")
await see([ada, ben], "Home", "Buy milk", ...chores)
await ada.tab.getByRole("checkbox").first().click()
await see([ada, ben], "Home", "Buy milk ✓", ...chores)
await ada.press("Delete")
await see([ada, ben], "Home", ...chores, "Chore 96")
assert.deepEqual(ben.counts, { sockets: 1, firstSyncs: 3, liveRequests: 0 })
await ada.tab.evaluate(`import("/sync.js").then(({ client }) => client.saved())`)
const downloads = ada.counts.firstSyncs
await ada.tab.reload()
await see([ada], "Home", ...chores, "Chore 96")
assert.equal(ada.counts.firstSyncs, downloads, "a reload downloads no rows")

await stopEngine()
stopEngine = await startEngine()
await ada.tab.getByRole("checkbox").last().click()
await see([ada, ben], "Home", ...chores, "Chore 96 ✓")
await ben.tab.route("**/api/write", (route) => route.abort())
await ben.enter("Add a todo", "Offline")
await see([ben], "Home", "Offline", ...chores)
await see([ada], "Home", ...chores, "Chore 96 ✓")
await ben.tab.unrouteAll()
await see([ada], "Home", "Offline", ...chores)
await ben.press("Leave")
await see([ben])
await ada.enter("Add a list", "Work")
await see([ada], "Home", "Work", "Offline", ...chores)
await ada.press("Show more")
await see([ada], "Home", "Work", "Offline", ...chores, "Chore 96 ✓", "Chore 95", "Chore 94", "Chore 93", "Chore 92")
assert.equal(ben.counts.firstSyncs, 6, "a restart of `dev` causes one refetch")
assert.deepEqual(problems, [])

// Ben may no longer write to Home.
const homeId = await ada.tab.evaluate(`import("/sync.js").then(({ client }) => client.query("lists").rows.find((it) => it.name === "Home").id)`)
await ben.tab.evaluate(`import("/sync.js").then(({ writes }) => void writes.run("addTodo", { id: crypto.randomUUID(), list_id: "${homeId}", title: "x" }))`)
await until("Ben is told", () => problems.length > 0)
assert.deepEqual(problems, ["That is not on one of your lists."])

// Signing out asks about a pending write, and Ben dismisses the question.
await ben.tab.route("**/api/write", (route) => route.abort())
await ben.enter("Add a list", "Unsent")
await see([ben], "Unsent")
await ben.press("Sign out")
await until("Ben is asked", () => /Discard them/.test(problems[1]))
await see([ben], "Unsent")

await browser.close()
await Promise.all([stopServer(), stopEngine()])
await stopDatabase()
process.exit(0)
