// On the API's side: keeps a handler's statements inside its transaction, and tells a rejected write from a passing fault.

import type { Connection } from "../server.js"
import { Nesting, UNDO } from "./nesting.js"

/** What node-postgres says of an error. */
interface Failure {
  message?: string
  code?: string
  severity?: string
  routine?: string
  where?: string
  cause?: Failure
}

/** In milliseconds. */
const HEARTBEAT = 5000
const IN_FAILED_TRANSACTION = "25P02"
const NO_SUCH_SAVEPOINT = "3B001"
/**
 * A wrapper may keep only the code. But Node's own codes, such as EPIPE, and other services', such as 20503, have no severity
 * either, so without one only the commonest rejections count.
 */
const COMMON = /^(2[23]...|44000|54000|P0001)$/
/** The connection, a conflict with another transaction, or the server's state. A `RAISE` of these asks for another try. */
const PASSING = /^(08|25|40|5[3578]|XX)...$/
/** These classes are about the schema, the privileges or the handler's SQL, which a deploy may be about to mend. */
const DEFINED = /^(0[1-39ABFLPZ]|10|2[468BD]|3[4BDF]|42|72|F0|HV)...$/
/** Within those, these routines judge the write: a policy, a `RAISE`, and the parsers of searches and paths. */
const JUDGES = /^(ExecWithCheckOptions|exec_stmt_raise|makepol|prssyntaxerror)$|tsquery|tsvector|jsonpath/
/** Where an error is if a value cannot be parsed, whichever SQLSTATE its type gives. */
const PARAMETER = /portal.* parameter \$\d/

/** A query builder may have wrapped Postgres's error. */
const unwrapped = (error: Failure | undefined): Failure => (error?.cause?.severity ? error.cause : error) ?? {}

/** What the user is told of a rejection. A wrapper's own message may have the handler's SQL and its values. */
export function reasonFor(error: Failure): string {
  const { severity, message, code } = unwrapped(error)
  return (severity && message) || `Postgres has rejected the write, with the code ${code}`
}

/** Whether Postgres has rejected the write itself. */
export function isRejection(error: Failure | undefined): boolean {
  const { code = "", severity, routine = "", where = "" } = unwrapped(error)
  if (!severity) return COMMON.test(code)
  if (!/^[0-9A-Z]{5}$/.test(code) || PASSING.test(code)) return false
  // The same write would get any of the rest again, such as a bad value, a broken constraint, a limit or an app's own code.
  return !DEFINED.test(code) || JUDGES.test(routine) || PARAMETER.test(where)
}

/**
 * Lends a handler the connection until it has ended. A branch of it may run on, as under `Promise.all` when another has
 * thrown. That branch's statements would come after the `ROLLBACK`, and commit by themselves or join another request's.
 *
 * With `keepsAlive`, an empty statement shows Postgres that a handler which waits for another service has not frozen.
 */
export async function runHandler(
  database: Connection,
  handle: (lent: Connection) => unknown,
  keepsAlive: boolean,
): Promise<void> {
  const running = new Set<Promise<unknown>>()
  let failure: Failure | undefined
  let isOver = false
  const nesting = new Nesting()

  /** node-postgres also takes an object with a `text`, which is what query builders pass. */
  function send(sql: string | { text?: string }, ...rest: [unknown[]?]) {
    const given = typeof sql === "string" ? sql : sql?.text
    const text = given && nesting.rewrite(given)
    const confined = text === given ? sql : typeof sql === "string" ? text : { ...sql, text }
    const result = database.query(confined as string, ...rest)
    if (!text?.trimStart().startsWith(UNDO)) return result
    // A `catch` may roll back what has not begun. That fails the write, and must not hide what the handler then throws.
    return Promise.resolve(result).catch((error: Failure) => {
      if (error?.code !== NO_SUCH_SAVEPOINT) throw error
      failure ??= error
      return { rows: [], rowCount: null }
    })
  }

  const query: Connection["query"] = (sql, ...rest) => {
    const result = isOver ? Promise.reject(new Error("the write's transaction has ended")) : send(sql, ...rest)
    const ended: Promise<unknown> = Promise.resolve(result)
      .catch((error: Failure) => {
        if (error?.code !== IN_FAILED_TRANSACTION) failure = error
      })
      .finally(() => running.delete(ended))
    running.add(ended)
    return result
  }

  const heartbeat = setInterval(() => keepsAlive && running.size === 0 && query(";"), HEARTBEAT)
  try {
    await handle(new Proxy(database, { get: (target, name) => (name === "query" ? query : Reflect.get(target, name)) }))
    // Statements that the handler has not awaited are part of the write, and so are those that they lead to.
    while (running.size > 0) await Promise.all(running).then(() => new Promise((resolve) => setTimeout(resolve)))
    isOver = true
    // If a failure that the handler caught has aborted the transaction, this says so. `COMMIT` would roll back in silence.
    if (failure) await database.query("SELECT")
    if (nesting.isInDoubt)
      throw new Error("a handler that goes on after a ROLLBACK must run its transactions one at a time")
  } catch (error) {
    throw (error as Failure | undefined)?.code === IN_FAILED_TRANSACTION ? (failure ?? error) : error
  } finally {
    clearInterval(heartbeat)
    isOver = true
  }
}
