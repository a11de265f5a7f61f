// Optimistic writes. docs/writes.md is the manual.
//
//   writes/pending.ts                        which writes are pending
//   writes/author.ts, present.ts             whose they are
//   writes/organizations.ts, holds.ts        which of them are held, and why
//   writes/outbox.ts, stored.ts, saved.ts    keeping them
//   writes/sender.ts, failures.ts            getting them to the API
//   writes/writers.ts, floor.ts              which of them the rows include
//   writes/draft.ts, placing.ts, totals.ts   what they would do to each query
//   server.ts                                the API's side

import type { Client } from "./api.js"
import type { LiveClient } from "./client.js"
import type { ClientParts } from "./parts.js"
import type { Guess, Writes, WritesOptions } from "./writes/api.js"
import { printJson } from "./writes/json.js"
import { checkClaims } from "./writes/organizations.js"
import { PendingWrites } from "./writes/pending.js"

export * from "./writes/api.js"

/** Call it once for a client, straight after `createClient`, so that saved rows are never shown without saved writes. */
export function createWrites<Guesses extends Record<string, Guess>>(
  client: Client,
  options: WritesOptions<Guesses>,
): Writes<Guesses> {
  const { url, send, guesses, writers, organizationClaims } = options
  if (!url === !send) throw new TypeError("createWrites needs either a `url` or a `send` function")
  if (!guesses || Object.values(guesses).some((guess) => typeof guess !== "function")) {
    throw new TypeError("`guesses` must have a function for each write, which may do nothing")
  }
  checkClaims(organizationClaims)
  return lay(client as LiveClient, (parts) => {
    const { fetch = globalThis.fetch, user } = parts.options
    if (typeof writers === "object" && "url" in writers && !user) {
      throw new TypeError("only your proxy knows whose writes these are, so give createClient a `user`")
    }
    return new PendingWrites(client, parts, options, (write, token, signal, api) => {
      if (send && !api) return send(write, { token, signal })
      const headers = { "content-type": "application/json", ...(token && { authorization: `Bearer ${token}` }) }
      // A redirect to a sign-in page would look like an answer.
      return fetch(api ?? url!, { method: "POST", headers, body: printJson(write), redirect: "error", signal })
    })
  }) as Writes as Writes<Guesses>
}

function lay(client: LiveClient, make: (parts: ClientParts) => PendingWrites): PendingWrites {
  const parts = client.parts()
  if (parts.host.overlay) throw new Error("a client can have only one createWrites: give it all the guesses")
  const overlay = make(parts)
  parts.host.overlay = overlay
  parts.dispatch(() => overlay.published(false))
  return overlay
}
