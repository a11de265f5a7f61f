# Adapters for React, TanStack DB and PGlite

[The client's core](own-client.md) publishes states that are exact. An adapter can still spoil one: by showing half of it, by showing "not known" as "empty", or by saving rows apart from their position. The adapters landed in `727f10b4`.

## Loading must not look empty

The core sets a query aside as `loading` if its refetch takes over 2 s. React has a status for that. A TanStack collection cannot go from `ready` back to `loading` [unless it is forced](bugs/tanstack-is-ready-and-empty-before-it-fails.md), and SQL on a table has no status at all.

| option | verdict |
|---|---|
| Copy the empty rows | A wrong answer, which the test under faults catches for both. |
| Keep that collection's old rows | A join then mixes two positions. |
| Have the adapter hold back all its collections | Right, but it repeats the core's logic, with its exceptions for lost access. |
| **Ask the core for unlimited `patience`** | Chosen. The cost is that a refetch which cannot finish leaves the client's other queries behind too. |

A change of user must still withdraw rows at once. The collection is emptied and then marked as failed, in that order, because a live query whose source has failed takes no more changes, and would keep the former user's rows.

## React

A query is opened by subscribing, since React may throw a render away. That alone would draw `loading` for a frame in a component whose query is already live elsewhere, so the provider keeps a map of the open ones.
Closing waits for a microtask. Without that, StrictMode's second subscription, and a component that replaces another, each download the rows again.

## TanStack DB

**Committing together.** It has no transaction over collections, so a join sees one commit before the other.

| option | verdict |
|---|---|
| Commit one after another | The join tore, in 0.9.2 and 0.15.2. |
| Commit inside an empty `createTransaction(…).mutate(…)`, as the prototype did | No tear. But its source shows that a write which the app makes from a listener joins that ambient transaction, whose handler does nothing. We did not build it. A test now makes such a write. |
| **Commit inside a listener of a private collection** | Chosen. Live queries run when the outermost publication ends. It is as undocumented as the other, so both versions are tested. |

**Writes in flight.** A collection holds synced changes back while one of its optimistic writes is being saved, and the others go on. We first used `begin({ immediate: true })`, from reading 0.9.2, and the type checker said that 0.15.2 has
removed it. In both, a truncate applies at once. So if a commit is held, the adapter replaces the collection's rows. That costs the whole collection for each change, but only while a write is in flight.

The adapter finds changes by comparing rows by identity, which is linear in the collection. Using the delta would be cheaper, but `client.get` has the columns of all queries, and the core builds an array for each snapshot anyway.

**Confirming a write.** Our client has no `awaitTxId`. The documents wait for a position instead. With `pg_current_wal_lsn()` that took 4 to 12 s in five tries, since a commit's position is its last byte, which is one less.
With that subtracted it is immediate, unless Postgres has written something else meanwhile.

## PGlite

| question | chosen | rejected |
|---|---|---|
| What does the client resume from? | The store's own copy, as text | The app's tables, as in the prototype. They can lack columns, round values, or be altered. With a copy, a table that the app alters or recreates is filled again. |
| Foreign keys | `session_replication_role = replica` | Ordering or deferring the writes. An exact state can have a child without its parent, and a cascade would delete rows that a query holds. |
| Live queries, whose triggers that setting silences | `ENABLE ALWAYS` on PGlite's own | All triggers. An app that runs its server's migrations locally would apply `updated_at = now()` twice. |
| Unique indexes | Delete all changed rows, and then insert them, carrying the app's own columns over | An upsert, which fails when two rows swap values |
| Types | A cast from text, without the type's length | `json_populate_recordset`, which takes a `jsonb` column's text for a string. A cast with the length would cut a long value silently. |
| Rows that were in a table already | An error | Deleting them, which may be the only copy, or keeping them, which is a wrong answer |

PGlite has no autovacuum. Without the store's `VACUUM`, its own table grew without bound while 1,000 rows came and went.

One run, with 100,000 rows of four columns, PGlite 0.6.4 in memory in Node 20, on three busy cores:

| | |
|---|--:|
| The first write | 5.1 s |
| The same rows by plain `INSERT`, which is the floor | 0.7 s |
| A write of one changed row, median of 21 | 10 ms |
| `load` | 2.5 s |
| The app's table, and the store's copy | 11 and 49 MiB |

The copy costs more than we guessed: each row has two items, keyed by a SHA-256 since a key can be too long for an index. Keeping membership in the row's item would roughly halve it. We have not tried that.

## The demo

Its check used to run only by hand, on one process, and passed if a board was ever seen to equal Postgres. Since `6f281109` it is in `make test`, on a cluster whose six nodes and NATS leader are killed in turn.
A `MutationObserver` records every state of each board. Triggers make the writers take turns and note how to undo each change, so Postgres itself can answer the board's queries as of any commit.
Each state must equal one of those answers, in order. That replaces the check for torn frames, which compared only the teams' names.

## What each test catches

| removed | what fails |
|---|---|
| TanStack DB's commits together, or the truncate | "a join is never torn…", in both versions |
| Unlimited patience, for TanStack DB or for PGlite | The test under faults, with a wrong state |
| React's late close | "a query is fetched once…" |
| The replica role | "foreign keys neither refuse a row nor cascade…" |
| `VACUUM` | "rows that come and go…" |
| The demo draws its cards one task late | "Ada saw what Postgres never had" |

The tests use React 19.3.1 and PGlite 0.6.4. They also passed once with 18.3.1 and 0.5.3, the oldest that we have tried.

## Where the old scenarios went

*Store* is `test/pglite.test.ts`, *live* is `test/live/adapters.test.ts`, and *faults* is `test/live/adapters-under-faults.test.ts`, all in `clients/typescript`.

| scenario | now |
|---|---|
| `pglite-loses-a-change-if-closed-while-busy` | Faults: a busy database, and 15 reopenings at a random statement. Store: a stop at every statement, and `kill -9`. |
| `pglite-loses-changes-after-a-cut-response` | Faults: cut channels and pages. |
| `pglite-loses-rows-if-closed-during-a-refetch`, and `package-pglite.mjs`: closed after a refetch | Faults: the second refetch. |
| `package-pglite.mjs`: a busy PGlite at a refetch, with and without pages | Faults: both refetches come while it is busy, and have pages. |
| `package-pglite.mjs`: four stories of a refetch that waits for a transaction | Nothing waits any longer. Faults: the client goes on during the app's transaction, and its deltas merge. |
| A PGlite keeps rows that a restore removed | The store compares no positions. Store: a position that goes back. |
| `channel.mjs`: React, TanStack DB and PGlite under kills and a `TRUNCATE` | Faults, and `browser.test.ts` in Chromium. |
| A collection that is cleaned up or refused silences the others | Live: "a collection that is cleaned up…". |
| On-demand misses a row that moves in; progressive fails with a duplicate key | Live: those modes are refused. Faults: rows move into an eager collection. |
| The tutorial's optimistic write | Live: "…a guess stays until its row has come". The tutorial now uses `useQuery` and plain writes, and its test no longer sees a refused guess removed. It expects one refetch after a restart, since `dev` drops its slot. |
