// The API's side of optimistic writes, for node-postgres. docs/writes.md gives the same steps for other languages.

import { Refusal, type SentWrite } from "./writes/api.js"
import type { Connection } from "./writes/connection.js"
import { HandlerFailure, runHandler } from "./writes/handling.js"
import { OtherIsolation } from "./writes/nesting.js"
import { isRefusal, isVerdict } from "./writes/verdicts.js"

export { type Connection, Refusal, type SentWrite }

export interface Pool {
  connect(): Promise<
    Connection &
      Record<"on" | "off", (event: "error", listener: () => void) => unknown> & { release(isBroken?: boolean): void }
  >
}

/** Does one write, in a transaction that it cannot end: its own become savepoints, and one that asks for another isolation level has it run again. The connection works until it returns. `args` is whatever the client has sent. */
// biome-ignore lint/suspicious/noExplicitAny: each handler declares the type of its own arguments.
export type Handler = (database: Connection, args: any, user: string) => unknown

/** How long a repeat waits for the first request. If that one's server has frozen, repeats would otherwise fill the pool. */
const LOCK_TIME = "5s"
/** How long Postgres keeps the transaction of a server that has frozen, and so holds up the writer's other requests. */
const IDLE_TIME = "30s"
const MAX_REASON = 300

/**
 * Applies a write unless it has been applied or refused before, and records that in the same transaction. Answer with any
 * 2xx when it resolves, and with a 5xx when it rejects, after which the client tries again.
 *
 * A write is refused only if its handler throws a `Refusal`, or if its own values break a constraint. At any other failure
 * the client keeps the write, and is told the error's message through the table of writers.
 */
