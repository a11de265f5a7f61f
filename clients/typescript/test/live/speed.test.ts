// Times the client in Chromium, with IndexedDB on a disk. It checks the rows, and only prints the times.
//
// The test clusters have tiny pages, so start an engine on an empty database, and run this from a scratch folder with
// SETTING='{"url":…,"databaseUrl":…,"secret":…,"browser":…}'. It leaves the browser's `profile` there.
//
// To time Zero instead, run `npm ci` in a copy of tools/benchmarks/peer/zero, and set ZERO to that folder and PORT to a free port.

import assert from "node:assert/strict"
import { spawn } from "node:child_process"
import { once } from "node:events"
import { type TestContext, test } from "node:test"
import { build } from "esbuild"
import { chromium, type Page } from "playwright-core"
import { seeded } from "../helpers.js"
import { serve } from "./site.js"
import type { SpeedPage } from "./speed-page.js"
import { setting, source } from "./support.js"

declare const app: SpeedPage

function summary(times: number[]): string {
  const sorted = [...times].sort((a, b) => a - b)
  const mean = times.reduce((sum, time) => sum + time) / times.length
  return `median ${sorted[times.length >> 1]!.toFixed(1)}, mean ${mean.toFixed(2)}, worst ${sorted.at(-1)!.toFixed(1)} ms`
}

async function serveZero(t: TestContext, folder: string): Promise<string> {
  const env = { ...process.env, DATABASE_URL: setting.databaseUrl }
  const site = spawn(`${folder}/node_modules/.bin/node`, [`${folder}/site.mts`], { env, stdio: ["pipe", "pipe", 2] })
  t.after(() => site.kill())
  const page = await build({
    entryPoints: [`${folder}/page.mts`],
    bundle: true,
    minify: true,
    format: "esm",
    write: false,
  })
  site.stdin!.end(page.outputFiles[0]!.text)
  return `${await once(site.stdout!, "data")}`.trim()
}

test("reloads, changes, first syncs and memory", async (t) => {
  await source.query(`
    CREATE TABLE tasks (id int PRIMARY KEY, part int, title text, status text, assignee int, updated_at timestamptz);
    INSERT INTO tasks SELECT id, id / 10000 + 1, left(repeat(md5(id::text) || ' ', 6), 12 + (180 * random() ^ 4)::int),
      (ARRAY['open', 'doing', 'done'])[1 + floor(3 * random() ^ 2)], 500 * random() ^ 3, now() - random() * interval '1y'
    FROM generate_series(0, 99999) id`)
  const site = await (process.env.ZERO ? serveZero(t, process.env.ZERO) : serve("speed-page.ts"))
  const [random, { url, secret }] = [seeded(1), setting]
  const context = await chromium.launchPersistentContext("profile", { executablePath: setting.browser })
  t.after(() => context.close())

  async function open(count: number, store: string) {
    const page = await context.newPage()
    await page.goto(`${site}/?${new URLSearchParams({ url, secret, count: `${count}`, store })}`)
    const { painted } = await page.evaluate(() => app.shown)
    await check(page, count)
    return { page, painted }
  }
  async function check(page: Page, count: number) {
    const { rows } = await source.query(`SELECT id || title AS text FROM tasks WHERE id < ${count}`)
    const shown = await page.evaluate(() =>
      Array.from(app.rows(), (row) => `${row.id}${row.title}`)
        .sort()
        .join(),
    )
    assert(
      shown ===
        Array.from(rows, ({ text }) => text)
          .sort()
          .join(),
    )
  }
  async function time(what: string, count: number, store: (run: number) => string) {
    const times = []
    for (let run = 0; run < 5; run++) {
      const { page, painted } = await open(count, store(run))
      times.push(painted)
      await page.close()
    }
    console.log(`${what}, ${count} rows: ${summary(times)}`)
  }

  for (const count of [10_000, 100_000]) {
    const first = (await open(count, `${count}`)).page
    await first.evaluate(() => app.saved())
    await first.close()
    await time("a first sync", count, (run) => `${count} ${run}`)
    await time("a new tab from the store", count, () => `${count}`)
    const { page } = await open(count, `${count}`)
    const reloads = []
    for (let run = 0; run < 9; run++) {
      await page.reload()
      reloads.push((await page.evaluate(() => app.shown)).painted)
    }
    console.log(`a reload, ${count} rows: ${summary(reloads)}`)
    const session = await context.newCDPSession(page)
    await session.send("HeapProfiler.collectGarbage")
    console.log(
      `the heap, ${count} rows: ${((await session.send("Runtime.getHeapUsage")).usedSize / 1e6).toFixed(1)} MB`,
    )
    await session.send("Performance.enable")
    const busy = async () =>
      1000 * (await session.send("Performance.getMetrics")).metrics.find(({ name }) => name === "TaskDuration")!.value
    const ids = [...new Set(Array.from({ length: 100 }, () => random(count)))]
    const kinds = {
      "an update": "UPDATE tasks SET title = md5(title) WHERE id = $1",
      "a deletion": "DELETE FROM tasks WHERE id = $1",
      "an insert": "INSERT INTO tasks VALUES ($1, $1 / 10000 + 1, 'new')",
    }
    for (const [kind, sql] of Object.entries(kinds)) {
      const [times, before] = [[] as number[], await busy()]
      for (const id of ids) {
        const next = await page.evaluateHandle(() => [app.nextChange()] as const)
        await source.query(sql, [id])
        times.push(await next.evaluate(([change]) => change))
      }
      const all = (((await busy()) - before) / ids.length).toFixed(2)
      console.log(`${kind}, ${count} rows: ${summary(times)}, and ${all} ms of the thread with saving and this test`)
    }
    await check(page, count)
    await time("a second tab", count, () => `${count}`)
    await page.close()
  }
})
