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

The tables are stale until Postgres's log moves on, and for 10 s more. Each write has one more statement.

A mark that a client leaves as it closes would be quicker, but a tab that closes leaves none. Node 20 has no Web Locks.

## A store of your own

It shut the earlier client out for good. Now a client whose writes keep failing loads the store every 10 s. It replaces what that has if two loads in a row find the same number, the same user, and a position before its own. So the store is stale for about 20 s, and is loaded that often while two clients share it. An erased store is never taken.

The expected failure asked for that within a second of the later client's close. A page that closes leaves no mark, so the tests that replace it allow 40 s of the model's time, and add three cases in which the store must be left alone.

## Tests

In `clients/typescript/test/pglite.test.ts`: "a client takes the store back…" and the test after it. In `saving.test.ts`: "a client takes its store back from a later one that has closed", and its three fellows.

## Second reading

Another model checked the new tests. They allow 40 s where the expected failure allowed 1 s, but nothing promises a time, and a client cannot tell a closed rival from an open one at a single look. They also check the saved rows, and three cases in which the store must not be taken.
