// The client's rules, as a reducer: events in, effects out, and no I/O, clock or promise.
//
// A change passes through three layers. It is *kept aside* when it arrives, *accepted* when a checkpoint moves the cursor
// over it, and *published* when every query that is shown has reached the cursor. Five rules keep those exact:
//
//   1. Only a checkpoint moves the cursor. A page brings rows, and nothing else.
//   2. Every response belongs to one life of one query. Whatever arrives for a life that has ended is dropped.
//   3. State changes only in synchronous handlers. The client never waits for a listener.
//   4. Rows and cursor leave as one value, a delta.
//   5. Only the core says what is ready.
//
// A user loses rows only by a change of user or by a *verdict*: a refusal by the engine or the app's proxy, which has
// accepted the credentials and does not ask for a later attempt. Every other refusal is an outage.

import { Groups, moreSpare } from "./aggregates.js"
import { QueryError, type Status } from "./api.js"
import type { Column, Delta, Label, QueryKey, Relation, ResumeToken, RowKey, SavedQuery, Table } from "./delta.js"
import { copyOf, seedOf, startOf } from "./growth.js"
import { isPersonal, isProxied } from "./keys.js"
import type { CheckpointFrame, Cursor, Message, NodeFrame, Schema } from "./protocol.js"
import { describe, isTransient, MAX_CUTS, MAX_DENIALS, MAX_SHAPES, refusesOffset } from "./protocol.js"
import { isRelationKey, keysOfWholeQueries, resultKeys } from "./related.js"
import type { Comparison, Page, Refusal, Reply } from "./replies.js"
import { type Advance, type Changes, type Edit, State } from "./state.js"

/** What another client has published, or has saved on the device. Without `changes`, this one has lost track of it. */
interface Copy {
  changes?: Changes
  resume?: ResumeToken
  isLive?: boolean
  denial?: QueryError
  isCheckpoint?: boolean
}

export type Event =
  /** The client leads from now on: it resumes from `saved`, or from what it has copied. Only then does it fetch. */
  | { type: "restore"; saved: Delta | undefined; isDisowned?: boolean }
  /** The client fetches nothing more until the next `restore`. It keeps its rows, unless its user has changed. */
  | { type: "follow"; isNewUser?: boolean }
  /** It comes only while the client does not lead. */
  | ({ type: "copy" } & Copy)
  | { type: "open" | "close"; query: QueryKey }
  /** Whom the token names, if it has just answered, and whether the app's `user` has changed. It publishes the label. */
  | { type: "user"; user?: string; isNewUser?: boolean }
  /** The engine has not confirmed the rows for the token's new claims. */
  | { type: "unconfirmed" }
  /** There is a new token, so queries that were denied access try again. */
  | { type: "retry" }
  /** The app says that its user may have changed. */
  | { type: "refresh" }
  | Reply
  /** In place of a first page: the query as it was when it was last closed. */
  | { type: "kept"; id: number; state: State }
  /** The proxy will give no new ticket. */
  | ({ type: "revoked" } & Refusal)
  | NodeFrame
  /** The link has been replaced on purpose, or else lost. It `isCut` unless the client has ended it. */
  | { type: "disconnected"; isPlanned: boolean; isCut?: boolean }
  /** The channel as a whole was refused. */
  | { type: "rejected"; error: QueryError }
  /** The others will wait no longer for these. */
  | { type: "impatient"; queries: QueryKey[] }

/** A life as the channel is told of it. A member has no offset, and resumes from the cursor. */
export interface Entry {
  id: number
  query: QueryKey
  handle: string
  offset?: string
}

export type Effect =
  /** Asks for a page, after a wait that grows with `failures` and `refusals`. It is answered by `page` or `refused`. */
  | {
      type: "fetch"
      id: number
      query: QueryKey
      handle?: string
      offset?: string
      growsFrom?: number
      spare?: number
      failures: number
      refusals?: number
    }
  | ({ type: "add" } & Entry)
  /** The life has ended. */
  | { type: "end"; id: number; isOnChannel: boolean }
  /** The link must be dropped before any more of its frames are passed on. */
  | { type: "reconnect"; refusals?: number }
  /** A shape's ticket has expired, or belongs to another user than its handle does. */
  | { type: "renew"; id?: number }
  /** Nothing is published until these queries have caught up, or `impatient` names them. It replaces the last. */
  | { type: "hold"; queries: QueryKey[] }
  /** Statuses may have changed too. `changes` are what made the delta, and make the same of another client's state. */
  | { type: "publish"; delta?: Delta; changes?: Changes; isCheckpoint: boolean }

