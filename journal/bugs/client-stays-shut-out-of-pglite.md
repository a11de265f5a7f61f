# A client stayed shut out of PGlite

A model found this while it fixed [the later client's takeover](later-client-never-takes-over-a-busy-pglite.md).

## How it showed

A second tab took a shared PGlite over, and closed. The first tab's queries were live, and its tables never changed again.

## Cause

A client that had written once never took a store over, so that two could not take turns.

## Fix

An open client saves each position that it reaches. So a client that has been ahead of the store for 10 s, during which nobody has written, takes it back. If the later client was only held up, it returns as soon as it has caught up. Neither takes a store that has been erased, or has another user.

The table `writer` in the store's schema says which client wrote last. Earlier builds ignore it, so the format is still 1.

## Cost and limits

The tables are stale until Postgres's log moves on, and for 10 s more. Each write has one more statement. A store of your own still shuts the earlier client out for good, since the core's bundle has no room for this rule.

A mark that a client leaves as it closes would be quicker, but a tab that closes leaves none. Node 20 has no Web Locks.

## Tests

In `clients/typescript/test/pglite.test.ts`: "a client takes the store back…" and the test after it. The story in `known-issues.test.ts` is of a store of your own.
