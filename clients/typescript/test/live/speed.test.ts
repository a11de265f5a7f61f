// Times the client in Chromium, with IndexedDB on a disk. It checks the rows, and only prints the times.
//
// The test clusters have tiny pages, so start an engine on an empty database, and run this from a scratch folder with
// SETTING='{"url":…,"databaseUrl":…,"secret":…,"browser":…}'. It leaves the browser's `profile` there.

import assert from "node:assert/strict"
import { test } from "node:test"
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

test("reloads, changes, first syncs and memory", async (t) => {
  await source.query(`
    CREATE TABLE tasks (id int PRIMARY KEY, part int, title text, status text, assignee int, updated_at timestamptz);
    INSERT INTO tasks SELECT id, id / 10000 + 1, left(repeat(md5(id::text) || ' ', 6), 12 + (180 * random() ^ 4)::int),
      (ARRAY['open', 'doing', 'done'])[1 + floor(3 * random() ^ 2)], 500 * random() ^ 3, now() - random() * interval '1y'
    FROM generate_series(0, 99999) id`)
  const [site, random, { url, secret }] = [await serve("speed-page.ts"), seeded(1), setting]
  const context = await chromium.launchPersistentContext("profile", { executablePath: setting.browser })
  t.after(() => context.close())

  async function open(count: number, store: string) {
    const page = await context.newPage()
    await page.goto(`${site}/?${new URLSearchParams({ url, secret, count: `${count}`, store })}`)
    const { painted } = await page.evaluate(() => app.shown)
    await page.evaluate(() => app.client.saved())
    await check(page, count)
    return { page, painted }
  }
  async function check(page: Page, count: number) {
    const { rows } = await source.query(`SELECT id || title AS text FROM tasks WHERE id < ${count}`)
    const shown = await page.evaluate(() =>
      Array.from(app.query.rows, (row) => `${row.id}${row.title}`)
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
    await (await open(count, `${count}`)).page.close()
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
    const ids = [...new Set(Array.from({ length: 100 }, () => random(count)))]
    const kinds = {
      "an update": "UPDATE tasks SET title = md5(title) WHERE id = $1",
      "a deletion": "DELETE FROM tasks WHERE id = $1",
      "an insert": "INSERT INTO tasks VALUES ($1, $1 / 10000 + 1, 'new')",
    }
    for (const [kind, sql] of Object.entries(kinds)) {
      for (const [index, id] of ids.entries()) {
        await source.query(sql, [id])
        await page.waitForFunction((index) => app.changes.length > index, index)
      }
      console.log(`${kind}, ${count} rows: ${summary(await page.evaluate(() => app.changes.splice(0)))}`)
    }
    await check(page, count)
    await time("a second tab", count, () => `${count}`)
    await page.close()
  }
})
