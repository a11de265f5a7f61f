// On the API's side: keeps a handler's statements inside its transaction, and finds which of them has failed it.

import type { Connection } from "./connection.js"
import { type Isolation, Nesting, UNDO } from "./nesting.js"
import { type Failure, isRefusal, type Rejection, rejectionIn } from "./verdicts.js"

declare const process: { nextTick(callback: () => void): void }

type Statement = string | { text?: string; values?: unknown }
type Callback = (error: unknown, result?: unknown) => void

/** In milliseconds. */
const HEARTBEAT = 5000
/** A handler that has sent nothing for so many, which is ten minutes, has hung. Its lock would keep out even a cancellation. */
const MAX_BEATS = 120
const BEAT = ";"
const IN_DOUBT =
  "a ROLLBACK may have undone another part of the handler. To go on after one, send the transaction's statements " +
  "one at a time, with nothing beside it, and wait for anything else at no more than one place in it"
const SERIALIZATION_FAILURE = "40001"
const IN_FAILED_TRANSACTION = "25P02"
const NO_SUCH_SAVEPOINT = "3B001"

/** A handler has failed. If Postgres's `rejection` of one of its statements is the cause, `error` may only wrap that. */
export class HandlerFailure {
  constructor(
    readonly error: unknown,
    readonly rejection: Rejection | undefined = rejectionIn(error as Failure),
  ) {}
}

/** Whether a library's error has Postgres's among its properties, or theirs. */
const holds = (error: unknown, failure: Failure, depth = 4): boolean =>
  error === failure ||
  (depth > 0 &&
    (error instanceof Error || Array.isArray(error)) &&
    Object.getOwnPropertyNames(error).some((name) => holds(Reflect.get(error, name), failure, depth - 1)))

/** node-postgres also takes an object with a `text`, which is what query builders pass. */
function contentOf(sql: Statement, [given]: unknown[]): { text: string; values: unknown[] } {
  const { text = "", values } = typeof sql === "string" ? { text: sql, values: given } : (sql ?? {})
  return { text, values: [given, values].find(Array.isArray) ?? [] }
}

/**
 * Lends a handler the connection until it has ended. A branch of it may run on, as under `Promise.all` when another has
 * thrown. That branch's statements would come after the `ROLLBACK`, and commit by themselves or join another request's.
 *
 * It rejects with a `HandlerFailure`. With `keepsAlive`, an empty statement shows Postgres that a handler which waits for another service has not frozen.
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
  let original: Rejection | undefined
  /** Why only a new transaction can do the write, whatever the handler makes of that. */
  let fatal: unknown
  let isOver = false
  /** Whether the code that is running was woken by a statement's result. */
  let isAnswering = false
  let beats = 0
  const nesting = new Nesting(isolation)

  function send(sql: Statement, rest: unknown[]) {
    const { text: given, values } = contentOf(sql, rest)
    let text: string
    try {
      const rewritten = nesting.rewrite(given, values, given === BEAT || (isAnswering && running.size === 0))
      if (rewritten.before) follow(database.query(rewritten.before))
      text = rewritten.text
    } catch (error) {
      fatal = error
      return Promise.reject(error)
    }
    const confined = text === given ? sql : typeof sql === "string" ? text : { ...sql, text }
    const result = database.query(confined as string, ...(rest as []))
    if (!text.trimStart().startsWith(UNDO)) return result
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
    follow(result, contentOf(sql, rest))
    return callback ? void Promise.resolve(result).then((it) => callback(null, it), callback) : result
  }

  function follow(result: unknown, sent?: Rejection["sent"]) {
    const end = (error?: Failure) => {
      running.delete(ended)
      if (error && error.code !== IN_FAILED_TRANSACTION)
        [failure, original] = [error, { ...error, message: error.message, sent }]
      if (error?.code === SERIALIZATION_FAILURE) fatal ??= error
      isAnswering = nesting.isOpen
      // This comes after all that the result wakes, and before any timer or other reply.
      if (isAnswering) process.nextTick(() => (isAnswering = false))
    }
    const ended: Promise<void> = Promise.resolve(result).then(() => end(), end)
    running.add(ended)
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
    if (fatal || !failure || isRefusal(error)) throw new HandlerFailure(fatal ?? error)
    const { code, message } = rejectionIn(error as Failure) ?? (Object(error) as Failure)
    const isItsEcho = code === IN_FAILED_TRANSACTION
    // A library's error may keep only the code, or only the message.
    const isItsCause =
      isItsEcho || holds(error, failure) || code === failure.code || `${message}`.includes(`${original?.message}`)
    throw new HandlerFailure(isItsEcho ? failure : error, isItsCause ? rejectionIn(original) : undefined)
  } finally {
    clearInterval(heartbeat)
    isOver = true
  }
}
