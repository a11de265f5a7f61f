// A tab that still runs a build of format 1 cannot read this build's records, so its writes would overtake theirs.

import { WRITES } from "../device/records.js"
import type { Entry } from "./saved.js"

/**
 * Gives such tabs a copy of a write, for an organization that no token has. They never send it, and hold their own later
 * writes until its writer's row shows it. The copy is not saved, so it holds up nothing after a reload.
 */
export function tellEarlierTabs(store: string, url: string, identity: string, entry: Entry): void {
  const { writer, number, time, name, args, kinds } = entry
  const tenant = "unknown to this version of the app, so reload the page"
  const channel = new BroadcastChannel(`sharedview ${JSON.stringify(store)} ${WRITES}${url} ${identity} `)
  channel.postMessage(JSON.stringify({ format: 1, writes: [{ writer, number, time, name, args, kinds, tenant }] }))
  channel.close()
}
