// A model of a browser: tabs with Web Locks and broadcast channels, any of which can freeze or crash. Each tab runs its
// own copy of the client, with globals of its own, and all that it shows or saves is judged.

import assert from "node:assert/strict"
import { LEFT } from "../../src/cache/kept.js"
import type { ResumeToken } from "../../src/delta.js"
import { Ledger } from "../../src/device/format.js"
import { KEPT, WRITES } from "../../src/device/records.js"
import type { Client, ClientOptions, Query, Row } from "../../src/index.js"
import { bundle, type Patch } from "./bundle.js"
import { nameOf, queryOf } from "./database.js"
import { ENGINE } from "./engine.js"
import { MemoryRecords } from "./records.js"
import type * as Script from "./tab-script.js"
import { tokenOf, type World } from "./world.js"

export const scriptWith = (patches: Patch[] = []) =>
  bundle(patches, { format: "iife", globalName: "script" }, "test/model/tab-script.ts")

interface LockRequest {
  name: string
  tab: Tab
  isShared: boolean
  isHeld?: boolean
  grant(): void
  abort(): void
}

interface Channel {
  name: string
  tab: Tab
  onmessage?: (event: { data: unknown }) => void
}

export class Browser {
  readonly tabs = new Set<Tab>()
  readonly records = new MemoryRecords()
  readonly channels = new Set<Channel>()
  readonly judgedLocal = { cached: 0, partial: 0 }
  locks: LockRequest[] = []
  /** Tabs then learn of each other's writes only from the store, as two processes do. */
  losesNewsOfWrites = false

  constructor(
    readonly world: World,
    readonly script: string,
  ) {
    this.records.after = (owner) => {
      try {
        this.#judgeSaved(owner)
      } catch (error) {
        world.errors.push(error)
      }
    }
  }

  open(user = "ada", names: string[] = [], options: Partial<ClientOptions> = {}): Tab {
    const tab = new Tab(this, user, options)
    this.tabs.add(tab)
    for (const name of names) tab.query(name)
    return tab
  }

  /** Removes some requests for locks, and grants those that can then be. */
  dropLocks(isChosen: (request: LockRequest) => boolean) {
    this.locks = this.locks.filter((request) => !isChosen(request))
    for (const request of this.locks) {
      if (request.isHeld || (!request.isShared && this.locks.find(({ name }) => name === request.name) !== request))
        continue
      request.isHeld = true
      request.grant()
    }
  }

  /** Commits, and expects every tab that is awake to be live at that commit. */
  async agrees(time = 1000) {
    this.world.write()
    await this.world.run(time)
    for (const tab of this.tabs) {
      if (tab.isFrozen) continue
      tab.judge()
      for (const { status, error } of tab.queries) {
        assert.deepEqual([error ?? status, tab.client.position], ["live", BigInt(this.world.database.head)])
      }
    }
  }

  compare(key: string, rows: readonly Row[], user: string, { cursor, cursorCheck }: ResumeToken) {
    const [{ database }, name] = [this.world, nameOf(key)]
    const shown = database.isOrdered(name) ? rows : [...rows].sort((a, b) => Number(a.id) - Number(b.id))
    assert.deepEqual(
      shown,
      database.result({ name, user }, Number(cursor), cursorCheck),
      `${user}'s ${name} at ${cursor}`,
    )
    this.world.judged++
  }

  /** Each row has been in the shape for this user, and a cached query has the rows that it had at some position. */
  judgeLocal({ key, status, rows }: Query, user: string) {
    const [{ database }, name] = [this.world, nameOf(key)]
    const ever = (name: string) =>
      Array.from({ length: database.head + 1 }, (_, position) => database.result({ name, user }, position))
    const idsOf = (rows: readonly Row[]) => `${rows.map(({ id }) => id).sort()}`
    if (status === "cached") assert(ever(name).map(idsOf).includes(idsOf(rows)), `${user}'s ${name} was never so`)
    const own = new Set(ever(name.split(":")[0]!).flatMap((rows) => rows.map(({ id }) => id)))
    for (const { id } of rows) assert(own.has(id as string), `${user} has never had row ${id} of ${name}`)
    this.judgedLocal[status as "cached" | "partial"]++
  }

