import { LongFraction } from "../json.js"

/** A bigint and a long fraction are written as numbers, with all their digits. */
export function printJson(value: unknown): string {
  // Meanwhile it is a string, which begins with a mark that no other can foresee.
  const mark = `${Math.random()}${Math.random()}:`
  const isLong = (it: unknown) => typeof it === "bigint" || it instanceof LongFraction
  const marked = JSON.stringify(value, (_, it) => (isLong(it) ? `${mark}${it}` : it))
  return marked.replace(RegExp(`"${mark}([^"]+)"`, "g"), "$1")
}
