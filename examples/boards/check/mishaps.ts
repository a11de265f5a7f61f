// What a new user may run into. Each part has a browser of its own, as Dev, whose only team is Growth.

import assert from "node:assert/strict"
import type { Client } from "pg"
import type { Browser, Page } from "playwright-core"
import { card, enter, loaded, says } from "./page"

type Mishap = (page: Page, open: (hash?: string) => Promise<unknown>, database: Client) => Promise<void>

const titleOf = async (database: Client, id: string) => (await database.query("SELECT title FROM tasks WHERE id = $1", [id])).rows[0].title

export const MISHAPS: Record<string, Mishap> = {
  async "a reload while offline shows what was shown, however long ago that was chosen"(page, open) {
    await page.clock.install()
    await open()
    await loaded(page)
    await page.locator("nav select").selectOption("cleo")
    await enter(page, "Search", "Fix")
    await loaded(page)
    await page.locator("#backlog ol").evaluate((list) => list.scrollTo(0, list.scrollHeight))
    await page.locator("#backlog ol:not([data-from=Infinity])").waitFor()
    // The queries that are no longer shown are closed by then.
    await page.clock.fastForward(35_000)
    await says(page, "live")
    await page.getByLabel("Go offline").check()
    await page.waitForTimeout(1000)
    await page.reload()
    await loaded(page)
    assert.deepEqual([await page.locator("nav select").inputValue(), await page.getByPlaceholder("Search").inputValue()], ["cleo", "Fix"])
  },

  async "a column of over 1,000 cards can be scrolled to its end"(page, open, database) {
    await open()
    const { rows } = await database.query("SELECT id FROM tasks WHERE team_id = 'Growth' AND status = 'done' ORDER BY rank")
    assert(rows.length > 1000)
    await page.waitForFunction((id) => {
      const list = document.querySelector("#done ol")
      list?.scrollBy(0, 2 * list.clientHeight)
      return list?.querySelector(`a[href="#${id}"]`)
    }, rows[0].id)
  },

  async "a title is saved without Enter, and outlasts a colleague's rename while it is typed"(page, open, database) {
    await database.query("INSERT INTO tasks VALUES ('typed', 'Growth', 'Old', 'todo', NULL, 1e13)")
    await open("#typed")
    await page.getByPlaceholder("Title").fill("Mine")
    await database.query("UPDATE tasks SET title = 'Theirs' WHERE id = 'typed'")
    await card(page, "todo", "Theirs").waitFor()
    await page.keyboard.type(", and more")
    await page.getByLabel("Close").click()
    await card(page, "todo", "Mine, and more").waitFor()
    await says(page, "live")
    assert.equal(await titleOf(database, "typed"), "Mine, and more")
  },

  async "a sign-in or a write that fails is shown, and is tried again"(page, open) {
    let failing: string | undefined = "/sign-in"
    await page.route(/sign-in|write$/, (route) =>
      failing && route.request().url().includes(failing) ? route.fulfill({ status: 500, body: "out of order" }) : route.continue(),
    )
    await open()
    await page.getByRole("alert").getByText("out of order").waitFor()
    failing = "/write"
    await loaded(page)
    await enter(page, "Add a task", "Mend the API")
    await page.getByRole("alert").getByText("out of order").waitFor()
    failing = undefined
    await says(page, "live")
    await page.getByRole("alert").waitFor({ state: "detached" })
  },

  async "a card lands where it is dropped, although the ranks there leave no room"(page, open, database) {
    // The first two are tied, and the gap below them can be halved only six times.
    await database.query(`INSERT INTO tasks SELECT 'gap' || n, 'Growth', 'Gap', 'doing', NULL, 1e14 - greatest(n, 11) FROM generate_series(10, 24) AS n`)
    await open()
    const order = Array.from({ length: 15 }, (_, at) => `gap${at + 10}`)
    for (const target of ["gap11", ...Array(11).fill("gap12")]) {
      const [id, dataTransfer] = [order.pop() as string, await page.evaluateHandle("new DataTransfer()")]
      order.splice(order.indexOf(target), 0, id)
      await card(page, "doing", id).dispatchEvent("dragstart", { dataTransfer })
      await card(page, "doing", target).dispatchEvent("drop", { dataTransfer })
      assert.deepEqual((await page.locator("#doing small").allTextContents()).slice(0, 15), order)
    }
    await says(page, "live")
    const { rows } = await database.query("SELECT id FROM tasks WHERE id LIKE 'gap%' ORDER BY rank DESC, id")
    assert.deepEqual(rows.map(({ id }) => id), order)
  },
}

export async function checkMishaps(browser: Browser, url: string, database: Client) {
  for (const [name, check] of Object.entries(MISHAPS)) {
    const page = await browser.newPage({ viewport: { width: 1360, height: 720 } })
    page.setDefaultTimeout(60_000)
    await check(page, (hash = "") => page.goto(`${url}/?user=dev${hash}`), database)
    await page.close()
    console.log(name)
  }
}
