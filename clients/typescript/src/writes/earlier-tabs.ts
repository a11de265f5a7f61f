// A build of format 1 cannot read this build's records, so its writes would overtake theirs. It is given a copy of each
// write, for an organization that no token has. It never sends that, and holds its own later writes until the rows show it.

import { WRITES } from "../device/records.js"
import { type Entry, idOf } from "./saved.js"

const TENANT = "unknown to this version of the app, so reload the page"

export const copyOf = (entries: readonly Entry[]): string =>
  JSON.stringify({
    format: 1,
    writes: entries.map(({ writer, number, time, name, args, kinds }) => {
      return { writer, number, time, name, args, kinds, tenant: TENANT }
    }),
  })

/** How that build's owners of one user's writes begin. It reads them only as it starts, as after a rollback. */
export const prefixOf = (url: string, identity: string): string => `${WRITES}${url} ${identity} `

/** Takes the last write of a record. */
export const ownerOfCopy = (prefix: string, last: Entry): string => `${prefix}${last.time} ${idOf(last)} copy`

/** It is the same for a record of writes and for its copy. */
export const pairOf = (owner: string): string | undefined =>
  (/^writes at \d+ run (\S+) /.exec(owner) ?? / (\S+) copy$/.exec(owner))?.[1]

/** For the tabs that are open already. */
export function tellEarlierTabs(store: string, prefix: string, entry: Entry): void {
  const channel = new BroadcastChannel(`sharedview ${JSON.stringify(store)} ${prefix}`)
  channel.postMessage(copyOf([entry]))
  channel.close()
}