const FETCHING = 0
const JOINING = 1
const MEMBER = 2
/** A member has been ended on this link for a reason that may pass. It is still exact at the cursor. */
const OUT = 3

/** One query, from a first sync to a refetch. Its id is never used again. */
interface Life {
  readonly id: number
  readonly query: QueryRecord
  stage: typeof FETCHING | typeof JOINING | typeof MEMBER | typeof OUT
  handle?: string
  offset: string
  /** The query's own rows, and then those of each of its `relations`. There are none before the first page. */
  parts: Part[]
  relations?: readonly Relation[]
  aside: Message[][]
  /** How many links have been cut among its changes, since it last accepted any. */
  cuts?: number
  isWhole: boolean
  /** It goes on from rows that were exact at the cursor, and is no refetch. */
  isResuming?: boolean
  /** Until its first page, its rows, handle and offset are those of the same window with this smaller limit. */
  growsFrom?: number
  /** An aggregate's totals. Its messages go here, and become edits at a checkpoint. */
  groups?: Groups
}

interface Part {
  columns: readonly Column[]
  table?: Table
  /** Until its life is a member these are all its rows. Then they are what has been accepted and not published. */
  edits: Map<RowKey, Edit>
  /** What all its sort keys begin with. Only such keys can be compared. */
  order?: string
}

interface QueryRecord {
  readonly key: QueryKey
  life?: Life
  error?: QueryError
  /** Its requests that have failed since it was last a member. */
  failures: number
  /** How often in a row it has been refused. Its status is `error` meanwhile, although a life may be trying again. */
  refusals?: number
  /** Whether the last of those was a verdict. */
  isLost?: boolean
  wasUnauthorized?: boolean
  /**
   * Its proxy has given it a sign-in page or a maintenance page. It may only resume, for which the engine checks that it is
   * the same query. A first sync might bring the rows of the next user who has the cookie.
   */
  wasDiverted?: boolean
  /** How many values of each `min` and `max` to ask for, if the usual number has run out. */
  spare?: number
  /** The network keeps it here during a refetch, since it outlasts the rows that were shown and any lives that fail. */
  comparison?: Comparison
  /** Whether the network has looked for a kept copy. One that could not resume must not be tried again. */
  wasSought?: boolean
}

/** How often in a row the whole channel resumes for the sake of one member, before the others go on without it. */
const MAX_RESUMES = 3
/** The same for a member that waits for a ticket. It outlasts a restart of the app's proxy. */
const MAX_TICKET_RESUMES = 20
/** The pause after a refused token doubles until it is that after so many refusals of a query, which is 8 to 16 s. */
const MAX_TOKEN_PAUSE = 8
const UNTROUBLED = {
  failures: 0,
  refusals: 0,
  isLost: false,
  error: undefined,
  wasUnauthorized: false,
  wasDiverted: false,
}
const UNKNOWN_ORDER = "."
const NO_SORT_KEYS = 'this collation has no exact sort keys: add COLLATE "C" or sharedview.unicode'

export class Core {
  readonly state = new State()
  readonly #queries = new Map<QueryKey, QueryRecord>()
  readonly #lives = new Map<number, Life>()
  /** Queries whose rows must go at once, whatever else is held back. */
  readonly #withdrawn = new Set<QueryKey>()
  #effects: Effect[] = []
  #cursor: Cursor = {}
  #user?: string
  #lastId = 0
  #resumes = 0
  #isRestored = false
  #isCurrent = false
  #awaited: QueryKey[] = []
  #hasNewCheckpoint = false
  /** Why the engine keeps refusing the token. Queries keep their rows meanwhile, as they do offline. */
  #denial?: QueryError
  /** Whether it has refused the token since the last checkpoint. */
  declare isDenied?: boolean

  /** `keep` may copy a query's rows, which are about to be withdrawn although the user has not lost them. */
  constructor(private readonly keep?: (key: QueryKey) => void) {}

