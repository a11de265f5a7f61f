/** A bigint, as an app's own parser gives for a large number, is written with all its digits. */
export function printJson(value: unknown): string {
  // Meanwhile it is a string, which begins with a mark that no other can foresee.
  const mark = `${Math.random()}${Math.random()}:`
  const marked = JSON.stringify(value, (_, it) => (typeof it === "bigint" ? `${mark}${it}` : it))
  return marked.replace(RegExp(`"${mark}(-?\\d+)"`, "g"), "$1")
}
