// The API's side of optimistic writes, for node-postgres. docs/writes.md gives the same steps for other languages.

import { Refusal, type SentWrite } from "./writes/api.js"
import { isDenial, isRejection, reasonFor, runHandler } from "./writes/handling.js"
import { OtherIsolation } from "./writes/nesting.js"

export { Refusal, type SentWrite }

export interface Connection {
  query(sql: string, values?: unknown[]): Promise<{ rows: Record<string, unknown>[]; rowCount: number | null }>
}

export interface Pool {
  connect(): Promise<
    Connection &
      Record<"on" | "off", (event: "error", listener: () => void) => unknown> & { release(isBroken?: boolean): void }
  >
}

/** Does one write, in a transaction that it cannot end: its own become savepoints, and one that asks for another isolation level has it run again. The connection works until it returns, or until its own outermost `COMMIT`. `args` is whatever the client has sent. */
// biome-ignore lint/suspicious/noExplicitAny: each handler declares the type of its own arguments.
export type Handler = (database: Connection, args: any, user: string) => unknown

/** How long a repeat waits for the first request. If that one's server has frozen, repeats would otherwise fill the pool. */
const LOCK_TIME = "5s"
/** How long Postgres keeps the transaction of a server that has frozen, and so holds up the writer's other requests. */
const IDLE_TIME = "30s"
const MAX_REASON = 300
/** A write is refused once it has lacked the same privilege in so many requests, and for so long. */
const [MAX_DENIALS, DENIAL_TIME] = [10, "30s"]

/**
 * Applies a write unless it has been applied or refused before, and records that in the same transaction. Answer with any
 * 2xx when it resolves, and with a 5xx when it rejects, after which the client tries again.
 *
 * A handler refuses a write by throwing a `Refusal`, or by breaking one of the database's constraints. A missing
 * privilege refuses it after 30 s.
 */
export async function applyWrite(
  pool: Pool,
  user: string,
  write: SentWrite,
  handlers: Readonly<Record<string, Handler>>,
  /** The table of writers, as it is written in SQL. */
  table = "writers",
): Promise<void> {
  const { writer, number, after, name, args, refusal, madeAt } = write ?? {}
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
    const text = reason?.slice(0, MAX_REASON).replace(/[\0\p{Surrogate}]/gu, "\ufffd")
    const { rowCount } = await database.query(
      `UPDATE ${table} SET number = $3, refusals = refusals - 'denied' || $4::jsonb WHERE user_id = $1 AND writer = $2
       RETURNING set_config('lock_timeout', $5, true)`,
      [user, writer, number, JSON.stringify({ [number]: text }), settings.rows[0]!.former],
    )
    if (rowCount !== 1) throw new Error(`the write's number could not be recorded: let the API update ${table}`)
    if (reason === undefined) {
      // While a new version is being deployed, another server may know it.
      if (!Object.hasOwn(handlers, name)) throw new Error(`there is no handler for the write ${name}`)
      const level = `${settings.rows[0]!.level}`
      const isolation = { level, usual: again?.usual ?? level, isAsked: again !== undefined }
      // The handler may change its arguments before it asks to run again.
      const spare = copyOf(given)
      // A limit that the app has set itself must still end a handler that hangs.
      const keepsAlive = settings.rows[0]!.idle !== null
      try {
        await runHandler(database, (lent) => handlers[name]!(lent, given, user), isolation, keepsAlive)
      } catch (error) {
        if (!(error instanceof OtherIsolation)) throw error
        await database.query("ROLLBACK")
        return transact(reason, spare, { level: error.level, usual: isolation.usual })
      }
    }
    const { command } = (await database.query("COMMIT")) as { command?: string }
    if (command === "ROLLBACK")
      throw new Error("the write was rolled back, since a statement of its handler had failed")
  }

  /** Counts a denial in the writer's row, since the next request may reach another server. Returns whether it has lasted. */
  async function hasLasted(reason: string): Promise<boolean> {
    const { rows } = await database.query(
      `INSERT INTO ${table} AS it (user_id, writer, refusals)
       VALUES ($1, $2, jsonb_build_object('denied', jsonb_build_object('what', $3::text, 'since', now(), 'count', 1)))
       ON CONFLICT (user_id, writer) DO UPDATE SET refusals = CASE it.refusals #>> '{denied,what}'
         WHEN $3::text THEN jsonb_set(it.refusals, '{denied,count}', to_jsonb((it.refusals #>> '{denied,count}')::int + 1))
         ELSE it.refusals || excluded.refusals END
       RETURNING CASE WHEN (refusals #>> '{denied,count}')::int >= $4
         AND (refusals #>> '{denied,since}')::timestamptz <= now() - $5::interval THEN 'yes' END AS lasted`,
      [user, writer, `${number} ${reason}`.slice(0, MAX_REASON), MAX_DENIALS, DENIAL_TIME],
    )
    return rows[0]!.lasted === "yes"
  }

  try {
    await transact(refusal == null ? undefined : `${refusal}`, args).catch(async (error) => {
      const isFinal = error instanceof Refusal || isRejection(error)
      if (!isFinal && !isDenial(error)) throw error
      await database.query("ROLLBACK")
      if (!isFinal && !(await hasLasted(reasonFor(error)).catch(() => false))) throw error
      await transact(error instanceof Refusal ? error.message : reasonFor(error), args)
    })
  } catch (error) {
    isBroken = await database.query("ROLLBACK").then(
      () => false,
      () => true,
    )
    throw error
  } finally {
    database.release(isBroken)
    database.off("error", ignore)
  }
}

/** JSON can always be copied. If an app has put something else among the arguments, both runs share them. */
function copyOf(args: unknown): unknown {
  try {
    return structuredClone(args)
  } catch {
    return args
  }
}
