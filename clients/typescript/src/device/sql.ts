import { HEAD, type Records } from "./records.js"

/** Runs one statement, whose parameters are written as `?`, and returns its rows as objects if it has any. */
export type RunSql = (sql: string, parameters: string[]) => unknown

/** Older versions of SQLite take 999 parameters. */
const MOST_NAMES = 900

type Transact = <Result>(work: (run: RunSql) => Promise<Result>) => Promise<Result>

/** Keeps records in a table of SQLite or of Postgres, which it creates. */
export function sqlRecords(table: string, transact: Transact): Records {
  const inTable: Transact = (work) =>
    transact(async (run) => {
      await run(`CREATE TABLE IF NOT EXISTS ${table} (owner TEXT, name TEXT, text TEXT, PRIMARY KEY (owner, name))`, [])
      return work(run)
    })
  const one = `FROM ${table} WHERE owner = ? AND name = ?`
  return {
    read: (owner, names) =>
      inTable(async (run) => {
        const all = `SELECT name, text FROM ${table} WHERE owner = ?`
        const rows = names ? [] : await select(run, all, owner)
        for (let at = 0; names && at < names.length; at += MOST_NAMES) {
          const some = names.slice(at, at + MOST_NAMES)
          rows.push(...(await select(run, `${all} AND name IN (${some.map(() => "?")})`, owner, ...some)))
        }
        return new Map(rows.map(({ name, text }) => [name, text]))
      }),

    write: (owner, records, head) =>
      inTable(async (run) => {
        if (head === undefined) await run(`DELETE FROM ${table} WHERE owner = ?`, [owner])
        else if ((await select(run, `SELECT text ${one}`, owner, HEAD))[0]?.text !== head) return false
        for (const [name, text] of records) {
          if (head !== undefined) await run(`DELETE ${one}`, [owner, name])
          if (text !== null) await run(`INSERT INTO ${table} VALUES (?, ?, ?)`, [owner, name, text])
        }
        return true
      }),

    owners: () =>
      inTable(async (run) => (await select(run, `SELECT DISTINCT owner FROM ${table}`)).map(({ owner }) => owner)),
  }
}

async function select(run: RunSql, sql: string, ...parameters: string[]) {
  const rows = await run(sql, parameters)
  if (!Array.isArray(rows)) throw new TypeError("the function given to sqliteStore must return an array of rows")
  return rows as Record<"owner" | "name" | "text", string>[]
}
