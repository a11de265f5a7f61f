// The user's rows of the API's table of writers, which say how many of each writer's writes the other rows include.

import type { Client, Query } from "../api.js"
import type { TextRow } from "../delta.js"
import { lenientJson } from "../pages.js"
import type { ClientParts } from "../parts.js"
import type { State } from "../state.js"
import type { Timer } from "../timing.js"
import type { WritesOptions } from "./api.js"
import type { Entry } from "./saved.js"

const COLUMNS = ["writer", "number", "refusals"]
/** In milliseconds. */
const [PAUSE, MAX_PAUSE] = [1000, 10_000]
const DAY = 86_400_000
/** A row may be deleted after 90 days. A day is allowed for the difference between two clocks. */
const KEEPING_TIME = 89 * DAY

export const TOO_OLD = "this write is about 90 days old or more, and there is no record of whether it has been applied"

/** A row with this before a writer's name says that the writer may have passed the writes that its device had saved. */
export const OVERTAKING = "overtaking-"

/** A device's clock may have been reset, but no write is older than the token under which it was made. */
export const isOld = ({ madeAt, author }: Entry): boolean =>
  Date.now() - Math.max(madeAt, (author.issue?.at ?? 0) * 1000) > KEEPING_TIME

export const refusalsIn = (row: TextRow): Record<string, unknown> =>
  (lenientJson(row.refusals ?? "{}") as Record<string, unknown> | null) ?? {}

export class Writers {
  /** The writes that the rows have shown, with the reason for each that was refused. */
  readonly outcomes = new WeakMap<Entry, string | undefined>()
  #query: Query
  /** It lasts while the query is tried again. */
  #refusal?: Error
  #failures = 0
  #timer?: Timer
  readonly #malformed = new TypeError(`the query of the writers must have the columns ${COLUMNS.join(", ")}`)

  constructor(
    private readonly client: Client,
    private readonly parts: Pick<ClientParts, "core" | "token">,
    private readonly definition: WritesOptions<unknown>["writers"] = "writers",
  ) {
    this.#query = this.#open()
  }

  /** Why no write can be shown, sent or settled. */
  get error(): Error | undefined {
    const columns = this.#result?.saved.columns
    if (!columns) return this.#refusal
    return COLUMNS.every((name) => columns.some((it) => it.name === name)) ? undefined : this.#malformed
  }

  /** The `error`, unless it only means that nobody is signed in. */
  get blockage(): Error | undefined {
    const { error } = this
    return error && "status" in error && error.status === 401 ? undefined : error
  }

  /** Whether the engine chooses the rows by a token, which a gateway may have added. */
  get areNamed(): boolean {
    return typeof this.definition === "string"
  }

  get areKnown(): boolean {
    return this.#result !== undefined && !this.error
  }

  get areLive(): boolean {
    return this.parts.core.status(this.#query.key) === "live"
  }

  areIn({ results }: State): boolean {
    return results.has(this.#query.key)
  }

  /** By writer. */
  rows(state: State = this.parts.core.state): Map<unknown, TextRow> {
    const rows = Array.from(state.results.get(this.#query.key)!.members.keys(), (key) => state.rows.get(key)!.text)
    return new Map(rows.map((row) => [row.writer, row]))
  }

  /** The writers that may have passed saved writes, each with the time before which those were made. */
  overtakers(): [writer: string, time: number][] {
    const rows = this.areKnown ? [...this.rows().values()].filter((row) => row.writer?.startsWith(OVERTAKING)) : []
    return rows.map((row) => {
      const writer = row.writer!.slice(OVERTAKING.length)
      // A writer's name begins with the time by its device's clock, which may be ahead of Postgres's, or behind it.
      const named = Number.parseInt(writer, 36)
      return [writer, Math.max(Date.parse(row.written_at ?? "") || 0, named <= Date.now() ? named : 0)]
    })
  }

  numberOf(writer: string): number {
    return Number(this.rows().get(writer)?.number ?? 0)
  }

  /** Why the API's last attempt at a write failed, if it has recorded that. */
  failureOf({ writer, number }: Entry): string | undefined {
    const row = this.areKnown ? this.rows().get(writer) : undefined
    const failure = Object(row && refusalsIn(row).failing)[number]
    return typeof failure === "string" ? failure : undefined
  }

  /** When the user last wrote, by Postgres's clock, or else 0. */
  get latestTime(): number {
    const rows = this.areKnown ? [...this.rows().values()] : []
    return rows.reduce((latest, row) => Math.max(latest, Date.parse(row.written_at ?? "") || 0), 0)
  }

  /** Whether the query has `written_at`, as far as its rows show. */
  get haveTimes(): boolean {
    return this.latestTime > 0 || this.rows().size === 0
  }

  /** Whether an old write may have been applied, and its writer's row deleted since. Rows are deleted oldest first. */
  mayHaveForgotten({ writer, madeAt }: Entry): boolean {
    const rows = this.rows()
    if (rows.has(writer)) return Object.values(refusalsIn(rows.get(writer)!)).includes(TOO_OLD)
    return ![...rows.values()].some((row) => Date.parse(row.written_at ?? "") < madeAt - DAY)
  }

  /** The app did not open this query, so it could not open it again after a refusal. */
  published() {
    const { core, token } = this.parts
    if (this.#result) this.reset()
    if (core.status(this.#query.key) !== "error") return
    const error = core.error(this.#query.key)!
    if (error.message !== this.#refusal?.message) this.#refusal = error
    // The client asks again when somebody signs in.
    if (error.status === 401 && !token.text && typeof this.definition === "string") return
    this.#timer ??= setTimeout(() => this.#reopen(), Math.min(PAUSE * 2 ** this.#failures++, MAX_PAUSE))
  }

  close() {
    clearTimeout(this.#timer)
  }

  /** Forgets a refusal. */
  reset() {
    clearTimeout(this.#timer)
    this.#timer = this.#refusal = undefined
    this.#failures = 0
  }

  get #result() {
    return this.parts.core.state.results.get(this.#query.key)
  }

  #open(): Query {
    return (this.client.query as (definition: unknown) => Query)(this.definition)
  }

  #reopen() {
    const former = this.#query
    this.#timer = undefined
    this.#query = this.#open()
    former.close()
  }
}
