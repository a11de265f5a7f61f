# Three searches for bugs in `e2cbe868`

Three models that wrote none of the code each tested one part of the release build, on three or four cores of a busy machine. They found 22 bugs, and showed them in 26 scripts. [The list of bugs](bugs/README.md) has each.
This page has what held, and the leads that nobody has followed. The ids are [the promises'](promises-at-e2cbe868.md). The checkers that they used are not in the repository.

## The core

1. `core/resume-over-a-renewed-permission-freezes-the-node`
2. `core/latest-related-row-never-catches-up-after-an-outage`
3. `core/often-updated-related-row-holds-up-the-node`
4. `core/touching-a-project-retests-its-tasks-for-every-member`
5. `core/store-outage-counts-as-time-away-on-an-edge`
6. `core/groups-ignore-the-collation`

### Records checked

Eight runs, 59 faults, 443,703 states, of which 140,053 were compared with Postgres. None was wrong or out of order, and no node crashed.
All ignored the known refetch of a growing window. Its test of itself was not run again.
- `nodes+network 9101` (--view-bytes 6MiB): ok. `mixed+tight+lulls 9105` (--no-spares): ok.
- `mixed 9103` (--copies 3, --view-bytes 3MiB): it says FAIL, only for three 400s of related rows too large for the run's own small flag.
- Outages of 130 to 150 s: all NATS servers killed; eleven processes paused; all stores killed; ingest0, a store and a serve node paused; Postgres cut off. All ok, and recovered within 11 s. The stores' outage gave three `too_far_behind`, which the checker excuses; they led to find 5.
- Full NATS disks: one cost at most 1.1 s. With two (checker) or three, delivery stops, with no refetch or wrong state afterwards; with three, health and `status` said so. NATS disables JetStream, so freeing the disk is not enough: the servers must be restarted. operations.md does not say so.

Two fuzzers, for one process and for a cluster with edges, tried random shapes, relations, narrowings, windows, growth, aggregates and now() over 16 types, with kills and reconnects:
about 180,000 results compared, and only find 6. One run stopped at the documented `filter_bytes_per_user`. A sweep of 1,090 aggregate expressions gave Postgres's answer or a refusal (once, another of two tied minima).

### Verdicts

| promises | verdict |
|---|---|
| B4, D48, D49, D81, P93 | broken (1 to 4) |
| D9, D10, N11 (only as to refetches) | broken (5) |
| P13, D26 | broken for the order of groups (6). ICU windows, relations, comparisons, min and max held. A change of library was not tried. |
| B1, B2, B3, B5, B6, B7, D1 to D4, D7, D8, D24, D29, D35, D36, D60 to D62, D64, D87, D89, D94, N1, N2, N12, N16, N25, N27, N28, N29, N32 | held, as far as these records judge them |
| D13 | held on idle synced tables beyond --retention 16s, across SIGTERM and kill |
| D43 to D46, N33, N34, D90 | no violation, but few single faults, on busy cores |
| P20 | 90,000 rows load, in 10 to 12 s where the plain list takes 4 s (each page opens afresh) |
| D6, D58, D59, D66, D98, P1, P5, P8, P16, P22, P87, P88, N18, N22, N38 | not checked |

### Leads

- Find 1 with many rows behind one value in place of many versions ("projects with an overdue task"), live or resuming.
- `Versions::load` visits every recorded change for each row loaded, which is quadratic if history arrives before a large value's rows.
- `Views::extend` does not check --view-bytes, and `Engine::tick` ends every subscription at twice that. Several resumes over wide, busy related rows might get there.
- A one-page first sync says `up-to-date` however long it waited (D6).
- `rounding_of` (query/src/clock.rs) gives every other unit of `date_trunc` 366 days. If `decade` or `century` is accepted, a tick could miss rows.

## The clients and connectors

1. `clients/json-in-a-claim-makes-all-users-one`, `clients/json-in-a-claim-applies-a-write-as-the-next-user`
2. `clients/pglite-in-a-browser-neither-saves-nor-erases`
3. `clients/failed-parser-nests-rows-under-the-wrong-parent`
4. `clients/await-txid-confirms-everything-after-a-wraparound`, `clients/await-txid-confirms-unwritten-rows-after-a-restore`
5. `clients/server-rendered-page-goes-back-in-time`
6. `clients/sign-out-in-the-earlier-tab-erases-nothing`, `clients/later-client-never-takes-over-a-busy-pglite`, `clients/closing-one-tab-freezes-the-others-pglite`
7. `clients/long-ticket-stops-all-of-a-clients-queries`
8. `clients/sse-over-http2-retries-on-the-dead-connection`
9. `clients/tab-that-takes-over-without-tickets-drops-its-rows`

### Verdicts

A checker ran three Chromium tabs (IndexedDB, tickets, TLS, HTTP/2, WebSocket or SSE, some hydrated from an old `dehydrate`) and PGlite in Node, against one engine process, under kills, pauses, cuts, frozen tabs, proxy outages, migrations and 36 restores.
Seeds 2 to 4, 150 s each: 4,514 commits, 33,270 query states, none wrong, nobody stuck. A spoilt oracle is caught. It judges states, not their order or delay.

| promise | verdict |
|---|---|
| N1, N16, N27, N28, N39 (results), with tabs, tickets, TLS, PGlite and `dehydrate` across restores | held in the checker; N1 and N28 are broken by 3 |
| N28, links by text | held: 20 pairs of link columns are either linked rightly or refused |
| D22 | broken (4) |
| P5 | HTTP/2 and CORS work with our client; 128 shapes and 304 not tried |
| P29 | held: 19,230 bytes minified with gzip |
| P34 | held in one short run (rows only) |
| P37, D14 | held for 38 odd types, also into PGlite. Arrays of a domain over `box` or over an array stay text, wholly or inside |
| P47 | broken (6) |
| P62, P63 | held (`useMutation` and `useWrites` not tried) |
| P64 | broken (5) |
| P67 | held in 11 closes in Chromium, 8 of them with two tabs on one `idb://`; but the state can be very old (2) |
| P68 | held; a refill waits for the next delta (8 s when idle), and `saved()` does not wait for it |
| D38, P35, P42, P43, N3, N26, P56 | broken as above |
| P48, P39, P45, P58, D6, P1, D32 | not checked |

### Leads

- A throwing parser should also freeze all of a client's TanStack collections, since `Group.#update` reads every snapshot first.
- Two tabs that each open `idb://` without the worker overwrite each other's files. No corruption showed, but the other tab should bring back erased rows.
- `Writer.#write` ends quietly when stopped, so `saved()` may resolve without a write in a tab that is deposed.
- A 404, or a 200 maintenance page, at one ticket renewal ends that query for good (`Network.#renew`, `interpret`).
- `where: null` from JavaScript is sent as `where=null`. An async `user` gives every user the identity `{}`.
- With a device store and `user`, nothing watches the token's claims, so N3's 8 s never apply.
- Long tickets through the shipped nginx and HAProxy. Firefox, Safari, React 18, and several nodes behind a balancer.

## The operator's tools

1. `maintenance/index-with-a-function-makes-a-table-unreadable`
2. `maintenance/first-sync-makes-a-parallel-backup-fail`
3. `maintenance/analyze-in-an-open-transaction-keeps-every-leader-out`
4. `maintenance/new-primary-key-ends-queries-that-need-the-old-one-unique`
5. `maintenance/first-sync-kills-a-concurrent-index-build`
6. `maintenance/owner-of-a-table-with-policies-cannot-be-dropped`
7. `maintenance/explain-suggests-an-index-that-postgres-refuses`

### Verdicts

| promise | verdict |
|---|---|
| D50 | Held: migrations on 15, 16.16, 17.12, 18 and 19. The minimum releases were not tried. |
| D52, D53, P70 | Rows held: about 35 tables of awkward migrations, three roles, the engine live or killed, two engines, and the application's own event triggers; 16 sequences under our client's relations, aggregates and windows. Only the settled state after each step was compared. Broken by find 4. |
| D59 | Held for untranslatable bytes, in plain, prepared and streamed transactions. A 1 GB value was not tried. |
| D58 | One transaction of 29,000 rows with a migration and a savepoint held. 16 GiB was not tried. |
| D62 | Held for an owner and a role that owns nothing, once each. The copy of the slot took 52 s to be usable, where the manual says half a minute. |
| D65 | Held once, for a dead standby: logged in 0.2 s, 503 in 3.3 s. |
| D66 | Rows held under narrowing, windows, counts and relations. Refetches were not counted. |
| D86 | Held for loopback, origins, hosts and the slot. A remote database was only read. |
| P72 | Held. |
| D60, D70 | Held for `pg_resetwal`, an advanced slot, a dropped or edited publication, a dropped schema, a database restored from a template under its old oid, and about 20 settings. A role that owns nothing sometimes needed the doctor's SQL. |
| D87, D88, P96 | Held: 125 actions under load, 35,690 states, none wrong (single to NATS and back, other names, `uninstall`, a directory deleted or moved under a running process, old stores and logs). Refetches and lateness were not judged. |
| P80 | Not settled. 21 kinds of open transaction gave a bystander no wrong rows, but all were rolled back. See find 3. |
| D43, D51, D56, D71, P73, P97, P98 | Broken, as above. |
| D26, D84, P79, P95, P102, P103 | Not checked. |

### Leads

- Reads of a table with row-level security (`lend_rows`) slow down while any old snapshot is held, as by a dump: from 17 to 31 ms over 7,300 reads, and a steady 18 ms without one. The catalogs grow by over 3 KB a read. An hour's backup may make moves late.
- `ENABLE ROW LEVEL SECURITY` on the engine's own tables stops an engine whose role owns nothing, and `doctor` itself then fails with no fix.
- With `deadlock_timeout` over 2 s, autovacuum should never give way to a join. Read only.
- The engine's `GRANT` to a reader got "tuple concurrently updated" beside a second engine. The application's `GRANT` could lose that race.
- `REASSIGN OWNED` from the engine's role to one of which it is a member stops it, as having "fewer rights". The health check gives a fix.
- `uninstall` left reader roles after `DROP OWNED BY` the owner (once).
- Transaction ids that age by over 2^31 while a table is followed, which takes a day at 25,000 commits a second. Read only, with no fault seen.

## Leads from the second readings of the fixes

Nobody has read the fixes that those readers made. These leads come from reading the code.

- `author()` is now called in `run`, so one that throws before the session has loaded throws there.
- Without `user`, a claim that changes at each renewal under an unknown name, such as Entra's `xms_*`, holds writes until the app gives `organizationClaims`. With `user`, such a token loses its rows if it is renewed during an outage of 8 s.
- A `token` that asks a rate-limited server every 3 s may be refused. One that returns nothing at a 502 erases the rows.
- A write that PostGIS cannot parse (XX000), or that has over 65,535 parameters, would be tried for ever.
- A refused staging node joins production's roster for a second or two at each restart. Its file of shapes might take effect.
- A rollback to a lower `revision` leaves healthy nodes serving the higher one, as documented. Over 16 unrelated files with no pool evict each other.
- During a stall, an Electric subset is answered at the client's old offset, with rows whose access has since been removed.
- `import-rls` can still take `log_timezone` for the server's zone. Settings' names ignore case, and claims' do not.
- If all of a user's claims are NULL, their subsets can look up other users' keys, which shows in timing only.
- `MovedRows::route` cannot pause.
