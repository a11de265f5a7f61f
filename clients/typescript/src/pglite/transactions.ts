// Transactions that have reached the device when they resolve, and that always end.

import type { PGliteInterface, Transaction } from "@electric-sql/pglite"
import type { Timer } from "../timing.js"

/** In milliseconds. How long a statement may take. It doubles each time in a row that it runs out. */
const PATIENCE = 10_000

export type Statements = Pick<Transaction, "exec" | "query">
/** Copying its files is a second turn in PGlite's queue, which a transaction of the app's may hold up for any time. */
type Transact = <Result>(
  work: (transaction: Statements) => Promise<Result>,
  options?: { mayBeLost: boolean },
) => Promise<Result>

/** A transaction in PGlite's worker never ends if the tab that runs the worker closes meanwhile. */
export function transactionsOf(database: Pick<PGliteInterface, "exec" | "transaction">, least = PATIENCE): Transact {
  let patience = least
  return (work, options) =>
    new Promise((resolve, reject) => {
      let [timer, hasEnded, mayHaveWritten] = [undefined as Timer | undefined, false, false]
      function fail(cause: unknown) {
        hasEnded = true
        clearTimeout(timer)
        reject(mayHaveWritten ? Object.assign(new Error(`${cause}`, { cause }), { mayHaveWritten }) : cause)
      }
      function watched<Step>(step: () => Step): Step {
        if (hasEnded) throw new Error("the transaction has been given up")
        clearTimeout(timer)
        timer = setTimeout(() => {
          fail(new Error(`PGlite has not answered for ${patience / 1000} s`))
          patience *= 2
        }, patience)
        return step()
      }
      async function run() {
        const result = await database.transaction(async (transaction) => {
          const result = await work({
            exec: (sql) => watched(() => transaction.exec(sql)),
            query: (sql, values) => watched(() => transaction.query(sql, values)),
          })
          mayHaveWritten = true
          return watched(() => result)
        })
        // PGlite copies its files to IndexedDB after a statement that is outside a transaction, and not after a commit.
        if (!options?.mayBeLost) await watched(() => database.exec("SELECT"))
        clearTimeout(timer)
        patience = least
        return result
      }
      watched(run).then(resolve, fail)
    })
}
