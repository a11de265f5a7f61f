/** Parses JSON. Each whole number of over 15 digits, which `JSON.parse` could round, is read by `parseLong`. */
export function parseJson(text: string, parseLong: (digits: string) => unknown): unknown {
  if (!/\d{16}/.test(text)) return JSON.parse(text)
  // Meanwhile it is a string, which begins with a mark that no other can foresee.
  const mark = Math.random().toString(36)
  let isInString = false
  const marked = text.replace(/\\.|"|[\d.eE+-]+/g, (it) => {
    if (it === '"') isInString = !isInString
    return !isInString && /^-?\d{16,}$/.test(it) ? `"${mark}${it}"` : it
  })
  return JSON.parse(marked, (_, it) =>
    typeof it === "string" && it.startsWith(mark) ? parseLong(it.slice(mark.length)) : it,
  )
}
