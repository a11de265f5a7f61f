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

  async "what is typed straight after Enter stays in the field"(page, open) {
    await open()
    await loaded(page)
    const field = page.getByPlaceholder("Add a task")
    await field.fill("Buy paint")
    await field.evaluate((input: HTMLInputElement) => {
      input.form?.requestSubmit()
      input.value += "Buy brushes"
    })
    await card(page, "todo", "Buy paint").waitFor()
    await says(page, "live")
    assert.equal(await field.inputValue(), "Buy brushes")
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

  async "with no network, a reload opens any card and a new one, and each edit is applied once"(page, open, database) {
    await database.query("INSERT INTO tasks VALUES ('train', 'Growth', 'Old', 'todo', NULL, 2e13)")
    await database.query("INSERT INTO comments VALUES (gen_random_uuid(), 'typed', 'cleo', 'Read before')")
    await page.clock.install()
    await open("#typed")
    await page.locator("aside[data-status=live]").getByText("Read before").waitFor()
    await loaded(page)
    await page.getByLabel("Close").click()
    await page.locator("aside").waitFor({ state: "detached" })
    await page.clock.fastForward(35_000)
    await says(page, "live")
    await page.evaluate("navigator.serviceWorker.ready")
    await keeps(page, "=typed")
    await page.context().setOffline(true)
    await page.reload()
    await loaded(page)

    await card(page, "todo", "Mine, and more").locator("a").click()
    await page.locator("aside[data-status=cached]").getByText("Read before").waitFor()
    await enter(page, "Add a task", "Made offline")
    for (const title of ["Oldtrain", "Made offline"]) {
      await card(page, "todo", title).locator("a").dispatchEvent("click")
      await page.locator("aside[data-status=partial]").locator(`[value="${title.replace("train", "")}"]`).waitFor()
      await enter(page, "Title", `${title}!`)
      await enter(page, "Add a comment", "From the train")
      await page.locator("aside").getByText("From the train").waitFor()
      await page.getByLabel("Column").selectOption("done")
      await card(page, "done", `${title}!`).waitFor()
    }
    await says(page, "behind, 7 to send")
    await page.context().setOffline(false)
    await says(page, "live")
    const { rows } = await database.query("SELECT title FROM tasks JOIN comments ON task_id = tasks.id AND body = 'From the train' AND status = 'done' ORDER BY 1")
    assert.deepEqual(rows, [{ title: "Made offline!" }, { title: "Oldtrain!" }])
  },

  async "offline, a search has a new task, and one that is renamed and moved, and the switch holds for every tab"(page, open) {
    await open("&search=zebra")
    await loaded(page)
    await keeps(page, "comments")
    const other = await page.context().newPage()
    await other.goto(page.url())
    await loaded(other)
    await other.getByLabel("Go offline").check()
    await page.locator("header input:checked").waitFor()
    await says(page, "behind")
    await enter(page, "Add a task", "   ")
    await enter(page, "Add a task", "Feed the Zebra")
    await card(page, "todo", "Feed the Zebra").locator("a").click()
    await enter(page, "Title", "Wash the zebra")
    await page.getByLabel("Column").selectOption("doing")
    await card(other, "doing", "Wash the zebra").waitFor()
    await says(page, "behind, 3 to send")
    await page.getByLabel("Go offline").uncheck()
    await says(other, "live")
  },

  async "on a phone a task opens on the screen, and neither a click nor Back loses a typed title"(page, open, database) {
    await database.query("INSERT INTO tasks VALUES ('phone', 'Growth', 'Call', 'backlog', NULL, 1e13)")
    await page.setViewportSize({ width: 390, height: 780 })
    await open()
    await card(page, "backlog", "Callphone").locator("a").click()
    await page.getByPlaceholder("Title").fill("Call back")
    assert.deepEqual(await page.locator("aside").boundingBox(), { x: 0, y: 0, width: 390, height: 780 })
    await page.locator("aside .bug").click({ delay: 100, position: { x: 10, y: 35 } })
    await page.locator("aside .bug[aria-pressed=true]").waitFor()
    await page.getByPlaceholder("Title").fill("Call back soon")
    await page.goBack()
    await card(page, "backlog", "Call back soon").waitFor()
    await says(page, "live")
    assert.equal(await titleOf(database, "phone"), "Call back soon")
  },

  async "a column of 150 tasks with one rank can be scrolled to its end, and a card dropped there"(page, open, database) {
    await database.query("INSERT INTO tasks SELECT 'tie' || n, 'Growth', 'Tied', 'todo', NULL, 5 FROM generate_series(100, 249) AS n")
    await open("&search=Tied")
    await page.waitForFunction(() => {
      const list = document.querySelector("#todo ol")
      list?.scrollBy(0, list.clientHeight)
      return list?.querySelector('a[href="#tie249"]')
    })
    const dataTransfer = await page.evaluateHandle("new DataTransfer()")
    await card(page, "todo", "tie248").dispatchEvent("dragstart", { dataTransfer })
    await page.locator("#todo ol").dispatchEvent("drop", { dataTransfer, clientY: 1e6 })
    await page.locator("#todo li:last-child", { hasText: "tie248" }).waitFor()
    await says(page, "live")
    const { rows } = await database.query("SELECT id FROM tasks WHERE id LIKE 'tie%' AND rank < 5")
    assert.deepEqual(rows, [{ id: "tie248" }])
  },
}

/** Waits until the device has kept a closed query whose key has this text, and has saved the open ones without it. */
async function keeps(page: Page, text: string) {
  const read = `new Promise((resolve) => {
    indexedDB.open("sharedview default").onsuccess = ({ target: { result } }) => {
      const records = result.transaction("records").objectStore("records")
      const [keys, texts] = [records.getAllKeys(), records.getAll()]
      texts.onsuccess = () => resolve(keys.result.flatMap(([owner, name], at) => (name === "head" ? [[owner, texts.result[at]]] : [])))
      result.close()
    }
  })`
  for (; ; await page.waitForTimeout(100)) {
    const owners = (await page.evaluate<[string, string][]>(read)).filter(([, head]) => head.includes(text))
    if (owners.length > 0 && owners.every(([owner]) => owner.includes("\nkept "))) return
  }
}

export async function checkMishaps(browser: Browser, url: string, database: Client) {
  for (const [name, check] of Object.entries(MISHAPS)) {
    const context = await browser.newContext({ viewport: { width: 1360, height: 720 } })
    context.setDefaultTimeout(60_000)
    const page = await context.newPage()
    await check(page, (hash = "") => page.goto(`${url}/?user=dev${hash}`), database)
    await context.close()
    console.log(name)
  }
}
