// What the tests against a real cluster share. crates/sharedview/tests/end_to_end/cluster/channels.rs starts one for each file.

import assert from "node:assert/strict"
import { once } from "node:events"
import { createServer, type IncomingMessage } from "node:http"
import type { AddressInfo } from "node:net"
import { after } from "node:test"
import { setTimeout as sleep } from "node:timers/promises"
import pg from "pg"
import { sign } from "../helpers.js"

interface Node {
  url: string
  pid: number
}

interface Setting {
  /** A balancer in front of the serve nodes, whose named shapes are in shapes.toml. */
  url: string
  databaseUrl: string
  secret: string
  /** It signs tokens. */
  key: string
  serves: Node[]
  stores: Node[]
  edges: Node[]
  /** Chromium's program, if the test has asked for it. */
  browser?: string
}

export const setting: Setting = JSON.parse(process.env.SETTING!)

/** Its values are Postgres's text, printed with the engine's settings. */
export const source = new pg.Pool({
  connectionString: setting.databaseUrl,
  options: "-c IntervalStyle=iso_8601 -c TimeZone=UTC",
  types: { getTypeParser: () => String },
})
after(() => source.end())

export function token(user: string, seconds = 3600, claims = {}): string {
  return sign(setting.key, { sub: user, exp: Math.ceil(Date.now() / 1000) + seconds, ...claims })
}

/** The limit only ends a test that has failed. */
export async function until(what: string | (() => string), isSo: () => unknown): Promise<void> {
  for (const deadline = performance.now() + 90_000; !(await isSo()); await sleep(10)) {
    assert(performance.now() < deadline, `still waiting until ${typeof what === "string" ? what : what()}`)
  }
}

/** Rows as one text. Their order counts only if `isOrdered`, and their columns' order never does. */
export function textOf(rows: readonly object[], isOrdered = false): string {
  const texts = rows.map((row) => {
    const cells = Object.entries(row).map(([name, value]) => `${name}=${value === null ? "∅" : value}`)
    return cells.sort().join()
  })
  return (isOrdered ? texts : texts.sort()).join(" | ")
}

/**
 * The only writer. It asks Postgres for the result of every query in every transaction, and notes where in the log that
 * committed. So it can tell whether some results were Postgres's at a position.
 */
export class Oracle {
  readonly #queries: Record<string, string>
  /** A commit is after `from`, and ends at or before `to`. */
  readonly #commits: { from: bigint; to?: bigint; results: Record<string, string> }[] = []
  readonly #claims: { who: string; position: bigint; results: Record<string, string> }[] = []
  #writing: Promise<unknown> = Promise.resolve()

  /** Takes the SQL of each query, by a name. */
  constructor(queries: Record<string, string>) {
    this.#queries = queries
  }

  commit(sql: string): Promise<void> {
    const done = this.#writing.then(() => this.#commit(sql))
    this.#writing = done
    return done
  }

  async #commit(sql: string) {
    const session = await source.connect()
    const position = async () =>
      BigInt((await session.query("SELECT pg_current_wal_insert_lsn() - '0/0' AS n")).rows[0].n)
    try {
      await session.query(`BEGIN; ${sql}`)
      const results: Record<string, string> = {}
      for (const [name, query] of Object.entries(this.#queries)) {
        results[name] = this.textOf(name, (await session.query(query)).rows)
      }
      const number = this.#commits.push({ from: await position(), results }) - 1
      await session.query("COMMIT")
      this.#commits[number]!.to = await position()
    } finally {
      session.release()
    }
  }

  textOf(name: string, rows: readonly object[]): string {
    return textOf(rows, /ORDER BY/.test(this.#queries[name]!))
  }

  isLatest(name: string, rows: readonly object[]): boolean {
    return this.textOf(name, rows) === this.#commits.at(-1)!.results[name]
  }

  /** Notes that somebody has shown or saved these results together, as those at a position. */
  note(who: string, position: bigint, results: Iterable<readonly [string, readonly object[]]>) {
    const texts = Array.from(results, ([name, rows]) => [name, this.textOf(name, rows)])
    this.#claims.push({ who, position, results: Object.fromEntries(texts) })
  }

  /** Checks all that has been noted, and that nobody's position has gone back. Returns how many states each has had. */
  judge(): Map<string, number> {
    const [counts, positions] = [new Map<string, number>(), new Map<string, bigint>()]
    for (const { who, position, results } of this.#claims) {
      assert(position >= (positions.get(who) ?? 0n), `${who} went back to ${position}`)
      const possible = this.#commits.filter(({ from }, number) => {
        return from <= position && position < (this.#commits[number + 1]?.to ?? Infinity)
      })
      const names = Object.keys(results)
      if (!possible.some((commit) => names.every((name) => commit.results[name] === results[name]))) {
        const expected = Object.fromEntries(names.map((name) => [name, possible.at(-1)?.results[name]]))
        assert.deepEqual(results, expected, `${who} was wrong at ${position}`)
      }
      positions.set(who, position)
      counts.set(who, (counts.get(who) ?? 0) + 1)
    }
    return counts
  }
}

/**
 * Starts an app's own proxy, and returns its address. `define` gives the parameters that it adds to a request, or the
 * status with which it refuses that.
 */
export async function startProxy(define: (url: URL, request: IncomingMessage) => Record<string, string> | number) {
  const proxy = createServer(async (request, response) => {
    const url = new URL(request.url!, setting.url)
    const added = define(url, request)
    if (typeof added === "number") return void response.writeHead(added).end()
    const passed = [...url.searchParams].filter(([name]) => ["offset", "handle", "schema_in_body"].includes(name))
    const query = new URLSearchParams([...passed, ...Object.entries({ secret: setting.secret, ...added })])
    try {
      const answer = await fetch(`${setting.url}/v1/shape?${query}`)
      const body = await answer.text()
      const headers = [...answer.headers].filter(([name]) => /^(electric|sharedview|content-type|retry)/.test(name))
      response.writeHead(answer.status, Object.fromEntries(headers)).end(body)
    } catch {
      response.destroy()
    }
  })
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening")
  return `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`
}