  step(event: Event, label: Label): Effect[] {
    this.#handle(event)
    // The commonest events change nothing that can be seen.
    const isSilent = ["opened", "page", "changes"].includes(event.type) && this.#effects.length === 0
    if (!isSilent) this.#publish(label)
    return this.#effects.splice(0)
  }

  get isLeading(): boolean {
    return this.#isRestored
  }

  status(key: QueryKey): Status {
    if (this.state.results.has(key)) return this.#isCurrent && this.#awaited.length === 0 ? "live" : "behind"
    return this.#queries.get(key)?.refusals ? "error" : "loading"
  }

  error(key: QueryKey): QueryError | undefined {
    return this.state.results.has(key) ? this.#denial : this.#queries.get(key)?.error
  }

  /** A tab that follows notes in them why the tab that leads has no result. */
  get queries(): ReadonlyMap<QueryKey, Omit<QueryRecord, "life">> {
    return this.#queries
  }

  isOnChannel(id: number): boolean {
    return (this.#lives.get(id)?.stage ?? FETCHING) !== FETCHING
  }

  /** What a new link must be told. */
  opening(): { cursor: Cursor; entries: Entry[] } {
    return { cursor: this.#cursor, entries: this.#onChannel().map(entryOf) }
  }

  #handle(event: Event): void {
    const life = "id" in event ? this.#lives.get(event.id) : undefined
    if (life && "headers" in event) life.query.wasDiverted ||= isProxied(life.query.key) && "location" in event.headers
    if (event.type === "restore") this.#restore(event.saved, event.isDisowned)
    else if (event.type === "follow") this.#follow(event.isNewUser)
    else if (event.type === "copy") this.#copy(event)
    else if (event.type === "open") this.#open(event.query)
    else if (event.type === "close") this.#close(event.query)
    else if (event.type === "user") this.#changeUser(event.user, event.isNewUser)
    else if (event.type === "retry" && this.#isRestored)
      this.#restart(({ refusals, error }) => refusals && isDenial(error?.status))
    else if (event.type === "unconfirmed") this.#restart((query) => this.#isUnconfirmed(query))
    else if (event.type === "refresh") this.#refresh()
    else if (event.type === "heartbeat") this.#isCurrent = false
    else if (event.type === "page" && life) this.#takePage(life, event.page)
    else if (event.type === "kept" && life) this.#resumeKept(life.query, event.state)
    else if (event.type === "changes" && life) this.#keepAside(life, event.messages)
    else if (event.type === "checkpoint") this.#accept(event)
    else if ((event.type === "refused" || event.type === "ended") && life) this.#takeRefusal(life, event)
    else if (event.type === "disconnected") this.#disconnect(event.isPlanned, event.isCut)
    else if (event.type === "rejected") this.#reject(event.error)
    else if (event.type === "revoked" && life) this.#fail(life.query, errorOf(event), !isVerdict(event))
    else if (event.type === "impatient") {
      for (const key of event.queries) if (this.#awaited.includes(key)) this.#suspend(key)
    }
  }

  #restore(saved: Delta | undefined, isDisowned?: boolean) {
    this.#cursor = {}
    this.#isCurrent = false
    this.#denial = this.isDenied = undefined
    for (const key of this.#queries.keys()) this.#queries.set(key, { key, failures: 0 })
    if (saved || this.state.results.size > 0) {
      const isWhole = !saved || this.state.restore(saved)
      const { version, cursor, cursorHandle, cursorCheck, user } = this.state.resume
      const isUsable = isWhole && version === 1 && cursor !== undefined
      if (isUsable) this.#cursor = { cursor, cursor_handle: cursorHandle, cursor_check: cursorCheck }
      this.#user ??= user
      const whole = keysOfWholeQueries(this.state.results)
      for (const [key, { saved }] of this.state.results) {
        if (!isUsable || !whole.has(key) || ((isDisowned || user !== this.#user) && isPersonal(key))) {
          this.#withdrawn.add(key)
          continue
        }
        if (isRelationKey(key)) continue
        const query = this.#queries.get(key) ?? { key, failures: 0 }
        this.#queries.set(key, query)
        const parts = resultKeys(key, saved).map((part): Part => {
          const { saved, members } = this.state.results.get(part)!
          return { columns: saved.columns, edits: new Map(), order: orderOf(members.values().next().value) }
        })
        const { handle, relations } = saved
        const groups = Groups.restored(key, this.state)
        this.#newLife(query, { stage: MEMBER, isWhole: false, handle, relations, parts, groups })
        this.#hasNewCheckpoint = true
      }
      // No listener may see what is about to be withdrawn, so the store alone is told of that.
      const changes = this.#takeWithdrawn()
      const erasure = this.state.apply(changes, isUsable ? this.state.resume : { version: 1 })
      if (erasure) this.#effects.push({ type: "publish", delta: erasure, changes, isCheckpoint: false })
    }
    this.#isRestored = true
    for (const query of this.#queries.values()) if (!query.life) this.#begin(query)
  }

  #follow(isNewUser = false) {
    for (const query of this.#queries.values()) this.#end(query)
    for (const key of this.#queries.keys()) this.#queries.set(key, { key, failures: 0 })
    this.#isRestored = false
    this.#hasNewCheckpoint = false
    this.#resumes = 0
    this.#awaited = []
    this.#effects.push({ type: "hold", queries: [] })
    if (!isNewUser) return this.#copy({})
    this.#user = undefined
    for (const key of this.state.results.keys()) this.#withdrawn.add(key)
    this.#copy({ changes: this.#takeWithdrawn(), resume: { ...this.state.resume, user: undefined } })
  }

  #copy({ changes = new Map(), resume = this.state.resume, isLive = false, isCheckpoint = false, denial }: Copy) {
    this.#isCurrent = isLive
    this.#denial = denial
    this.#apply(changes, resume, isCheckpoint)
  }

  #open(key: QueryKey) {
    const former = this.#queries.get(key)
    if (former?.refusals) this.#end(former)
    if (former?.life) return
    const query = { key, failures: 0 }
    this.#queries.set(key, query)
    const seed = seedOf(key, this.state)
    this.#begin(query, seed && { ...seed, parts: seed.parts.map(withOrder) })
  }

  /** It catches up by itself, and is shown only when it has joined. */
  #resumeKept(query: QueryRecord, state: State) {
    const { parts, ...start } = startOf(query.key, state)
    this.#begin(query, { ...start, parts: parts.map(withOrder), groups: Groups.restored(query.key, state) })
  }

  #close(key: QueryKey) {
    const query = this.#queries.get(key)
    if (query) this.#end(query)
    this.#queries.delete(key)
    this.#suspend(key)
  }

  /** Withdraws rows that the user has not lost. */
  #suspend(key: QueryKey) {
    this.keep?.(key)
    this.#withdrawn.add(key)
  }

  #changeUser(user = this.#user, isNewUser?: boolean) {
    const isChange = isNewUser || (user !== this.#user && this.#user !== undefined)
    this.#user = user
    if (isChange) this.#restart(({ key }) => isPersonal(key))
  }

  /**
   * A proxy may know its user by a cookie. A member's next ticket shows whether that has changed, but a first sync that is
   * under way would bring the former user's rows with the former user's ticket.
   */
  #refresh() {
    this.#restart(({ key, life, refusals }) => !life || refusals || (isProxied(key) && !isAtCursor(life)))
  }

  /** A first sync that is under way can go on, since its next page is asked for with the new token. */
  #isUnconfirmed({ key, life }: QueryRecord): boolean {
    return isPersonal(key) && (this.state.results.has(key) || life?.stage !== FETCHING)
  }

