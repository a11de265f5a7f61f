import type { Page } from "playwright-core"

export const loaded = (page: Page) => page.waitForFunction("document.querySelector('data') && !document.querySelector('[aria-busy=true]')")
export const says = (page: Page, text: string) => page.locator("output").getByText(text, { exact: true }).waitFor()
export const card = (page: Page, status: string, text: string) => page.locator(`#${status} li`, { hasText: text })

export async function enter(page: Page, label: string, text: string) {
  await page.getByPlaceholder(label).fill(text)
  await page.keyboard.press("Enter")
}
