// The leading tab opens the other tabs' queries, and sends each tab every change that it publishes.

import type { QueryKey, RowKey } from "../delta.js"
import { claimsOf } from "../identity.js"
import type { Publication } from "../parts.js"
import type { Changes, Edit, State } from "../state.js"
import { type Failure, isHidden, type Report, type Request } from "./messages.js"
import type { Session } from "./session.js"

/** In milliseconds. A tab that has gone may be reloading, so its queries stay for a while. */
const KEEP_FOR_RELOAD = 30_000
/** A tab that closes a query and opens it again has seen it as ready, and must not then lose it. */
const KEEP_FOR_REOPENING = 500
/** Reports pile up in a frozen tab, so it is sent only so many. It gets the whole state when it wakes. */
const MAX_UNANSWERED = 1000

interface Tab {
  readonly channel: BroadcastChannel
  readonly uses: Map<QueryKey, { patience: number; release(keep: number): void }>
  request: Request
  run?: string
  number: number
  unanswered: number
  saved?: Report["saved"]
}

export class Leader {
  readonly #tabs = new Map<string, Tab>()
  readonly #ended = new AbortController()

  constructor(
    private readonly session: Session,
    private readonly name: string,
  ) {}

  take(request: Request) {
    const { client } = this.session
    const known = this.#tabs.get(request.tab)
    const [tab, former] = [known ?? this.#admit(request), known?.request]
    for (const [key, patience] of request.queries) {
      const use = tab.uses.get(key)
      if (use?.patience === patience && !request.opened.includes(key)) continue
      const query = client.host.open(key, true, patience)
      tab.uses.set(key, { patience, release: (keep) => query.end(keep) })
      use?.release(0)
    }
    for (const [key, { release }] of tab.uses) {
      if (request.queries.has(key)) continue
      tab.uses.delete(key)
      release(Math.max(client.options.keep ?? 0, KEEP_FOR_REOPENING))
    }
    if (request.wholes !== former?.wholes) tab.run = undefined
    Object.assign(tab, { request, unanswered: 0 })
    this.#tabs.set(request.tab, tab)
    this.#report(tab)
    if (request.saves > (former?.saves ?? 0)) void this.#save(tab, request.saves)
  }

  published({ delta, changes, isCheckpoint }: Publication) {
    if (this.#tabs.size === 0) return
    const news = [...((delta && changes) ?? [])].filter(
      ([key, advance]) => !advance || advance.isWhole || advance.edits.size > 0 || delta!.queries.has(key),
    )
    for (const tab of this.#tabs.values()) this.#report(tab, new Map(news), isCheckpoint)
  }

  end() {
    this.#ended.abort()
    for (const name of this.#tabs.keys()) this.#dismiss(name)
  }

  #admit(request: Request): Tab {
    const { signal } = this.#ended
    navigator.locks.request(request.tab, { signal }, () => this.#dismiss(request.tab)).catch(() => {})
    return { channel: new BroadcastChannel(request.tab), uses: new Map(), request, number: 0, unanswered: 0 }
  }

  #dismiss(name: string) {
    const tab = this.#tabs.get(name)
    this.#tabs.delete(name)
    tab?.channel.close()
    for (const { release } of tab?.uses.values() ?? []) release(KEEP_FOR_RELOAD)
  }

  async #save(tab: Tab, saves: number) {
    tab.saved = { saves, error: await this.session.flush().then(() => undefined, String) }
    this.#report(tab)
  }

  #report(tab: Tab, news: Changes = new Map(), isCheckpoint = false) {
    if (this.#ended.signal.aborted || this.#tabs.get(tab.request.tab) !== tab) return
    if (++tab.unanswered > MAX_UNANSWERED) {
      tab.run = undefined
      return
    }
    const { core } = this.session.client
    const { results, resume } = core.state
    if (!tab.run) [tab.run, tab.number] = [crypto.randomUUID(), 0]
    const missing = new Map<QueryKey, Failure | undefined>()
    for (const key of tab.request.queries.keys()) {
      if (results.has(key)) continue
      const error = core.error(key)
      const [isFinal, isOutage] = [core.status(key) === "error", !core.queries.get(key)?.isLost]
      missing.set(key, error && { message: error.message, status: error.status, isFinal, isOutage })
    }
    const denial = core.error(results.keys().next().value!)
    tab.channel.postMessage({
      leader: this.name,
      run: tab.run,
      changes: tab.number === 0 ? wholeOf(core.state) : news,
      isCheckpoint: isCheckpoint || tab.number === 0,
      number: tab.number++,
      resume,
      author: this.session.organization.author(),
      isInDoubt: this.session.client.ownership.isInDoubt,
      expiry: claimsOf(this.session.client.token.text)?.exp,
      isLive: core.status(results.keys().next().value!) === "live",
      isHidden: isHidden(),
      isPaused: this.session.client.network.reachability.isPaused,
      version: tab.request.version,
      missing,
      denial: denial && { message: denial.message, status: denial.status },
      saved: tab.saved,
    } satisfies Report)
  }
}

export function wholeOf({ results, rows }: State): Changes {
  return new Map(
    Array.from(results, ([query, { saved, members }]) => {
      const edits = new Map<RowKey, Edit>()
      for (const [key, sortKey] of members) {
        const { table, text } = rows.get(key)!
        edits.set(key, { table, text, sortKey })
      }
      return [query, { saved, edits, isWhole: true }]
    }),
  )
}
