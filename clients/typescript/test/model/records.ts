import type { Records } from "../../src/device.js"

export class MemoryRecords implements Records {
  readonly byOwner = new Map<string, Map<string, string>>()
  /** Runs in each write's transaction. It can wait, or fail. */
  before: (records: ReadonlyMap<string, string | null>) => unknown = () => {}
  after: (owner: string) => void = () => {}

  /** The records of the only owner. */
  get only(): Map<string, string> {
    if (this.byOwner.size !== 1) throw new Error(`there are ${this.byOwner.size} owners`)
    return [...this.byOwner.values()][0]!
  }

  async read(owner: string) {
    return new Map(this.byOwner.get(owner))
  }

  async write(owner: string, records: ReadonlyMap<string, string | null>, head?: string) {
    await this.before(records)
    const held = (head !== undefined && this.byOwner.get(owner)) || new Map<string, string>()
    if (held.get("head") !== head) return false
    for (const [name, text] of records) text === null ? held.delete(name) : held.set(name, text)
    held.size > 0 ? this.byOwner.set(owner, held) : this.byOwner.delete(owner)
    this.after(owner)
    return true
  }

  async owners() {
    return [...this.byOwner.keys()]
  }
}