export async function applyWrite(
  pool: Pool,
  user: string,
  write: SentWrite,
  handlers: Readonly<Record<string, Handler>>,
  /** The table of writers, as it is written in SQL. */
  table = "writers",
): Promise<void> {
  const { writer, number, name, args, refusal, madeAt, afterIfChecked } = write ?? {}
  const after = typeof madeAt === "number" ? (afterIfChecked ?? write.after) : write?.after
  if (!/^[\w-]{1,64}$/.test(writer ?? "") || !Number.isSafeInteger(number) || !Number.isSafeInteger(after)) {
    throw new TypeError("this is not a write: pass the request's body, parsed as JSON")
  }
  if (write.user !== undefined && write.user !== `${user}`) {
    const [author, sender] = [write.user, user].map((it) => JSON.stringify(it))
    throw new Error(
      `the write was made by ${author}, not ${sender}. If they are one user, give createWrites an \`author\``,
    )
  }
  const database = await pool.connect()
  let isBroken = false
  // Without a listener, a connection that is lost ends the process. The statement fails too, which is enough.
  const ignore = () => {}
  database.on("error", ignore)

  async function transact(
    reason: string | undefined,
    given: unknown,
    again?: { level: string; usual: string },
  ): Promise<void> {
    await database.query(again ? `BEGIN ISOLATION LEVEL ${again.level}` : "BEGIN")
    const settings = await database.query(
      `SELECT current_setting('lock_timeout') AS former, set_config('lock_timeout', $1, true),
         CASE current_setting($2) WHEN '0' THEN set_config($2, $3, true) END AS idle,
         current_setting('transaction_isolation') AS level`,
      [LOCK_TIME, "idle_in_transaction_session_timeout", IDLE_TIME],
    )
    // The update locks the row, so a repeat of the write waits here for the first to end.
    const { rows } = await database.query(
      `INSERT INTO ${table} (user_id, writer) VALUES ($1, $2)
       ON CONFLICT (user_id, writer) DO UPDATE SET written_at = now() RETURNING number`,
      [user, writer],
    )
    const last = Number(rows[0]!.number)
    // The client forgets a write that is acknowledged, so a repeat too must wait for any synchronous standby.
    if (last >= number) return void (await database.query("COMMIT"))
    if (last < after) throw new Error(`write ${number} has come before write ${after}`)
    if (reason === undefined && typeof madeAt === "number") {
      const { rowCount } = await database.query(
        `SELECT FROM ${table} WHERE user_id = $1 AND writer LIKE 'overtaking-%' AND writer <> 'overtaking-' || $2
         AND extract(epoch FROM written_at) * 1000 > $3::numeric`,
        [user, writer, madeAt],
      )
      if (rowCount) throw new Error("later writes have passed this one, so it waits for its user to release it")
    }
    // This comes before the handler, which may take a role or a search path under which it would change nothing.
    const { rowCount } = await database.query(
      `UPDATE ${table} SET number = $3, refusals = refusals - 'denied' - 'failing' || $4::jsonb WHERE user_id = $1 AND writer = $2
       RETURNING set_config('lock_timeout', $5, true)`,
      [user, writer, number, JSON.stringify({ [number]: reason && storable(reason) }), settings.rows[0]!.former],
    )
    if (rowCount !== 1) throw new Error(`the write's number could not be recorded: let the API update ${table}`)
    if (reason === undefined) {
      // While a new version is being deployed, another server may know it.
      if (!Object.hasOwn(handlers, name))
        throw new HandlerFailure(new Error(`there is no handler for the write ${name}`))
      const level = `${settings.rows[0]!.level}`
      const isolation = { level, usual: again?.usual ?? level, isAsked: again !== undefined }
      // The handler may change its arguments before it asks to run again.
      const spare = copyOf(given)
      // A limit that the app has set itself must still end a handler that hangs.
      const keepsAlive = settings.rows[0]!.idle !== null
      try {
        await runHandler(database, (lent) => handlers[name]!(lent, given, user), isolation, keepsAlive)
      } catch (failure) {
        const { error } = failure as HandlerFailure
        if (!(error instanceof OtherIsolation)) throw failure
        await database.query("ROLLBACK")
        return transact(reason, spare, { level: error.level, usual: isolation.usual })
      }
    }
    // Deferred constraints are checked only now.
    const committed = await database.query("COMMIT").catch((error) => Promise.reject(new HandlerFailure(error)))
    if ((committed as { command?: string }).command === "ROLLBACK")
      throw new HandlerFailure(new Error("the write was rolled back, since a statement of its handler had failed"))
  }

  /** Returns the reason if the write is refused. If not, its row says why it fails, since the app's answer may not. */
  async function judge({ error, rejection }: HandlerFailure): Promise<string | undefined> {
    await database.query("ROLLBACK")
    if (isRefusal(error)) return `${error.message}`
    if (rejection && (await isVerdict(rejection, args, database))) return rejection.message
    // A wrapper's own message may have the handler's SQL and its values.
    const reason = rejection?.message ?? `${error}`.replace(/^Error: |\n.*/gs, "")
    await database.query(
      `INSERT INTO ${table} AS it (user_id, writer, refusals)
       VALUES ($1, $2, CASE WHEN set_config('lock_timeout', $5, true) IS NOT NULL THEN $4::jsonb END)
       ON CONFLICT (user_id, writer) DO UPDATE SET refusals = it.refusals || excluded.refusals
       WHERE it.number < $3 AND NOT it.refusals @> excluded.refusals`,
      [user, writer, number, JSON.stringify({ failing: { [number]: storable(reason) } }), LOCK_TIME],
    )
  }

  try {
    await transact(refusal == null ? undefined : `${refusal}`, args).catch(async (failure) => {
      if (!(failure instanceof HandlerFailure)) throw failure
      const reason = await judge(failure).catch(() => undefined)
      if (reason === undefined) throw failure
      await transact(reason, args)
    })
  } catch (error) {
    isBroken = await database.query("ROLLBACK").then(
      () => false,
      () => true,
    )
    throw error instanceof HandlerFailure ? error.error : error
  } finally {
    database.release(isBroken)
    database.off("error", ignore)
  }
}

const storable = (reason: string) => reason.slice(0, MAX_REASON).replace(/[\0\p{Surrogate}]/gu, "\ufffd")

/** JSON can always be copied. If an app has put something else among the arguments, both runs share them. */
function copyOf(args: unknown): unknown {
  try {
    return structuredClone(args)
  } catch {
    return args
  }
}
