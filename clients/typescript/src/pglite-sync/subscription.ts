// `pglite-sync` is right while its streams only go forward. It loses changes when one starts again, after an error or a 409,
// and when it resumes from an offset that it saved before it had written the changes up to there.
//
// So no stream of its own ever starts again. The whole subscription is ended, and another begins from the saved place if
// the tables are at that place, or else from empty tables.

import type { PGliteInterface } from "@electric-sql/pglite"
import { quote } from "../pglite/mirror.js"
import type { Library, SavedPlace, StreamOptions, Sync, SyncOptions } from "./library.js"

interface Host {
  readonly database: PGliteInterface
  readonly library: Library
  /** The library's own, as it is written in SQL. */
  readonly schema: string
  readonly closed: AbortSignal
}

/** One subscription of the library's. */
interface Attempt {
  /** Whether it resumes from an offset that the tables have not reached, and so may be given no response. */
  readonly isAhead: boolean
  isOver?: boolean
  /** It is missing while the library starts. */
  sync?: Sync
}

const OVER = "the subscription has ended"
/** In milliseconds. */
const [PAUSE, MAX_PAUSE] = [100, 10_000]

export class Subscription implements Sync {
  /** By shape, as errors and refetches have revised them. */
  readonly #streams: Record<string, StreamOptions>
  #sync?: Sync
  #attempt?: Attempt
  #isEnded = false
  #hasSynced = false
  #restarts = 0

  constructor(
    private readonly host: Host,
    private readonly options: SyncOptions,
  ) {
    this.#streams = Object.fromEntries(Object.entries(options.shapes).map(([name, { shape }]) => [name, shape]))
  }

  get isUpToDate(): boolean {
    return !this.#attempt!.isOver && this.#attempt!.sync?.isUpToDate === true
  }

  get streams(): Record<string, unknown> {
    return this.#sync!.streams
  }

  readonly unsubscribe = () => {
    this.#isEnded = true
    this.#stop(this.#attempt!)
  }

  async start() {
    const attempt: Attempt = { isAhead: await this.#isAhead() }
    if (this.#attempt && this.#isOver) return
    const shapes = Object.entries(this.options.shapes).map(([name, table]) => {
      return [name, { ...table, shape: this.#guarded(name, attempt) }]
    })
    const onInitialSync = () => {
      // The library also calls it after a transaction that it has rolled back.
      if (this.#hasSynced || attempt.isOver) return
      this.#hasSynced = true
      this.options.onInitialSync?.()
    }
    const options = { ...this.options, shapes: Object.fromEntries(shapes), onInitialSync }
    this.#attempt = attempt
    this.#sync = attempt.sync = await this.host.library.syncShapesToTables(options)
    if (attempt.isOver) attempt.sync.unsubscribe()
  }

  get #isOver(): boolean {
    return this.#isEnded || this.host.closed.aborted || Object.values(this.#streams).some((it) => it.signal?.aborted)
  }

  #guarded(name: string, attempt: Attempt): StreamOptions {
    const stream = this.#streams[name]!
    const fetchClient: typeof fetch = async (...request) => {
      const response = await (stream.fetchClient ?? fetch)(...request)
      // A body that is cut short is then a failed request, which the library repeats as it was.
      const body = await response.arrayBuffer()
      if (attempt.isOver) throw new Error(OVER)
      if (response.status === 409 || (response.ok && attempt.isAhead)) {
        for (const [other, options] of Object.entries(this.#streams))
          this.#streams[other] = { ...options, offset: undefined, handle: undefined }
        // The new handle keeps a cache from answering with the former one's rows.
        if (!response.ok) this.#streams[name]!.handle = response.headers.get("electric-handle") ?? undefined
        this.#restart(attempt, true)
        throw new Error(OVER)
      }
      if (response.ok && this.isUpToDate) this.#restarts = 0
      return new Response(body.byteLength > 0 ? body : null, response)
    }
    const onError = async (error: Error) => {
      const retry = (await stream.onError!(error)) as StreamOptions | undefined
      if (!retry || typeof retry !== "object") return
      const { params = stream.params, headers = stream.headers } = retry
      this.#streams[name] = { ...this.#streams[name], params, headers }
      this.#restart(attempt, JSON.stringify(params) !== JSON.stringify(stream.params))
    }
    return { ...stream, fetchClient, onError: stream.onError && onError, experimentalLiveSse: false }
  }

  /** Returns whether it was still going. The library rolls back the transactions that it has queued. */
  #stop(attempt: Attempt): boolean {
    if (attempt.isOver) return false
    attempt.isOver = true
    attempt.sync?.unsubscribe()
    return true
  }

  #restart(attempt: Attempt, mustRefetch: boolean) {
    if (!this.#stop(attempt)) return
    const pause = Math.min(PAUSE * (2 ** this.#restarts++ - 1), MAX_PAUSE)
    const go = async () => {
      if (this.#isOver) return
      if (mustRefetch || !this.options.key) await this.#empty()
      await this.start()
    }
    setTimeout(() => go().catch((error) => this.#fail(error)), pause)
  }

  #fail(error: Error) {
    if (this.#isOver) return
    if (!this.options.onError) throw error
    this.options.onError(error)
  }

  async #isAhead(): Promise<boolean> {
    const { database, schema } = this.host
    const sql = `SELECT shape_metadata, last_lsn FROM ${schema}.subscriptions_metadata WHERE key = $1`
    const [saved] = (await database.query<SavedPlace>(sql, [this.options.key])).rows
    const isAtRows = ({ offset }: { offset: string }) => /^(\d+)_\d+$/.exec(offset)?.[1] === saved!.last_lsn
    return saved !== undefined && !Object.values(saved.shape_metadata).every(isAtRows)
  }

  #empty(): Promise<void> {
    const { database, schema } = this.host
    return database.transaction(async (transaction) => {
      await transaction.exec(`SET LOCAL ${schema}.syncing = true`)
      // The library fills the tables in their order, so a foreign key can only name an earlier one.
      for (const { onMustRefetch, schema = "public", table } of Object.values(this.options.shapes).reverse()) {
        if (onMustRefetch) await onMustRefetch(transaction)
        else await transaction.exec(`DELETE FROM ${quote(schema)}.${quote(table)}`)
      }
      await transaction.query(`DELETE FROM ${schema}.subscriptions_metadata WHERE key = $1`, [this.options.key])
    })
  }
}
