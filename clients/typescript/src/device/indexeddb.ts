import { HEAD, type Records, WRITES } from "./records.js"

const TABLE = "records"

/** Keeps each record under the key `[owner, name]`. */
export function indexedDbRecords(name: string): Records {
  /** A connection lasts for one transaction, so it never blocks another tab, nor outlives an eviction. */
  async function transact<Result>(
    mode: IDBTransactionMode,
    work: (table: IDBObjectStore) => Promise<Result>,
    owner = "",
  ) {
    const opening = indexedDB.open(name)
    opening.onupgradeneeded = () => opening.result.createObjectStore(TABLE)
    const database = await resultOf(opening)
    try {
      if (!database.objectStoreNames.contains(TABLE)) indexedDB.deleteDatabase(name)
      // A power cut may undo the last writes, which leaves an older state. A pending write would be lost.
      const durability = owner.startsWith(WRITES) ? "strict" : "relaxed"
      const transaction = database.transaction(TABLE, mode, { durability })
      const ended = new Promise((resolve, reject) => {
        transaction.oncomplete = resolve
        transaction.onabort = () => reject(transaction.error ?? new Error("IndexedDB has aborted a transaction"))
      })
      const working = work(transaction.objectStore(TABLE))
      // Aborting throws if the transaction has ended by itself.
      working.catch(() => transaction.abort()).catch(() => {})
      return (await Promise.all([working, ended]))[0]
    } finally {
      database.close()
    }
  }

  return {
    // A server's clients are not one person's tabs.
    channel: "indexedDB" in globalThis ? name : undefined,

    read: (owner, names) =>
      transact("readonly", async (table) => {
        if (names) {
          const texts = await Promise.all(names.map((name) => resultOf(table.get([owner, name]))))
          return new Map(names.flatMap((name, index) => (texts[index] === undefined ? [] : [[name, texts[index]]])))
        }
        const range = rangeOf(owner)
        const [keys, texts] = await Promise.all([resultOf(table.getAllKeys(range)), resultOf(table.getAll(range))])
        return new Map((keys as Key[]).map(([, name], index) => [name, texts[index]]))
      }),

    write: (owner, records, head) =>
      transact(
        "readwrite",
        async (table) => {
          if (head === undefined) table.delete(rangeOf(owner))
          else if ((await resultOf(table.get([owner, HEAD]))) !== head) return false
          for (const [name, text] of records) {
            if (text === null) table.delete([owner, name])
            else table.put(text, [owner, name])
          }
          return true
        },
        owner,
      ),

    owners: () =>
      transact("readonly", async (table) => {
        const keys = (await resultOf(table.getAllKeys())) as Key[]
        return [...new Set(keys.map(([owner]) => owner))]
      }).catch((error) => (isForbidden(error) ? [] : Promise.reject(error))),
  }
}

/** Writes wait while the store may have earlier ones. It has none where there is no IndexedDB, or the user has blocked it. */
const isForbidden = (error: unknown) => /^(ReferenceError|SecurityError)|denied permission/.test(`${error}`)

type Key = [owner: string, name: string]

/** An array sorts after every text. */
const rangeOf = (owner: string) => IDBKeyRange.bound([owner], [owner, []])

function resultOf<Result>(request: IDBRequest<Result>): Promise<Result> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result)
    request.onerror = () => reject(request.error)
  })
}
