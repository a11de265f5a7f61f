/** The name of the record that lists all the others of its owner. */
export const HEAD = "head"

/** The owners that begin with this hold pending writes, of which there may be no other copy. */
export const WRITES = "writes "

/** Only the owners that begin with this hold copies, which can be downloaded again. No others are ever erased. */
export const ROWS = "rows "

/** The owner of a query that is kept after its close is that of the user's other rows, this, and a name of its own. */
export const KEPT = "\nkept "

/** All that saving needs of a device: texts, each under an owner and a name. Every call is one transaction. */
export interface Records {
  /** Returns an owner's records, by name. With `names` it should return only those, which makes a large store start sooner. */
  read(owner: string, names?: readonly string[]): Promise<Map<string, string>>
  /**
   * Puts records, and removes those that are `null`. With `head`, it does nothing and returns false unless the owner's
   * record called "head" has that text. Without, it first removes all of the owner's records.
   */
  write(owner: string, records: ReadonlyMap<string, string | null>, head?: string): Promise<boolean>
  /** Returns everybody who has a record. */
  owners(): Promise<string[]>
  /** If several tabs use these records, this names the `BroadcastChannel` on which they tell each other of writes. */
  readonly channel?: string
}

/** Removes an owner's records, and rejects if any may be left. A store that the user has blocked fails, and has none. */
export async function erase(records: Records, owner: string): Promise<void> {
  try {
    await records.write(owner, new Map())
  } catch (error) {
    if ((await records.owners().catch(() => [owner])).includes(owner)) throw error
  }
}

/** In milliseconds. Nothing is fetched while a read lasts, whereas a write holds up only `saved` and `close`. */
const [READ_TIME, WRITE_TIME] = [3000, 15_000]

export class Timeout extends Error {}

/** Makes a call fail if it does not end, as when another program has locked the database. */
export function withTimeLimits(records: Records): Records {
  function within<Result>(time: number, call: () => Promise<Result>): Promise<Result> {
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => reject(new Timeout(`the store has not answered for ${time / 1000} s`)), time)
      Promise.resolve()
        .then(call)
        .then(resolve, reject)
        .finally(() => clearTimeout(timer))
    })
  }
  return {
    channel: records.channel,
    read: (...given) => within(READ_TIME, () => records.read(...given)),
    write: (...given) => within(WRITE_TIME, () => records.write(...given)),
    owners: () => within(READ_TIME, () => records.owners()),
  }
}
