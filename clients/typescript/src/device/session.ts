// One user's time on one client. The client either leads, and then has the connection and writes the store, or follows
// another tab. Without tabs it always leads.

import type { QueryKey } from "../delta.js"
import type { ClientParts, Publication, UserStore } from "../parts.js"
import type { Author } from "../writes/author.js"
import { Ledger, type Saved } from "./format.js"
import type { Announcement } from "./messages.js"
import { erase, KEPT, type Records, ROWS } from "./records.js"
import { Writer } from "./writer.js"

export { KEPT, ROWS }

/** What a session needs of the other tabs of its user. */
export interface Peers {
  changed(opened?: QueryKey): void
  refreshed(): void
  published(publication: Publication): void
  saved(): Promise<void>
  leave(isSignedOut: boolean): () => void
}

export interface Device {
  readonly records: Records
  readonly maxSize: number
  readonly tabs?: {
    /** The store's name. */
    readonly name: string
    join(session: Session): Peers
    listen(take: (announcement: Announcement) => void): { postMessage(announcement: Announcement): void; close(): void }
    /** The owners that have a tab open. */
    owners(): Promise<string[]>
  }
}

/** Keeps apart the tabs of one `user` whose tokens have different claims, as for two organizations. */
export interface Organization {
  author(): Author | undefined
  /** Whether the tab may copy the rows of a leader with this token. If it may not for long, or that has expired, its session ends. */
  admits(leader: Author | undefined, hasExpired: boolean): boolean
}

export class Session implements UserStore {
  readonly tabs?: Peers
  /** Whom the token names, or else whose the first rows were. */
  user?: string
  #writer?: Writer
  /** The end of the writes of all former writers. */
  #stopped?: Promise<unknown>
  #leading?: Promise<void>
  /** It changes whenever the client begins or ceases to lead. */
  #turn = 0
  #isErased = false
  /** The erasure of other users' rows. It resolves to whether that has succeeded. */
  #swept: Promise<boolean>

  constructor(
    readonly client: ClientParts,
    private readonly device: Device,
    readonly owner: string,
    /** Whether the session goes on, and may show rows that were fetched with this user's token. If not, it has ended. */
    readonly admits: (user: string | undefined) => boolean,
    readonly organization: Organization,
  ) {
    this.tabs = device.tabs?.join(this)
    if (!this.tabs) void this.lead()
    // A store that cannot do this is reported when it is read or written.
    this.#swept = sweep(device, owner).then(
      () => true,
      () => false,
    )
  }

  /** Resolves when the rows of the users who came before this one are gone, and rejects if any may be left. */
  async swept() {
    if (await this.#swept) return
    await sweep(this.device, this.owner)
    this.#swept = Promise.resolve(true)
  }

  get isErased(): boolean {
    return this.#isErased
  }

  /** Whether this is the client that may write the owner's records. */
  get isWriting(): boolean {
    return this.#writer !== undefined && !this.#isErased
  }

  get records(): Records {
    return this.device.records
  }

  /** A write of a kept query is under way. It never rejects. */
  awaitBeforeErasing(writing: Promise<unknown>) {
    this.#stopped = Promise.all([this.#stopped, writing]).then(() => {})
  }

  /** Resumes from the rows that the client has, or else from the store. */
  lead(): Promise<void> {
    this.#leading ??= this.#lead()
    return this.#leading
  }

  follow() {
    void this.#stopWriting()
    if (this.client.core.isLeading) this.client.dispatch({ type: "follow" })
  }

  published(publication: Publication) {
    if (publication.delta) this.#writer?.note(publication.changes!)
    this.tabs?.published(publication)
  }

  async saved() {
    await (this.tabs?.saved() ?? this.flush())
  }

  /** Resolves when the store has the present state, if this client writes it. */
  async writeRows() {
    await this.#writer?.flush()
  }

  async flush() {
    await this.#leading
    if (!this.#isErased) return this.#writer?.flush()
    // A tab that has led meanwhile may have left rows, which are older than those that the caller wants saved.
    await this.erase().catch(this.client.report)
    throw new Error("nothing is saved, since the user has signed out in another tab")
  }

  /** Removes the owner's records, and saves no more. It rejects if any may be left. */
  async erase() {
    this.#isErased = true
    await Promise.all([this.#stopped, this.#writer?.stop()])
    const { records } = this.device
    const eraseKept = async () => {
      const kept = (await records.owners()).filter((owner) => owner.startsWith(this.owner + KEPT))
      await all(kept.map((owner) => erase(records, owner)))
    }
    await all([erase(records, this.owner), eraseKept()])
  }

  /** The user has signed in again, so a session that was erased saves once more. */
  revive() {
    if (!this.#isErased) return
    this.#isErased = false
    if (!this.#leading || !this.client.core.isLeading) return
    void this.#stopWriting()
    void this.lead()
  }

  /** Other tabs hear nothing more of this client once it has been called. */
  async end(rows: "save" | "leave" | "erase") {
    const release = this.tabs?.leave(rows === "erase" && this.user !== "")
    if (rows === "save") await this.#writer?.flush().catch(() => {})
    await this.#stopWriting()
    try {
      if (rows === "erase") await this.erase()
    } finally {
      release?.()
      await this.#swept
    }
  }

  async #lead() {
    const { core, dispatch, report } = this.client
    const writer = new Writer(this.device.records, this.owner, this.device.maxSize, core.state, report)
    const turn = ++this.#turn
    const hasRows = core.state.results.size > 0
    const show = (saved?: Saved) => {
      if (turn !== this.#turn || !this.admits(saved?.resume.user)) return false
      if (saved) dispatch({ type: "copy", ...saved })
      // A listener may have ended the session.
      return turn === this.#turn
    }
    const isOpen = (key: QueryKey) => core.queries.has(key)
    if (!show(await (hasRows || core.isLeading || this.#isErased ? undefined : writer.load(isOpen, show)))) return
    if (!this.#isErased) this.#writer = writer
    if (hasRows) this.#writer?.note(new Map())
    if (!core.isLeading) dispatch({ type: "restore", saved: undefined })
  }

  #stopWriting() {
    const writer = this.#writer
    this.#writer = this.#leading = undefined
    this.#turn++
    if (writer) this.#stopped = Promise.all([this.#stopped, writer.stop()]).then(() => {})
    return this.#stopped
  }
}

/** Lets all of them end before it rejects. */
const all = (promises: Promise<unknown>[]) => Promise.allSettled(promises).then(() => Promise.all(promises))

/**
 * Erases the rows of all users who have no tab open, but for `kept`. They may have signed out by a redirect. Those that a
 * token of `signedOut` has fetched go although they have a tab, which may be frozen. It tries them all before it rejects.
 */
export async function sweep({ records, tabs }: Device, kept?: string, signedOut?: string) {
  const owners = await records.owners()
  const present = (await tabs?.owners()) ?? []
  const baseOf = (owner: string) => owner.split(KEPT)[0]!
  const userOf = async (owner: string) => new Ledger(baseOf(owner), 0).read(await records.read(owner))?.resume.user
  const remove = async (owner: string) => {
    if (!present.includes(baseOf(owner)) || (signedOut && (await userOf(owner)) === signedOut))
      await records.write(owner, new Map())
  }
  const errors: unknown[] = []
  for (const owner of owners)
    if (owner.startsWith(ROWS) && baseOf(owner) !== kept) await remove(owner).catch((error) => errors.push(error))
  if (errors.length > 0) throw errors[0]
}
