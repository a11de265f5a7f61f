# Three searches for bugs in `ccd6d130`

That commit has the second set of fixes of `e2cbe868`. Three models that wrote none of the code each tested one part of its release build for about 35 minutes, on two to four cores of a machine whose load was 35 to 110.
They wrote 23 scripts, in `serving`, `browsers` and `deploys`. About half of the bugs were caused by a fix, or were a fixed bug that could be reached in another way. [The list of bugs](bugs/README.md) has each.
This page has what held, and the leads that nobody has followed. The ids are [the promises'](promises-at-e2cbe868.md). The checkers are not in the repository, and no verdict on timing is firm.

## The core

- **A record of clients under faults:** 11 runs, 150 faults and 601,000 states compared. None was wrong, and no node crashed. Four runs failed: two for the refetch at a new label of an enum, one for two queries that were withdrawn, and one for a change that took 2,063 ms.
- **Random queries against Postgres 15 to 19:** 77,000 comparisons of settled states, and none was wrong.

| verdict | promises |
|---|---|
| Held | B1, B2, B5 to B7, D1 to D4, D7, D8, D24, D25, D29, D35, D36, D52, D53, D57, D60 to D62, D64, D87, D89, D93, D94, N1, N2, N11, N12, N16, N25, N27 to N29, N32, N39, P3, P13, P17, P18, P91, P96 |
| Never checked before, and held in one case or in part | D6, D26, D32, D50, D58, D59, D65, D66, N18, N22, P1, P5, P8, P15, P26, P72 |
| Broken | B3, D9, D11, D48 and P11 by the new bugs, and D51 by a known one |
| Not checked | B9 to B13, D10, D22, D82, D84, D98, N38, P16, P22, P78 to P80, P87, P88, P104, and the times of D42 to D47 and N33 to N35 |

Leads:

- With tiny bounds, six clients had not recovered 60 s after old disks, and one got a 409 `unknown_handle` (seed 502).
- At a cold start, two shown queries went back to `loading` with no refusal (seed 503). One recovery took 52 s (seed 603). Neither repeated.
- With a small `--view-bytes`, related rows were 8 to 10 s late.
- An overloaded node keeps ending queries even when the log itself is the cost.
- By reading, three brief failures of the walsender for lack of memory replace the slot.

## The clients

All ran against one process, under light load.

- **React in three tabs of Chromium** under faults: 12,000 states and 660 writes. One went back in time and 12 were blank, all on a server-rendered page with a store.
- **Hand-written channels:** 500,000 states. **Electric's client in Chromium:** 3,200. None was wrong (D21, D35, D36, P24, P25).
- **24 kinds of on-demand query** equalled the eager ones in TanStack DB 0.9.2 and 0.15.2, but for the lead below (P65).
- **Never checked before:** D6, P58, P62, P67 and P68 held, and so did parts of P34, P39, P45, P47 and P63. The client is 326 bytes over P29's 20,000. P48 was not checked.

Leads:

- With PGlite and no `user`, a new session's id deletes all rows, and the application's own columns with them ([since shown](bugs/new-session-deletes-own-columns.md)).
- An on-demand filter by a `Date` lacks rows whose microseconds TanStack DB rounds into its range ([since fixed](bugs/date-filter-misses-microseconds.md)).
- A tab that is blocked inside a transaction of IndexedDB holds up every tab's writes.
- Not tried: TLS, HTTP/2, hidden tabs, PGlite in a worker, and a cluster.

## The operator's tools

Most of these ran once, under light load.

- **The upgrade from `e2cbe868`, `pg_upgrade` from 15 to 18, a promotion and `uninstall`,** with live clients (D64, D72, D96, P94, P97, P99). Rolling upgrades with a tighter file recovered in three orders.
- **24 tightenings past a paused or restarted node** leaked no later row (N37).
- **604 random steps** of deploys, rollbacks, restores and moves leaked only through one new bug and one known one (P83, P96).
- **Never checked before:** D59, D65, D66, P72 and P79 held, and so did parts of D50, D58, D84, D86 and P95. P102 and P103 were not checked.

Leads:

- A move by logical replication loses the shapes that Postgres keeps.
- A `SIGHUP` just before a promotion takes effect about 8 s late.
- A node in doubt still answers 503 after a `SIGHUP` to another node with the file in force.
- Not tried: partitions of the network, recovery from an archive, `pg_upgrade` with the slot kept, and wrong clocks.
