// On the API's side: makes a handler's own transactions into savepoints, so that no statement can end the write's.

const SAVEPOINT = "SAVEPOINT sharedview_handler"
/** No such savepoint exists. */
const FAILURE = `RELEASE SAVEPOINT "a handler must not end its transaction"`
const NAME = String.raw`[a-z_\x80-\uffff][\w\x80-\uffff]*`
const TOKEN = RegExp(
  String.raw`--[^\n\r]*|/\*|e'(?:[^'\\]+|\\.|'')*'?|'[^']*'?|"[^"]*"?|\$(?:${NAME})?\$|${NAME}[\w$\x80-\uffff]*|\S`,
  "gis",
)
const CONTROL = /^(begin|start|commit|end|rollback|abort|prepare)$/i

/** What a `ROLLBACK` becomes. */
export const UNDO = `ROLLBACK TO ${SAVEPOINT}; RELEASE ${SAVEPOINT}`

/** The transactions of one run of a handler. */
export class Nesting {
  /** Whether one was rolled back that had overlapped another. They share a connection, so it may have undone the wrong work. */
  isInDoubt = false
  #open = 0
  #haveOverlapped = false

  /** Postgres then judges the rest: to end what the handler has not begun, or to change the isolation level, fails the write. */
  rewrite(sql: string): string {
    let [result, at] = ["", 0]
    for (const { words, start, end } of controlsIn(sql)) {
      const text = this.#replacementOf(words.join(" ").toLowerCase())
      if (text) [result, at] = [result + sql.slice(at, start) + text, end]
    }
    return result + sql.slice(at)
  }

  #replacementOf(statement: string): string | undefined {
    const [, verb, rest = ""] = /^(\w+)(?: work\b| transaction\b)? ?(.*)/s.exec(statement)!
    if (verb === "begin" || verb === "start") return rest ? `${this.#begin()}; SET TRANSACTION ${rest}` : this.#begin()
    if (verb === "prepare") return /^prepare transaction (?!as\b|\()/.test(statement) ? FAILURE : undefined
    if (!/^(and (no )?chain)?$/.test(rest)) return
    const end = this.#end(verb === "rollback" || verb === "abort")
    return rest === "and chain" ? `${end}; ${this.#begin()}` : end
  }

  #begin(): string {
    this.#haveOverlapped = this.#open++ > 0
    return SAVEPOINT
  }

  #end(isUndone: boolean): string {
    this.isInDoubt ||= isUndone && this.#haveOverlapped
    this.#open = Math.max(0, this.#open - 1)
    return isUndone ? UNDO : `RELEASE ${SAVEPOINT}`
  }
}

/** The statements that may begin or end a transaction, without their comments. */
function* controlsIn(sql: string): Generator<{ words: string[]; start: number; end: number }> {
  const tokens = RegExp(TOKEN)
  let [words, start, end, isFirst] = [[] as string[], 0, 0, true]
  for (let match = tokens.exec(sql); match; match = tokens.exec(sql)) {
    const [token] = match
    if (token === "/*") tokens.lastIndex = endOfComment(sql, match.index)
    if (token === "/*" || token.startsWith("--")) continue
    if (/^\$.*\$$/s.test(token)) tokens.lastIndex = `${sql}${token}`.indexOf(token, tokens.lastIndex) + token.length
    if (token === ";") {
      if (words.length > 0) yield { words, start, end }
      words = []
    } else if (words.length > 0 || (isFirst && CONTROL.test(token))) {
      if (words.push(token) === 1) start = match.index
      end = tokens.lastIndex
    }
    isFirst = token === ";"
  }
  if (words.length > 0) yield { words, start, end }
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