  /** Fails if a closed client has left a lock or a channel. */
  async end() {
    const closed = Array.from(this.tabs, (tab) => tab.wake().client.close())
    await this.world.run(1000)
    await Promise.all(closed)
    assert.deepEqual(
      Array.from([...this.locks, ...this.channels], ({ name }) => name),
      [],
    )
  }

  #judgeSaved(owner: string) {
    const [records, ledger] = [this.records.byOwner.get(owner), new Ledger(owner.split(KEPT)[0]!, Infinity)]
    if (!records || owner.startsWith(WRITES)) return
    const { changes, resume } = ledger.read(new Map([...records].filter(([name]) => name !== LEFT)))!
    assert(ledger.head, "a record is missing, or is left over")
    for (const [key, advance] of changes) {
      const edits = [...advance!.edits.values()].sort((a, b) => (a!.sortKey! < b!.sortKey! ? -1 : 1))
      const user = owner.split(KEPT)[0]!.match(/ada|ben/)?.[0] ?? this.world.userIn(resume.user!)
      this.compare(
        key,
        Array.from(edits, (edit) => edit!.text),
        user,
        resume,
      )
    }
  }
}

export class Tab {
  readonly script: typeof Script
  readonly client: Client
  readonly queries = new Set<Query>()
  readonly document = { hidden: false }
  isFrozen = false
  #isGone = false
  /** What would have run while it was frozen. */
  readonly #deferred: (() => void)[] = []
  /** Messages arrive late, but in order. */
  readonly #inbox: (() => void)[] = []
  readonly #sockets = new Set<{ close(): void }>()
  readonly #timers = new Set<unknown>()
  readonly #shown = new Set<Query>()
  #position = 0n
  #witness?: number

  constructor(
    private readonly browser: Browser,
    public user: string | undefined,
    options: Partial<ClientOptions>,
  ) {
    const { world, records, script } = browser
    const globals = this.#globals()
    this.script = new Function(...Object.keys(globals), `${script}; return script`)(...Object.values(globals))
    this.client = this.script.start(
      {
        url: ENGINE,
        token: () => this.user && tokenOf(this.user),
        fetch: (url, init) => this.awaited(world.engine.fetch(url, init)),
        WebSocket: this.#webSocket(),
        transport: "websocket",
        patience: Infinity,
        onError: (error) => /not answered|keeps failing/.test(`${error}`) || world.errors.push(error),
        ...options,
      },
      {
        read: (owner) => this.awaited(records.read(owner)),
        write: (...given) => this.awaited(records.write(...given)),
        owners: () => this.awaited(records.owners()),
      },
    )
  }

  get isConnected(): boolean {
    return this.#sockets.size > 0
  }

  query(name: string, local?: boolean): Query {
    const [shape, narrowing] = queryOf(name)
    const query = this.client.query(shape, { ...narrowing, local })
    this.queries.add(query)
    query.subscribe(() => this.judge())
    return query
  }

  close(query: Query) {
    this.queries.delete(query)
    query.close()
  }

