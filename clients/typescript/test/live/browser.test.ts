// Pages with fifty queries in Chromium, over HTTP/1.1, while nodes are killed and the pages are frozen.

import assert from "node:assert/strict"
import { once } from "node:events"
import { createReadStream } from "node:fs"
import { createServer } from "node:http"
import type { AddressInfo } from "node:net"
import { test } from "node:test"
import { setTimeout as sleep } from "node:timers/promises"
import { build } from "esbuild"
import { chromium } from "playwright-core"
import { isPage } from "./frames.js"
import type { Options, Page } from "./page.js"
import type { PGliteWritesPage } from "./pglite-writes-page.js"
import { setting, source, token, until } from "./support.js"

const { url, secret, serves, stores } = setting
const VERSIONS = 400

let version = 1
async function write(transactions: number) {
  for (let left = transactions; left > 0; left--, await sleep(25)) {
    assert(++version <= VERSIONS)
    // Now and then a change is long enough to be compressed.
    const note = `repeat('note', ${version % 5 ? 1 : 1000})`
    await source.query(`UPDATE latest SET version = ${version}; UPDATE cells SET version = ${version}, note = ${note}`)
  }
}

async function startSite(script = "page.ts"): Promise<string> {
  const { outputFiles } = await build({
    entryPoints: [`test/live/${script}`],
    bundle: true,
    external: ["node:*"],
    format: "esm",
    write: false,
  })
  const site = createServer(({ url }, response) => {
    if (/^\/\w+\.(wasm|data)$/.test(url!)) {
      response.writeHead(200, { "content-type": "application/wasm" })
      return void createReadStream(`node_modules/@electric-sql/pglite/dist${url}`).pipe(response)
    }
    const isScript = url === "/page.js"
    response.writeHead(200, { "content-type": `text/${isScript ? "javascript" : "html"}; charset=utf-8` })
    response.end(isScript ? outputFiles[0]!.text : `<body><script type="module" src="/page.js"></script>`)
  })
  await once(site.listen(0, "127.0.0.1").unref(), "listening")
  return `http://127.0.0.1:${(site.address() as AddressInfo).port}`
}

test("no page is ever torn, and none refetches", async (t) => {
  await source.query(`
    CREATE TABLE latest (version int PRIMARY KEY);
    CREATE TABLE cells (shape int, version int, note text, PRIMARY KEY (shape, version));
    CREATE TABLE items (shape int, version int, PRIMARY KEY (version, shape));
    INSERT INTO latest VALUES (1);
    INSERT INTO cells SELECT shape, 1 FROM generate_series(0, 49) shape;
    INSERT INTO items SELECT shape, version FROM generate_series(1, 49, 2) shape, generate_series(1, ${VERSIONS}) version`)
  const site = await startSite()
  const browser = await chromium.launch({ executablePath: setting.browser })
  t.after(() => browser.close())
  const errors: Error[] = []

  async function open(name: string, options: Omit<Options, "url" | "secret">) {
    const page = await browser.newPage()
    const session = await page.context().newCDPSession(page)
    const seen = { sockets: 0, firstSyncs: 0 }
    page.on("pageerror", (error) => errors.push(error))
    page.on("websocket", () => seen.sockets++)
    page.on("response", (response) => response.ok() && response.url().includes("offset=-1") && seen.firstSyncs++)
    page.on("websocket", (socket) => socket.on("framereceived", ({ payload }) => isPage(payload) && seen.firstSyncs++))
    await page.goto(site)
    await page.evaluate((options) => (window as unknown as Page).start(options), { url, secret, ...options })
    const report = () => page.evaluate(() => (window as unknown as Page).report)
    // Chromium ignores a request to freeze a page that it takes for visible, so its debugger stops the script.
    const freeze = async (work: Promise<void>) => {
      const paused = new Promise((resolve) => session.once("Debugger.paused", resolve))
      await session.send("Debugger.enable")
      await Promise.all([session.send("Debugger.pause"), paused, work])
      await session.send("Debugger.resume")
    }
    return { name, page, seen, report, freeze, ...options }
  }

  const [control, ...pages] = await Promise.all([
    open("with a client for each query", { count: 4, kind: "apart" }),
    open("by default", { count: 50 }),
    open("over POST", { count: 50, transport: "sse" }),
    open("with PGlite", { count: 8, kind: "pglite" }),
  ])
  async function allCatchUp() {
    for (const { name, report } of pages) {
      await until(`the page ${name} catches up`, async () => (await report()).version === `${version}`)
    }
  }

  await write(70)
  await allCatchUp()
  assert((await control.report()).torn > 0, "a page can tell that it is torn")
  await control.page.close()

  // The last serve node is the only one left, so every channel has lost its node by then, or has been there all along.
  for (const { pid } of [serves[0]!, stores[0]!, serves[1]!]) {
    await Promise.all([write(40), sleep(300).then(() => process.kill(pid, "SIGKILL"))])
    await allCatchUp()
  }
  for (const transactions of [5, 100]) {
    const work = write(transactions)
    await Promise.all(pages.map(({ freeze }) => freeze(work)))
    await write(10)
    await allCatchUp()
  }

  for (const { name, seen, count, transport, report } of pages) {
    const { torn, looks, example } = await report()
    t.diagnostic(`${name}: ${looks} looks, ${seen.sockets} WebSockets`)
    assert(torn === 0 && looks > 5, `the page ${name} showed ${example}`)
    assert.deepEqual([seen.firstSyncs, seen.sockets > 0], [count, transport !== "sse"])
  }
  assert.deepEqual(errors, [])
})

test("two tabs that open one PGlite keep each other's pending writes", async (t) => {
  const site = await startSite("pglite-writes-page.ts")
  const browser = await chromium.launch({ executablePath: setting.browser })
  t.after(() => browser.close())
  const context = await browser.newContext()
  async function open() {
    const page = await context.newPage()
    await page.goto(site)
    await page.evaluate((options) => (window as unknown as PGliteWritesPage).start(options), {
      url,
      token: token("ada"),
    })
    return page
  }
  const tabs = [await open(), await open()]
  for (const [mark, tab] of tabs.entries())
    await tab.evaluate((mark) => (window as unknown as PGliteWritesPage).save(mark), mark)
  for (const tab of tabs) await tab.close()
  const next = await open()
  assert.deepEqual(await next.evaluate(() => (window as unknown as PGliteWritesPage).save(2)), [0, 1, 2])
})
