# An outbox that is not a cache

A model's review at `e2cbe868` found 21 ways in which a saved write was lost, repeated, overtaken, blocked or applied as somebody else. Most had one of two causes. The outbox was read once and then kept in memory, like the cache of rows. And a write's author was worked out when it was sent.

The rule is now that **a saved write is applied once, in order, as its author, or the app is told why not.**

## The store is the truth

| option | verdict |
|---|---|
| One record for each writer, rewritten at each write, with more messages between tabs | Not kept. A tab can end between its commit and its message, and two processes have no channel. |
| A transaction that reads the queue and appends to it | Not built. It needs another method in every app's own `Records`. |
| **Records that never change, and a listing before each write is saved or sent** | Chosen. A listing of the owners shows all that has happened, and only new records are read. |

A record's name has its time and its user. So one that cannot be read still orders later writes, and holds up only its own user. A cancellation is one more record. Format 1 is read where it lies, since a tab of the earlier build may still be adding to it.

A write is done when the API has acknowledged it and the rows show it. A tab that finds a record gone takes that for the acknowledgement. If the rows then never show the write, it sends it again, because the browser may have emptied the store. A tab that lacks an earlier write [has it refused](bugs/emptied-store-confirms-a-write-that-was-never-applied.md), and never skips its number.

## The author

A write records the app's `user`, the token's `sub`, and the claims that may name an organization. [The earlier choice](optimistic-writes.md#one-user-in-two-organizations) listed the claims that hold a write. Now the list is of those that do not, since a held write can be recovered and a misfiled one cannot.

With `user`, a write can be made with no token. A token is taken to be that user's if the store remembers its `sub` for them, if `user` has the `sub` in it, or else if it answers the page's first call within 15 s. The last is an assumption: a stale `user` on a device that remembers nothing cannot be told from a right one.

## The random test

`test/delivery.test.ts` has up to three tabs, two users and two organizations. Tabs crash, freeze, cancel and sign out. The store and the API fail, and Postgres fails over. Eleven planted faults must each draw the judge's proper verdict, and `e2cbe868` fails it.

The first version of this design passed every script and the test's 24 seeds. Further seeds found five mistakes in it, and are now part of the test:

- A write took the user of a first token that came late (174 and 425).
- An erasure that failed half way removed a cancellation and left its write (720), also when it had failed to read that write (211).
- A page's first token outweighed what the store remembered (860).
- A tab with no token took its user from rows that another tab had fetched with a late token (127).
- A write's author could change between two attempts to save it (860).

## Cost

Each write costs two more listings of the store, and a long queue is slower. These are single runs of 2,000 writes that were made offline in Chromium, with the engine, the API and Postgres on the same two cores of a busy machine:

| | `e2cbe868` | now |
|---|---|---|
| Making them in one task | 0.3 s | 1.5 s |
| Then reloading, and delivering them | 0.5 s, 38 s | 0.6 s, 63 s |
| Making them one by one, each awaited | 21 s | 58 s |
| Then reloading, and delivering them | 0.5 s, 39 s | 2.2 s, 115 s |

An earlier build leaves writes of format 2 in the store, and [waits for them](bugs/old-tab-overtakes-a-new-tabs-write.md).

## Second reading

Another model read the change, and tried it in Chromium against the real engine and Postgres.

These held: a browser that blocks IndexedDB, one tab on an `idb://` PGlite through a killed browser, tabs that share PGlite's worker while its tab closes, outboxes that `e2cbe868` saved under three kinds of readable token, and each build's client with the other's API. The checker's run with `synchronous_commit = off`, which had given no verdict, passed: its 626 writes were slow, and not stuck.

These broke, and are fixed:

- [A second tab on PGlite lost saved writes.](bugs/second-tab-on-pglite-loses-saved-writes.md)
- [A write was applied on another server.](bugs/write-is-applied-on-another-server.md)
- [An outbox of format 1 waited for a token with no issuer.](bugs/released-outbox-is-not-delivered.md)
- [A wrong `author` blocked all later writes.](bugs/wrong-author-blocks-writes-for-good.md)
- [A handler's error was misjudged.](bugs/handlers-error-is-misjudged.md)
- [Two tabs that could not save kept each other trying.](bugs/tabs-spin-while-the-store-is-full.md)

These were fixed later:

- [A tab of the earlier build overtook a new tab's writes.](bugs/old-tab-overtakes-a-new-tabs-write.md)
- [A write of format 1 went with any token that is no JWT.](bugs/released-write-goes-with-any-opaque-token.md)
- [A frozen API process held up its user's writes.](bugs/frozen-api-fills-the-pool.md)

These have no fix, and each has a test in `test/outbox.test.ts` that is expected to fail:

- A write of format 1 has no checksum. One with a wrong digit is byte for byte what that build saves for another write, which must be delivered.
- [A stale `user` is believed on a device that remembers nothing.](bugs/write-is-applied-as-the-next-user.md#what-no-client-can-fix)

The tests that the change altered are as strict as before:

- Six planted faults in `writes.test.ts` moved with the source, and the judge must still notice each. The test of another kind of store has gained an assertion.
- The model's API marks its refusals. A 403 with no mark has its own test, which pins the new behaviour.
- The model closes a socket that a crashed tab opens, which no real tab could do. The check for leaks still covers tabs that have not crashed.
- The model's tabs name their channel, and the live test of writes closes its server only after its last assertion.
