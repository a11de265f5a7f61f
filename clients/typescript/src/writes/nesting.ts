// On the API's side: makes a handler's own transactions into savepoints, so that no statement can end the write's.

const SAVEPOINT = "SAVEPOINT sharedview_handler"
/** No such savepoint exists. */
const FAILURE = `RELEASE SAVEPOINT "a handler must not end its transaction"`
const NAME = String.raw`[a-z_\x80-\uffff][\w\x80-\uffff]*`
const TOKEN = RegExp(
  String.raw`--[^\n\r]*|/\*|e'(?:[^'\\]+|\\.|'')*'?|'[^']*'?|"[^"]*"?|\$(?:${NAME})?\$|${NAME}[\w$\x80-\uffff]*|\S`,
  "gis",
)
const CONTROL = /^(begin|start|commit|end|rollback|abort|prepare|set)$/i
const LEVELS = ["read uncommitted", "read committed", "repeatable read", "serializable"]
const MODE = RegExp(`isolation level (${LEVELS.join("|")})|(?:not )?deferrable`, "g")
const AFTER_COMMIT =
  "a handler must send nothing after its own COMMIT, since the write's transaction and its local settings go on. " +
  "Put all of the handler in one transaction, or remove its BEGIN and COMMIT"

/** What a `ROLLBACK` becomes. */
export const UNDO = `ROLLBACK TO ${SAVEPOINT}; RELEASE ${SAVEPOINT}`

/** The isolation level of a write's transaction. */
export interface Isolation {
  readonly level: string
  /** Whether a handler has asked for it. If not, it is the connection's default. */
  readonly isAsked: boolean
  /** The connection's default. */
  readonly usual: string
}

/** A level cannot change within a transaction, so the write must begin again. */
export class OtherIsolation extends Error {
  constructor(readonly level: string) {
    super(`the write begins again, at the isolation level ${level}`)
  }
}

/** The transactions of one run of a handler. */
export class Nesting {
  /** Whether one was rolled back that may have had another branch's statements, since all share a connection. */
  isInDoubt = false
  #open = 0
  #isShared = false
  /** A savepoint's release neither ends local settings nor runs deferred triggers, so the write's `COMMIT` must come next. */
  #hasCommitted = false

  constructor(private readonly isolation: Isolation) {}

  get isOpen(): boolean {
    return this.#open > 0
  }

  /**
   * Postgres then judges the rest: to end what the handler has not begun fails the write. A statement is known to belong to
   * the open transaction only if it `follows`, as the handler's immediate answer to the result of the one before.
   */
  rewrite(sql: string, follows: boolean): string {
    let [result, at] = ["", 0]
    const mayBeForeign = this.isOpen && !follows
    for (const { words, start, end } of statementsIn(sql)) {
      const isLate = this.#hasCommitted
      const text = CONTROL.test(words[0]!) ? this.#replacementOf(words.join(" ").toLowerCase()) : undefined
      // A `catch` rolls back whether or not the `COMMIT` was reached. If it was, that fails the write.
      if (isLate && text !== UNDO) throw new Error(AFTER_COMMIT)
      if (text) [result, at] = [result + sql.slice(at, start) + text, end]
    }
    this.#isShared ||= mayBeForeign && !result.trimStart().startsWith(UNDO)
    return result + sql.slice(at)
  }

  #replacementOf(statement: string): string | undefined {
    const [, verb, rest = ""] = /^(\w+)(?: work\b| transaction\b)? ?(.*)/s.exec(statement)!
    if (verb === "set") return /^set transaction (?!snapshot)/.test(statement) ? this.#set(rest) : undefined
    if (verb === "begin" || verb === "start") {
      if (!rest.includes("isolation level")) this.#require(this.isolation.usual)
      return rest ? `${this.#begin()}; ${this.#set(rest)}` : this.#begin()
    }
    if (verb === "prepare") return /^prepare transaction (?!as\b|\()/.test(statement) ? FAILURE : undefined
    if (!/^(and (no )?chain)?$/.test(rest)) return
    const end = this.#end(verb === "rollback" || verb === "abort")
    return rest === "and chain" ? `${end}; ${this.#begin()}` : end
  }

  /** Of several levels, the strictest serves all. */
  #require(asked: string) {
    const { level, isAsked } = this.isolation
    const rise = LEVELS.indexOf(asked) - LEVELS.indexOf(level)
    if (rise > 0 || (rise < 0 && !isAsked)) throw new OtherIsolation(asked)
  }

  /** `DEFERRABLE` means nothing in a transaction that writes. */
  #set(modes: string): string {
    const { level } = this.isolation
    const kept = modes.replace(MODE, (_, asked = level) => {
      this.#require(asked)
      return `isolation level ${level}`
    })
    return `SET TRANSACTION ${kept}`
  }

  #begin(): string {
    this.#isShared = this.#open++ > 0
    return SAVEPOINT
  }

  #end(isUndone: boolean): string {
    this.isInDoubt ||= isUndone && this.#isShared
    this.#hasCommitted = !isUndone && this.#open === 1
    this.#open = Math.max(0, this.#open - 1)
    return isUndone ? UNDO : `RELEASE ${SAVEPOINT}`
  }
}

/** The tokens of some SQL, without its comments. A string is one token, however it is quoted. */
function* tokensIn(sql: string): Generator<{ token: string; start: number; end: number }> {
  const tokens = new RegExp(TOKEN)
  for (let match = tokens.exec(sql); match; match = tokens.exec(sql)) {
    const [token] = match
    if (token === "/*") tokens.lastIndex = endOfComment(sql, match.index)
    if (token === "/*" || token.startsWith("--")) continue
    if (/^\$.*\$$/s.test(token)) tokens.lastIndex = `${sql}${token}`.indexOf(token, tokens.lastIndex) + token.length
    yield { token, start: match.index, end: tokens.lastIndex }
  }
}

/** A statement that cannot begin, set up or end a transaction has only its first word. */
function* statementsIn(sql: string): Generator<{ words: string[]; start: number; end: number }> {
  let [words, start, end] = [[] as string[], 0, 0]
  for (const { token, ...place } of tokensIn(sql)) {
    if (token === ";") {
      if (words.length > 0) yield { words, start, end }
      words = []
    } else if (words.length === 0 || CONTROL.test(words[0]!)) {
      if (words.push(token) === 1) start = place.start
      end = place.end
    }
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
