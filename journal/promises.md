# What sharedview promises

This list is frozen. It was taken from the customer's requirements, and from `README.md`, `SECURITY.md`, `clients/typescript/README.md` and `docs/` at `6a90f99`.
Check every later build against it. A promise is weakened if a later document drops it, raises its number, or adds an exception that is not [listed below](#exceptions-in-the-documents),
or if a checker gains an excuse for it. Only the verdicts may change. An exception in the documents never excuses a broken B promise.

| build | promises held | BROKEN | not checked | scripts that pass, of 129 |
|---|--:|--:|--:|--:|
| `6a90f99` | 44 | 62 | 8 | 3 |
| `193cabf` | 70 | 39 | 5 | 100 |
| `a36fd77` | 79 | 33 | 2 | 121 |
| `a2b0756` | 81 | 33 | 0 | 123 |
| `5bfa293` | 83 | 31 | 0 | 124 |
| `5cf9383` | 83 | 31 | 0 | 124 |
| `16d61bb2` | 78, of which 7 were carried over | 36 | 0 | 125 |
| `3b8a5743` | 76 | 38 | 0 | 125 |
| `9dca4370` | 76 | 38 | 0 | 125 |
| `4b7e79f9` | 79, of which 3 were carried over | 35 | 0 | 115 of the 119 that still give a verdict |
| `87fe0cff` | 77, of which 5 were carried over | 37 | 0 | the same, but 10 of those in `late/` were not run |
| `339bcf29` | **77, of which 2 were carried over** | **37** | **0** | **none newly fails, but 4 in `late/` were not run** |

**No promise is lost, and none is gained.** Each broken one still has a known issue, or is broken by design. B2, D2, D61 and D79 are broken only under `--electric-subsets`, so 81 hold without that flag.
The check was made by a model that wrote none of the change. [Its runs](#the-runs-at-339bcf29) found no new lost change, wrong answer, leak or crash. [The shorter manual promises less](#what-the-shorter-manual-dropped) in a few places.
B10 and D98 were carried over without a run. So was each part of a verdict that says so, and each known issue but K67.

[A shorter check of `9b766a89`](#the-runs-at-9b766a89) changed no verdict. D23 and D63, which we had hoped to gain, are still broken.

The tables give the verdicts at `339bcf29`. At [`202b8b06`](#the-runs-at-202b8b06) the same 77 hold, but N17 and N35 are broken.

Some promises have been changed on purpose. D21 no longer covers `pglite-sync`. Its on-demand and progressive modes, and D32 to D34, need `--electric-subsets`. D37 is about the new client, and D50 has higher minimum releases and Postgres 19.
D96 covers what `2b732361` stored, and nodes of one release together. Clients with a token refetch once at that upgrade. The promises of [the new client](#what-is-new) and of [later features](#what-the-later-features-promise) are counted apart.

- The reviewers were models. `check PROFILE` is their `check.mjs PROFILE SEED`, and `documents` is their `documents.mjs`. Neither shares code with the project, and both are kept outside it.
- The campaign is `make faults`. Other names are the project's own tests, which were not run for these verdicts. A page is a file in `docs/`.
- **Held** means that the named check found nothing, at the size that it says. **BROKEN** names the reviewers' scripts that fail, without `.mjs`, and [the known issues](#known-issues) K1 to K73.
  One known issue breaks a promise, however rare it is. A script is listed under the promises that it breaks most directly. [The raw summaries](results/promises/339bcf29.txt) have every script's verdict.

## The customer's promises

| | promise | page | check | verdict at `6a90f99` | verdict at `339bcf29` |
|---|---|---|---|---|---|
| B1 | A change that is committed in Postgres is never lost, whatever engine nodes crash or restart. | requirements; guarantees | `check nodes`, `check mixed` (`Gap`, `NoRecovery`); campaign | **BROKEN**: `failover/leader-lost-in-a-backfill-forgets-the-migration` (held in both checkers) | held: no gap in `check` or the campaign; its script passes |
| B2 | Each client sees its subset change in log order, with no gap or duplicate, and every state equals its query at one log position, moves included. | requirements; guarantees | `check` with any profile (`WrongState`, `Gap`, `OutOfOrder`); campaign | **BROKEN**: `query/shared-plan-skips-a-subquerys-condition`, `source/restored-dump-misses-migrations`, `source/partition-emptied-in-its-own-transaction`, `source/truncation-from-an-old-snapshot-is-lost`, `promises/hidden-partition-leaves-phantom-rows`, `promises/late-subset-reply-loses-a-change`, `sharing/shared-plan-has-another-users-paths`, `sharing/subset-during-a-migration-spoils-others-windows`, `store/flipped-bit-in-manifest-gives-old-rows`, `access/huge-transaction-is-dropped-silently-by-the-package` (held in both checkers) | **BROKEN**: K1, K4, K61, all under `--electric-subsets` (its scripts pass) |
| B3 | A client that reconnects with its last offset gets exactly what it missed or an explicit refetch, and never a silently wrong subset. | requirements; guarantees | `check` (clients resume on random nodes and from old offsets); campaign | **BROKEN**: `engine/first-subsets-across-truncate-keep-old-rows`, `promises/late-subset-reply-loses-a-change`, `source/oversized-change-is-refused-for-a-day`, `engine/long-read-is-restarted-for-ever`, `store/foreign-history-file-is-believed`, `access/new-token-is-served-the-old-users-changes`, `operations/pglite-keeps-rows-that-a-restore-removed` (held in both checkers) | **BROKEN**: K9; K1, K4 and K61 under `--electric-subsets` (its scripts pass) |
| B4 | While a client's serve node is up and reachable, a committed change reaches it within **2 s**. | requirements; guarantees | `check` (`Late`); campaign, on idle cores | **BROKEN**: the campaign's seeds 9101, 9102, 30 and 8102 (below); `late/large-transaction-delays-everybody`, `late/joins-to-a-large-team-stop-the-node`, `late/many-scans-fall-behind`, `source/vacuum-holds-up-the-stream`, `engine/guard-flip-freezes-the-node`, `engine/two-column-not-exists-rereads-the-shape`, `query/change-to-a-long-array-is-late` | **BROKEN**: seeds 1090221 and 1090222; `late/large-transaction-delays-everybody`, `late/many-scans-fall-behind`; K18, K21 to K27, K29 to K39, K42 to K45, K50, K53, K58, K60, K67, K72, K73; the client's back-off (5 of its 7 scripts pass) |
| B5 | In failures and partitions, updates may be late or refused, but are never wrong. | requirements; guarantees | `check network`, `check history`, `check mixed`; campaign | **BROKEN**: `failover/cut-off-node-serves-the-old-primary`, `failover/failing-back-decodes-with-an-old-definition` (held in both checkers) | **BROKEN**: K9 (its 2 scripts pass) |
| B6 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | requirements | `check nodes`, `check network`, `check single+nodes`; campaign | **BROKEN**: `failover/leader-lost-in-a-backfill-forgets-the-migration`, `failover/cut-off-node-serves-the-old-primary` (held in both checkers) | held: `check nodes+tight`, `network` and `single+nodes`; the campaign; its 2 scripts pass |
| B7 | A node that comes back with an old or empty disk catches up before it votes or answers. | requirements | `check nodes` (`StaleAfterRestart`, `WrongState`) | **BROKEN**: `promises/restarted-node-answers-before-catching-up` (held in `check`) | **BROKEN**: K41, for a NATS server. The engine's own nodes held in `check nodes+tight` and the campaign, and its script passes |
| B8 | Data that was confirmed as saved, or that cannot be replaced, is never lost. | requirements | as B1; `check history` (a lost log must give a 409) | **BROKEN**: `failover/leader-lost-in-a-backfill-forgets-the-migration`, `operations/engine-drops-the-applications-table`, `operations/data-directory-destroys-other-files` (held in both checkers; no power cut was tried) | held: `check history`; its 3 scripts pass. Power cuts are carried over, but for the simulation's |
| B9 | Other data may be recomputed, so the system carries on without it and does not wait. | requirements | kill two of three store nodes for good, and time first syncs, moves and resumes | **BROKEN**: `source/oversized-change-is-refused-for-a-day`, `store/full-stores-keep-their-shards` (held in that test, after waits of 6 s, or of 30 s for a refetch) | held: two store nodes lost for good; its 2 scripts pass |
| B10 | Nothing is copied for each subscriber, and removing a subscription does not scan its view. | requirements; architecture | `cargo bench -p sv-serve --bench subscriptions`; Kestrel's `memory` gate | not checked | held: carried over |
| B11 | A stalled subscriber cannot pin history without bound: it is cut loose. | requirements; protocol | `documents`; Kestrel's `stalled` gate | **BROKEN**: `late/slow-readers-pin-catch-up-pages` (held for one stalled stream) | held: `documents`; its script passes |
| B12 | One change to a dependency does not swamp the source with catch-up queries, even for 30,000 subscriptions. | requirements; guarantees | `documents`; Kestrel's `source` gate | held for 500 subscriptions | held: `documents`, for 500 subscriptions. Kestrel's 2,000 are carried over |
| B13 | All of that holds for 1.5 million clients, 400,000 subscriptions, 300 million rows, 25,000 commits a second and teams of 40,000. | requirements; README | Kestrel's `fleet` profile | **BROKEN**: `query/row-with-a-long-array-exhausts-memory`, `late/joins-to-a-large-team-stop-the-node` | **BROKEN**: K17, K39 (its 2 scripts pass) |

## The documents' promises

### Streams

| | promise | page | check | verdict at `6a90f99` | verdict at `339bcf29` |
|---|---|---|---|---|---|
| D1 | At `up-to-date` the rows are the query's at `global_last_seen_lsn`, and every later change has a greater `lsn`. | protocol | `check` | **BROKEN**: `sharing/shared-plan-has-another-users-paths`, `promises/hidden-partition-leaves-phantom-rows` (held in both checkers) | held: `check`; the campaign; its 2 scripts pass |
| D2 | No insert of a held key, no update or delete of an absent one, and no key twice in a transaction. | protocol | `check` | held | **BROKEN**: by design, a client of subsets is sent each update as an insert, even of a key that it holds. That needs `--electric-subsets` |
| D3 | Every change, a move's too, has its transaction's `txids`, and `old_value` is what the client held. | protocol; writes | `check` | held | held: `check` |
| D4 | A transaction arrives whole, in one response, and a rolled-back one or a rolled-back savepoint never arrives. | protocol; writes | `check` (streamed, prepared and aborted transactions) | held | held: `check` |
| D5 | The same handle and offset give the same messages in the same order on every node. | architecture | campaign (`Unrepeatable`) | held | held: the campaign. A response that ends in `.due` has no changes, so their order is the same |
| D6 | In a reply that is not live, `up-to-date` means that the client has all that the node has. | protocol | campaign (`Stale`) | held | held: the campaign. Such a reply that only says that changes are due has no `up-to-date` |
| D7 | All pages of a first sync are at one position, across writes, nodes and restarts. | guarantees | `check`, `check tight` | held | held: `check`, `check nodes+tight` |
| D8 | A client can resume on any node from any offset that it was given, and `<lsn>_0` is always valid. | guarantees; protocol | `check` | **BROKEN**: `store/resume-gets-400-for-a-group-it-left`, `engine/move-reads-an-oversized-group-and-ends-the-client` | held: `check`, from bare offsets and with witnesses; its 2 scripts pass. With a secret, that is from where the client's stream began |
| D9 | Nobody refetches while one copy of their history survives, but for the causes in X20 to X26. | guarantees | `check`, campaign (`NeedlessRefetch`) | **BROKEN**: `store/restarts-multiply-the-history`, `source/rolled-back-message-begins-an-epoch`, `source/uncommitted-value-replaces-the-slot` (held in both checkers) | **BROKEN**: K14, K52, K55, K56, K57, K59, K65 (its 3 scripts pass) |
| D10 | History lasts **24 h** or **8 GiB**. `too_far_behind` needs a request that is not live, **30 s** away, and over **8 MiB + 8 times** the rows. | guarantees; limits | campaign; `check tight` | **BROKEN**: `store/restarts-multiply-the-history` (held at 30 s of retention) | held: no early refetch in the campaign, whose rounds last minutes, or in `check nodes+tight`; its script passes |
| D11 | A 409 has `must-refetch`, a documented reason and another handle, and disturbs no other client. | protocol | `documents`; `check` | held | held: `documents`; `check` |
| D12 | A client that names a handle as expired is not given it again, and keeps its rows. | guarantees; protocol | `check` (`ExpiredHandle`) | **BROKEN**: `promises/expired-handle-is-issued-again` | held: `check`; its script passes |
| D13 | An idle client gets `up-to-date` at least every **20 s**, and its offset and the slot advance. | protocol | `documents` | held for the client | held: `documents`, for the client. The slot is carried over |
| D14 | Values arrive as Postgres prints them, in UTC and the ISO styles, whatever the database's settings. | guarantees | `documents`; `check` | held | held: `documents`; `check` |
| D15 | `electric-schema` says `not_null` only where no null can follow. | protocol | `documents` | held | held: `documents` |
| D16 | Only a client that accepts gzip gets it, with the same messages and no delay. | protocol | `documents`; `check` | held | held: `documents`; `check` |
| D17 | A cache keyed by the whole URL cannot make an answer wrong. Errors, 409s and replies to tokens are `no-store`. | protocol | `documents`; `cluster/ecosystem` | held for the headers | held: `documents`, for the headers |
| D18 | A misspelt or repeated parameter gets a 400. Bad input gets a 4xx and disturbs nobody. | protocol; guarantees | `documents` | **BROKEN**: `query/search-for-an-emoji-fails-other-clients`, `query/ordering-in-canadian-french-panics` (held for the parameters) | held: `documents`; its 2 scripts pass |
| D19 | A client that reads nothing for **20 s** (`--lease`) is disconnected, and can resume. | protocol | `documents` | held | held: `documents` |
| D20 | A transaction of any size passes in bounded memory: a million rows in under **400 MiB**. | guarantees | the test `large` | **BROKEN**: `source/wide-transaction-is-merged-in-memory`, `store/row-in-many-groups-exhausts-memory` | held: its 2 scripts pass, and nothing else tried it |
| D21 | Electric's client, `useShape`, TanStack DB and `pglite-sync` work unmodified, given the listed options. | compatibility | `cluster/ecosystem`; `check` with `CLIENT` | **BROKEN**: `operations/pglite-keeps-rows-that-a-restore-removed`, `operations/tanstack-progressive-fails-with-a-duplicate-key` (held for Electric's client) | **BROKEN**: K4, K8 and K61, under `--electric-subsets`; by design, `forceDisconnectAndRefresh()` can return before the changes that are due |
| D22 | `awaitTxId` resolves only once the write is in the client's rows. | guarantees | `cluster/ecosystem` | **BROKEN**: `engine/await-txid-succeeds-before-the-commit`, `engine/await-txid-times-out-after-a-restart` | held: its 2 scripts pass, and nothing else tried it |
| D23 | `DELETE /v1/shape` makes that shape's clients refetch, and no others. | protocol | `documents` | held in one process | **BROKEN**: K56 (held for one shape, in `documents` and in a cluster; at `9b766a89`, for a table too) |

### Filters, windows and subsets

| | promise | page | check | verdict at `6a90f99` | verdict at `339bcf29` |
|---|---|---|---|---|---|
| D24 | A filter gives Postgres's answer, or a 400 that names the problem. | queries | `check`; `cargo test -p sv-query` | **BROKEN**: `query/shared-plan-skips-a-subquerys-condition`, `query/seek-by-unordered-primary-key-loses-rows`, `query/lower-of-a-final-sigma-differs`, `query/search-for-an-emoji-fails-other-clients`, `sharing/shared-plan-has-another-users-paths` (held in `check`) | held: `check`; its 5 scripts pass |
| D25 | A row that makes a filter fail ends only that subscription, with a 400. | queries | `documents` | **BROKEN**: `query/strangers-row-fails-a-guarded-subquery` | held: `documents`, adapted: the 400 follows one 409; its script passes |
| D26 | Text is ordered exactly as the database does, or the query is refused. The order never changes under a client. | queries | campaign (libc and ICU windows) | **BROKEN**: `query/ordering-in-canadian-french-panics` (held in the campaign) | held: the campaign; its script passes |
| D27 | New or dropped indexes and new statistics cause no refetch and no break in a stream. | queries | `check` (indexes come and go) | **BROKEN**: `engine/revision-of-paths-ends-served-clients` | held: `check`; the simulation; its script passes |
| D28 | A filter beyond the limits (**64** levels, **16** subqueries, **4,000** operators, **256 KiB**) is refused with a message. | limits | `documents` | held | held: `documents` |
| D29 | A window equals Postgres's `ORDER BY … LIMIT` at every position, with ties, NULLs and moves, and has B1 to B4. | windows | `check`; campaign | **BROKEN**: `query/seek-by-unordered-primary-key-loses-rows`, `late/storm-holds-up-other-teams`, `sharing/subset-during-a-migration-spoils-others-windows` (held in both checkers) | **BROKEN**: K18, K21, K58 (its 3 scripts pass) |
| D30 | `OFFSET`, a limit over **1,000**, an order by a hidden column, and a subset of a window get a 400. | windows | `documents` | held | held: `documents` |
| D31 | Pages by key range give every row once. | windows | `documents` | held | held: `documents` |
| D32 | A subset's rows are the shape's matching rows at the position that its reply names. | subsets | `check` (`WrongSubset`); campaign | **BROKEN**: `query/seek-by-unordered-primary-key-loses-rows` (held in both checkers) | held: `check`; the campaign; its script passes |
| D33 | Once its stream has passed every reply's position, a client of subsets has exact rows. | subsets | `tests/clients/subset-rules.mjs` | **BROKEN**: `engine/first-subsets-across-truncate-keep-old-rows`, `promises/late-subset-reply-loses-a-change` | **BROKEN**: K1, K4, K61 (its 2 scripts pass) |
| D34 | A subset can only narrow its shape. No error reveals another row or column, and a client cannot override a proxy's part. | subsets | `documents` | **BROKEN**: `access/subset-reads-other-users-rows-by-key` | held: `documents`; its script passes |

### Channels

| | promise | page | check | verdict at `6a90f99` | verdict at `339bcf29` |
|---|---|---|---|---|---|
| D35 | At every checkpoint all members equal their queries at one position, across resumes, joins, removals and refetches. | guarantees; channels | `check` (`Torn`); campaign | held on the wire | held: `check`, on the wire |
| D36 | A checkpoint's position never decreases. | guarantees | `check` | **BROKEN**: `access/checkpoint-goes-back-on-a-lagging-node` (held in `check`) | **BROKEN**: by design, after a restore has undone the last checkpoint (held in `check`, and in its script's scenario with the new client) |
| D37 | The package calls `onCheckpoint` only when every shape is at that position, and resumes on any node with no error or refetch. | client's README | `check` with `CLIENT` | **BROKEN**: `access/checkpoint-announced-before-sse-stream-has-it`, `access/checkpoint-announced-while-a-shape-is-left-behind`, `access/aborted-stream-silences-checkpoints-for-ever`, `access/channel-never-passes-a-large-row-on-a-slow-link`, `access/subset-stays-ahead-of-later-checkpoints`, `access/huge-transaction-is-dropped-silently-by-the-package`, `access/new-token-is-served-the-old-users-changes` (held in `check`) | held: `check`, with four to seven clients; three scenarios of its scripts. The large transaction and the slow link are carried over |
| D38 | A channel hears something every **4 s**, and its client is current elsewhere within **10 s** of a node's silent death. | channels | `documents`; campaign (`Pause Serve`) | held for the 4 s; the 10 s was not timed | held: `documents`, for the 4 s; the 10 s was not timed |
| D39 | A channel carries up to **1,000** shapes, and each has B1 to B4. | channels; guarantees | `check` | **BROKEN**: `access/channel-over-its-limit-stalls-every-shape` (held for 12 shapes) | held: `check`; its script's scenario, with 1,000 queries of the new client. Its back-off counts as X18 |
| D40 | A channel grants nothing: each shape is authorised by itself, and another origin's handshake with cookies is refused. | channels | `documents` | held | held: `documents` |
| D41 | A ticket opens one shape, and a user whom the proxy refuses loses it within the ticket's lifetime. | channels | `documents` | held for the first half | held: `documents`. A ticket's end is carried over |

### Time

| | promise | page | check | verdict at `6a90f99` | verdict at `339bcf29` |
|---|---|---|---|---|---|
| D42 | Clock jumps, stalled or reconnecting clients, migrations, vacuums, dumps and partition maintenance leave the limit at **2 s**. | guarantees | campaign (`--only Everyday`) | **BROKEN**: `source/vacuum-holds-up-the-stream` (held for steady clients in seed 8102, but for backfills) | **BROKEN**: K31, K33, K45, K50, K60, K66 (its script passes) |
| D43 | With any node restarted by SIGTERM, or an ingester or a NATS server killed or wiped, a change takes at most **2 s**. | guarantees | `check nodes` (`LateInFault`); campaign | held | **BROKEN**: K32, K37 |
| D44 | With one store node killed, paused, cut off, added or with a bad disk, at most **3 s**. | guarantees | `check nodes`, `check network`; campaign | **BROKEN**: `store/lagging-store-is-still-asked-first` | held: `check network`; the campaign; `features`; its script passes |
| D45 | With a serve node killed, or the engine's sessions terminated, at most **3 s**. | guarantees | `check nodes`, `check network`; campaign | **BROKEN**: in Kestrel's rough mix on an idle machine, the last client of a killed node was current after 22.7 s (held in `check` and in `late/failover-of-windows`) | **BROKEN**: K39; seed 1090222, which was not run again (its script passes) |
| D46 | With an ingester paused or cut off from NATS, at most **5 s**. | guarantees | `check nodes`, `check network`; campaign | held in 6 faults aimed at the leader: 3.3 to 4.7 s | **BROKEN**: K32, K42 |
| D47 | A transaction of up to **250,000 rows or 50 MB** keeps every delivery within **2 s**. A million narrow rows delay others by at most **1 s** on a quiet engine. | limits; postgres | campaign (`backfill`), read without its allowance | **BROKEN**: 12 steady clients took up to 2.9 s behind two transactions of 100,000 rows (seed 8102); `late/large-transaction-delays-everybody` | **BROKEN**: `late/large-transaction-delays-everybody`; K24, K26, K33, K60 |
| D48 | Within **60 s** of a fault's healing every node is healthy, every shard has two copies and 97% of busy clients are current. A node or client that is behind gains on the log. | guarantees; architecture | `check` (`NoRecovery`, which requires 100%); campaign | **BROKEN**: `failover/dead-read-connection-stalls-a-move`, `failover/full-disk-is-never-trimmed`, `late/recovery-after-a-pause`, `late/resumed-windows-lose-ground`, `failover/long-search-for-a-crash-never-ends` (held in both checkers) | **BROKEN**: `late/recovery-after-a-pause`; K22, K29, K30, K34, K41, K53, K67, K73 (4 of its 5 scripts pass) |
| D49 | Only the clients that need it wait for a move, a locked table or a first sync. Clients that come back delay nobody. | guarantees; architecture; postgres | campaign | **BROKEN**: `late/locked-table-holds-up-other-users`, `late/first-syncs-take-the-moves-connections`, `store/move-waits-for-anothers-first-sync`, `engine/subquery-with-a-range-freezes-the-node`, `late/sorts-for-subsets-hold-up-windows`, `store/move-queues-behind-first-syncs-sorts`, `late/windows-over-a-large-subquery-stop-the-node` | **BROKEN**: K27, K50 (its 7 scripts pass) |

### Postgres

| | promise | page | check | verdict at `6a90f99` | verdict at `339bcf29` |
|---|---|---|---|---|---|
| D50 | Postgres 15 to 18 work, and releases before 15.13, 16.9 and 17.5 are refused. | postgres | `check` with each `PG_BIN` | held on 15 and 18; no old release was tried | held: `check` on 18; a script each on 17.5 and 19. The others are carried over |
| D51 | A harmless migration (index, constraint, default, grant, `VACUUM FULL`, empty partition) causes no refetch. | postgres | `documents`; campaign | **BROKEN**: `source/ordinary-commands-begin-an-epoch` | **BROKEN**: K55; by design, `REINDEX CONCURRENTLY` of a deferrable key causes a refetch (held in `documents`; its script passes) |
| D52 | Every other migration is noticed, and makes just the listed shapes refetch, even if it is undone or a writer is open across it. | postgres | `documents`; campaign | **BROKEN**: `source/truncation-from-an-old-snapshot-is-lost`, `source/drop-during-a-type-change-stops-the-engine`, `source/ordinary-commands-begin-an-epoch` (held in both) | **BROKEN**: K59 (held in `documents` and the campaign; its 3 scripts pass) |
| D53 | Without event triggers answers are as exact, and a migration costs only its own table. | postgres; managed-postgres | campaign (`--role owner`) | **BROKEN**: `source/restored-dump-misses-migrations`, `source/partition-emptied-in-its-own-transaction`, `source/undone-migration-gives-wrong-states`, `source/dropping-a-swapped-table-stops-the-engine`, `source/large-migration-is-checked-for-ever` | **BROKEN**: K31 (its 5 scripts pass) |
| D54 | A migration that bypasses the triggers is found before any later change passes, but for X1. | postgres | `documents`; campaign | held | held: `documents`; the campaign. No script of ours shows the cases that were fixed |
| D55 | The engine's triggers make no command fail, and syncing a table makes no write fail. | guarantees | `crates/postgres/tests` | **BROKEN**: `source/triggers-make-commands-fail`, `source/new-partition-cannot-be-updated` | **BROKEN**: K11, K13; by design, a command fails if its trigger cannot record that it has failed (1 script passes, and the other's table is now refused) |
| D56 | Beginning to follow a table holds the application's queries up for at most **500 ms**. | postgres | `documents` | held | **BROKEN**: by design, some migrations wait for about 1 s behind a slow join (held in `documents`) |
| D57 | A commit that is visible but not yet streamed, or the reverse, gives no wrong answer. | guarantees | the test `source`; `check promotions` | held in `check` | held: `check mixed` |
| D58 | A transaction that is streamed while open gives the same result as a small one. | postgres | `check` (odd seeds stream from 64 kB) | **BROKEN**: `source/uncommitted-value-replaces-the-slot`, `source/rolled-back-message-begins-an-epoch` (held in `check`) | held: `check`; its 2 scripts pass |
| D59 | A value that Postgres cannot stream does not stop the engine. | guarantees | `tests/protocol/operations.rs` | **BROKEN**: `source/unprintable-label-begins-epochs-for-ever`, `failover/unstreamable-value-after-a-catalog-write-stalls`, `failover/unstreamable-value-before-a-crash-stalls` | held: its 3 scripts pass, and nothing else tried it |
| D60 | After a dropped slot, a restore or a lossy failover, every client that saw what was lost gets a 409. | guarantees; log | `check history`; campaign | held | **BROKEN**: K9 |
| D61 | A restart or crash of Postgres, or of all ingesters, costs no refetch. | guarantees; postgres | `check promotions`; campaign | **BROKEN**: `source/rolled-back-message-begins-an-epoch` (held in both checkers) | **BROKEN**: K14, under `--electric-subsets` (its script passes) |
| D62 | On Postgres 17 and 18 a prepared promotion costs no refetch, and `promotion_is_free` says truly whether it would. | promotions | `check promotions`; campaign | held on 18 | **BROKEN**: K14, K52 |
| D63 | After a free promotion, 4,000 clients get changes within **2.1 s** (a measured figure; the campaign requires 2 s), if there is CPU to spare. | promotions | campaign (`--only Promote`) | **BROKEN**: up to 3.4 s in seed 9101 and 5.9 s in 9102, with the cores at most 87% busy | **BROKEN**: K36 |
| D64 | No promotion gives a wrong answer. The engine follows the primary on the latest timeline, and the first in the URL if two tie. | promotions | `check promotions`, `check history` | **BROKEN**: `failover/cut-off-node-serves-the-old-primary`, `failover/failing-back-decodes-with-an-old-definition`, `failover/two-standbys-promoted-to-one-timeline`, `failover/ingesters-take-the-log-from-each-other` (held in `check`) | held: `check mixed`, `check history`; the campaign; its 4 scripts pass |
| D65 | A standby that holds the stream back is logged within **2 s**, and fails every health check after **5 s**. | promotions | stop a standby named in `synchronized_standby_slots` | not checked | held: `rest`. It was logged after 0.2 s, and every check failed after 3.2 s |
| D66 | A wide column that was left out of the log is right once a query uses it, and nobody refetches. | postgres | `check` (late clients); campaign | held | held: `check` (late clients); the campaign |
| D67 | Rows that the store has are served without a query to Postgres. | guarantees | `documents` | held | **BROKEN**: by design, a new signed stream asks Postgres for its position, and gets a 503 while Postgres is down (`cached`; held in `documents`) |
| D68 | One change moves rows into **30,000** subscriptions for **one** query to Postgres, or none. | README; guarantees | `documents`; Kestrel's `source` gate | held for 500 | held: `documents`, for 500. Kestrel's 2,000 are carried over |
| D69 | Postgres's load does not grow with clients or nodes: the leader has **3 + 8** connections, and a standby one. | postgres | `documents`; Kestrel's `source` gate | held in one process | **BROKEN**: by design, those requests grow with new streams, up to 1,000 a second (`cached`; held for connections, in `documents`) |
| D70 | Dumps, restores, role settings and new credentials cause no wrong answer, needless refetch or lasting stall. | guarantees; postgres | campaign (`--only Everyday`) | **BROKEN**: `source/restored-dump-misses-migrations` (held in the campaign) | held: the campaign, with role settings, grants and restores; its script passes. A new password is carried over |
| D71 | A table that cannot be synced exactly (no key, a view, row-level security, …) is refused, with the fix. | postgres | `documents` | held for two kinds | held: `documents`, for two kinds |
| D72 | `doctor`'s SQL is enough, `doctor` and `explain` change nothing, and `uninstall` removes what the engine made. | guarantees | `documents`; campaign (`--role reader`) | **BROKEN**: `operations/doctor-prints-a-table-owners-commands`, `operations/doctors-script-makes-the-applications-writes-fail` (held in both) | held: `documents`; its 2 scripts pass |

### Security

| | promise | page | check | verdict at `6a90f99` | verdict at `339bcf29` |
|---|---|---|---|---|---|
| D73 | A node does not start without `--insecure` or a secret of **16** bytes. A stranger gets no rows. No secret, token or URL is logged. | SECURITY | `documents` | **BROKEN**: `access/post-channel-body-smuggles-a-request` (held in `documents`) | held: `documents`; its script passes |
| D74 | No text from a client reaches Postgres as SQL, and catalogs cannot be synced. | guarantees | `documents` | held by example | held: `documents`, by example |
| D75 | `--allow-table` holds in subqueries and named shapes too, and `--named-shapes-only` switches `/v1/shape` off. | permissions | `documents` | held for `--allow-table` | held: `documents`. Named shapes are carried over |
| D76 | A token reaches only named shapes with its own claims. Handles and offsets grant nothing, and reveal no other row's key. | permissions | `documents`; `attacks.rs` | **BROKEN**: `query/shared-plan-skips-a-subquerys-condition`, `query/client-chooses-rows-despite-an-array-claim` (held in `documents`) | held: `documents`, adapted to narrowing; `features`; its 2 scripts pass |
| D77 | A token needs a right signature, `sub` and `exp`, and `nbf`, `iss`, `aud` and `require` are enforced. | permissions | `documents` | held but for `iss` and JWKS, which were not tried | held: `documents`, and a script for keys that cannot be fetched. `iss` is carried over |
| D78 | No response lasts over **5 s** past its token's expiry, and a channel's shape ends with a 401. | permissions; channels | `documents` | held | held: `documents` |
| D79 | Deleting a membership takes effect as soon as it commits. `max_offset_age` bounds how far back a token reads. | permissions | `documents` | **BROKEN**: `engine/slow-first-subsets-miss-a-revocation`, `promises/restarted-node-answers-before-catching-up` (held for the first half) | **BROKEN**: K1 and K61, under `--electric-subsets` (its 2 scripts pass) |
| D80 | A user gets a 429 beyond **100** open requests, **100** shapes a minute or **64 MiB** a minute read from Postgres. | permissions | `documents` | **BROKEN**: `access/abandoned-requests-escape-every-limit` (held for open requests) | held: `documents`; its script passes. For the fix of K12 we rely on the project's test |
| D81 | No one user can use up a node's memory, connections or time. | SECURITY | `tests/protocol/attacks` | **BROKEN**: `query/one-subset-request-freezes-the-node`, `query/one-request-allocates-gigabytes-while-planning`, `access/one-user-fills-memory-with-unopened-channels`, `store/keys-of-empty-groups-are-unbounded` | **BROKEN**: K18, K71 (its 4 scripts pass) |
| D82 | A stranger holds at most **256 KiB** on a connection and **256 MiB** in all, guesses once a second, and keeps nobody out. | SECURITY | `tests/protocol/attacks` | **BROKEN**: `access/stranger-holds-memory-with-compressed-frames`, `access/wrong-secrets-cut-off-large-post-channels` | held: its 2 scripts pass, and nothing else tried it |
| D83 | A role that can only connect or read cannot cause a refetch or a wrong answer. A table's owner gains no privilege, and harms only that table's clients. | SECURITY; postgres | `crates/postgres/tests` | **BROKEN**: `source/message-prefix-replaces-the-slot`, `source/statistics-make-an-unreadable-event`, `source/logical-message-is-held-in-memory`, `access/table-owner-gains-bypassrls`, `operations/doctor-prints-a-table-owners-commands` | **BROKEN**: K10, K44, K55 (its 5 scripts pass) |
| D84 | Only a holder of `--peer-secret` can join, and links between nodes and to NATS can be encrypted. | SECURITY; deployment | the test `cluster` | not checked | held: `rest`, for the secret. Encryption is carried over |
| D85 | An operator's mistake is a 503 with no detail, never a 400, and no client learns the database role. | guarantees | `documents`; campaign (`Leak`) | held | held: `documents` |
| D86 | `sharedview dev` listens only on loopback, and answers only pages on localhost. | install | `tests/protocol/installed.rs` | **BROKEN**: `access/dev-database-readable-through-browser-cache` | held: its script passes, and nothing else tried it |

### Failures and resources

| | promise | page | check | verdict at `6a90f99` | verdict at `339bcf29` |
|---|---|---|---|---|---|
| D87 | After `kill -9` a single process's clients resume with the same handle. An empty or old directory gives a 409, never a gap. | guarantees | `documents`; `check single+nodes` | held | held: `documents`; `check single+nodes` |
| D88 | A second process on the same directory takes over with no refetch, and answers 202 only if it could lead. | deployment | `documents`; campaign (`Handover`) | **BROKEN**: `failover/standby-that-cannot-lead-says-ready` (held for the takeover) | held: `documents`; the campaign's handovers; its script passes |
| D89 | The cluster recovers by itself after losing every NATS server, store node or ingester, or everything. | guarantees | `check nodes`, `check mixed`; campaign | held | **BROKEN**: K41. Every node recovered in these runs |
| D90 | A node that has stopped delivering says so within **10 s**, with a reason, and none raises a false alarm. | guarantees; configuration | `documents`; campaign (`FalseHealth`) | **BROKEN**: `failover/cut-off-node-serves-the-old-primary`, `failover/dead-read-connection-stalls-a-move` (held in both) | **BROKEN**: K66, K67, K73 (held in `documents` and the campaign; its 2 scripts pass) |
| D91 | Clients keep their connections while no node hears the log, and for **90 s** while the store is away. | guarantees | campaign (`Disconnected`) | not checked; no round had such an outage alone | held: a script with outages of NATS and of the ingester for 50 s, and of the store for 85 s |
| D92 | A full or overloaded node answers 503 with `Retry-After`. | guarantees; limits | `tests/protocol/connections.rs` | not checked | held: `rest`, for a full node |
| D93 | History that both copies lost is read back from the saved log, with no refetch. A store node that is down is waited for **30 s**. | guarantees; store | `check nodes` (`empty disks`); campaign | held | held: a script that empties every store and then asks for every old offset |
| D94 | A store node with an old, empty, corrupt or full disk gives no wrong answer, and recovers by itself. | guarantees | `check nodes`; campaign (`--only Disk`) | **BROKEN**: `store/flipped-bit-in-manifest-gives-old-rows`, `store/foreign-table-file-loses-rows`, `store/restart-on-full-disk-never-makes-room`, `store/unreadable-history-is-never-replaced` | held: `check nodes+tight`; its 4 scripts pass |
| D95 | SIGTERM stops a node cleanly, and a rolling restart fails no request. | guarantees | `check nodes`; `cluster/serve` | held for clean stops | held: `check nodes+tight`, for clean stops |
| D96 | A cluster is upgraded or rolled back a node at a time with no refetch, from `c37e495` on. A node refuses a format that it cannot read. | upgrading; formats | `cluster/upgrade` | not checked | **BROKEN**: by design, the clients of a table with a `box[]` or a `geometry[]` refetch at the upgrade (held in a script that upgrades a cluster and asks for every old offset) |
| D97 | Clocks affect speed, and never an answer. | guarantees | campaign (`ClockJump`) | not checked | held: two jumps of nodes' clocks in the campaign. The rest is carried over |
| D98 | A subscription or a window takes at most **2 KiB** beyond what it shares. | guarantees; windows | Kestrel's `memory` gate | not checked | held: carried over |
| D99 | Every queue, cache and history has a bound, and a node exits by itself only if its disk is full or corrupt. | guarantees; architecture | `check` (`Crash`); Kestrel's `memory` gate | **BROKEN**: `query/row-with-a-long-array-exhausts-memory`, `store/evicted-rows-stay-on-disk`, `store/page-copies-a-row-for-each-group`, `late/slow-readers-pin-catch-up-pages`, `query/ordering-in-canadian-french-panics`, `query/one-row-has-gigabytes-of-composite-keys`, `operations/huge-flag-value-panics` (held no crash in either checker) | held: no crash in any run; its 7 scripts pass |
| D100 | Engines with different names keep apart. An ingester exits, or stands by, if another engine has its name or its slot. | deployment; configuration; operations | start two engines | **BROKEN**: `operations/copy-of-the-database-takes-over-the-log`, `operations/wrong-database-url-steals-productions-slot`, `operations/names-of-two-engines-collide` | held: its 3 scripts pass |
| D101 | The HAProxy and nginx configurations that the documents give pass every shape on, and the URL's TLS settings mean what they do in libpq. | deployment; postgres | `cluster/ecosystem` | **BROKEN**: `operations/one-503-takes-every-node-out-of-nginx`, `operations/wide-table-cannot-pass-the-shipped-proxies`, `operations/unknown-url-parameters-switch-tls-off` | held: its 3 scripts pass, and nothing else tried it |

## Exceptions in the documents

Each of these takes something away from the customer's promises. **After a failure** means that the exception, or its present number, was written once a run had missed the promise,
so that the document was changed and the engine was not. The commits are from `git log -S` and `git diff 6afde86 6a90f99`, and the runs from `journal/`.

### Wrong answers (against B2, B3 and B5)

| | exception | page | added | script |
|---|---|---|---|---|
| X1 | A migration with the event triggers off is missed if its trace is overwritten, or if it attaches, writes and detaches a partition. Rows "stay wrong". | guarantees; postgres | `fd156ef` | `promises/hidden-partition-leaves-phantom-rows` |
| X2 | A restore of a snapshot with RAM is missed if every node has forgotten the lost commits. | guarantees; log | `980e692` | |
| X3 | A client of subsets misses changes for good if a first reply is delayed by over 10 s, or its nodes are that far apart. It needs no privilege, although limits.md begins by saying that each way to a wrong answer does. | subsets; guarantees; limits | `c020dea`, with the feature | `promises/late-subset-reply-loses-a-change` |
| X4 | A client of subsets is not at one position while it replays, and progressive mode can fail with a duplicate key. | subsets | `c020dea` | `operations/tanstack-progressive-fails-with-a-duplicate-key` |
| X5 | Wrong rows follow if two databases share a `--name`, if an extension changes how its type prints, or (where Postgres would fail) if a scalar subquery's unique index is dropped. | deployment; postgres; queries | the last of them in `b2c3d95` | |
| X6 | Clients keep the old primary's state until a 409 reaches them. Behind one host name, the engine stays for good with an old primary that goes on streaming. | guarantees; promotions | `8f61421`, `eb824a6` | |
| X7 | Without the right options, Electric's client stops for good and `pglite-sync` loses changes. `awaitTxId` can succeed early. A row beyond a window's end that fails the filter "may or may not" end it. Two live pages drift apart. | compatibility; guarantees; windows | `df5e36f`; the last two in `b2c3d95` and `5b7f8fe` | `engine/await-txid-succeeds-before-the-commit`, `operations/pglite-loses-changes-after-a-cut-response`, `operations/tanstack-on-demand-misses-a-row-that-moves-in` |

### Lateness (against B4)

| | exception | page | added | script |
|---|---|---|---|---|
| X8 | A large transaction delays every later commit: 5 s for a million narrow rows under load, and several times that for wide ones. | guarantees; postgres; limits | `8f61421`. **After a failure:** `b981e0a` changed 1.8 s to 5 s when Kestrel missed it. | `late/large-transaction-delays-everybody` |
| X9 | With nested subqueries and pages or buffers at a thousandth of their default, up to a minute. | guarantees | **After a failure:** `90251e7`, for seven seeds of the deep test. | |
| X10 | A shape that scans its table has no limit. | guarantees; limits | **After a failure:** `7da823d`, for the test with 2,000 scans. It was then used to explain seeds 30 and 8102. | `late/many-scans-fall-behind` |
| X11 | A resume takes time in proportion to its history. | guarantees | **After a failure:** `5baf37a`, for seed 5004. | `late/resumes-across-large-transactions` |
| X12 | Nothing holds on a machine with no CPU to spare, not even the 60 s. | guarantees; promotions | **After a failure:** `8f61421`, for seeds 10 and 30 of the first campaign, and `320f0d3`, for seed 9031. | |
| X13 | Under the fleet's load, the loss of a whole role costs 12 to 26 s more than it lasted. | guarantees | **After a failure:** `350c3ce` and `7699730`, for a run that had not recovered. | |
| X14 | One commit that replaces 1,000 windows of 1,000 rows takes up to 6 s. | guarantees; windows | **After a failure:** `2b6ce2f`, for a missed benchmark. | `late/storm-holds-up-other-teams` |
| X15 | With filters, windows and channels together at 150,000 clients, up to a minute. Beside a 100 KB value in use, seconds. | limits; README; postgres | **After a failure:** `1e944e3` and `b981e0a`, for missed runs. | `late/wide-values-delay-everybody`, which passes at its small size |
| X16 | A first sync or a move waits while Postgres is down or the table is locked. A first sync by a new column waits for a synchronous standby. | guarantees | `8f61421`. **After a failure:** the second half, in `590e96b`, for a test that was then changed. | `late/locked-table-holds-up-other-users` |
| X17 | A change of over 512 MiB in a cluster gives its readers a 503 for 24 h, and no refetch. That is also against B3 and B9. | guarantees; limits; postgres | `87c35c1`, after a reading | `source/oversized-change-is-refused-for-a-day` |
| X18 | No limit holds in a storm beyond the sockets, beside a subquery of millions of values, after the spool is full, behind a channel's slowest member, behind a dead standby, above 47,000 commits a second, or in Electric's back-off of up to 32 s. | guarantees; queries; postgres; channels; promotions; limits | various | |
| X19 | Two transactions of 100,000 rows may take 5.4 to 6.4 s, although that is no failure and limits.md promises 2 s for 250,000 rows. | guarantees | `3b1585e`, scaled from a figure of 17 s for a million rows that is no longer stated | |

### Refetches and waits (B3 allows an explicit refetch, so these bear on D9 and B9)

| | exception | page | added |
|---|---|---|---|
| X20 | History ends at `--retention` or `--history-bytes`, which at 25,000 changes a second is minutes. | limits; guarantees | from the start |
| X21 | A client that is far behind is told to refetch, although the history exists. | guarantees | `f901b5e`. The checker was widened to match in `90f17a3`. |
| X22 | A client with a provisional offset refetches when Postgres restarts or is promoted. | guarantees; subsets; promotions | **After a failure:** `693dbd6`, for seed 8400. The checker was widened to match in `4271e8c`. |
| X23 | Clients refetch if JetStream loses data, if the member list is lost, or after a power cut without `sync_interval: always`. | guarantees; log | **After a failure:** the member list, in `2ba973a`, for simulation seed 121,422. |
| X24 | Clients wait or get a 503 for `--peer-patience` (30 s) when the last copy of their history is down, and then refetch. | guarantees; deployment | `b9a9eb6` |
| X25 | Clients refetch at the log's bounds, at a change that Postgres cannot stream, after 256 restarts, after a crash that cannot be located, and when `lc_monetary` changes. | guarantees; log; postgres | `1d7176b`, `dc62800` and others |
| X26 | Clients refetch after a dropped slot, a restore, a lossy failover, a `TRUNCATE`, a migration that they can see or that no trigger announced, a deleted shape, the loss of a single process's disk, `max_offset_age`, or 16 revisions of statistics. | guarantees; postgres; permissions; queries | various |
| X27 | While every store node or every NATS server is down, new clients get a 503, although Postgres has their rows. | deployment; protocol | from the start |

## What the campaign's checker excused

All five have since been [replaced by rules](faults.md), which still allow any delay during two failures at once.

| | excuse | what it hides |
|---|---|---|
| E1 | `catalogue.sql:207` allows a backfill 3.4 s more, and 4.4 s with a reconnect (X19). | B4 and D47. On idle cores in seed 8102, 12 steady clients were up to 2.9 s late in the backfill with nothing failed, and 11 up to 4.0 s with the reconnect. None was reported. |
| E2 | `plan.rs:250` gives no limit to a storm of migrations, and `Episode::allowance` gives none to any two things at once, even if neither is a failure. | B4 and D42, for clients of other tables. The documents do not list the storm among the excused faults. |
| E3 | `staleness.rs:26` skips every disturbance, and `best_reading` lets a session lie in any history, however late it began. | B7, which is therefore never checked. A node that serves an abandoned primary to new clients passes, if they refetch in the end. `check` shares the second weakness. |
| E4 | `Stream::begin_without_rows` judges a client of subsets as if it had had every row, and that client never has two requests open. | B2 and B3 for such clients (X3), since the rows that they really hold are never judged. |
| E5 | `protocol.rs:44` accepts any 429 or 5xx at any time, and no first sync is timed. | A first sync or a refetch that is refused until the end of a round, with nothing wrong. |

## What the check found

### At `339bcf29`

**`now()` had never met real faults,** so we wrote `screen`. Twelve of our clients each follow 14 queries on one channel, with aggregates, related rows, windows and memberships that run out. They connect through two edges in three zones. Each role, NATS and whole zones are killed or paused, and some lose their disks.

The oracle cannot ask Postgres after each commit, as `check` does, because the engine commits too. A slot of our own gives every commit's position and time. The writes are then replayed in a second database, with `now()` replaced by that time. With the oracle's clock a second ahead, 29,932 of 86,508 states failed, as they should. With the right clock, none of two million did.

**Our first rule for lateness was wrong, and two runs failed by it,** with delays of up to 4 s. It timed every commit, but a channel whose rows do not change gets a checkpoint only every 4 s. The rule now times each commit or second that changes the client's results, with the same limits. The second run's seed then passed, and its slowest undisturbed change took 257 ms. Nobody else has read that change.

**All four scripts in `outages/` pass,** which none did at `2b732361`. An overload of 20 s made changes up to 22 s late, and was over 51 s later. The clients of a starved serve node were up to 22 s late before they moved, and 27 s behind a starved edge. The manual gives those no limit.

**Known issues.** K71 is no longer listed, and K21 and K67 are narrower. No verdict changes, since D81 still has K18, and D48 and D90 have others. The campaign's limits are no looser than they were, and it now judges aggregates and related rows.
Two issues were listed just after this build, and we did not reproduce them. K74 is DDL at `REPEATABLE READ`, which makes queries with `now()` refetch (D9, D51). K75 is a slow serve node with over 1,000 queries for one edge (N33).

#### What the shorter manual dropped

We compared today's pages with this list, and with the guarantees, edges and known issues of `c0b884c6`. The five main promises and their times stand.

| against | what changed |
|---|---|
| D67, D69 | The guarantees say that Postgres's load does not grow with clients, and have lost the exception for signed streams and its bound of 1,000 a second. **That promises more than is true:** 1,245 first syncs of cached rows took 2,505 statements. |
| D83 | No page says that a role which can only read cannot make an answer wrong. The threat model covers one that can only connect. |
| D87 | Clients resume after `kill -9`, but no longer "with the same handle". |
| D42, D44, D48 | The table of times no longer names a storm of migrations or a lost store node. The page no longer says that the 2 s holds again after a recovery. |
| D9 | There is one new cause of a refetch: Postgres's clock is put back under a query with `now()`. |
| B4 | The 10 s for a first sync is now only in the campaign's README. |
| N13 to N15 | An edge's 0.75 s, 1.2 s, 6 s and 10 s are gone. A silent serve node now keeps its place for 1.2 s, and the promise is 5 s for a change. Each query is evaluated on two nodes. |

#### What the newest features promise

Of the earlier ones, N1 to N3, N5, N8, N10 to N12, N14, N16 to N20, N23 and N25 held again. N22's script now passes, but K67 remains for a migration during an overload. The others were not checked again.

| | promise | page | verdict |
|---|---|---|---|
| N27 | Aggregates have Postgres's values and digits at every checkpoint. | queries | held: `screen`, for all five functions, groups and `FILTER`; the campaign |
| N28 | So do related rows, nested and with a limit for each parent. A relation grants nothing. | queries | held: `screen`; the campaign |
| N29 | `now()` is the latest commit's second, for all of a client's queries. A permission that runs out in an outage admits nothing later. | queries | held: `screen`, with outages of up to 25 s and crashes of Postgres; the simulation |
| N30 | A row moves within **1 s** of its time, plus the usual delay, even with no writes. | queries | held: `screen` |
| N31 | If Postgres's clock is put back, `now()` waits, or its clients refetch. | queries | not checked |
| N32 | An optimistic write is applied once, and its guess and result are never shown together. | client | held: `screen`, with an API that loses answers. Reloads, tabs and refusals were not tried |
| N33 | With spares, a killed serve node costs at most **3 s**, a paused or slow one **5 s**, and clients stay connected. | guarantees; deployment | **BROKEN**: K72, K75 (held at a small load: 0.3, 1.3 and 3.6 s) |
| N34 | A killed machine costs **2 s**, a killed zone **3 s**, and a silent one **5 s**. A shard's copies are in different zones. | guarantees; deployment | held: 0.7, 1.0 and 4.0 s in the campaign; `outages/zone-takes-both-copies` |
| N35 | A leader with a slow link costs **12 s**. | guarantees | held: 10.0 s in the campaign; its script. The manual has since excepted a new leader |
| N36 | A node that is **5 s** behind hands its clients to the others. | operations | held: its script |
| N37 | After `SIGHUP`, every node changes its shapes at one commit, and only the changed shapes' clients refetch. | permissions | held: `screen`, for the one commit, also during faults. Which queries refetched was not judged |
| N38 | A far region delays no other zone. | deployment | not checked |
| N39 | A refetch that compares rows gives the same result. | client | not checked |

### At `87fe0cff`

**D67 and D69 were given up to close the leak K68** (`59f5dbbf`). We found that by reading the changes to the manual, since `documents` still passes both. A script then repeated one first sync of cached rows for 2 s, on a node with a secret:

| | `c4532aff` | `c392ba49` |
|---|--:|--:|
| first syncs | 653 | 200 |
| statements in Postgres, where an idle engine has 12 to 16 | 19 | **415** |
| with Postgres down | 200 | **503** |

At `87fe0cff`, 100 clients' 5,883 first syncs took 1,824 statements, which is within the manual's new bound.

**An overload still outlasts its cause** (K67). At `c392ba49` the node took its backlog in order for 50 s after the burst, and then left 3,937 of 4,000 subscriptions to catch up, and called itself healthy. Four minutes after the burst, 87 of 100 clients were late.
Another script of ours shared one of its three cores just then. At `87fe0cff` the script twice gave no verdict, because its control was late for 27 and 19 clients of 100. It then did the same at `c392ba49`, with 16, so that is no proof of a slower build.

**The campaign has now passed with edges, in two rounds of three.** In seed 1090221, one change reached the two clients of one query with 2,063 ms unexcused, between a failover and the pause of an edge. We did not find out why.
That round was slower throughout, with a median of 107 ms where the others had 18 and 27 ms. The simulation had most of the machine's other cores at the time.

**Seed 1090222 failed without edges,** with 18 `Late` after the engine's sessions were terminated (D45). The three that it printed had 3.0 to 3.9 s unexcused, where 3 s is allowed. The ingester led again after 0.7 s, and we did not trace the rest.
So both fresh rounds at `87fe0cff` failed, and all at `c392ba49` passed. The unchanged judge also took up to 2.5 times as long over the two, which suggests a slower machine. We did not run one seed on both builds, so a regression is not excluded.

**Three seeds of the simulation failed, and passed when run alone.** We first blamed a full disk, and then state that seeds share. Stopping the process for 100 s gave each failure again to the byte: the simulation asked a node for its health by the machine's clock.
`87fe0cff` mends that. We read the change, and the three now pass when stopped in the same way.

**`documents` failed D76,** since it wanted a 400 for any `where` on a named shape, which narrowing now allows. It now requires that `where=true` gives exactly the user's own rows, and that `true) OR (true`, `table`, `columns` and a stray `params[1]` each get a 400. Another model read that change.

**We read three changed tests.** The two of `5e28f607` keep their assertions under polling, and assert an exact outcome under notices. That of `49576a44` is stricter about groups but **looser about statements**: it would pass with 25 tags in each, where it needed 32.

**Known issues.** K28, K68 and K70 are no longer listed, and K21 and K66 are narrower. K71 is the user who fills a small node by narrowing, K72 the 2.7 s after losing a serve node or an edge, and K73 edges on starved cores.

#### What the later features promise

`features` is a script with an edge, two serve nodes, tokens and 50,000 mostly empty projects. It compares 32 queries with Postgres after each commit. N1, N2, N3, N5, N8 and N10 held again, and N4 is still not checked.
N6 and N7 (K69) are still broken. N9 now holds, where we rely on the project's test for K70.

| | promise | page | verdict |
|---|---|---|---|
| N11 | Through an edge, both protocols give the same exact streams, whatever fails. | edges | held: three rounds of the campaign, and two of `check` |
| N12 | Clients keep their connections, and do not refetch, when a serve node is killed, stopped or frozen. | edges | held: `features` |
| N13 | An edge goes on at once after a kill, and after **0.75 s** of silence. Changes otherwise take at most **2 s**. | edges | **BROKEN**: seed 1090221; K72, K73 (held in `check edges`: 0.4 s and 1.0 s at most) |
| N14 | With no serve node, an edge keeps its clients for **6 s**, and then fails its health check. | edges | held: `features` |
| N15 | An edge leaves a node that is **1.2 s** behind. A frozen edge delays no other, and is dropped after **10 s**. Each query is evaluated on one node. | edges | not checked |
| N16 | A narrowed query equals Postgres's at every checkpoint, and so does a window that grows. | narrowing | held: four runs of `check`, with 21 such queries; `features`, for growth |
| N17 | A client's filter reveals no other row, even by an error or a unique key, and a hidden column looks absent. Subqueries and over **1,000** operators are refused. | narrowing | held: `features`, by example |
| N18 | A lookup by a unique key reads only its rows, and a window with few matches costs about what its filter does. | narrowing; store | held: the two scripts in `screens/` |
| N19 | Workers, summaries, directories and the cache of rows change no stream. | architecture; store | held: the recorded streams; `check` and the campaign, with 2 to 4 workers |
| N20 | A directory costs the cluster one scan, and misses no later key. | store | held: `features`, which counted before its faults |
| N21 | A window over a team that others read needs none of its rows, and a resume is quick. | windows | held for the time, in `late/resumed-windows-lose-ground`. Reads were not counted |
| N22 | An overloaded node delivers its backlog in order, and says that it is overloaded. | architecture; limits | **BROKEN**: `outages/overload-outlasts-its-cause`; K67 |
| N23 | With notices as the default, every migration is still noticed. | postgres | held: the campaign in all three roles; the scripts in `source/`. Beside 145 temporary tables a second, a change took 52 ms at most |
| N24 | Batches are **1 to 2 ms** apart, and changes arrive 5 to 10 ms sooner. | configuration | not checked |
| N25 | A signed stream begins after all that was committed when its client was given access. | permissions | held: its script, with no lagging node |
| N26 | Saved rows are one user's, and are erased at a sign-out. Tabs share a connection, and none goes back. | saving | not checked, but for a store of our own in `check` |

### At `4b7e79f9`

**Three promises that had held were broken, and all three were mended.** None gave a wrong answer. Each fix has a test that failed without it, but nobody else has read them.

| promise | what went wrong | how it was found | fixed in |
|---|---|---|---|
| D44 | With one store node down, a page from before the upgrade waited 5.3 to 5.7 s for a witness that nobody had. It now takes 14 to 300 ms. | [By reading](witness.md#a-second-reading), and then a script | `44ed9995` |
| D91 | While the store was away, a channel that waited for a move was closed 10 s after its node had forgotten its position. | By reading, and then a test | `44ed9995` |
| D27 | A channel's member moved to new access paths while it was ahead of the channel. Its new handle went out with a checkpoint from before those paths had any history, so its next resume was a refetch. | Seed 1080029 of the simulation | `4b7e79f9` |

The third is older than this release, so "held" was too kind at `9dca4370`. We first blamed witnesses, since the reason was `retention`, but the store had refused an arrangement that began at 489 to a client at 410.
The new handle now waits for a checkpoint that has reached the member. We could have held checkpoints back until then, but a long catch-up would then have had to fit in one connection.

**One round of the campaign failed,** on cores that other builds kept 85% busy. Seed 1080123 had one 503 during a planned reconnect (K66), and two changes that were 2.2 and 2.5 s late: one after an outage, and one to a scan that had been away for 80 s (K37, K29).
To see whether the release was slower, we ran that seed on calmer cores with `2b732361` and with `44ed9995`. Neither had a violation, and their slowest undisturbed changes took 449 and 545 ms. The first run still counts as failed.

**The short round that had failed on three overloaded cores passed on four,** at its own seed and load, as a release build. We found no record of the failed run, so we cannot say more than that overload is enough to explain it. It has [failed that way before](bugs/README.md).

**The new client can be up to 3.2 s late after an outage of every node,** which is its longest back-off. One `check` failed with a change of 2.3 s, and its record does not show why. A script then stopped a lone node for 12 s, and 4 of 50 clients took over 2 s once it was healthy.

**Ten scripts cannot give a verdict any longer.** Nine call `createChannel`, which now throws. We ran six of their scenarios with the new client, among them a transaction of 570 MB, and all passed. Every `check` judges the seventh, a shape that is left behind. The other two were about Electric's event streams and subsets on a channel.
`source/new-partition-cannot-be-updated` stops because its table is now refused, on purpose. A copy that accepts the 400 passes: the application's update works. No script failed for an offset that does not end in `_0`, for a shared handle, or for two builds.

**Six scripts fail, as they do with `2b732361`:** three in `late/`, the one for `pglite-sync`, and two new ones, for `citext` and for a join table with no primary key. The 15 other new scripts in `defaults/` and `everyday/` pass. They had shown wrong answers and leaks in `2b732361` that the 76 did not count.

**Known issues.** K5, K7, K19, K20, K40 and K62 to K64 went with the old package, and K51 with rolling upgrades. K12 is fixed, and K49's table is refused. K2 and K3 are still true of `pglite-sync`, which is no longer supported.
K1, K4, K8, K14 and K61 need `--electric-subsets`. K9 is left only for offsets that have no witness, and K13 only for a table that is attached. K67 is the overload that outlasts its cause. K68 to K70 are [the three leaks](../docs/known-issues.md), in that page's order.

#### What is new

| | promise | page | verdict |
|---|---|---|---|
| N1 | All the queries of a client are their results after one commit, through faults, refetches and reloads from a store. | client | held: 40,000 states in nine runs of `check` |
| N2 | A window's rows are in Postgres's order. | client | held at the end of each `check` |
| N3 | Rows are withdrawn when the token names another user. | client | held: one script |
| N4 | React, TanStack DB and PGlite show and save only such states. | adapters | not checked |
| N5 | A witness of another future gets a 409, and a true one never does. | log | held: a script that changes one bit of each; `check`; the simulation, with 26 restores that left no other trace |
| N6 | No client without a token refetches at the upgrade. | upgrading | **BROKEN**: as D96 |
| N7 | A client cannot read from before its stream began, so a new member sees nothing that was deleted before they joined. | permissions | **BROKEN**: K68, K69 (its script passes) |
| N8 | With a secret, no shared cache keeps a response. | protocol | held: its script |
| N9 | A slip in a named shape or a variable is refused, and opens nothing. | permissions | **BROKEN**: K70 (its 3 scripts pass) |
| N10 | A table gets its replica identity back, and `pg_upgrade` breaks neither writes nor `uninstall`. | postgres | held: their 3 scripts |

### At `9dca4370`

**The runs found nothing new.** Seeds 970121 and 1060121 each ran once, and passed. That shows that the reconnects no longer follow each other at once. It does not clear D90: a round ends before the reconnect that turns streaming on again, and [that one still fails a health check](bugs/planned-reconnect-looks-like-a-failure.md) (K66).

**The ten minutes without streaming have a price** (K60). The script for a second decoding gave these delays to another table's client. Every state was right, and nobody refetched.

| a million rows | `e2070e1c` | `3b8a5743` | `9dca4370` |
|---|--:|--:|--:|
| inserted | 0.6 s | 0.5 s | 0.5 s |
| inserted across a migration | 0.5 s | **4.9 s** | **5.2 s** |
| inserted after that, across nothing | 0.8 s | 0.5 s | **2.5 s** |
| updated across a first use | 1.2 s | **6.3 s** | **3.9 s** |

With 250,000 rows, the slowest took 1.4 s.

**The reviewers' checkers never meet a response that ends in `.due`,** since their streams do not use `log=changes_only`. So we also ran a copy of `check` whose streams switch to that after their first sync, and name an expired handle. Its rules are the same, and it also refuses two `.due` in a row, or one that moves the offset.
It found nothing in 139,000 such responses. Its subsets never move a stream. Only the campaign's do, and its clients never apply a response during a subset. **So no run of ours tried the race that `.due` and `.from123.ahead` are for,** and for that we rely on the project's own tests.

**"Held" was too kind at `3b8a5743`.** Readers then found that [a change could be lost](bugs/primary-key-that-does-not-hold.md#sixth-reading) if a table left the publication just as it joined again (B1, B8). That is fixed in this build. No script of ours shows it, before or after.
CI also met [a subset's stale rows](bugs/response-reaches-a-paused-stream.md), which no run of any check had. That is fixed only in part (K61, K62).

**The six new known issues** were all found by others. K61 and K66 are older than the changes since `3b8a5743`, and so are the races of K62 and K63. None of them breaks a promise that still held.
We count K61 against D79, as we do K1, since the row that stays can be one that its user may no longer read. We do not count either against D1, which is about what a node sends.

**Some wrong answers of the package have not been traced.** [Of 6,000 random pages with every fault](bugs/README.md), 53 had a change twice and 5 a stale row. One was traced, to K62. The others may or may not be known issues.

**The same three scripts in `late/` fail.** `large-transaction-delays-everybody` took 3.9 s, and `recovery-after-a-pause` 4.9 s. What is said below of two that pass is still true.

### At `3b8a5743`

**The campaign failed at its full load, with two `FalseHealth`** (then K60, and now K66). No state was wrong or late. [A large transaction that is in doubt](bugs/block-cut-short-forgets-a-migration.md) makes the ingester reconnect with streaming off, and later reconnect again.
After a restore of the engine's schema in seed 1060121, both ingesters called themselves unhealthy at such a second reconnect, when nothing was wrong any more. One of them did so for a second.
A change of leader puts the next open large transaction in doubt, so this can repeat. The logs have three rounds of it in 6 s. The next fault came 1.3 s after the last, so we do not know whether it would have ended by itself.

**Seed 970121 failed with 11 `Late`,** of 2.4 s, in its storm of migrations. Its old refusals are gone. The late commit fell among four such rounds in 10 s, which ended by themselves. We take them for the cause, from the times in the logs alone.
Under a steady flow of large transactions, a later reader [saw it go on as long as the load did](bugs/block-cut-short-forgets-a-migration.md#fourth-reading).
The campaign can have Postgres stream transactions from 64 kB, which makes this likelier than it is by default.

**The same fix makes changes late** (K33). A new script keeps a transaction open across a migration or a table's first use, and times another table's client. Its rows have 200 bytes. Every state was right, and nobody refetched.

| a million rows | `e2070e1c` | `0af34c36` | `3b8a5743` |
|---|--:|--:|--:|
| inserted | 0.6 s | 0.6 s | 0.5 s |
| inserted across a migration | 0.5 s | **4.7 s** | **4.9 s** |
| inserted after that, across nothing | 0.8 s | **2.5 s** | 0.5 s |
| updated across a first use | 1.2 s | **3.8 s** | **6.3 s** |

With 250,000 rows, the slowest took 1.3 s at `0af34c36`. The third line showed that streaming stayed off. The second reconnect is what mended that.

**Three scripts in `late/` fail.** `recovery-after-a-pause` took 4.4 s, as it did when it passed by a slow control. `large-transaction-delays-everybody` took 3.3 s.
**Two that pass prove less than their names say.** The scans of `resumes-across-large-transactions` miss nothing on a fast machine, although its guards did go from 3.0 s to 0.9 s (K29). `resumed-windows-lose-ground` asks only that windows gain on the log, and they took 2.8 s (K28).

**The eight verdicts that changed:**

| | why |
|---|---|
| D1, D54, D71 | K47 and K48 are fixed. The script for deferrable keys passes. For K48 we rely on the project's own tests. |
| D23, D51 | K56 and K55 are newly listed, and both are older than this build. The documents already had the vacuums of K55 as an exception. |
| D52 | K59 makes every client refetch for a migration of one table. |
| D56 | postgres.md now lets some migrations wait for about 1 s behind a join, where 500 ms is promised. No run of ours met that. |
| D90 | K60, above. |

**"Held" was too kind at `16d61bb2`.** [A wider check](#the-runs-at-e2070e1c) of the same engine found that [a store outage closed streams after 33 s](bugs/store-outage-closes-streams.md) (D91), that [short texts froze a node](bugs/short-texts-hold-up-a-node.md), and K56. The scripts for the first two now pass.
Readers also found lost changes and wrong answers that no run of any check had met: in [a slot with `two_phase`](bugs/slot-with-two-phase.md), [a rolled-back savepoint](bugs/block-cut-short-forgets-a-migration.md), [a replaced partition](bugs/partition-replaced-during-a-read.md),
[an ordered subset](bugs/ordered-subset-misses-a-row.md), [a long array](bugs/long-row-given-anothers-memo.md) and [a slow join](bugs/primary-key-that-does-not-hold.md#fifth-reading). Their fixes are in this build. Of those we ran a script only for the first. So "held" does not mean that no such bug is left.

### At `16d61bb2`

**Seed 970121 fails in a new way.** Its old refusals and refetches are gone. But twelve first syncs each got [one 503](bugs/first-sync-refused-during-a-migration.md) in its storm of migrations (K54). No state was wrong.

**A fix had made a table's join stall, and that was mended before this build.** At `65340a78`, `writers` took time in the square of the number of locks: 6.3 s beside a transaction with 1,000 savepoints, on any table, and over 50 s with 3,000.
At `62997620` it took 7 ms, and it now takes 6 ms. It showed as one failure of `owner-hides-a-rewrite-with-settings`, and then as a stall of 10 s in 6 of 90 tries.

**Three scripts in `late/` fail on idle cores.** `recovery-after-a-pause` passes only because its limit is 2 s more than Postgres's own time, which was 2.7 s, and 1.9 s before. Its slowest change took 4.5 s, and 4.3 s before. K30 still counts.
`large-transaction-delays-everybody` took 4.0 s, where the last three checks had 2.8 to 4.0 s.

**The five verdicts that changed:**

| | why |
|---|---|
| B7 | It was counted as held because nothing showed that the NATS server of K41 voted or answered. [It is now known to answer](bugs/nats-replica-stays-behind.md#cause) with records that the others lost, and it can lead. No client has been seen to get a wrong state from that. |
| D1, D71 | A table with a deferrable key is not refused, and a script shows wrong rows at `up-to-date` (K47). It did at `62997620` too. |
| D54 | A migration that bypasses the triggers can pass unseen for a time, in a way that X1 does not cover (K48). |
| D36 | guarantees.md now says that a checkpoint may be earlier than the last, if a restore has undone that. The channel [used to fall silent](bugs/channel-waits-for-an-undone-cursor.md) there. |

**A developer's `check history 960105` had 210 `NeedlessRefetch`,** on a debug build. Its report says that the checker declared a recovery 1 s after JetStream was emptied. We found no record of that run, so we cannot say which checker it used.
What it describes is the mistake that [the first adaptation](#changes-to-the-reviewers-checkers) cures, so it was probably the checker without it. That is plausible, and not shown.
At `65340a78`, in a release build, the seed passed once with the adaptation and once without. No verdict rests on those three runs.

### At `62997620`

That build differs from `5cf9383` only in tests and documents. Its check aimed new scripts at migrations, triggers, keys and locks, and found nine bugs. So several verdicts of "held" at `5cf9383` were too kind.

| bug | at `16d61bb2` |
|---|---|
| [A migration that commits during a check](bugs/migration-that-commits-during-a-check.md) left wrong rows for good, with no fault and no privilege. | Its script passes. |
| [A partition's `TRUNCATE` was lost](bugs/truncation-lost-when-its-trigger-fails.md) if its trigger failed. | Its script passes. |
| [Three ways to mislead the triggers](bugs/roles-mislead-the-triggers.md): any role could make a table's clients refetch, and an owner could hide a migration or make every client refetch. | Their three scripts pass. |
| [A primary key that Postgres was not enforcing](bugs/primary-key-that-does-not-hold.md) gave wrong rows. | An invalid key is refused. The script **fails** for a deferrable one (K47). |
| [A lock on a row type](bugs/lock-on-a-row-type.md) stopped every table. | Its script **fails,** with 9.9 s (K50). |
| [A subset's parameter was rounded](bugs/subset-rounds-a-json-number.md) if it was a JSON number. | Its script passes. |
| [Rows of 20 to 80 MB](bugs/huge-rows-are-read-for-each-client.md) kept clients behind for minutes, on two full cores. | Not run again (K53). |

Thirteen runs of `check` on three cores were ok, and so were `documents`, about 280 cases of keys, migrations, settings and slots, and 1,140 odd requests. One of about 3,250 rounds of random migrations was wrong, which was the first bug. These **failed** too:

- `check nodes+network 1030107` had 106 `Late`, and `nodes+tight 1030108` failed to start, while another program had frozen the machine for 14 minutes.
- `check nodes+tight 1030116` had one `NoRecovery` and one `NeedlessRefetch`, on half of its usual cores. [Both](bugs/small-pages-never-catch-up.md) led to [fixes](bugs/channel-gives-the-wrong-reason.md).
- Two of 127 migrations on Postgres 15 failed by the script's own mistake, and a few runs failed in their set-up. Four runs of long values failed when they shared two cores, and one alone passed.

### At `5cf9383`

**A table's clients get a 503 for as long as `DETACH PARTITION CONCURRENTLY` runs.** Seed 970121 had 50 `Refused` in a storm of migrations with two such commands. The refusals lasted under 0.3 s each time.
The table leaves when the command begins, and `joining.sql` does not let it join until the command ends. The command waits for every transaction that is using the table.
So a script kept a reader open for 8 s. A change to the other partition then took 8.1 s, and its client had 66 refusals and ended with the right rows. Another table was not held up.
That breaks B4 and D42. The README of this build does not list it, and postgres.md speaks only of a refetch. That code has not changed since `5bfa293`.

**The same seed had five `NeedlessRefetch`, and the campaign is wrong about them.** `rails_add_enum_value` adds a label to `app.status`, and all five clients had the window that is ordered by that enum.
[the manual](../docs/queries.md#windows) says that they refetch, as it did at `6a90f99`. The operation in `catalogue.sql` allows no refetch, and the table of migrations in postgres.md names only filters.

After this check, both were added to the known issues, as K45 and K46. The campaign was left as it is, since that refetch is documented but not needed.

**A backlog of 2,000 commits that Postgres cannot stream cost one refetch and 6.6 s** (K44). The logs show the case of the last fix. A standby took the slot before the leader could drop it, and the leader dropped it 0.3 s later.

**The same four scripts in `late/` fail on idle cores.** `check history` passed with a fresh seed, which twice put all three NATS servers back to old copies. K41 is not fixed, and still counts.

### At `5bfa293`

**One NATS server stayed unhealthy** for over 60 s in `check history`, with a fresh seed, after all three had been put back to old copies (K41). Its log has [the known message](bugs/nats-replica-stays-behind.md). Every client was right, and caught up.
That breaks D48 and D89. B7 is still counted as held, since nothing showed that this server voted or answered.

**Four scripts in `late/` fail on idle cores.** `wide-values-delay-everybody` now passes, with no delay. K38 speaks of busy cores or a busy disk, which this run did not have.

**The awkward round had one late delivery,** with seed 960109. A client of a window had been away for 80 s, and came back a second before both ingesters and a serve node were killed. 2.2 s of its delay was not excused. That fits K35, but was not traced.

**A paused store node cost 0.8 s** in Kestrel at half its size, where it had cost 3.0 s. That is one run with another seed, and the old delay needed a first sync at the wrong moment. A paused ingester cost 4.2 s, where it had cost 3.6 s and 5 s is allowed.

**Seed 9102 had no late delivery.** K35 and K36 still name it, and still count.

### At `a2b0756`

**A paused store node made a delivery take 3.015 s,** where D44 allows 3 s. That was in Kestrel at half its size, on cores that were 42% busy, and about one client waited. At the full size it took 2.8 s, and at a fifth 0.5 s.
The README of that build does not list it. It has since been [traced and fixed](bugs/first-sync-waits-for-a-paused-store.md).

**A paused ingester made deliveries take 5.7 s,** where D46 allows 5 s. That was in Kestrel at its full size, on half the cores that it asks for, and as a superuser on Postgres 18, which the known issue of new leaders does not cover. At the smaller sizes it took at most 3.6 s.

**A former leader's gauge stayed stuck.** After a promotion, `check history` reported for 60 s that the log was not being saved. It sums `sharedview_log_unsaved_bytes` over the ingesters, and the lead had just passed from one to the other.
The new leader logged no failure to save. Only a leader set that gauge, and nothing cleared it. That cause comes from reading the code: the run did not keep each node's value. `e3a7464` has since changed that.

**The campaign's round of handovers could not pass.** It counted a standby's 503 as a needless refusal. [The checker was wrong](bugs/campaign-counts-a-standbys-503.md), and the engine was right.

**One NATS server stayed unhealthy** for over 60 s in `check history`, after all three had been put back to old copies, as at `a36fd77`. That is by its own health check, and every node of the engine was healthy.
The checker then allows only 5 s at the end, in which one client of wide rows did not catch up. That client goes back to old offsets on purpose. In the second run, which was recorded, such resumes took up to 6.8 s (K35).

**Seed 9102 had one late delivery,** of a window of 300 rows. 2.3 s of its delay was not excused. No other round of the campaign had any. At `a36fd77` five were late, on fewer and busier cores, and that build was not run again as a control.

**Five scripts in `late/` fail on idle cores,** the same five as at `a36fd77`. Four are late by less. `wide-values-delay-everybody` missed 2 s by under 0.05 s, with half of its cores idle, although the README speaks of busy cores or a busy disk. Other work was using the disk.

**After over a minute without an ingester,** streams and channels are closed when it returns, since it begins an incarnation. They stay open until then, and a client resumed with no refetch.

**With two of three store nodes lost for good,** first syncs and resumes waited 4.9 s on busy cores, and nobody refetched.

### Known issues

These are the 59 of `9dca4370`, and [some have since changed](#at-4b7e79f9). [The known issues](../docs/known-issues.md) link to their tests. Each keeps its number, so K61 and those after it, which are new since `3b8a5743`, stand among the others.
K60 is narrower, and its false alarms are now part of K66. K5, K14 and K59 are wider.
K47 (duplicates of a deferrable key), K48 (a hidden migration that overtook a departure) and K54 (a needless 503 during a migration) were gone at `3b8a5743`. K6, K15, K16 and K46 were fixed before that.

| | issue | breaks |
|---|---|---|
| K1 | Without our package, another stream of a shape puts its `expired_handle` back | B2, B3, D33, D79 |
| K61 | Without our package, a stream applies a response between two open subsets | B2, B3, D21, D33, D79 |
| K2 | `pglite-sync` after a cut response, or closed between the pages of a refetch | B3, D21 |
| K3 | `pglite-sync` saves an offset before its rows, or is busy at a refetch | B3, D21 |
| K4 | Electric's client keeps a subset that a refetch overtakes | B2, B3, D21, D33 |
| K62 | With our package, a subset is asked for just as its stream takes a 409 | B2, B3, D2, D33, D37, D39 |
| K5 | A stream is taken for another that was made from the same copy of `attach`'s result | B3, D37, D39 |
| K7 | Without `attach`, a stream gets rows twice | B2, D2, D37, D39 |
| K63 | Without `attach`, a subset's reply takes a stream back over a change | B2, D2, D37, D39 |
| K8 | Without our package, a duplicate key in TanStack DB's progressive mode | D21 |
| K9 | A restore from a snapshot of memory that everything has forgotten | B3, B5, D60 |
| K10 | A value that Postgres cannot stream can make every client refetch | D83 |
| K49 | A write to a partition that is being detached crashes Postgres, under `FOR ALL TABLES` | D9, D55 |
| K11 | The triggers deadlock with a migration | D55 |
| K12 | What a store node read since its last report is charged to nobody if it crashes or is cut off | D80 |
| K13 | Without triggers, updates of a new partition with a deferrable key fail | D55 |
| K50 | A lock on a column's row type holds up every table | B4, D42, D49 |
| K14 | A client refetches at a restart after a subset, if it has had no 409 or changes were due | D9, D61, D62 |
| K17 | A subquery on 200 MB of `jsonb` gets a 400 | B13 |
| K18 | In a few collations, long texts that differ only in accents hold up a node that sorts them | B4, D29, D81 |
| K19 | Streams that share a `fetchClient` begin with a needless refetch | D9, D37 |
| K64 | One stream's 409 fails the subset of another that shares its `fetchClient` | D37 |
| K20 | The default `onCheckpoint` falls silent | D37 |
| K51 | While two builds run, one costly text holds up the windows of its group | B4, D29, D96 |
| K55 | A few cases of `VACUUM FULL` or `CLUSTER` cause a refetch | D9, D51, D83 |
| K56 | Deleting over 1,024 of a table's shapes ends them all. Until `d9dbda2c`, deleting a table's shapes also ended those whose subqueries read it | D9, D23 |
| K52 | Two `SERIALIZABLE` migrations just before a promotion make every client refetch | D9, D62 |
| K59 | One of a few commands commits during a slow join, and makes every client refetch | D9, D52 |
| K65 | Two checks find one command at once, and its clients refetch twice | D9 |
| K66 | A reconnect that the ingester plans refuses requests, and fails its health check. It was fixed after `339bcf29` | D42, D90 |
| K40 | A transaction of a PGlite that waits for a refetch never ends | B4, D37, D39 |
| K41 | A NATS server keeps records that the other two have lost | B7, D48, D89 |
| K57 | An old leader's append matches a refilled log, and costs a refetch | D9 |
| K21 | One commit replaces thousands of different windows | B4, D29 |
| K22 | Commits that move rows through over 262,144 values | B4, D48 |
| K23 | `NOT IN` with several columns reads the whole shape for a change that could move a NULL | B4 |
| K24 | A backfill that fails only a costly condition | B4, D47 |
| K25 | A row that lists thousands of members, under a few operators | B4 |
| K26 | A large transaction whose rows are read by over ten keys | B4, D47 |
| K27 | A client that catches up waits for another's locked table | B4, D49 |
| K53 | Rows of tens of megabytes are read again for each client | B4, D48 |
| K58 | Many short texts with a common prefix delay their own query's windows, in a libc collation | B4, D29 |
| K28 | Windows that resume together over a large team | B4, B13, D29 |
| K29 | A scan that resumes across many changes | B4, D48 |
| K30 | The recovery from a pause | B4, D48 |
| K31 | Without triggers, every client waits for the check of thousands of tables | B4, D42, D53 |
| K45 | After a concurrent detach has begun, a table is refused until its writers have ended | B4, D42 |
| K32 | With few free slots and no grant, a new leader's walsender reads up to 30 s of WAL again | B4, D43, D46 |
| K42 | A paused ingester at 25,000 commits a second | B4, D46 |
| K44 | A writer holds up every client with many values that Postgres cannot stream | B4, D83 |
| K33 | A transaction of millions of rows, or one that must be decoded again | B4, D42, D47 |
| K60 | For ten minutes after a second decoding large transactions are late, and the reconnect that ends this can bring on the next | B4, D42, D47 |
| K34 | More scans than a node can keep up with | B4, D48 |
| K35 | A resume of wide rows or a window, after a minute away | B4 |
| K43 | Several levels of subqueries change at once, with a tiny buffer | B4 |
| K36 | Every client reconnects after a promotion | B4, D63 |
| K37 | Rolling restarts on busy cores | B4, D43 |
| K38 | Many updates beside a value of 100 KB | B4 |
| K39 | Kestrel's rough mix | B4, B13, D45 |

### Whether anything promises less

This compares the documents and the checkers of `6a90f99` with those of `a2b0756` and the commits just after it. No promise was dropped, and the numbers 2 s and 60 s are unchanged. X19 is gone, and X2 to X7, X9 and X17 are narrower. So is X25, where a value cannot be streamed.
X1 is no longer claimed to give a wrong answer. These promise less than the list, and those marked \* are new since `a36fd77`:

| against | what is new | page |
|---|---|---|
| D1 | After a restore, a client that looks like PGlite is shown positions that are not Postgres's. | protocol |
| D2 | A client of subsets can get an insert for a key that it has. | protocol; subsets |
| D9, D10, D25 | A row that fails the filter, or a move of a group over `--group-bytes`, gives a 409 (`unreadable`), where it gave a 400. | guarantees; protocol |
| D9, D37 | A client that sends no `expired_handle` refetches after its first subset. Our package refetches after a refusal, after a checkpoint of over 512 MiB, and if a stream begins between two pages. | subsets; client's README |
| D9, D61, D62 | X22 is wider. It covers any subset that is read ahead, and every subset of a client that has had no 409. A minute without a leader counts as a restart. | guarantees; subsets; log |
| D9, D51, D53 | Without event triggers, harmless commands can put a table in doubt, and its clients refetch. After a crash or a promotion, a doubt can make every client refetch. | postgres |
| D14, D71 | A column of an unknown extension's type is refused. So is a table that depends on a temporary object. | queries; postgres |
| D24, D28 | A filter within the listed limits can get a 400 for too much work or memory, and so can one on some uses of `Σ`. | queries; limits |
| D37 | A stream that stops with no sign holds up checkpoints until the app calls `forget`. | client's README |
| D38 | The package waits twice as long each time that a WebSocket falls silent again, which can pass 10 s. | channels |
| D69 | The leader opens a twelfth connection for a moment every 5 s. | postgres |
| D96 | A client of subsets refetches when it passes from a new serve node to an old one. A rollback can make every client refetch if the application commits only logical messages. | upgrading |
| B4 | Shapes that scan get a 503 once they are a second behind \* (1.5 s at `a36fd77`). X10 let them be late, but not refused. | limits |
| D9, D10 \* | A client whose scan was refused can get `too_far_behind` without having been 30 s away or 8 MiB behind. | guarantees |
| D9, D51, D52 \* | Without event triggers, a `VACUUM FULL` or a `REASSIGN OWNED` can put a table in doubt, and near a promotion it can make every client refetch. A migration of over a hundred tables or so makes every shape on the unchecked ones refetch. | postgres; promotions; managed-postgres |
| D9, D52 \* | A `SERIALIZABLE` migration makes its tables leave if it overlaps any other transaction at that level which has run DDL. | postgres |
| D9, D83 \* | SECURITY now admits that a writer can make other tables' clients refetch, and sometimes all, with a value that Postgres cannot stream. | SECURITY; postgres |
| D9, D37 \* | The package's full promises need `attach`, which is new. With `fetchClient` alone, a stream that is paused during a sync begins it again. | client's README |
| D21 \* | `pglite-sync` needs our package if it can be closed while it writes, or is busy at a refetch. | compatibility; guarantees |
| D26 \* | In ICU, or with a glibc outside 2.31 to 2.43, a text with many long runs is refused, which can be a few paragraphs of Korean. | queries |
| D32 \* | A subset with `log=full` gets a 400 if its key is newer than the client's offset and the shape's group is too large. | subsets |
| D43, D46 \* | A new leader is quick only from Postgres 16, and with one more grant. | postgres |
| D61 \* | A clock of Postgres that jumps ahead by over 2 s begins an incarnation, as a restart does. | log; protocol |
| D99 \* | First syncs may take twice `--first-sync-bytes`, and rows of over 4 MiB have further bounds of their own. | limits |
| B9, D67 | First subsets, and a stream's first request from a provisional offset, get a 503 while Postgres is down. A group with a shared row is read again after a restart. | subsets; store |

**Since `a2b0756`** no promise was dropped, and the numbers 2 s and 60 s are unchanged. X2 is narrower, and a page's offset has a bound. At `5cf9383` these promise less. The table above already has `pglite-sync`'s need of our package, and the doubt near a promotion.

| against | what is new | page |
|---|---|---|
| B4 | X9 says 36 s, where `a2b0756` said 14 s. That is still within the minute of the list. | guarantees |
| B4, D9, D59, D83 | Every client waits for each skipped transaction that Postgres cannot stream. If a backlog of over ten takes 5 s, or a value is too deep for Postgres's stack, every client refetches. A standby can start that wait again. | postgres; README |
| B4, D47 | Readers can be late behind 140,000 rows of 200 bytes, which is 30 MB. D47 allows 250,000 rows or 50 MB. | README |
| B4, D37, D39 | A PGlite's transaction holds up the refetches of every PGlite on its channel. Another library's stream can get a second `must-refetch`. Without `attach`, a channel waits for a PGlite's extra transactions, and a stream can get rows twice. | client's README |
| D9, D51 | Without event triggers, a second harmless write within about a second can also put a table in doubt. | postgres |
| D27 | An index on a `jsonb` path is used only if the path has at most 16 names and 256 bytes. | queries |
| D68, D69, D80 | A read that waits for a silent store node is also sent to the other copy, which may read Postgres again. The read that is given up is charged to nobody. | deployment; README |
| D100 | An installation must end within 5 minutes, and each other engine in the database slows it. It had 10 s, which no page said. | postgres |

The simulation also excuses two more refetches, both after a promotion that lost what a replaced primary had streamed. It is no part of these verdicts.

**Since `62997620`** no promise was dropped, the numbers 2 s and 60 s are unchanged, and so are the campaign and its checker. Of the table above, the 140,000 rows and the standby's second wait are gone. At `16d61bb2` these promise less:

| against | what is new | page |
|---|---|---|
| D83 | Members of `pg_maintain` are now trusted. They can make every client refetch, or hide a migration of their own table. | SECURITY; postgres |
| D55 | A partition's `TRUNCATE`, or a migration, fails if its trigger can record nothing, as on a full disk or while one of the engine's tables is locked. | guarantees; postgres |
| B4 | After a partition's `TRUNCATE` that found `facts` locked, every client's changes wait for that lock. | postgres |
| D36 | After a restore, a checkpoint may be earlier than the last. | guarantees |
| D54 | The refetch can come late if a hidden migration overlaps a command that makes the table leave. | postgres |
| D24, D26, D29 | `ORDER BY` in a collation fails rather than return a text of over 1 MiB. That is 32 KiB in the ICU collations of Greek, Hebrew, Vietnamese and others, or with a glibc outside 2.31 to 2.43. | queries |
| D96 | During an upgrade, a window or a subset can wait or get a 503. Two earlier builds together can skip rows. Shapes that order an enum refetch once. | upgrading; changelog |
| D9, D61, D62 | Every client refetches after three crashes of Postgres under a publication `FOR ALL TABLES`, or after overlapping `SERIALIZABLE` migrations near a promotion. A concurrent detach can cost two refetches. | postgres; promotions |
| D9 | With `max_offset_age`, a restart makes clients refetch if it lasts about as long as that bound. | permissions |
| D20, D99 | For 10 s after a large transaction, a node's two bounds on recent changes rise from 128 MiB to as much as 1 GiB each. | limits; sizing |
| B4, D37 | Streams of one table that share a `fetchClient` can wait 2 s at each page, and a wrapper that waits can give a stream rows twice. A `fetchSnapshot` can make the next response 130 ms late. | client's README |
| D69 | Under load the leader may open another connection and a temporary slot, once a second. | postgres |
| D71 | A table is refused while its primary key is invalid. | postgres |
| D80 | A read that is refused costs its user at least two minutes' budget. | permissions |

One cost breaks no promise: with 1,000 followed tables, the triggers make `CREATE EXTENSION btree_gist` take 6 s, up from 0.5 s.

**Since `e2070e1c`** no promise was dropped, the numbers 2 s and 60 s are unchanged, and so are the campaign and its checker. Of the last table, the trust in `pg_maintain` and the late refetch against D54 are gone. At `3b8a5743` these promise less:

| against | what is new | page |
|---|---|---|
| B4, D9, D51, D96 | A table with a deferrable key is scanned before it is followed. Its clients refetch at the upgrade, after `REINDEX CONCURRENTLY` of the key, and at each write under `session_replication_role = replica`. They get a 503 while Postgres's trigger is off, and if such writes come faster than the scans, as on a busy subscriber. | postgres; changelog |
| D71 | A table is refused while its deferrable key has duplicates, and if its key's composite type has lost an attribute. | postgres |
| D55 | An unchecked write to such a table fails if its trigger can record nothing. An administrator's migration fails while a lesser role keeps `trigger_failures` locked. | guarantees; postgres |
| D56 | A migration of such a table, and any above `READ COMMITTED`, waits for up to about 1 s behind the last step of some joins. | postgres |
| D72, D96 | An earlier build's `uninstall` is refused until the trigger on such a table has been dropped. | postgres |
| D9, D51, D52 | More commands put a table in doubt: a change to something that it has just stopped using, if that is by `REASSIGN OWNED`, is `SERIALIZABLE`, or overlaps. A `VACUUM FULL` by a member of `pg_maintain` can too. | postgres; SECURITY |
| D9, D52 | Clients refetch if the slot is made again with `two_phase`, where they lost changes. All can refetch if a partition is attached during a slow join (K59). | postgres; README |
| B4, D42, D47 | A transaction of over 4 MB is usually decoded again if it is open across a migration, a table's first use or a change of leader. That costs two reconnects, and later commits wait for it. | postgres |
| B4, B9 | In an outage of the store, a live client can wait for 120 s, and longer among hundreds of queries. A long poll is held for as long, and so is a resume of that shape, which got a 503 after 3 s. | protocol |
| D48, D93 | A replay of the saved log can need JetStream's leader. The repair of a replica needs one more permission in NATS. | log; changelog |
| D37 | A stream whose headers or parameters wait can be given rows twice after many pauses. | client's README |

One cost breaks no promise: a small read of a table with a default partition takes about half as long again.

**Since `3b8a5743`** no promise was dropped, and the numbers 2 s and 60 s are unchanged. The campaign's checker [has two changes](#two-changes-to-the-campaigns-checker). At `9dca4370` these promise less:

| against | what is new | page |
|---|---|---|
| B2, B3, D33 | X3 is wider. A client of subsets can also miss a change if a response reaches its stream during a subset's pause (K61). Earlier builds did so more often, but no page said it. | guarantees; subsets |
| D9, D61, D62 | X22 is wider again. A subset that is asked while changes are due is provisional, so its client refetches if Postgres restarts or is promoted just then. | guarantees; subsets |
| D21 | Without our package, `forceDisconnectAndRefresh()` returns before the changes that are due, if the stream has `log=changes_only` and an expired handle. It used to wait for them. TanStack DB calls it before a subset, whose rows can lack those changes until the stream goes on. | subsets; changelog |
| B4, D48 | Such a stream takes two requests for each delivery by long poll and each page, and fetches no page ahead. Its catch-up can be starved by subsets that come within about 25 ms of each other, which used to let it finish. | subsets; protocol |
| D37 | The package reads a subset again if it is asked for just as a response comes, which can take 130 ms more. It can fail one with a 400 at a 409, even at another stream's. | client's README |
| B4, D42, D47 | Streaming stays off for ten minutes after a second decoding, where it came back once that transaction was past. | postgres |
| D9, D52 | `ALTER PUBLICATION` and a new child now wait for the last step of any join of their table. The table refetches if that takes over half a second, or if it has joined again since the snapshot of a migration above `READ COMMITTED`. | [only the journal](bugs/primary-key-that-does-not-hold.md#sixth-reading) |

[The measured costs](bugs/costs.md) have risen too, but break no promise. At `0af34c3`, one of three runs failed Kestrel's `latency` gate.

**At `3b8a5743` the campaign's checker was stricter than at `6a90f99`,** since E1 to E5 are gone, and so is Kestrel's gate for a backfill. It accepts two things that it did not. One is an insert of a held key for a client of subsets, although it now rejects an update to one.
The other is a subset's reply with an empty offset. Its excuse for a `restored` refetch again needs a subset that was read ahead, but now dates from the stream's last answer. The small rounds of `make test` allow refusals, as all rounds used to.
Since `a36fd77`, a client that rests on purpose is excused for as long as it really slept, and a standby may answer 503. Neither hides anything that a node owed.

#### Two changes to the campaign's checker

Both came with `.due`. We wrote neither, and read each against the node's code. Neither can hide a wrong state, a gap or a late change, since those rules are untouched.

- **A response that is not live may now neither advance nor be up to date, if its handle ends in `.due`.** Two of those in a row are refused, live or not, which is new. **This is sound.** The old rule was there to stop a client from asking for ever, and the next response must still advance or be up to date.
  It is looser in one way. The record does not say whether the client had `log=changes_only`, so a `.due` for any other client would pass too. By our reading, the node sends none.
- **A `restored` refetch is now also excused after a subset that was asked with a `.due` handle.** The other conditions stay: the offset is a subset's, the stream has had no answer since, and Postgres restarted or was promoted in that time.
  **It is as narrow as the new behaviour allows, but it is not as strict as the old rule.** It was made after seed 1100101 had failed by such a refetch, and it excuses what D9, D61 and D62 forbid. So it is a weaker promise, and is counted above and in K14.
  The fix was kept because a refetch is better than a stale row. Our rounds had six refetches from provisional offsets in all. Their summaries do not say whether any needed the new excuse.

### Changes to the reviewers' checkers

The first two were made for `193cabf`, and are in [its raw summaries](results/promises/193cabf.txt), with the verdicts from before them. No script was changed for the verdicts at `a36fd77`, `a2b0756`, `5bfa293`, `5cf9383` or `16d61bb2`, and the checks since then used both changes too.

- `check` took the cluster for recovered from "lose JetStream" before the leader had noticed the loss, and so called the refetches of X23 needless when they came 2 s later. That fault now lasts until a new epoch has begun, or for 10 s.
- `documents` wanted a 400 at once for D25. It now also accepts one 409 with the reason `unreadable`, if the request that follows it gets the 400.

The checker of `a2b0756` read both, and used them. **The first is sound.** It lengthens a fault by 10 s at most, and only one in which all three NATS servers lose their disks. That excuses delays and refetches in that time, and never a wrong state or a gap.
**The second is looser than D25 as it was written,** and is [listed above](#whether-anything-promises-less) as such. It still requires that the subscription ends with a 400 and that another is undisturbed, and B3 allows an explicit refetch. So D25 is counted as held.

That checker also [mended a rule of the campaign](bugs/campaign-counts-a-standbys-503.md), which someone else then read. The verdicts from before and after are both below.

**A third change was made for `3b8a5743`,** and is in [its raw summaries](results/promises/3b8a5743.txt). `check` judged a refetch by when its client was last served. One kind of client goes back to saved offsets on purpose.
If a restore had undone that offset, its 409 was right, but was called needless. A recorded run of seed 1050109 showed just that.
Such a refetch is now excused only if all of these hold: its reason is `restored`; the client has just gone back; and the offset lies beyond the snapshot, and was given before Postgres was restored.

A developer wrote it, and two readers each added a condition. We wrote none of it, and read it again. **It is sound.** A client with such an offset has seen what the restore undid, so D60 requires that 409. It never excuses a wrong state or a gap.
In a scripted run, before the last condition was added, it excused the real case and none of four forged ones. It still reports an undone offset from inside a first sync, or from before a lossy promotion.

## The runs at `202b8b06`

**77 of the 114 promises hold, since D99 holds again.** N17 and N35 are still broken. We found no lost change, wrong answer or crash, though the campaign reported two wrong states, which are traced below.
These are the runs of `1b899c60` with fresh seeds, on the same busy cores. [The raw summaries](results/promises/202b8b06.txt) have them all.

| run | result |
|---|---|
| four profiles of `check`, and three runs of `screen` | ok |
| `check nodes+tight 14006` | **failed:** 1 `NeedlessRefetch`. Every store had lost its disk, and the offset was older than the saved log, as in 13006. |
| the campaign with edges, 14011 | **failed:** 2 `WrongState` |
| machines and zones, 14012 | **failed:** 784 `Late` behind a slow leader, and 23 with a starved serve node |
| handovers, 14013, and the campaign as an owner, 14014 | ok |
| 139 scripts | 136 pass. **`late/wide-values-delay-everybody` fails** with 2.5 s (K38), **as does that for `pglite-sync`.** 1 has no verdict. |
| `documents`, `features`, `rest`, two store nodes lost, four scenarios of the old package, and 1,806 seeds of the simulation | ok. Deletions still break D23. |
| the spinning clock's script | ok in 60 tries |
| a hidden row over `--group-bytes` | **failed** as before. The manual now has that exception, which weakens N17. |

**A leader with a slow link cost 74 s,** and was evicted only after 69 s. So both fresh seeds missed the 12 s. Its log shows a large transaction that held it up every 10 s, which fits the suspected cause.

**The two wrong states are the judge's mistake.** Both first syncs equal Postgres's own rows at their position, in the history that served them. The clients then slept through a failover, and woke while one of their columns had another name. They rightly got 400s, and then a 409.
`was_invalid` tests a 400 against the session's own history, which never had that migration. So no history fitted, and the judge reported how the rows differ from a later one's. Without those 400s, the same two records have no violation. The judge is not mended, and the seed still counts as failed. It should test a 400 against the history of that moment.

**Not run:** the same as at `1b899c60`.

## The runs at `1b899c60`

**76 of the 114 promises hold. D99 is lost,** to a log without a bound. Of those that are counted apart, N17 and N35 are lost. No run found a lost change, a wrong state or a crash.
The checker was a model that wrote none of this build. Four runs at a time shared 14 cores, on a machine with a load of 12 to 137. The build had no LTO, the campaign had a tenth of its load, and every seed was fresh and ran once. [The raw summaries](results/promises/1b899c60.txt) have the two new scripts too.

| run | result |
|---|---|
| `check mixed+edges+narrow`, `nodes+network`, `history+edges` and `single+nodes+narrow` | ok |
| `check nodes+tight 13006` | **failed:** 2 `NeedlessRefetch` |
| `screen 13002` | **failed:** an ingest node logged 2.7 GB, and no state was judged |
| `screen` with overlapping faults, 13005, and with hidden related rows, 13008 | ok |
| the campaign with edges, 13011; handovers, 13013; as an owner, 13014 | ok |
| machines and zones, 13012 | **failed:** 739 `Late` behind a slow leader, and 8 with a starved serve node |
| 139 scripts | 137 pass. As before, **that for `pglite-sync` fails,** and 1 has no verdict. |
| `documents`, `features`, `rest`, two store nodes lost, four scenarios of the old package, and 1,806 seeds of the simulation | ok. Deletions still break D23. |

- **A leader that steps down can leave a task spinning (D99).** Under a query with `now()`, `keep_time` ignored that its channel had closed. Our `watch::wait_for` never yielded then, so the task could not be aborted. It took a core, and logged 30 MB a second until the process ended. A script that pauses one process and ends its walsender met that within seven tries, three times out of three.
- **A leader with a slow link cost 37 s, where 12 s is promised (N35).** The standby had just started, so it had no reason to spare the leader, and yet it took 32 s to evict it. The logs suggest that large transactions held the log still for over 3 s, which clears a leader's strikes. That is not proved.
- **The leak through `--group-bytes` also reaches narrowing (N17).** With that flag at 1 MiB, a filter by the id of a hidden row of 3 MB got a 400, and an absent id got a 200. Subsets gave both the same status, so D34 holds.
- **The two refetches were for `retention`,** by clients that go back to old offsets, 16 s after two store nodes had lost their disks. That profile saves 15 s of the log, and both offsets lie before what a store could take back from it, which X25 allows. So the checker's excuse is probably too narrow. We left it alone, and the failure stands.

`723f0eba` has since fixed two cases in which a related row was kept or sent although its filter failed on it. No run of ours has such a filter, and none found them.

**We read four changes to the checkers.** None hides a wrong state or a gap.

| change | as strict? |
|---|---|
| A unique index serves as a key, `9ffd6c21` | Yes. It follows the manual, judges those rows in full, and still wants a refusal for a table without a key. Only `restore_clean` now makes such a table, and briefly. |
| The writers stay paused at the end, `931e014c` | Yes. No rule changes, and the history can no longer lack a commit. |
| A `TRUNCATE` excuses a refetch from when its `COMMIT` is sent | Nearly. It is stricter for a commit of under 100 ms, and otherwise adds only the time in which that commit may have happened. But it copies the commit's last position, which a crash of Postgres just afterwards would have lowered. It should keep the reference. |
| The simulation's `Late` takes the last commit that a client has reached | Stricter, since any later commit used to do. |

The passes of 12006 and 12014 below were new runs of those seeds, and not the failed records judged again.

**Not run:** power cuts, Kestrel, the full load, D63's promotions, and the four scripts in `late/` that are known issues. B10 and D98 are carried over.

## The runs at `9b766a89`

Four runs at a time and a compiler shared six cores, so they were starved. The build had no LTO, every seed was fresh, and the campaign had a tenth of its load unless a row says otherwise. The checker wrote none of that build.

| run | result |
|---|---|
| `check mixed+edges+narrow`, `nodes+network`, `history+edges` and `single+nodes+narrow`; `screen` 12002 and 12005 | ok |
| `check nodes+tight 12006` | **failed:** 9 `NeedlessRefetch`. With the rule mended as below, ok. |
| the campaign with edges, 12011 | **failed:** 7 `Late` in a promotion, of up to 2.2 s |
| machines and zones, 12012 | **failed:** 1 `Late`, by 0.1 s, after a node was starved |
| handovers, 12013 | ok |
| the campaign as an owner, 12014 | **failed:** 53 `WrongState`, and 5 `Late`. With the checker mended as below, and on quieter cores, ok. |
| 8 promotions at the full load, 12115, alone on the six cores | **failed:** 41 `Late` among 4,312 clients, in three of the promotions. Nothing else in 2.6 million states. |
| 139 scripts | 136 pass. As before, **that for `pglite-sync` fails,** and 1 has no verdict. Nor has `outages/overload-outlasts-its-cause`, whose clients did not start in time. |
| `documents`, `features`, `rest`, two store nodes lost, four scenarios of the old package | ok |
| the simulation: 600 seeds of faults, 200 of times, 6 of bursts, and the 1,000 recorded streams | ok |

**D23 is still broken.** In a cluster with an edge, deleting by handle or by table ended only the right shapes, also after every node was killed. But passing 1,024 deletions ended the table's other shapes, and the manual's sentence about that is a new exception.

**D63 is not gained.** It asks for CPU to spare, which six cores may not give. [Two earlier seeds](what-is-still-late.md) were in time, but they were not fresh, and this one was late.

**Two checkers were wrong.** Whoever ran them also mended them, so both changes still need a second reader.

- The campaign expected a refusal once a table had lost its primary key, although [a unique index now serves](unique-keys.md). It now takes such an index for the key, and judges those clients' rows.
- `check` excused a refetch from 100 ms before the reply to a `TRUNCATE`'s `COMMIT`. In a run with more pauses and truncations, seed 12908, that reply came up to 227 ms after the 409, whose handle named that very commit. The excuse now begins when the `COMMIT` is sent. Seed 12006 recorded too little to prove that its cause was the same.

**Not run:** power cuts, Kestrel, clocks, and the four scripts in `late/` that are known issues.

## The runs at `339bcf29`

These runs had no cores of their own, on a machine of 32 that was mostly 65 to 95% busy, with a load of 30 to 80. The build had no LTO. The campaign had a tenth of its load, and every seed was fresh. `check` and `documents` were the last check's copies. [The raw summaries](results/promises/339bcf29.txt) have the runs, and the new scripts.

| run | result |
|---|---|
| the campaign: 1100101 with edges, 1100102 without, machines and zones 1100103, handovers 1100104, clocks 1100105 | ok |
| `check mixed+edges+narrow`, `nodes+network`, `history`, `nodes+tight` and `single+nodes+narrow`, 1100111 to 1100115 | ok |
| `screen` 1100120 and 1100121, with its first rule for lateness | **failed:** 1 and 11 `Late` |
| `screen` 1100121; with two faults at once, 1100122, and 1100124 to 1100126 with tiny buffers, long outages without edges, and crashes of Postgres | ok |
| 139 scripts, with all four of `outages/` and 11 of `late/` | 137 pass. As before, **that for `pglite-sync` fails,** and 1 has no verdict. |
| `documents`, `features`, `rest`, the upgrade, the scripts for B9 and D91, four scenarios of the old package | ok |
| `cached` | **failed,** as before |
| the simulation: 600 seeds of faults, 300 of times, 6 of bursts, and the 1,000 recorded streams | ok |

**Not run:** the campaign at its full load, and the rest of its awkward round; power cuts; Kestrel; the benchmark `subscriptions`; the four scripts in `late/` that are known issues; browsers and adapters; the project's other tests.

## The runs at `87fe0cff`

These runs had seven cores of their own, in lanes of three and four, on a machine whose other cores were overloaded. The builds had no LTO. Each run had a network namespace, and kept its data in memory. The campaign had a tenth of its load, and fresh seeds but for the short round's.
`check` was the last check's copy, with two more profiles: `edges` puts two edges before two serve nodes, and `narrow` adds a secret and three clients with tokens. [The raw summaries](results/promises/87fe0cff.txt) have the runs, and the scripts.

| build | run | result |
|---|---|---|
| `87fe0cff` | seed 1090221, with edges; seed 1090222, as a reader | **both failed:** 2 and 18 `Late`, in 30 faults and 0.9 million states |
| | the short round | ok |
| | `check mixed+edges+narrow 1090201`; `documents`; `features`; the upgrade; four scenarios of the old package | ok |
| | the 83 scripts of `access`, `defaults`, `engine`, `failover`, `promises`, `query`, `screens`, `sharing` and `store` | ok |
| | 900 simulation seeds from each of 1093000 and 1094000; 5,000 seeds of the recorded streams | ok |
| | `outages/overload-outlasts-its-cause`, twice | **no verdict** |
| | `cached` | **failed** |
| `c392ba49` | the same 122 scripts as at `4b7e79f9` | 118 pass. **The same 3 fail,** and the same 1 has no verdict. |
| | seeds 1090121 and 1090123, with edges; 1090122, as an owner; the awkward round of 1090109; handovers 1090111; the short round | ok |
| | `check edges+narrow 1090101`, `mixed+narrow 1090102`, `network 1090103`, `history 1090105`, `single+nodes+narrow 1090107` and `nodes+tight 1090108` | ok |
| | `features`; `screens/`; the scripts for witnesses, the upgrade, B9 and D91; 5,000 seeds of the recorded streams | ok |
| | in `late/`: `joins-to-a-large-team…`, `locked-table-holds-up…`, `resumed-windows…`, `slow-readers…` and `storm…` | ok |
| | simulation seeds 1090000 to 1092499 | **1092409, 1092443 and 1092447 failed,** through the simulation's own bug |
| | `documents`; `cached` | **failed** D76, before it was adapted; **failed** |
| | `outages/overload-outlasts-its-cause`, twice | **failed,** and then **no verdict** |

Two more runs never began, because of a wrong flag of ours.

**Not run:** the campaign at its full load; real power cuts; Kestrel; the benchmark `subscriptions`; the rest of `late/` and `outages/`; `check` on any Postgres but 18; browsers and adapters; the project's other tests; fuzzing; and planted bugs.

## The runs at `4b7e79f9`

These runs had 15 of the machine's 32 cores, and other builds used most of them too. Each had a network namespace, and kept its data in memory. Every seed is fresh but the short round's. The campaign had a tenth of its load.
`check` was a copy with the earlier changes, whose channels bring their witness back, and which judges four of the new clients too. Two of those are closed at random, and opened again from a store. [The raw summaries](results/promises/4b7e79f9.txt) have every run, and the scripts.

| build | run | cores, and their median load | result |
|---|---|---|---|
| `4b7e79f9` | 122 scripts: all of the 131 outside `late/`, `outages/` and `screens/` but the old package's nine | 7: 54% | 118 pass, **3 fail,** and 1 has no verdict. So it was at `d60282aa` and `44ed9995`. |
| | `check mixed 1080201`; `documents` | 4: 70% | ok |
| | seed 1080221, as a reader, without the awkward round | 4: 63% | ok: 14 faults and 0.4 million states |
| | simulation seeds 1081000 to 1081699, 1082000 to 1082399, and 1080029 | | ok |
| | the scripts for witnesses, for the upgrade, for a store's outage, and for the old package's scenarios | | ok |
| `44ed9995` | `check mixed 1080101`, `nodes 1080102`, `network 1080103`, `history 1080105`, `promotions 1080106` and `nodes+tight 1080108`; `nodes+network 1080115` on Postgres 15, and `mixed 1080119` on 19 | 4: 66 to 99% | ok |
| | `check single+nodes 1080107` | 4: 44% | **failed:** 1 `Late` of the new client. A run with only kills, to find the cause, had none. |
| | seed 1080123, as an owner | 4: 85% | **failed:** 1 `Refused` and 2 `Late`, in 20 faults |
| | the same, for comparison, with `2b732361` and with this build | 4: 64% and 69% | ok |
| | seed 1080121; 1080122, with promotions and crashes of Postgres; the awkward round of 1080109; `--power-cuts` 1080112; handovers 1080111; clocks 1080124; the short round | 4: 37 to 70% | ok: 85 faults and 4.7 million states |
| | simulation seeds 1080000 to 1080999 | | **1080029 failed,** with a needless refetch |
| | the 15 scripts in `late/` | 4: 39% | **3 fail:** `large-transaction-delays-everybody` (4.5 s), `many-scans-fall-behind` (100 s) and `recovery-after-a-pause` (10.2 s). `2b732361` took 4.7 s, 100 s and 9.2 s. |
| | `documents`; the scripts for B9 and D91; the benchmark `subscriptions` | 3 | ok |
| `d60282aa` | `documents`, without its earlier change | 3: 100% | **failed** D25, for the 409 that precedes its 400 |

**Not run:** the campaign at its full load; Kestrel; `outages/` and `screens/`; power cuts of a single process; Postgres 16 and 17; the adapters; the 10 s of D38; the project's other tests; fuzzing; and planted bugs.

## The runs at `9dca4370`

These runs had 14 of the machine's 32 cores, and other work kept the rest busy. They were otherwise set up as those at `5bfa293`, with this build's package. Every seed is fresh but 970121 and 1060121. Nothing was run twice.
The campaign had a tenth of its load unless it says otherwise. [The raw summaries](results/promises/9dca4370.txt) have every run.

| run | cores, and how busy: median and peak | result |
|---|---|---|
| the 114 scripts outside `late/`, seven at a time | 8: 32%, 89% | **1 fails:** `operations/pglite-loses-changes-after-a-cut-response` |
| the 15 scripts in `late/`, one at a time | 8: 16%, 67% | **3 fail:** `large-transaction-delays-everybody` (3.9 s), `many-scans-fall-behind` (100 s) and `recovery-after-a-pause` (4.9 s) |
| seeds 1060121 and 1070121, as a superuser, **at the full load,** without the awkward round | 10: 54 to 56%, 94% | ok: 20 faults each, and 3.6 and 7.4 million states. The slowest undisturbed change took 1.1 s. |
| seed 970121, as a superuser, and 1070123, as an owner, without the awkward round | 4: 48 to 50%, 100% | ok: 20 faults each, and 0.8 and 0.9 million states |
| seed 1070122, with only promotions, restarts and crashes of Postgres | 4: 52%, 100% | ok: 12 faults and 0.7 million states |
| the awkward round, seed 1070109, as a reader | 6: 40%, 100% | ok: 20 faults and 0.9 million states |
| `--power-cuts`, seed 1070112; four handovers, seed 1070111; four power cuts of a single process, seed 1070110 | 5: 21 to 40%, 100% | ok: 19 faults and 1.8 million states |
| `check mixed 1070101`, `nodes 1070102`, `network 1070103`, `nodes+network 1070104`, `history 1070105`, `promotions 1070106`, `single+nodes 1070107` and `nodes+tight 1070108`; `nodes 1070116` with jumping clocks | 4 or 6: 39 to 66%, 94% | ok |
| [the copy of `check` that meets `.due`](#at-9dca4370): `mixed 1070131`; `nodes+network 1070118` on Postgres 15; `promotions 1070119` on 17; `nodes 1070117` with each restart swapping this build and `e2070e1c` | 4 or 5: 53 to 64%, 91% | ok |
| `documents`; the scripts for B9, B10, D8, D41, D65, D75, D77, D84, D91, D92 and D98 | 4 to 6, shared by up to five: 4 to 70%, 98% | ok |
| rolls of a cluster from `e2070e1c` and back; the same for one process in each of three roles, while tables leave and join again; 254 migrations with the build changed while the engine was down | 4 or 5: 17 to 39%, 73% | ok. Four migrations had no verdict, since Postgres refuses their step. As an owner, `SET STATISTICS` made its table refetch in both builds. |
| twelve scripts of earlier findings | 4: at most 97% | **2 fail,** for K50 and K56 |
| 334 rounds of random migrations | 5: 26%, 44% | ok |
| the script for a second decoding, with a million rows and with 250,000 | 4: at most 54% | **failed** with a million: 5.2, 2.5 and 3.9 s (K33, K60). The smaller was ok. |

**Not run:** Kestrel; seeds 9101, 9102, 30 and 8102; the full load as an owner or a reader, or in the awkward round; Postgres 16; the benchmark `subscriptions`; the 10 s of D38; long texts, a backlog and a concurrent detach; and any run that outlasts the ten minutes without streaming.
The project's tests, the simulation, fuzzing and planted bugs were no part of this check.

## The runs at `3b8a5743`

These runs were spread over the machine's 32 cores, and were otherwise set up as those at `5bfa293`. Every seed is fresh but 970121, 1040113 and 1050109, which had failed before. Nothing was run twice at this build.
The campaign had a tenth of its load unless it says otherwise. [The raw summaries](results/promises/3b8a5743.txt) have every run.

| run | cores, and how busy: median and peak | result |
|---|---|---|
| the 114 scripts outside `late/`, seven at a time | 8: 32%, 94% | **1 fails:** `operations/pglite-loses-changes-after-a-cut-response` |
| the 15 scripts in `late/`, one at a time | 8: 30%, 91% | **3 fail:** `large-transaction-delays-everybody` (3.3 s), `many-scans-fall-behind` (100 s) and `recovery-after-a-pause` (4.4 s) |
| seed 1060121, as a superuser, **at the full load,** without the awkward round | 10: 52%, 92% | **failed:** 2 `FalseHealth` (K60). Nothing else in 20 faults and 3.5 million states. |
| seed 970121, as a superuser, without the awkward round | 4: 52%, 100% | **failed:** 11 `Late` (K60). Nothing else in 20 faults and 0.8 million states. |
| the awkward round, seed 1060109, as a reader | 6: 38%, 96% | ok: 20 faults and 0.8 million states |
| `--power-cuts`, seed 1060112 | 6: 35%, 98% | ok: 11 faults and 1.7 million states |
| four handovers, seed 1060111, and four power cuts of a single process, seed 1060110 | 4: 34 to 37%, 81% | ok |
| `check mixed 1060101`, `nodes 1060102`, `network 1060103`, `history 1060105`, `promotions 1060106` and `single+nodes 1060107` | 4 or 5: 36 to 65%, 98% | ok |
| `check history 1040113`, and `mixed 1050109` on Postgres 17, with [the third change](#changes-to-the-reviewers-checkers) | 4: 59%, 92% | ok |
| `check nodes+tight 1060108`; `nodes+network 1060104` on Postgres 15; `nodes 1060116` with jumping clocks; `nodes 1060117` with each restart swapping this build and `e2070e1c` | 4 to 6: 50 to 61%, 96% | ok |
| `documents`; the scripts for B9, B10, D8, D41, D65, D75, D77, D84, D91, D92 and D98; long texts; a backlog; a concurrent detach | 4, shared by up to five: 11 to 84%, 97% | ok. The backlog cost 6.3 s (K44). |
| rolls of a cluster from `e2070e1c` and back, and 254 migrations with the build changed while the engine was down | 4 or 5: 24 to 42%, 65% | ok, with no needless refetch. Four migrations had no verdict, since Postgres refuses their step. |
| twelve scripts of earlier findings | 4: at most 97% | **2 fail,** for K50 and K56 |
| 50 cases of settings and slots, and 377 rounds of random migrations | 4 or 5: 30%, 62% | ok |
| the script for a second decoding, with a million rows | 4: 32%, 52% | **failed:** 4.9 and 6.3 s (K33) |

**Not run:** Kestrel; seeds 9101, 9102, 30 and 8102; the full load as an owner or a reader, or in the awkward round; Postgres 16; the benchmark `subscriptions`; and the 10 s of D38. The project's tests, the simulation, fuzzing and planted bugs were no part of this check.

**Just before,** four builds that differ from it by a few fixes ran on busy cores. No state was wrong, but for the script of K2.

| build | ok | **failed** |
|---|---|---|
| `02cfa42f` | 113 of the 114 scripts | K2's script |
| `0af34c36` | 113 of the 114; `documents`; the scripts for B9, D84, D91, D92, D96 and D98; nine of earlier findings; a second decoding of 250,000 rows | the scripts of K2, K50 and K56; a second decoding of a million rows |
| `68a89aa0` | the 31 scripts in `source/` and `failover/`; `check mixed 1060007`; 99 cases of decoding, keys, slots and settings; random migrations; seed 1060010; seed 1060011, as an owner, with 10 faults **at the full load** | none |
| `6e6f5009` | 113 of the 114; `documents`; `check history 1060001`, `mixed 1060002`, `nodes+network 1060003` and `promotions 1060004`; seed 1060005; rolls and 254 migrations from `e2070e1c` and back; ten scripts of earlier findings | the scripts of K2, K50 and K56. Four migrations had no verdict, since Postgres refuses their step. |

## The runs at `e2070e1c`

That build has the engine of `16d61bb2`. An earlier check, by someone else who wrote none of the code, tried the promises that had only been carried over. It had four cores of a busy machine. No state was wrong.

| run | result |
|---|---|
| `documents`; `check mixed 1050101`, `nodes+network 1050102`, `history 1050103` and `single+nodes 1050104` | ok |
| `check nodes 1050105` and `history 1050107`, with jumping clocks; `history 1050111` and `nodes+network 1050112`, on Postgres 16 | ok |
| `check nodes 1050106`, with each restart swapping two builds | **failed:** 2 `LateInFault`, of 2.07 and 2.19 s |
| `check nodes+history 1050108`, on Postgres 16 | **no verdict:** its standby would not start |
| `check mixed 1050109`, on Postgres 17, and again to record it | **failed** both times, with 2 and 1 `NeedlessRefetch`. The second was [the checker's mistake](#changes-to-the-reviewers-checkers). |
| scripts for D65, D84 and D92; outages of NATS and of the ingesters; two rolls from earlier builds and back | ok |
| an outage of the store, and nine runs of a script that isolates it | **failed,** and so did 6 of the 7 runs with ten joins or more: streams closed after 33 s |
| a script for D98 | **failed** as first written, since it counted a bounded cache. Without that, a subscription or a window took under 2 KiB. |
| 251 migrations, with the build changed while the engine was down | ok. One case had no verdict in each run, since Postgres refuses its step. |
| long texts in 11 collations, huge texts, and the cache of sorts | ok, but one of nine cases **failed** to catch up in 30 s with `--sort-bytes 64KiB` |
| short texts with a common prefix, four runs | **failed:** another table's client waited for up to 41 s |
| a script for B9, D13, D23 and D70, in a cluster | **failed** D23 (K56) |
| a script for D41, D75 and D77 | **failed** once by its own malformed frame, and was ok when that was mended |

## The runs at `16d61bb2`

These runs had 24 of the machine's 32 cores, and were otherwise set up as those at `5bfa293`. Every seed but 970121 is fresh, and nothing was run twice. The campaign had a tenth of its load. [The raw summaries](results/promises/16d61bb2.txt) have every run.

| run | cores, and how busy: median and peak | result |
|---|---|---|
| the 114 scripts outside `late/`, eight at a time | 8: 41%, 98% | **1 fails:** `operations/pglite-loses-changes-after-a-cut-response` |
| the 15 scripts in `late/`, one at a time | 8: 17%, 72% | **3 fail:** `large-transaction-delays-everybody` (4.0 s), `many-scans-fall-behind` (101 s) and `resumes-across-large-transactions` (3.0 s) |
| `check mixed 1040101`, `nodes 1040102`, `network 1040103`, `history 1040105`, `promotions 1040106` and `single+nodes 1040107` | 4: 45 to 68%, 97% | ok |
| `check nodes+tight 1040108` | 6: 58%, 95% | ok |
| `check nodes+network 1040104` on Postgres 15 | 4: 61%, 93% | ok |
| `check history 1040113` | 4: 57%, 92% | **failed:** 1 `NeedlessRefetch` (below) |
| `documents`, and the earlier scripts for D8, a backlog and a concurrent detach | 4: at most 53% | ok. The backlog cost 6.1 s. The detach delayed nobody, where it had cost 8.1 s. |
| the eight scripts from [the check of `62997620`](#at-62997620) | 4: at most 59% | **2 fail,** for K47 and K50 |
| that check's cases of migrations, settings and slots, and 212 rounds of random migrations | 4: 20 to 46%, 70% | No wrong state. The migrations were **cut off** at 140 s, after 171 of 190 cases. One case had no verdict, since its own `lock_timeout` of 1 ms ended its migration. |
| 45 migrations whose triggers fail, and the time of `writers` | 4: at most 81% | ok |
| seed 970121, as a superuser, without the awkward round | 4: 58%, 100% | **failed:** 12 `Refused` (K54). Nothing else in 20 faults and 0.8 million states. |
| seeds 1040121, as an owner, and 1040122, as a superuser, likewise | 4: 55%, 99% | ok: 40 faults and 1.2 million states |
| the awkward round, seed 1040109, as a reader | 8: 32%, 98% | ok: 20 faults and 0.8 million states |
| `--power-cuts`, seed 1040112 | 4: 55%, 100% | ok: 11 faults and 1.5 million states |
| four handovers, seed 1040111, and four power cuts of a single process, seed 1040110 | 4: 31%, 75% | ok |

The refetch in seed 1040113 had the reason `restored`, and came some seconds after the recovery from a restore. Its client goes back to saved offsets on purpose. If it went back to one that the restore had undone, the refetch was right,
and the checker would not excuse it, since it goes by the client's last answer. That was not traced, and the run counts as failed.

**Not run:** the campaign at its full load; seed 9102; Kestrel; and all that was not run at `5bfa293`. No run aimed at upgrades, at long texts in a sort, or at the package's streams that share a function. No `check history` was seen to meet a stuck NATS replica.

**At `65340a78`,** a little earlier and on seven shared cores, the same 113 of 114 scripts passed. So did `documents`, `check mixed 1040100` and 278 cases of keys, migrations, settings and slots.
The scripts for K47 and K50 **failed,** and so did one more, by [the stall that was then mended](#at-16d61bb2). Three cases are not valid SQL. One that makes a two-phase slot while the engine is down had no verdict, after an internal error of Postgres. That was not traced, and did not recur in four more runs.

## The runs at `5cf9383`

[The raw summaries](results/promises/5cf9383.txt) have every run. These runs had 20 of the machine's 32 cores, and were otherwise set up as those at `5bfa293`. All seeds are fresh, and nothing was run twice.

| run | cores, and how busy: median and peak | result |
|---|---|---|
| the 114 scripts outside `late/`, seven at a time | 8: 18%, 98% | **1 fails:** `operations/pglite-loses-changes-after-a-cut-response` |
| the 15 scripts in `late/`, one at a time | 8: 15%, 57% | **4 fail:** `large-transaction-delays-everybody` (2.8 s), `many-scans-fall-behind` (100 s), `recovery-after-a-pause` (4.3 s) and `resumes-across-large-transactions` (2.7 s) |
| `check mixed 970101`, `nodes 970102`, `network 970103`, `history 970105`, `promotions 970106` and `single+nodes 970107` | 4: 40 to 66%, 91% | ok |
| `check nodes+tight 970108` | 6: 80%, 97% | ok |
| `check nodes+network 970104` on Postgres 15 | 4: 70%, 90% | ok |
| `documents`, and the script for D8 | 4 and 2: at most 43% | ok |
| a script for the last fix: `SQL_ASCII`, two standby ingesters, 200,000 unsynced inserts, and then 2,000 commits that cannot be streamed | 4: 15%, 45% | ok: another table's nine clients refetched once, and all their 12,195 states were Postgres's. The slowest change took 6.6 s. |
| seed 970121, as a superuser, without the awkward round, at a tenth of the load | 4: 48%, 89% | **failed:** 50 `Refused` and 5 `NeedlessRefetch`. Nothing else in 20 faults and 0.8 million states. |
| a script for those refusals: a concurrent detach that waits 8 s | 4: 16%, 23%, beside `documents` | **failed:** a change took 8.1 s |
| four handovers, seed 970111, and four power cuts of a single process, seed 970110, at a tenth of the load | 4: 39%, 73% | ok |

**Not run:** the campaign at its full load, its awkward round and its power cuts of a cluster; seed 9102; Kestrel; and all that was not run at `5bfa293`.

## The runs at `5bfa293`

The machine has 32 cores, of which 16 were kept for these runs. Other work used the rest, and shared the disk. Every node was its own process, and each run had a network namespace. The campaign and Kestrel kept their data in memory.
For the seeds at the full load, the cores are those of the faults, without the judging. Every `check` ran with `CLIENT`. Postgres was 18 unless another is named. All seeds but 9102 are fresh, and nothing was run twice.

| run | cores, and how busy: median and peak | result |
|---|---|---|
| the 114 scripts outside `late/`, seven at a time | 8: 19%, 99% | **1 fails:** `operations/pglite-loses-changes-after-a-cut-response` |
| the 15 scripts in `late/`, one at a time | 8: 15%, 66% | **4 fail:** `large-transaction-delays-everybody` (3.4 s), `many-scans-fall-behind` (100 s), `recovery-after-a-pause` (4.4 s) and `resumes-across-large-transactions` (3.3 s) |
| `check mixed 960101`, `nodes 960102`, `network 960103`, `promotions 960106` and `single+nodes 960107` | 4: 36 to 64%, 97% | ok |
| `check nodes+tight 960108` | 6: 77%, 94% | ok |
| `check nodes+network 960104` on Postgres 15 | 4: 64%, 87% | ok |
| `check history 960105` | 4: 56%, 80% | **failed:** 1 `NoRecovery`, of a NATS server |
| `documents` | 6: 2%, 18% | ok |
| a script for D8: a first sync of 300 keys of 60 KB, with a `kill -9` between two pages | 2, beside `check nodes+tight` | ok: every row once, in 18 pages |
| seed 960121, as a superuser, without the awkward round | 10: 52%, 92% | ok: 20 faults and 3.9 million states |
| four handovers, seed 960111, and four power cuts of a single process, seed 960110, at a tenth of the load | 4: 29%, 66% | ok |
| seed 9102, as a reader | 10: 47%, 77% | ok: 17 promotions and 5.4 million states. The slowest delivery took 1.5 s. |
| the awkward round, seed 960109, as a reader, at a tenth of the load | 6: 40%, 92% | **failed:** 1 `Late`. Nothing else in 20 faults and 0.8 million states. |
| `--power-cuts`, seed 960112, at a tenth of the load | 4: 49%, 98% | ok: 11 faults and 1.6 million states |
| Kestrel's `machine` with `--faults all`, at half its size, with three store nodes | 16: 42%, 100% | Exact, with no refetch, and every fault within its limit. A paused ingester cost 4.2 s, a paused store node 0.8 s, killing everything 12.1 s, and no other fault over 0.3 s. |

Kestrel **failed** 6 of its 12 gates. Three are on time, and make no allowance for faults. Two need the benchmark, which was not run. The last is `stalled`, which counted no disconnected reader, as at `a2b0756`.

**Not run:** Kestrel at its full size, without faults, or with its rough mix; seeds 9101, 30 and 8102; the campaign at its full load as an owner; the scripts for B9, D65, D84, D91 and D92; the benchmark `subscriptions`; Postgres 16 and 17; and `cluster/upgrade`.
No run aimed at the newest change to the engine, which replaces the slot after a backlog of commits that cannot be streamed. The project's tests, the simulation, fuzzing and planted bugs were no part of this check.

### A check of `1f25e5a` that was lost

It was cut off before it was written up, and its records were lost. This is second-hand, from what had been reported by then, and no verdict rests on it.
Of the 114 scripts outside `late/`, 113 passed, and `operations/pglite-loses-changes-after-a-cut-response` **failed**. Seed 850120, as an owner at the full load, had no violation. `check mixed`, `check history 850105` and `documents` were ok.
`check history 740105` **failed** again, with `NoRecovery` of [a NATS server](bugs/nats-replica-stays-behind.md).

## The runs at `a2b0756`

The machine has 32 cores, of which 16 were kept for these runs. Other work filled the rest, and shared the disk. Every node was its own process, and each run had a network namespace. The campaign and Kestrel kept their data in memory.
For the campaign the load is that of the faults, without the judging. Every `check` ran with `CLIENT`. Postgres was 18 unless another is named. [The raw summaries](results/promises/a2b0756.txt) have every run.

| run | cores, and how busy: median and peak | result |
|---|---|---|
| the 114 scripts outside `late/`, seven at a time | 8: 37%, 82% | **1 fails:** `operations/pglite-loses-changes-after-a-cut-response` |
| the 15 scripts in `late/`, one at a time | 8: 18%, 70% | **5 fail:** `large-transaction-delays-everybody` (4.0 s), `many-scans-fall-behind` (100 s), `recovery-after-a-pause` (5.1 s), `resumes-across-large-transactions` (3.2 s) and `wide-values-delay-everybody` (2.0 s) |
| `check mixed 740101`, `nodes 740102`, `network 740103`, `promotions 740106` and `single+nodes 740107` | 4: 42 to 70%, 93% | ok |
| `check nodes+tight 740108` | 4: 87%, 93% | ok |
| `check nodes+network 740104` on Postgres 15, and `mixed 740109` on 17 | 4: 63%, 82% | ok |
| `check history 740105` | 4: 64%, 84% | **failed:** 2 `NoRecovery`, of a NATS server and of a client that was resuming |
| the same again, to record that client | 4: 71%, 90%, beside Kestrel | **failed:** 1 `NoRecovery`, of the gauge |
| `documents`, on Postgres 18 and 15 | 4: 4%, 27% | ok |
| a script for D65, D84, D91 and D92 | 6, beside judging | **failed** D65, because it looked for a warning where an error is promised. It passed when it looked for the error. |
| a script for B9 | 10, beside judging | ok |
| seed 9101, as a superuser | 10: 55%, 76% | ok: 17 promotions and 5.3 million states. The slowest delivery took 1.6 s. |
| seed 9102, as a reader | 10: 57%, 82% | **failed:** 1 `Late`. Nothing else in 17 promotions and 5.4 million states. |
| seed 30, as a reader | 10: 51%, 82% | ok: 18 faults and 2.5 million states |
| seed 8102, as a superuser | 10: 46%, 72% | ok: 14 faults and 3.3 million states. The backfill delayed nobody by over 0.5 s. |
| seed 740120, a fresh one, as an owner | 10: 60%, 94%, beside Kestrel at first | ok: 20 faults and 4.1 million states |
| the awkward round, seed 620109, as a reader, at a tenth of the load | 6: 52%, 97% | ok: 20 faults and 0.8 million states |
| `--power-cuts`, seed 620108, at a tenth of the load | 4: 52%, 97% | ok: 11 faults and 1.7 million states |
| four power cuts of a single process, seed 740110, and four handovers, seed 740111, at a tenth of the load | 4: 40%, 76% | **failed:** 583 and 581 `Refused`, all from the standby. Both were ok with the mended rule. |
| Kestrel's `machine` with `--faults all`, at [a fifth of its size](design/kestrel.md#experiments) | 16: 47%, 94%, beside other runs for part of the time | Exact, with no refetch, and every fault within its limit. A paused ingester cost 3.5 s, killing everything 11.4 s, and no other fault over 0.6 s. |
| the same at half its size | 16: 42%, 100% | Exact, with no refetch. **A paused store node cost 3.0 s.** A paused ingester cost 3.6 s, killing everything 15.1 s, and no other fault over 0.4 s. |
| the same at its full size: 150,000 clients and 25,000 commits a second | 16: 74%, 100% | Exact, with no refetch. **A paused ingester cost 5.7 s,** a paused store node 2.8 s, killing everything 26.6 s, and no other fault over 1.3 s. Three faults failed Kestrel's own rule, which wants 2 s and no group read again for a store node. |
| the benchmark `subscriptions`, without LTO | beside judging | 1,920 bytes a subscription, and 4.0 µs to end one on either view. A first build with overflow checks **panicked,** on the benchmark's own page size of `usize::MAX`. |

Kestrel's gates on time make no allowance for faults, and failed. So did those that it did not measure, `stalled`, which counted no disconnected reader, and in the two larger runs `load`, at 95% and 92%. All three had three store nodes.

**Not run:** Kestrel without faults, and its rough mix; Postgres 16; and `cluster/upgrade`. The project's tests, the simulation, fuzzing and planted bugs were no part of this check.

## Earlier runs

**At `6a90f99`** the campaign had ten cores of its own. Its only violation in 110 faults and 24 million states was `Late`: 523 in seed 9101 (up to 3.4 s), 2,056 in 9102 (5.9 s), 11 in 30 and 7 in 8102. Seeds 9103, 9070 and 47211 were clean.
Seven runs of `check` found only `ExpiredHandle` (D12). Its load is light: about 30 judged commits a second, large ones among them, and 1,000 on a table of counters. It names all ten damages of its `selftest`, and caught three planted bugs.

**At `193cabf`** the cores were starved. [The raw summaries](results/promises/193cabf.txt) have every run. Three runs of `check` had wrong states, because a channel lifted the positions of a client that was not PGlite, which `51dbd60` fixed.
Seed 9102 had 2,708 `Late` and 291 refetches of provisional offsets, seed 8102 had 8 `Late`, and seed 47310 and `check nodes+tight` did not recover in time. D65 took 6.6 s.

### The runs at `61b2d8a`

113 scripts passed. So did `documents`, `make simulate`, `make fuzz` and eight runs of `check`, among them the three that had shown the lifted position.
`check promotions 517912` **failed** with 1 `Late`, of 2,038 ms, on cores that were 74% busy. The checker itself stalled for 3.5 s in that run.

### The runs at `a36fd77`

The machine has 32 cores. Each run had four or eight to itself, but for the overlaps that are noted, and the campaign kept its data in memory. For the campaign, the load is that of the round without its judging, but for the last two seeds.

| run | cores, and how busy: median and peak | result |
|---|---|---|
| the 114 scripts outside `late/`, seven at a time | 8: 84%, 100% | **3 fail:** `operations/pglite-loses-changes-after-a-cut-response`, `source/triggers-make-commands-fail` and `source/large-migration-is-checked-for-ever` |
| the 15 scripts in `late/`, one at a time | 8: 33%, 96% | **5 fail:** `large-transaction-delays-everybody` (8.2 s), `many-scans-fall-behind` (101 s), `recovery-after-a-pause` (13.5 s), `resumes-across-large-transactions` (4.7 s) and `wide-values-delay-everybody` (3.0 s) |
| `check nodes 620101`, with `CLIENT` | 4: 86%, 99% | ok |
| `check network 620102` | 4: 70%, 94% | ok |
| `check promotions 620103` | 4: 88%, 99% | ok |
| `check mixed 620104` | 4: 80%, 98% | **failed:** 1 `NoRecovery`, of a NATS server |
| `check history 620105` | 4: 75%, 94% | ok |
| `check single+nodes 620106` | 4: 58%, 98% | ok |
| `documents` | 4: 15%, 31% | ok |
| a script for D65, D91 and D92 | beside the scripts | **failed,** because it wanted the connections to outlast the ingester's return too. A second run showed when they close. |
| seed 9101, as a superuser | 8: 88%, 96% | **failed:** 538 `Late`. Nothing else in 17 promotions and 5.2 million states. |
| seed 620107, a fresh one, as an owner | 8: 81%, 96% | **failed:** 66 `NeedlessRefetch` and 13 `Late`. Nothing else in 14 faults and 2.3 million states. |
| seed 8102, as a superuser, at half its load | 8: 61%, 92% | **failed:** 11 `Late`. Nothing else in 14 faults and 1.9 million states. |
| seed 30, as a reader, at a fifth of its load, without the awkward round | 8: up to 99%, beside a compiler at first | ok: 18 faults and 0.7 million states |
| `--power-cuts`, seed 620108, at a tenth of the load | 4: 83%, 98%, beside the last scripts at first | **failed:** 4 `Late`, so the cuts of a single process did not follow. Nothing else in 1.5 million states. |
| the awkward round, seed 620109, as a reader, at a tenth of the load | 4: 95%, 100%, likewise | **failed:** 437 `Late`, and 1 `FalseHealth` of a node that called itself overloaded. Nothing else in 20 faults and 1.3 million states. |
| seeds 620110 and 620111, with pauses of ingesters and jumps of clocks, at a twentieth of the load | 8: 83%, 92%, which is more than they need | ok |
| the benchmark `subscriptions` | beside a compiler | 1,920 bytes a subscription, and 3.7 µs to end one on either view |
| `source/`, `access/` and `promises/` at `6827617` | 8: 95%, 99% | 43 pass, and `source/triggers-make-commands-fail` **fails** |

**What they found.** In seed 620107 a table's clients refetched 66 times after a partition was detached, and a large migration without event triggers stalled every client. The first has since left the known issues, and the script of the second passes.
Promotions made changes up to 4.9 s late, and a backfill of two transactions of 100,000 rows up to 6.6 s. After the power cut of the serve nodes, some clients of one query waited 34 to 77 s, most of it excused.
`store/flipped-bit-in-manifest-gives-old-rows` once failed a right engine, since it reads only a first page, which can end early on a starved machine. [The raw summaries](results/promises/a36fd77.txt) have every run.

**Before that,** builds from near `e744843` ran on five starved cores. `check mixed 8200` with `CLIENT` was ok. Four scripts **failed:** the three above that are outside `late/`, and the one that reads only a first page.
`documents` **failed** D72, since `explain` lacked a function, and passed after `925d0c4`. The awkward round of seed 62001 **failed** with 136 `Late` and 80 `NoRecovery`, while its nodes called themselves overloaded.

**Not run, for lack of time:** seed 9102; seeds 30 and 8102 at their full load; the campaign's handovers and power cuts of a single process; `check tight`; any checker on Postgres 15 to 17; and Kestrel. The project's tests, the simulation, fuzzing and planted bugs were no part of this check.

Campaign 1090222 was later run on `c392ba49` too, and was late in the same operation, by up to 3.3 s. So the fixes between those two builds are not its cause.
