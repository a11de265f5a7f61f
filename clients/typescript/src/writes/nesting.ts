// On the API's side: makes a handler's own transactions into savepoints, so that no statement can end the write's.

import { tokensIn } from "./lexing.js"
import { RESTORE, saving } from "./locals.js"

const SAVEPOINT = "SAVEPOINT sharedview_handler"
/** No such savepoint exists. */
const FAILURE = `RELEASE SAVEPOINT "a handler must not end its transaction"`
const CONTROL = /^(begin|start|commit|end|rollback|abort|prepare|set)$/i
const LEVELS = ["read uncommitted", "read committed", "repeatable read", "serializable"]
const MODE = RegExp(`isolation level (${LEVELS.join("|")})|(?:not )?deferrable`, "g")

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
  /** Whether the last statements, each an answer to the one before, began with one that may have been another branch's. */
  #isUnclaimed = false
  /** A savepoint's release ends no local setting, so that is done before any statement that follows. */
  #hasCommitted = false

  constructor(private readonly isolation: Isolation) {}

  get isOpen(): boolean {
    return this.#open > 0
  }

  /**
   * Postgres then judges the rest: to end what the handler has not begun fails the write. `before` must run first.
   *
   * A statement that `follows` is the handler's immediate answer to the result of the one before, and so is of the same
   * branch. A run of those is the open transaction's own if it begins with the `BEGIN`, or ends with the `ROLLBACK`.
   */
  rewrite(sql: string, values: readonly unknown[], follows: boolean): { before?: string; text: string } {
    if (this.isOpen && !follows) [this.#isShared, this.#isUnclaimed] = [this.#isShared || this.#isUnclaimed, true]
    let [result, at, isFirst] = ["", 0, true]
    let before: string | undefined
    for (const { words, start, end } of statementsIn(sql)) {
      const [hadCommitted, wasOpen] = [this.#hasCommitted, this.isOpen]
      this.#hasCommitted = false
      const text = CONTROL.test(words[0]!) ? this.#replacementOf(words.join(" ").toLowerCase()) : undefined
      // A `catch` rolls back whether or not the `COMMIT` was reached. If it was, that fails the write.
      const restore = hadCommitted && text !== UNDO ? RESTORE : undefined
      const save = (wasOpen ? isFirst : this.isOpen) ? saving(sql, values, !wasOpen) : undefined
      const first = [restore, save].flatMap((it) => (it ? `${it}; ` : [])).join("")
      // A statement with parameters must be alone in its text.
      if (isFirst) before = first || undefined
      result += sql.slice(at, start) + (isFirst ? "" : first) + (text ?? "")
      ;[at, isFirst] = [text ? end : start, false]
    }
    return { before, text: result + sql.slice(at) }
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
    if (rest !== "and chain") return end
    const restore = this.#hasCommitted ? `${RESTORE}; ` : ""
    this.#hasCommitted = false
    return `${end}; ${restore}${this.#begin()}`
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
    this.#isUnclaimed = false
    return SAVEPOINT
  }

  #end(isUndone: boolean): string {
    this.isInDoubt ||= isUndone && this.#isShared
    this.#hasCommitted = !isUndone && this.#open === 1
    this.#open = Math.max(0, this.#open - 1)
    return isUndone ? UNDO : `RELEASE ${SAVEPOINT}`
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