  async signIn(user: string | undefined) {
    ;[this.user, this.#position] = [user, 0n]
    this.#shown.clear()
    void this.client.refresh()
    await this.browser.world.clock.pass(0)
  }

  /** With unlimited patience, a query that has been shown stays shown unless it is refused. */
  judge() {
    const [{ position }, { resume }] = [this.client, this.client.state()]
    for (const query of this.queries) {
      if (query.status === "loading" || query.status === "error") {
        assert(!this.#shown.delete(query) || query.status === "error", `${query.key} is loading again`)
        assert.deepEqual(query.rows, [])
        continue
      }
      if (query.status === "cached" || query.status === "partial") {
        const isRefused = Object(query.error).status >= 400
        assert(!this.#shown.delete(query) || isRefused, `${query.key} has lost its exact rows`)
        this.browser.judgeLocal(query, this.user!)
        continue
      }
      const isUndone = this.browser.world.database.witness(Number(this.#position)) !== this.#witness
      const isKept = this.browser.world.database.witness(Number(position)) === resume.cursorCheck
      assert(this.#shown.size === 0 || isUndone || isKept, "what a restore has undone is shown again")
      assert(this.#shown.size === 0 || isUndone || position! >= this.#position, "the position went back")
      this.browser.compare(query.key, query.rows, this.user!, resume)
      this.#shown.add(query)
      ;[this.#position, this.#witness] = [position!, resume.cursorCheck]
    }
    for (const query of this.#shown) if (!this.queries.has(query)) this.#shown.delete(query)
  }

  wake(): this {
    this.isFrozen = false
    for (const task of this.#deferred.splice(0)) this.#soon(task, 0)
    return this
  }

  /** A tab that is closed runs no code either. */
  crash() {
    const { browser } = this
    this.#isGone = true
    browser.tabs.delete(this)
    for (const timer of this.#timers) clearTimeout(timer as number)
    for (const socket of this.#sockets) socket.close()
    for (const channel of browser.channels) if (channel.tab === this) browser.channels.delete(channel)
    browser.dropLocks(({ tab }) => tab === this)
  }

  #run(task: () => void) {
    if (this.isFrozen) this.#deferred.push(task)
    else if (!this.#isGone) task()
  }

  #soon(task: () => void, time = this.browser.world.random(20)) {
    this.#inbox.push(task)
    const next = () => this.#inbox.shift()!()
    setTimeout(() => this.#run(next), time)
  }

  /** Settles only while the tab is awake. */
  awaited<Result>(promise: Promise<Result>): Promise<Result> {
    return promise.finally(() => new Promise<void>((resolve) => this.#soon(resolve)))
  }

  #webSocket() {
    const [tab, { engine }] = [this, this.browser.world]
    return function (this: WebSocket, url: string) {
      const inner = new engine.WebSocket(url) as WebSocket
      for (const name of ["onopen", "onmessage", "onclose"] as const) {
        inner[name] = (event: unknown) => tab.#soon(() => this[name]?.(event as never), 0)
      }
      // The model cannot stop the promises of a tab that has crashed.
      if (tab.#isGone) inner.close()
      else tab.#sockets.add(inner)
      this.send = (text) => inner.send(text)
      this.close = () => tab.#sockets.delete(inner) && inner.close()
      Object.defineProperty(this, "readyState", { get: () => inner.readyState })
    } as unknown as typeof WebSocket
  }

  #globals() {
    const [tab, { browser }] = [this, this]
    const timers = this.#timers
    return {
      document: this.document,
      setTimeout(action: () => void, time: number) {
        if (tab.#isGone) return
        const timer = setTimeout(() => tab.#run(() => timers.delete(timer) && action()), time)
        timers.add(timer)
        return timer
      },
      clearTimeout: (timer: number) => timers.delete(timer) && clearTimeout(timer),
      BroadcastChannel: class implements Channel {
        readonly tab = tab
        constructor(readonly name: string) {
          if (!tab.#isGone) browser.channels.add(this)
        }
        postMessage(message: unknown) {
          // The model cannot stop the promises of a tab that has crashed.
          if (tab.#isGone) return
          assert(browser.channels.has(this), "a closed channel throws")
          if (browser.losesNewsOfWrites && this.name.includes(WRITES)) return
          for (const other of browser.channels) {
            if (other === this || other.name !== this.name) continue
            const data = structuredClone(message)
            other.tab.#soon(() => browser.channels.has(other) && other.onmessage?.({ data }))
          }
        }
        close() {
          browser.channels.delete(this)
        }
      },
      navigator: {
        locks: {
          query: async () => ({ held: browser.locks.filter(({ isHeld }) => isHeld) }),
          request: (name: string, options: LockOptions, use: () => unknown) => this.#lock(name, options, use),
        },
      },
    }
  }

  #lock(name: string, { mode, steal, signal }: LockOptions, use: () => unknown) {
    const { browser } = this
    return new Promise((resolve, reject) => {
      // The model cannot stop the promises of a tab that has crashed.
      if (this.#isGone) return
      const drop = () => browser.dropLocks((it) => it === request)
      const request: LockRequest = {
        name,
        tab: this,
        isShared: mode === "shared",
        grant: () => this.#soon(() => Promise.resolve(use()).finally(drop).then(resolve, reject)),
        abort: () => this.#soon(() => reject(new DOMException("aborted", "AbortError"))),
      }
      signal?.addEventListener("abort", () => {
        if (request.isHeld) return
        drop()
        request.abort()
      })
      const robbed = steal && browser.locks.find((it) => it.name === name && it.isHeld)
      if (robbed) robbed.abort()
      browser.locks[steal ? "unshift" : "push"](request)
      browser.dropLocks((it) => it === robbed)
    })
  }
}
