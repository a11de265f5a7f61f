// On the API's side: splits a handler's SQL into tokens.

const NAME = String.raw`[a-z_\x80-\uffff][\w\x80-\uffff]*`
const TOKEN = RegExp(
  String.raw`--[^\n\r]*|/\*|e'(?:[^'\\]+|\\.|'')*'?|'[^']*'?|"[^"]*"?|\$(?:${NAME})?\$|${NAME}[\w$\x80-\uffff]*|\S`,
  "gis",
)

/** The tokens of some SQL, without its comments. A string is one token, however it is quoted. */
export function* tokensIn(sql: string): Generator<{ token: string; start: number; end: number }> {
  const tokens = new RegExp(TOKEN)
  for (let match = tokens.exec(sql); match; match = tokens.exec(sql)) {
    const [token] = match
    if (token === "/*") tokens.lastIndex = endOfComment(sql, match.index)
    if (token === "/*" || token.startsWith("--")) continue
    if (/^\$.*\$$/s.test(token)) tokens.lastIndex = `${sql}${token}`.indexOf(token, tokens.lastIndex) + token.length
    yield { token, start: match.index, end: tokens.lastIndex }
  }
}

/** Comments nest. */
function endOfComment(sql: string, start: number): number {
  const marks = /\/\*|\*\//g
  let depth = 0
  marks.lastIndex = start
  for (let match = marks.exec(sql); match; match = marks.exec(sql)) {
    depth += match[0] === "/*" ? 1 : -1
    if (depth === 0) return marks.lastIndex
  }
  return sql.length
}
