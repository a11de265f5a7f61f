// On the API's side: keeps a handler's statements inside its transaction, and tells a rejected write from a passing fault.

import type { Connection } from "../server.js"
import { Refusal } from "./api.js"
import { type Isolation, Nesting, UNDO } from "./nesting.js"

declare const process: { nextTick(callback: () => void): void }

type Statement = string | { text?: string }
type Callback = (error: unknown, result?: unknown) => void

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
/** A handler that has sent nothing for so many, which is ten minutes, has hung. Its lock would keep out even a cancellation. */
const MAX_BEATS = 120
const BEAT = ";"
const IN_DOUBT =
  "a ROLLBACK may have undone another part of the handler. To go on after one, send the transaction's statements " +
  "one at a time, with nothing beside it, and wait for nothing else between them"
const SERIALIZATION_FAILURE = "40001"
const IN_FAILED_TRANSACTION = "25P02"
const INSUFFICIENT_PRIVILEGE = "42501"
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

/** Whether a privilege is missing. That is a verdict on the write if it lasts, and otherwise a deploy's late `GRANT`. */
export const isDenial = (error: Failure | undefined): boolean => unwrapped(error).code === INSUFFICIENT_PRIVILEGE

/** Whether a library's error has Postgres's among its properties, or theirs. */
const holds = (error: unknown, failure: Failure, depth = 4): boolean =>
  error === failure ||
  (depth > 0 &&
    (error instanceof Error || Array.isArray(error)) &&
    Object.getOwnPropertyNames(error).some((name) => holds(Reflect.get(error, name), failure, depth - 1)))

/**
 * Lends a handler the connection until it has ended. A branch of it may run on, as under `Promise.all` when another has
 * thrown. That branch's statements would come after the `ROLLBACK`, and commit by themselves or join another request's.
 *
 * With `keepsAlive`, an empty statement shows Postgres that a handler which waits for another service has not frozen.
 */
export async function runHandler(
  database: Connection,
  handle: (lent: Connection) => unknown,
  isolation: Isolation,
  keepsAlive: boolean,
): Promise<void> {
  const running = new Set<Promise<unknown>>()
  let failure: Failure | undefined
  /** The same as Postgres sent it. Knex adds the SQL to its message. */
  let original: Failure | undefined
  /** Why only a new transaction can do the write, whatever the handler makes of that. */
  let fatal: unknown
  let isOver = false
  /** Whether the code that is running was woken by a statement's result. */
  let isAnswering = false
  let beats = 0
  const nesting = new Nesting(isolation)

  /** node-postgres also takes an object with a `text`, which is what query builders pass. */
  function send(sql: Statement, rest: unknown[]) {
    const given = typeof sql === "string" ? sql : sql?.text
    let text: string | undefined
    try {
      text = given && nesting.rewrite(given, given === BEAT || (isAnswering && running.size === 0))
    } catch (error) {
      fatal = error
      return Promise.reject(error)
    }
    const confined = text === given ? sql : typeof sql === "string" ? text : { ...sql, text }
    const result = database.query(confined as string, ...(rest as []))
    if (!text?.trimStart().startsWith(UNDO)) return result
    // A `catch` may roll back what has not begun. That fails the write, and must not hide what the handler then throws.
    return Promise.resolve(result).catch((error: Failure) => {
      if (error?.code !== NO_SUCH_SAVEPOINT) throw error
      failure ??= error
      return { rows: [], rowCount: null }
    })
  }

  function query(sql: Statement, ...rest: unknown[]) {
    beats = sql === BEAT ? beats + 1 : 0
    // Knex passes a callback, and node-postgres would then return nothing that says how the statement ends.
    const callback = typeof rest.at(-1) === "function" && !Object(sql).submit ? (rest.pop() as Callback) : undefined
    const result = isOver || fatal ? Promise.reject(new Error("the write's transaction has ended")) : send(sql, rest)
    const end = (error?: Failure) => {
      running.delete(ended)
      if (error && error.code !== IN_FAILED_TRANSACTION)
        [failure, original] = [error, Object.assign(new Error(error.message), error)]
      if (error?.code === SERIALIZATION_FAILURE) fatal ??= error
      isAnswering = nesting.isOpen
      // This comes after all that the result wakes, and before any timer or other reply.
      if (isAnswering) process.nextTick(() => (isAnswering = false))
    }
    const ended: Promise<void> = Promise.resolve(result).then(() => end(), end)
    running.add(ended)
    return callback ? void Promise.resolve(result).then((it) => callback(null, it), callback) : result
  }

  // Kysely releases each connection that it has used. The next request would then run inside this one's transaction.
  const own = { query, release() {}, end: async (done?: () => void) => done?.() }
  const lent = new Proxy(database, {
    get: (target, name) => Reflect.get(Object.hasOwn(own, name) ? own : target, name),
  })
  let giveUp: (error: Error) => void
  const heartbeat = setInterval(() => {
    if (!keepsAlive || running.size > 0) return
    if (beats < MAX_BEATS) query(BEAT)
    else giveUp(new Error("the handler has hung: it has sent no statement for ten minutes"))
  }, HEARTBEAT)
  try {
    await new Promise((resolve, reject) => {
      giveUp = reject
      Promise.resolve(handle(lent)).then(resolve, reject)
    })
    // Statements that the handler has not awaited are part of the write, and so are those that they lead to.
    while (running.size > 0) await Promise.all(running).then(() => new Promise((resolve) => setTimeout(resolve)))
    isOver = true
    if (fatal) throw fatal
    // If a failure that the handler caught has aborted the transaction, this says so. `COMMIT` would roll back in silence.
    if (failure) await database.query("SELECT")
    if (nesting.isInDoubt) throw new Error(IN_DOUBT)
  } catch (error) {
    if (fatal || !failure || error instanceof Refusal) throw fatal ?? error
    const { code, message } = unwrapped(error as Failure)
    const isItsEcho = code === IN_FAILED_TRANSACTION
    if (
      (isRejection(original) || isDenial(original)) &&
      (isItsEcho || holds(error, failure) || `${message}`.includes(original!.message!))
    )
      throw original
    throw isItsEcho ? failure : error
  } finally {
    clearInterval(heartbeat)
    isOver = true
  }
}
