// Transactions on one connection to SQLite, whose deletions leave nothing in its files.

import { sleep } from "../timing.js"
import type { RunSql } from "./sql.js"

/** In milliseconds. How long a transaction that is in the way may have no statement answered before it counts as abandoned. */
const ABANDONED_AFTER = 1000
/** A driver that hangs holds up other stores for no longer than this. */
const RECOVERY_TIME = 5000

interface Transaction {
  readonly ended: AbortController
  statements: number
  /** Another store has rolled back, perhaps on this transaction's connection. */
  isUndone?: boolean
}

/** Those of all stores. A client that is closing may share its connection with the next one. */
const underWay = new Set<Transaction>()
/** While a store's `BEGIN` has failed, the others begin nothing, so that it can tell an abandoned transaction from theirs. */
let recovery: Promise<void> | undefined

export class Sqlite {
  #last: Promise<unknown> = Promise.resolve()
  #isSecure = false

  constructor(private readonly run: RunSql) {}

  transact<Result>(work: (run: RunSql) => Promise<Result>): Promise<Result> {
    return this.#inTurn(async () => {
      // By default a deletion only marks its pages as free, and a journal that is used again keeps its old pages.
      this.#isSecure ||=
        (await this.#try("PRAGMA secure_delete = ON")) && (await this.#try("PRAGMA journal_size_limit = 0"))
      const own = await this.#begin()
      const run: RunSql = async (sql, parameters) => {
        if (own.isUndone) throw new Error("another store on this connection has rolled the transaction back")
        const rows = await this.run(sql, parameters)
        own.statements++
        return rows
      }
      try {
        const result = await work(run)
        await run("COMMIT", [])
        return result
      } catch (error) {
        // SQLite has rolled back by itself after some errors, such as a full disk.
        if (!own.isUndone) await this.#try("ROLLBACK")
        throw error
      } finally {
        end(own)
      }
    })
  }

  /** Earlier builds freed pages without zeroing them. `VACUUM` would also renumber the rows of the app's own tables. */
  async zeroFreePages(table: string): Promise<void> {
    const free = "SELECT '', '', zeroblob(freelist_count * page_size) FROM pragma_freelist_count, pragma_page_size"
    const fillAndFree = async (run: RunSql) => {
      await run(`INSERT INTO ${table} ${free}`, [])
      await run(`DELETE FROM ${table} WHERE owner = ''`, [])
    }
    // The records are gone, so a disk with no room for this has not failed their erasure.
    await this.transact(fillAndFree).catch(() => {})
  }

  /** A write-ahead log has the former versions of pages, and the file itself is changed only by a checkpoint. */
  async emptyLog(): Promise<void> {
    await this.#inTurn(() => this.#try("PRAGMA wal_checkpoint(TRUNCATE)"))
  }

  /** The connection may have outlived a page that was reloaded in a transaction, or a `ROLLBACK` may have been lost. */
  async #begin(): Promise<Transaction> {
    while (recovery) await recovery
    const first = start()
    if (await this.#try("BEGIN IMMEDIATE")) return first
    end(first)
    while (recovery) await recovery
    const recovered = new AbortController()
    recovery = sleep(RECOVERY_TIME, recovered.signal).then(() => (recovery = undefined))
    try {
      const stalled = await Promise.all(Array.from(underWay, stalls))
      if (await this.#try("ROLLBACK")) for (const other of stalled) if (other) other.isUndone = underWay.delete(other)
      await this.run("BEGIN IMMEDIATE", [])
      return start()
    } finally {
      recovered.abort()
    }
  }

  async #try(sql: string): Promise<boolean> {
    try {
      await this.run(sql, [])
      return true
    } catch {
      return false
    }
  }

  #inTurn<Result>(task: () => Promise<Result>): Promise<Result> {
    const result = this.#last.then(task)
    this.#last = result.catch(() => {})
    return result
  }
}

function start(): Transaction {
  const transaction = { ended: new AbortController(), statements: 0 }
  underWay.add(transaction)
  return transaction
}

function end(transaction: Transaction) {
  underWay.delete(transaction)
  transaction.ended.abort()
}

/** Waits until the transaction ends, or else returns it once it has stalled. */
async function stalls(transaction: Transaction): Promise<Transaction | undefined> {
  const { signal } = transaction.ended
  for (let seen = -1; seen < transaction.statements && !signal.aborted;) {
    seen = transaction.statements
    await sleep(ABANDONED_AFTER, signal)
  }
  return signal.aborted ? undefined : transaction
}