  /** Withdraws some queries, and begins them as if they were new. */
  #restart(isChosen: (query: QueryRecord) => unknown) {
    // The token may have changed, so the channel does not wait out its long pause.
    if (this.#resumes > 1) this.#effects.push({ type: "reconnect" })
    for (const query of this.#queries.values()) {
      if (!isChosen(query)) continue
      this.#withdrawn.add(query.key)
      Object.assign(query, UNTROUBLED)
      this.#begin(query)
    }
  }

  #newLife(query: QueryRecord, start?: Partial<Life>): Life {
    const id = ++this.#lastId
    query.life = { id, query, stage: FETCHING, offset: "-1", parts: [], aside: [], isWhole: true, ...start }
    this.#lives.set(id, query.life)
    return query.life
  }

  /** Starts a first sync. A 409's `handle` makes its URL one that no cache has a stale answer to. */
  #begin(query: QueryRecord, start?: Partial<Life>) {
    this.#end(query)
    if (!this.#isRestored) return
    if (this.#lives.size < MAX_SHAPES) this.#fetch(this.#newLife(query, start))
    else this.#fail(query, new QueryError("a client can have at most 1,000 queries", 400), false, false)
  }

  #end(query: QueryRecord) {
    const { life } = query
    if (!life) return
    query.life = undefined
    this.#lives.delete(life.id)
    this.#effects.push({ type: "end", id: life.id, isOnChannel: life.stage === JOINING || life.stage === MEMBER })
  }

  /** A refusal `mayPass` if a deploy could end it, of which nothing tells the client. The query then keeps asking, seldom. */
  #fail(query: QueryRecord, error: QueryError, mayPass?: boolean, isLost = !mayPass) {
    const { life } = query
    this.#end(query)
    if (error.message !== query.error?.message) query.error = error
    query.refusals = (query.refusals ?? 0) + 1
    query.isLost = isLost
    if (isLost) this.#withdrawn.add(query.key)
    else this.#suspend(query.key)
    // Its kept rows may resume once the refusal has passed.
    if (error.status > 400) query.wasSought = false
    if (mayPass && !query.wasDiverted) this.#begin(query)
    else if (mayPass && life?.parts[0]) this.#rejoin(life)
    else query.comparison = undefined
  }

  #fetch(life: Life, { failures, refusals }: Pick<QueryRecord, "failures" | "refusals"> = life.query) {
    const { spare } = life.query
    life.stage = FETCHING
    life.aside = []
    this.#effects.push({ type: "fetch", ...entryOf(life), growsFrom: life.growsFrom, spare, failures, refusals })
  }

  #takePage(life: Life, { handle, offset, schema, messages, isUpToDate }: Page) {
    if (life.stage !== FETCHING) return
    life.query.wasUnauthorized = false
    const described = messages.find(({ headers }) => headers.relations)?.headers.relations
    life.relations ??= described?.map(({ schema: _, ...relation }) => relation)
    life.groups ??= Groups.of(life.query.key, columnsIn(schema), life.query.spare)
    // An older engine ignores the parameters that it does not know. What a proxy asks for is not known.
    if (
      !isProxied(life.query.key) &&
      ((!life.groups && /[?&](group_by|select)=/.test(life.query.key)) ||
        (!life.relations && /[?&]include=/.test(life.query.key)))
    ) {
      return this.#fail(life.query, new QueryError("the engine is too old", 400), true)
    }
    for (const [number, own] of [schema, ...(described ?? []).map((relation) => relation.schema)].entries()) {
      life.parts[number] = { edits: new Map(), ...life.parts[number], columns: life.groups?.columns ?? columnsIn(own) }
    }
    if (!this.#checkOrder(life, messages)) return
    Object.assign(life, { handle, offset, growsFrom: undefined })
    applyMessages(life, messages)
    if (isUpToDate) {
      life.stage = JOINING
      life.query.comparison = undefined
      this.#effects.push({ type: "add", ...entryOf(life) })
    } else {
      this.#fetch(life, { failures: 0 })
    }
  }

  #keepAside(life: Life, messages: Message[]) {
    if (this.#checkOrder(life, messages)) life.aside.push(messages)
  }

  /** Refetches a query that is told to, or whose sort keys have changed their meaning, as when an enum has a new label. */
  #checkOrder(life: Life, messages: Message[]): boolean {
    for (const { headers } of messages) {
      if (headers.sort_key === null) {
        this.#fail(life.query, new QueryError(NO_SORT_KEYS, 400))
        return false
      }
      const order = headers.control === "must-refetch" ? UNKNOWN_ORDER : orderOf(headers.sort_key)
      const part = life.parts[headers.related ?? 0]
      if (!part) continue
      part.order ??= order
      if (order === undefined || (order === part.order && order !== UNKNOWN_ORDER)) continue
      this.#refetch(life.query)
      return false
    }
    return true
  }

  #refetch(query: QueryRecord, handle?: string) {
    this.#begin(query, { handle })
    query.failures++
  }

  #settle({ query, parts, isWhole }: Life, groups: Groups) {
    try {
      if (groups.settle(parts[0]!.edits)) return
    } catch (error) {
      return this.#fail(query, new QueryError((error as Error).message, 400))
    }
    // A `min` or a `max` has lost all its values. If those had only just come, they may be a cache's old ones.
    query.spare = moreSpare(isWhole, query.spare)
    query.failures += isWhole ? 2 : 0
    this.#begin(query)
  }

  #accept({ position, check, behind, joined }: CheckpointFrame) {
    for (const { id, handle } of joined ?? []) {
      const life = this.#lives.get(id)
      if (life?.stage !== JOINING && life?.stage !== MEMBER) continue
      Object.assign(life, { stage: MEMBER, handle })
      Object.assign(life.query, UNTROUBLED)
    }
    const members = this.#onChannel().filter(({ stage }) => stage === MEMBER)
    // With no member there is no handle to say which history the position is in.
    if (members.length === 0) return
    for (const life of this.#onChannel()) if (life.stage === OUT) this.#rejoin(life)
    for (const life of members) if (life.aside.length > 0) life.cuts = 0
    for (const life of members) for (const messages of life.aside.splice(0)) applyMessages(life, messages)
    for (const life of members) if (life.groups) this.#settle(life, life.groups)
    this.#cursor = { cursor: position, cursor_handle: members[0]!.handle, cursor_check: check }
    this.#hasNewCheckpoint = true
    this.#isCurrent = !behind
    this.#resumes = 0
    this.#denial = this.isDenied = undefined
  }

  /** A query leaves the channel, and catches up by itself, with a copy of its rows. A member does so from the cursor. */
  #rejoin(life: Life) {
    const { query, handle, relations, groups, parts, isWhole } = life
    for (const [number, key] of isWhole ? [] : this.#resultKeys(query.key).entries()) {
      const { edits } = copyOf(this.state.results.get(key)!, this.state.rows)
      for (const [row, edit] of parts[number]!.edits) addEdit(edits, row, edit)
      parts[number]!.edits = edits
    }
    const { cursor, cursor_check } = this.#cursor
    const offset = isAtCursor(life) ? `${cursor}_${cursor_check ?? 0}` : life.offset
    this.#begin(query, { handle, offset, relations, groups, parts, isResuming: true })
  }

  #takeRefusal(life: Life, { type, status, headers, body }: Refusal & { type: string }) {
    const { query } = life
    const error = errorOf({ status, body })
    const isEnded = type === "ended"
    const wasMember = life.stage === MEMBER
    if (isEnded) life.stage = wasMember ? OUT : FETCHING
    const isGateways = !isEnded && !isProxied(query.key) && status !== 401 && !("sharedview-refusal" in headers)
    // An earlier engine marks no refusal either, so only one that is not JSON is waited out unseen.
    const isBrief = isGateways && typeof body === "string" && !("location" in headers) && query.failures < MAX_DENIALS
    // A node takes an offset that is far beyond the end of the log for a mistake, but ours came from a node.
    if (status === 409 || ((isEnded || life.offset !== "-1") && refusesOffset(status, body))) {
      if (query.wasDiverted) return this.#fail(query, new QueryError("the proxy may have another user", 401))
      if (headers["sharedview-refetch-reason"] === "other_query") this.#doubtUser(query)
      this.#refetch(query, headers["electric-handle"])
    } else if (!isTransient(status) && !isBrief && (status !== 401 || (!isEnded && query.wasUnauthorized))) {
      // The engine marks a first sync's refusal if it may pass. Any other is a proxy's verdict, or has cost a read of rows.
      const wasServed = wasMember || (life.offset !== "-1" && !query.refusals && !isDenial(status))
      const isOutage = isGateways || "retry-after" in headers
      // The engine's 401 is about the token, and a 400 that ends a stream is a verdict only if a first sync gets it too.
      const isLost = !isOutage && (status === 401 ? isProxied(query.key) : status > 400 || !wasServed)
      this.#fail(query, error, wasServed || isOutage || status === 404, isLost)
    } else if (isEnded && wasMember) {
      this.#resumeWithout(life, error)
    } else {
      // A 401 may only mean that the token expired on its way.
      query.wasUnauthorized ||= status === 401 && !isEnded
      if (!query.refusals) query.error = error
      query.failures++
      this.#fetch(life)
    }
  }

  /** The query now means other rows, so these may be another user's. So may those of other queries. */
  #doubtUser(query: QueryRecord) {
    this.#withdrawn.add(query.key)
    if (query.life?.stage === OUT) this.#effects.push({ type: "renew" })
  }

  /** A member has ended for a reason that another node or a new token may cure. The cursor has not moved without it. */
  #resumeWithout({ id, query }: Life, error: QueryError) {
    const isDenied = error.status === 401
    if (isDenied) this.#effects.push({ type: "renew", id })
    // Each link brings a new token, for which all queries wait. A ticket is only ever refused by its proxy.
    const isForToken = isDenied && !isProxied(query.key)
    // With no token, the user had a cookie or the server a secret, and has it no longer.
    if (isForToken && !this.#user && this.#resumes > 0) {
      this.#withdrawn.add(query.key)
      this.#refetch(query)
    } else if (
      isForToken ||
      this.#resumes < (isDenied ? MAX_TICKET_RESUMES : MAX_RESUMES) ||
      this.#onChannel().every(({ stage }) => stage === OUT)
    ) {
      this.isDenied = isForToken
      // By then the token is not merely being renewed.
      if (++this.#resumes > MAX_RESUMES && isForToken) this.#denial ??= error
      const refusals = isForToken ? Math.min(2 ** this.#resumes / 4, MAX_TOKEN_PAUSE) | 0 : 0
      this.#disconnect(false)
      this.#effects.push({ type: "reconnect", refusals })
    }
  }

  /** The next link sends again whatever followed the last checkpoint, and may have its first at an earlier position. */
  #disconnect(isPlanned: boolean, isCut?: boolean) {
    const sizeOf = ({ aside }: Life) => aside.reduce((size, messages) => size + messages.length, 0)
    const cut = isCut ? this.#onChannel().filter((life) => life.stage !== OUT && life.aside.length > 0) : []
    for (const life of cut) life.cuts = (life.cuts ?? 0) + 1
    // The others' changes may get through without those of the largest.
    const [largest] = cut.filter(({ cuts }) => cuts! >= MAX_CUTS).sort((a, b) => sizeOf(b) - sizeOf(a))
    if (largest) this.#takeRefusal(largest, { type: "refused", id: largest.id, status: 409, headers: {}, body: "" })
    for (const life of this.#lives.values()) {
      life.aside = []
      if (life.stage === OUT) life.stage = MEMBER
    }
    this.#isCurrent &&= isPlanned
  }

  #reject(error: QueryError) {
    // A POST is refused like this if many of its shapes are, and then only HTTP can tell why.
    const isForShapes = error.status === 429 && ++this.#resumes > MAX_RESUMES
    // An older engine may be unable to read the cursor.
    const isForCursor = error.status === 400 && this.#cursor.cursor !== undefined
    if (isForCursor) [this.#cursor, this.#hasNewCheckpoint] = [{}, false]
    for (const life of this.#onChannel()) {
      const { query, stage } = life
      if (isForCursor) this.#refetch(query)
      else if (isForShapes && stage === JOINING) this.#fetch(life)
      else if (isForShapes) this.#rejoin(life)
      // Any other refusal may be a gateway's, of only this transport.
      else if (stage === JOINING && error.status === 413) this.#fail(query, error)
      else if (stage === JOINING) query.error = error
    }
  }

  #onChannel(): Life[] {
    return [...this.#lives.values()].filter(({ stage }) => stage !== FETCHING)
  }

  /** The queries that are shown, and are being refetched. One that resumes counts only while a checkpoint waits for it. */
  #lagging(): QueryKey[] {
    return [...this.state.results.keys()].filter((key) => {
      const life = this.#queries.get(key)?.life
      if (isRelationKey(key) || this.#withdrawn.has(key) || isAtCursor(life)) return false
      return this.#hasNewCheckpoint || !life?.isResuming
    })
  }

  #resultKeys(key: QueryKey): QueryKey[] {
    return resultKeys(key, this.state.results.get(key)?.saved)
  }

  #takeWithdrawn(): Map<QueryKey, Advance | null> {
    const changes = new Map<QueryKey, Advance | null>()
    for (const query of this.#withdrawn) for (const key of this.#resultKeys(query)) changes.set(key, null)
    this.#withdrawn.clear()
    return changes
  }

  #publish(label: Label) {
    const lagging = this.#lagging()
    const changes = this.#takeWithdrawn()
    if (!this.#isRestored) return
    if (lagging.join("\n") !== this.#awaited.join("\n")) this.#effects.push({ type: "hold", queries: lagging })
    this.#awaited = lagging
    const isCheckpoint = this.#hasNewCheckpoint && lagging.length === 0
    let resume: ResumeToken = { ...this.state.resume, user: this.#user }
    if (isCheckpoint) {
      for (const life of this.#lives.values()) if (isAtCursor(life)) this.#advance(life, changes)
      const { cursor, cursor_handle, cursor_check } = this.#cursor
      resume = { version: 1, cursor, cursorHandle: cursor_handle, cursorCheck: cursor_check, user: this.#user }
      this.#hasNewCheckpoint = false
    }
    this.#apply(changes, { ...resume, ...label }, isCheckpoint)
  }

  #apply(changes: Changes, resume: ResumeToken, isCheckpoint: boolean) {
    const isEmpty = this.state.results.size === 0 && ![...changes.values()].some(Boolean)
    const delta = isEmpty ? undefined : this.state.apply(changes, resume)
    this.#effects.push({ type: "publish", delta, changes, isCheckpoint: isCheckpoint && this.state.results.size > 0 })
  }

  #advance(life: Life, changes: Map<QueryKey, Advance | null>) {
    const { isWhole, relations } = life
    for (const [number, key] of resultKeys(life.query.key, life).entries()) {
      const part = life.parts[number]!
      const { edits, columns } = part
      const known = isWhole ? undefined : this.state.results.get(key)?.saved
      const saved: SavedQuery =
        known && known.handle === life.handle
          ? known
          : { handle: life.handle!, columns, ...(number === 0 && relations && { relations }) }
      if (edits.size > 0) part.edits = new Map()
      changes.set(key, { saved, edits, isWhole })
    }
    life.isWhole = false
  }
}

const isAtCursor = (life: Life | undefined) => life?.stage === MEMBER || life?.stage === OUT

const errorOf = ({ status, body }: { status: number; body: unknown }) => new QueryError(describe(status, body), status)

const isDenial = (status: number | undefined) => status === 401 || status === 403

/** A proxy has denied its user. To ask again might bring the rows of the next one who has the cookie. */
const isVerdict = ({ status, headers }: Refusal) => isDenial(status) && !("retry-after" in headers)

const orderOf = (sortKey: string | undefined) => (sortKey ? sortKey.slice(0, sortKey.indexOf(".") + 1) : undefined)

const withOrder = (part: Part): Part => ({ ...part, order: orderOf(part.edits.values().next().value?.sortKey) })

function entryOf(life: Life): Entry {
  return {
    id: life.id,
    query: life.query.key,
    handle: life.handle!,
    offset: isAtCursor(life) ? undefined : life.offset,
  }
}

function applyMessages(life: Life, messages: Message[]) {
  if (life.groups) return life.groups.add(messages)
  for (const { key, value, headers } of messages) {
    if (key === undefined) continue
    const part = life.parts[headers.related ?? 0]!
    const { edits } = part
    if (headers.operation === "delete") {
      if (life.isWhole) edits.delete(key)
      else edits.set(key, null)
      continue
    }
    part.table ??= tableOf(headers.relation!, part.columns)
    addEdit(edits, key, { table: part.table, text: value!, sortKey: headers.sort_key! })
  }
}

function addEdit(edits: Map<RowKey, Edit>, key: RowKey, edit: Edit) {
  const earlier = edit && edits.get(key)
  edits.set(
    key,
    earlier ? { ...edit, text: { ...earlier.text, ...edit.text }, sortKey: edit.sortKey ?? earlier.sortKey } : edit,
  )
}

const columnsIn = (schema: Schema): Column[] =>
  Object.entries(schema).map(([name, { type, dims, pk_index, ...others }]) => {
    const kept = Object.entries(others).filter(([name]) => /^(aggregate|scale|length|enum|collation|rule)$/.test(name))
    return { name, type, isArray: Boolean(dims), keyIndex: pk_index, ...Object.fromEntries(kept) }
  })

function tableOf([schema, name]: [string, string], columns: readonly Column[]): Table {
  const keys = columns.filter(({ keyIndex }) => keyIndex !== undefined).sort((a, b) => a.keyIndex! - b.keyIndex!)
  return { schema, name, primaryKey: keys.map((column) => column.name) }
}
