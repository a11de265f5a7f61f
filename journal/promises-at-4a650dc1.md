# The last check of the 250 promises

At `4a650dc1`, **152 held, 94 are broken and 4 were not checked.** At `e2cbe868` those counts were 92, 115 and 43. The goal was 220 that hold, and it was missed. Two models checked [the promises](promises-at-e2cbe868.md), a part each, and these are their reports.

The project's tests that they cite passed in `.ci/run` on that commit, in a clean clone. No source of the engine or the client has changed since.

## The promises B and D at `4a650dc1`

A model that wrote none of the code checked these on a release build of `4a650dc1`. Each promise is judged as it was worded at `e2cbe868`. One case makes it BROKEN, even a known one, and so does a manual that now promises less. "Held" covers only what its line names. "Open" means a bug in the README's list, which I did not run again.

**"The record"** comes from an independent checker, which runs Postgres 18, three NATS servers, up to nine nodes and HAProxy as separate processes. It compares what 32 clients, ours and Electric's, are sent with Postgres's own answers. There were 15 runs (seeds 6001 to 6015), with 174 faults, 118 migrations, 373,894 commits and 7,570 optimistic writes. Of 2,006,739 states at 313,937 checkpoints, Postgres judged 651,242: the first and last checkpoint of each state, and a sample of those between. **None was wrong or out of order, and no node crashed unexpectedly.** After lossy promotions and restores, 630 checkpoints were right only for the history that Postgres had left, which the checker allows until the refetch. Lost or doubled writes are judged only in runs with no such fault, and there were none. The load was a few hundred commits a second, on a busy machine. Four runs drew only chosen kinds of fault, and two of those aimed them at one role.

**"My script"** means one of five scripts with 35 checks, each run once on that build. `promises/documents` is an earlier review's script, and all its 34 checks held. I changed two of them, which still expected the behaviour of `2b732361`. "The script named then" is the one that broke the promise at `e2cbe868`, run on this build. "The project's test" is weaker evidence: I read it (for D21, only its outline), and did not run it myself.

**Runs that failed**

- Seeds 6002, 6010 and 6013 failed, for 13 refetches with `access_lapsed`. Five were of windows that grew. Those that the checker listed were of clients that reload, or came just after an outage that was longer than their 8 s tokens. So they are probably the manual's new cause, but I did not trace them.
- The checker's test of itself noticed 13 of 14 kinds of damage. It missed a deletion by `now()` that came one checkpoint late, probably because it accepts a state of the previous second. So the record does not show that such rows move at the exact checkpoint.
- My checks of D23, D96 and D97 failed, as the table says.
- `assumptions/valid-tokens-of-a-jwks-get-401` gave no verdict in the run of all the reviews' scripts, since a token of its control was refused. It passed when I ran it, as did a copy that prints each answer. No cause was found.
- Before that build, I made three runs on `a105ae6d` and six on `b8bc4c40`, which found no wrong state. Four of the six failed. Seed 5201 had three refetches of a growing window with `shape_changed`, 12 s after a migration in a partition, which were not traced. Seed 5202 had five with `access_lapsed`, after an outage. In 5203 everybody refetched when a migration without event triggers met a promotion, as the manual allows. In 5205 three health checks failed just after the checker had taken a loss of NATS's data to be over. Three of my checks (D27, D32 and D66) also failed at first, and passed once I had mended mistakes in the script.

| id | at e2cbe868 | now | by what |
|---|---|---|---|
| B1 | held | held | the record: every client ended with Postgres's rows, through kills, wiped disks and lost NATS. Power was not cut. |
| B2 | BROKEN | BROKEN | open: a soon undone edit of the catalog, and a correlated scalar subquery that loses its unique index. It held in the record. |
| B3 | BROKEN | BROKEN | open: a hand-written SSE client keeps rows after a restore with RAM (K1). It held in the record. |
| B4 | BROKEN | BROKEN | open: the README's changes that are over 2 s late. In the record's calm stretches the slowest change took 0.7 s. |
| B5 | BROKEN | BROKEN | open: an old primary's lost commits are served for up to 20 s (K14). The record has such states too, until their 409. |
| B6 | BROKEN | BROKEN | open: a leader that is cut off serves an old primary, and one that is held up can miss an undone edit of the catalog. It held in the record. |
| B7 | BROKEN | BROKEN | open: a NATS server keeps records that a restore undid (K15), and a late deploy brings back a looser shape (K23). The record's old, empty and damaged disks gave no wrong state. |
| B8 | BROKEN | BROKEN | open: a write that `e2cbe868` saved can be applied damaged or held for good; X30. The record lost no write. |
| B9 | BROKEN | BROKEN | X24 and X27 are still in the manual. |
| B10 | BROKEN | held | my script: 15,000 queries on one subquery of 50,000 values took 722 bytes each. The two scripts named then pass. Removal was not measured. |
| B11 | held | held | `promises/documents`: a client that does not read is cut off |
| B12 | BROKEN | held | my script: one change moved rows into 30,000 live queries for one read of Postgres. The script named then passes. |
| B13 | BROKEN | BROKEN | X59 and K41 are still in the manual. I did not run that size. |
| D1 | held | held | the record of Electric's client, by long poll and SSE |
| D2 | held | held | the record of Electric's client |
| D3 | held | held | the record (`lsn`, `txids`, `last`, `old_value`); my script (`op_position`, in a move) |
| D4 | held | held | the record, with savepoints, rollbacks, and prepared and streamed transactions |
| D5 | held | held | my script: one handle and offset on two serve nodes and two edges |
| D6 | not checked | held | my script: under writes, 231 resumes and 231 first syncs each had all that a live client of that node had heard |
| D7 | held | held | the record, with pages of 2 and 32 KiB through faults |
| D8 | held | held | the record: reloads, reconnections, and SSE's `<lsn>_0` |
| D9 | BROKEN | BROKEN | the manual has a new cause (a row that changed twice between tokens), and the README lists needless refetches. The record often met the new cause. |
| D10 | not checked | held | my script, at the defaults: 16 MB missed resumed after 2 s and was refused after 45 s, 2.8 MB resumed, and neither a live client nor a 38 s outage refetched. The 24 h and 8 GiB were not run. |
| D11 | held | held | `promises/documents`; the record had only documented reasons |
| D12 | held | held | my script, one case |
| D13 | held | BROKEN | the manual promises less: a stream that is held up gets a comment or a 503. The plain case held in `promises/documents`. |
| D14 | held | held | `promises/documents`; the record compares all values as text |
| D15 | held | held | `promises/documents`, one case or a few |
| D16 | held | held | `promises/documents`: gzip only |
| D17 | held | held | `promises/documents`: only the headers |
| D18 | held | BROKEN | open: headers of many megabytes with no credentials are reset with no 4xx. Mine of 60 and 270 KB got one, and the rest held in `promises/documents`. † |
| D19 | held | held | `promises/documents`, with a lease of 3 s |
| D20 | BROKEN | BROKEN | open: a transaction that outruns every copy of a shard, or is larger than `--replay-bytes` at a kill, causes refetches |
| D21 | held | held | the record, for `ShapeStream` 1.5.28; the project's test `every_library_follows_moves_while_nodes_are_killed` for the others. See D22. |
| D22 | not checked | BROKEN | open: `clients/await-txid-confirms-everything-after-a-wraparound` and `clients/await-txid-confirms-unwritten-rows-after-a-restore` |
| D23 | held | BROKEN | my script: deleting 1,025 shapes made another refetch (K57, open). One deletion held. † |
| D24 | BROKEN | BROKEN | open: a zone that only the application's connection sets (K10), and a scalar subquery with two rows (K12) |
| D25 | BROKEN | BROKEN | the manual promises less: a named shape's own filter now hides the row, with no 400. A plain filter held in `promises/documents`. |
| D26 | not checked | BROKEN | open: groups come in byte order if the node lacks their collation, as the manual now says |
| D27 | BROKEN | held | my script: a new index caused no refetch, nor did a window's growth after it, with statistics read every 2 s. The script named then passes. |
| D28 | held | held | `promises/documents`: levels, subqueries and operators |
| D29 | held | held | the record, whose states include the order |
| D30 | held | held | `promises/documents` |
| D31 | BROKEN | BROKEN | K18 (live pages) is still in the manual. Pages at rest held in `promises/documents`. |
| D32 | not checked | held | my script: 797 subsets under writes, each exact at the position that it named |
| D33 | BROKEN | BROKEN | open: K2 and K3 |
| D34 | held | held | `promises/documents` |
| D35 | held | held | the record's checkpoints. The wrong answers of single queries are under B2. |
| D36 | held | held | the record |
| D37 | held | held | my script: the order of listeners, each of which saw all three queries changed; the record |
| D38 | held | BROKEN | open: behind a proxy that ends TLS, SSE over HTTP/2 takes 22 s to leave a dead connection. The 4 s held in `promises/documents`. † |
| D39 | held | held | my script: 1,000 shapes, of which one ended |
| D40 | held | held | `promises/documents`, without `--channel-origin` |
| D41 | held | BROKEN | the manual promises less: a ticket's shape can have only 52 KiB. The rest held: `promises/documents`, and my script, in which a ticket of 5 s ended after 5.5 s on busy cores. |
| D42 | BROKEN | BROKEN | open: transactions of 100,000 rows can delay others by seconds (K72) |
| D43 | BROKEN | BROKEN | open: a rolling restart under load (K80). It held at the record's light load. |
| D44 | held | held | the record's single faults, at light load: at most 0.9 s in 18 faults |
| D45 | held | held | the record's single faults, at light load: at most 0.6 s in 17 faults |
| D46 | BROKEN | BROKEN | open: a paused ingest node under load (K70) |
| D47 | BROKEN | BROKEN | open: K72, and transactions that a subscriber decodes twice |
| D48 | BROKEN | BROKEN | open: starved edges may not recover (K42). The record's slowest recovery took 40 s, after two NATS servers got old disks. |
| D49 | BROKEN | BROKEN | open: a lock on a row type stalls everybody (K39); `related/hidden-related-rows-put-the-node-out-of-service` |
| D50 | not checked | held | my script on 15.14, 16.10, 17.6, 18.7 and 19.0: moves, a kill, a crash of Postgres and a migration on each |
| D51 | BROKEN | BROKEN | open: `VACUUM FULL` and `CLUSTER` (K56). The manual promises less for a new enum label. |
| D52 | BROKEN | BROKEN | open: a soon undone edit of the catalog (K17). Every migration in the record was noticed. |
| D53 | held | BROKEN | open: a command on 2,000 tables holds up other tables' clients (K78). The record had no wrong state as the tables' owner. † |
| D54 | held | held | `promises/documents`, but for `lc_monetary` |
| D55 | BROKEN | BROKEN | open: a column list in another publication can deadlock (K34) |
| D56 | BROKEN | BROKEN | K37, for which no fix is recorded. One case held in `promises/documents`. |
| D57 | held | held | the record, whose commits overlap freely. The two orders were not forced. |
| D58 | not checked | BROKEN | the manual promises less: if decoding fills Postgres's disk, the slot is replaced and everybody refetches. In my script 300,000 rows arrived whole across a kill. The 16 GiB were not run. |
| D59 | not checked | BROKEN | open: some such values cannot be skipped, and make everybody refetch (K54) |
| D60 | BROKEN | BROKEN | open: K1, and a cluster can refuse a restored dump until its log is deleted. It held in the record. |
| D61 | BROKEN | BROKEN | open: with `--poll-catalog`, a rebuilt index just before a crash; X22 |
| D62 | BROKEN | BROKEN | open: two `SERIALIZABLE` migrations just before a promotion (K59); X61 |
| D63 | BROKEN | BROKEN | open: a promotion on a busy node (K79) |
| D64 | BROKEN | BROKEN | open: K14, and a new member can read an old primary for 5 s. Otherwise it held in the record. |
| D65 | not checked | held | my script, on one process: logged in 70 ms, 503 in 4746 ms |
| D66 | not checked | held | my script: a column of 48 KB was left out, and then right, with no refetch |
| D67 | BROKEN | BROKEN | K66, which is now wider: every new query with a token is refused while Postgres is down. A locked table held in `promises/documents`. |
| D68 | BROKEN | held | as B12 |
| D69 | held | held | my script: 7 connections with 30,000 live queries on one process. The readings were not counted. |
| D70 | BROKEN | BROKEN | open: K1, a cluster that refuses a restored dump, and a peer secret that cannot be changed node by node |
| D71 | BROKEN | held | `promises/documents` (no key, a view). The script named then passes. |
| D72 | BROKEN | held | `promises/documents`; the record, whose role got only the doctor's SQL. The two scripts named then pass. |
| D73 | held | held | `promises/documents` |
| D74 | held | held | `promises/documents` |
| D75 | held | held | `promises/documents`, for `--allow-table` |
| D76 | held | held | `promises/documents`: another user's handle, and narrowing. What a returning user can read is under N7 and D97. |
| D77 | held | held | `promises/documents`, but for `iss` |
| D78 | held | BROKEN | the manual promises less: the 5 s are gone, and a stream ends once it has sent what it had begun. An idle one ended in time in `promises/documents`. |
| D79 | BROKEN | BROKEN | open: PGlite keeps revoked rows while another table's refetch waits. The engine's part held in `promises/documents`. |
| D80 | BROKEN | BROKEN | open: a time filter reads beyond the budget (K32). The limit on requests held in the record. |
| D81 | BROKEN | BROKEN | open: `clock/one-users-time-filters-exhaust-memory`, which was named then |
| D82 | not checked | held | the project's tests in `attacks/anonymous.rs`, and `guessing_is_slowed_down_and_locks_nobody_out`. They use 4 MiB for the 256 MiB, and allow 400 descriptors for the 256 handshakes. |
| D83 | BROKEN | held | the script named then passes; the project's tests `a_role_that_can_only_connect_makes_nobody_refetch` and `a_role_that_can_only_connect_keeps_no_table_from_joining` |
| D84 | not checked | held | my script: a wrong peer secret, one equal to `--secret`, and TLS between nodes and to NATS |
| D85 | BROKEN | held | `promises/documents`, with Postgres down. The script named then passes. |
| D86 | not checked | held | my script: the address, another origin and host, a remote database, and the slot after a kill |
| D87 | held | BROKEN | open: a kill during a transaction that is larger than `--replay-bytes` makes everybody refetch. The plain case held in `promises/documents`. ‡ |
| D88 | BROKEN | held | `promises/documents`. The script named then passes. |
| D89 | held | held | the record: every NATS server, every ingest, store or serve node, and restores of everything |
| D90 | BROKEN | BROKEN | open: lateness that all idle serve nodes share is only a warning. The record had no silent stall or false alarm. |
| D91 | held | held | my script: channels and SSE on serve nodes and edges, through 88 s without stores and 30 s without NATS |
| D92 | BROKEN | BROKEN | open: `clock/one-users-time-filters-exhaust-memory`, which was named then. `--max-subscriptions` held in my script. |
| D93 | held | held | the record: stores were emptied together, with no refetch for it. The 1 h and the 30 s were not timed. |
| D94 | held | held | the record: old, empty, damaged and full disks |
| D95 | BROKEN | held | the record's stops and rolling restarts, behind HAProxy. The script named then, for nginx, passes. |
| D96 | held | BROKEN | my script: after the upgrade from `e2cbe868`, a shape with a claim other than `sub`, and groups by an enum, got a 409. Four other kinds resumed. |
| D97 | held | BROKEN | my script, now `admitted/skewed-clock-reveals-a-lapse`: with Postgres's clock 30 s ahead, a returning user was sent a row that came and went while they were out. The manual now promises less. Leaders and shards held in the record. |
| D98 | not checked | held | my script, by resident memory over 10,000 more: 722 bytes for a query, and 1413 for a window |
| D99 | BROKEN | BROKEN | open: `related/hidden-related-rows-put-the-node-out-of-service` takes over a gigabyte that no bound counts |
| D100 | BROKEN | BROKEN | open: a physical copy at the same address can take the log (K13). Another name and another database held in my script. |
| D101 | BROKEN | held | the record (HAProxy); the two scripts named then (nginx) pass; my script: seven URLs were taken or refused as by `psql`, and an unknown parameter was refused |

Of these 114 promises, **61 held, 53 are BROKEN and 0 were not checked.** At `e2cbe868` those counts were 50, 50 and 14.

- From broken to held: B10, B12, D27, D68, D71, D72, D83, D85, D88, D95, D101.
- From held to broken: D13, D18, D23, D38, D41, D53, D78, D87, D96, D97.
- Checked for the first time: D6, D10, D32, D50, D65, D66, D82, D84, D86, D98 held, and D22, D26, D58, D59 are broken.

† The case was there at `e2cbe868` too, whose check did not count it. So the verdict is stricter, and the product no worse.

‡ I did not try whether `e2cbe868` had this case.

## Verdicts on the N and P promises, at `4a650dc1`

A model that wrote none of the code made this check, with a release build and Postgres 18, on a busy machine. One case makes a promise BROKEN, even a known one, and so does a manual that promises less. "Held" covers only what its line names. "Open" is a bug that the README lists, and "narrowed" means that the manual now promises less. "Its case" is the reviews' script that broke the promise at `e2cbe868`, as it ran on this commit.

"My check" is one of 59 short checks, or of four scripts, against real processes. Each tries one case or a few, and the cluster had 12 busy clients and ten commits a second. I also ran the earlier checkers:

| checker | runs | what it judged | result |
|---|--:|---|---|
| Offline writes, in Chromium | 2 | 1,620 writes and 9,298 states, under 86 faults | none wrong |
| React pages | 2 | 2,555 states, under 18 faults | none wrong |
| The same, rendered on a server | 1 | 1,119 states, under 9 faults | **failed** |
| Saved clients, with SQLite and PGlite | 2 | 655 rounds | none wrong |
| On-demand TanStack DB, in both versions | 2 | 2,399 rounds | none wrong |
| A hand-written client of channels | 1 | 82,220 comparisons | none wrong |

These runs failed:

- The server-rendered pages had 16 wrong results, all with a write pending. The seven that the checker printed were `behind`, and lacked a guess. They fit the open bug of a page without `writers` (P49), but I did not trace them. The checker failed on two earlier builds too.
- The checks of N6, P29, P89 and P100 failed, as did my script for P50. Their lines say how.
- P89 failed in 3 of 4 tries with the SIGTERM 0 to 2 s after the crash, and passed with 6 s. It failed on `e2cbe868` too. By reading, `leave` in `crates/cluster/src/node.rs` still counts the dead node's copy. The live clients were not delayed, and the last node had every shard 8 s later. Resumes were not tried.
- `assumptions/valid-tokens-of-a-jwks-get-401` (P74) gave no verdict in the run of all the reviews' scripts, since a token of its control was not accepted. It passed all 18 of my runs, and **that failure was not explained.**
- `writes/one-unreadable-record-loses-all-later-writes` gave no verdict there either, since it expects the browser to keep one value in a file, and found two. It is not a case of these promises, and no line relies on it.
- While I wrote the checks, on earlier builds, six failed by my own mistakes, and I changed them. They read the wrong cache header (N8), followed the doctor's SQL (P72), could not start Postgres with a false clock (N31), used a bad token that the client had no reason to send (N3), had a control that shared the work too (P22), or wanted each refusal told only once (P53). The first form of the check of writes also made the store unreadable, which is now the script for P50.
- On `b8bc4c40`, `--refuse-scans` let a time filter scan a table (P10). That is fixed.

| id | at e2cbe868 | now | by what |
|---|---|---|---|
| N5 | BROKEN | held | its case passes, as do `admitted/event-stream-keeps-a-row-that-a-restore-undid` and `large-restore-gives-a-permanent-400` (K67), with RAM imitated. A bare position is not covered. |
| N39 | held | held | my check: 20 of 2,000 rows were downloaded after a `TRUNCATE` and refill |
| P1 | not checked | held | my check: a response of 40 MB that was not read for 23 s was aborted, and did not look whole |
| P2 | held | held | my check, of both forms |
| P3 | held | held | my check: a restart of Postgres gave a 200 with a new handle, and the client kept its rows |
| P4 | held | held | my check, of all three |
| P5 | not checked | held | my check: 128 long polls on one HTTP/2 connection, a preflight, a page of 1.2 MB, and a 304 only before a change |
| P6 | BROKEN | BROKEN | narrowed: outside UTC, listed operators that depend on the zone get a 400. In UTC, 115 listed filters gave Postgres's rows, and 15 were refused as listed. |
| P7 | held | held | my check: a division under `AND` and `OR`, in both orders |
| P8 | not checked | held | my check: 16, 8 and 32 pass and one more is refused, as are a window of 80 MB and a value of 100 KB. The 2 GiB were set to 1 MiB. |
| P9 | BROKEN | held | its case passes. My check: 11 kinds of key, each read once, and 64 sets of columns but not 65. |
| P10 | BROKEN | held | its case passes. My check: `--refuse-scans` and `--allow-scan`, also for a time filter on an unindexed column. Shedding is only by the project's tests in `overload.rs`. |
| N2 | held | held | the checker of pages, whose states include the order |
| N16 | held | held | the checkers of pages and of saved clients, with growing windows. As before, the wrong answers of single filters count under D24. |
| P11 | BROKEN | BROKEN | narrowed: a private window behind a proxy refetches when it grows, and got a 409 in my check. A named one downloaded just its 10 new rows. |
| N17 | BROKEN | BROKEN | open: a 400 reveals 2 GiB of hidden rows, or a row that only Postgres can test |
| N18 | not checked | held | my check: a key that was not admitted or listed read nothing from Postgres, and a listed or unique one read one group. The 1,024 were not checked. |
| P12 | held | held | my check |
| N27 | BROKEN | held | its two cases pass, and the checkers of pages and of saved clients. The order of groups is under P13. |
| P13 | held | BROKEN | open, and narrowed: groups come in byte order if the node lacks their collation. The rest held in my check. |
| P14 | held | held | my check |
| P15 | held | held | my check: 8 values, 8,192 on request, a 400 for more, and the right minimum after 50 were removed |
| P16 | not checked | held | my check: on a team of 30,000 rows, a later user's totals took under a third of the CPU of a filter that nobody shared |
| N28 | BROKEN | held | its two cases pass, and the checkers of pages and of saved clients |
| P17 | held | held | my check, on the wire, with two parents |
| P18 | held | held | my check, with the 400 for a relation that is not unique |
| P19 | held | held | my check |
| P20 | BROKEN | BROKEN | open: `related/hidden-related-rows-put-the-node-out-of-service`. The 32 and the 8 held in my check. |
| P21 | BROKEN | BROKEN | open: the same, and hidden rows count towards the 2 GiB |
| P22 | not checked | held | my check: the first user's list took 972 KB of views, and 20 more users' 9 KB together |
| N29 | BROKEN | BROKEN | open: on a logical subscriber, an expired permission can admit an outage's rows |
| N30 | held | held | my check: six rows moved at most 1.03 s after their times, with no writes |
| N31 | held | held | my check: with Postgres's clock put back 6 s it waited, with no refetch, and at 200 s its client refetched |
| P23 | BROKEN | held | its case passes, and my check of six refusals. Subsets were not tried. |
| P24 | held | held | my check: checkpoints went on beside 32 blocked joiners, and a resumed shape was in the first |
| P25 | held | held | my check, of both forms |
| P26 | held | held | my check: a page, a 413, and 32 waited while the 33rd got a 413 |
| P27 | held | held | my check. A response that has begun can now outlast its token, which is under D78. |
| P28 | held | held | my check, of all three codes |
| N1 | held | BROKEN | narrowed: a slow query of a server-rendered page stays `behind` at an earlier commit than the client's others |
| P29 | not checked | BROKEN | open, and narrowed to 20 KiB: my check measured 20,456 bytes |
| P30 | held | held | my check, with `keys` |
| P31 | BROKEN | held | its case passes. My check: `behind` when the node fell silent, and no rows in `loading` or `error`. |
| P32 | held | held | my check, of all three ends |
| P33 | BROKEN | BROKEN | open: after a reload, a dead connection still uses up its user's quota. Sharing, `keep` and 1,000 queries held in my check. |
| P34 | not checked | held | my check: a copy kept from `state()` and the deltas equalled two overlapping queries at each delta, and `get` joined their columns |
| P35 | BROKEN | BROKEN | open: behind a proxy that ends TLS, SSE over HTTP/2 takes 22 s to leave a dead connection. In my check it fell back to SSE, and left after 6 s. |
| P36 | held | held | my check, of all three sources |
| P37 | held | held | my check. A whole number in JSON that would lose digits is now a `bigint`. |
| P38 | held | held | my check: the others went on after 2.0 s, with no torn state |
| N3 | BROKEN | held | its two cases pass. My check: 19 ms for another user, 106 ms for a refused token, and 8.0 s for other claims while the engine was paused. |
| P39 | not checked | held | my check, of the token and a failed query. Tickets were not tried. |
| P40 | held | held | my check |
| P41 | BROKEN | held | its two cases pass, and my check with the compiler |
| P42 | BROKEN | BROKEN | open: while a tab with other claims is open, a reload finds no saved rows. A plain reload held in my check, with SQLite. |
| P43 | BROKEN | held | its case passes. My check: the store was about 100 ms behind, and `saved()` rejected when it failed. |
| P44 | held | held | my check, of a damaged record and an unknown format; the checker of writes, for a full store |
| P45 | not checked | held | my check of the 30 s. `maxSize` was not reached. |
| N26 | BROKEN | held | its two cases pass. My check: no rows before the token, and both kinds of erasing. |
| P46 | BROKEN | BROKEN | narrowed: only tabs with the same claims share a connection. Takeovers took under 1.5 s in my check. |
| P47 | not checked | held | my check, with a slow and failing store, and with two clients |
| P48 | not checked | held | the project's tests of the five recorded stores, which I ran. No file of `e2cbe868` was edited. |
| N32 | BROKEN | BROKEN | open: a write that `e2cbe868` saved can be applied damaged or held for good, and one before `writers` has loaded is not shown at once. It held in the checker of writes. |
| P49 | BROKEN | BROKEN | open: a server-rendered page without `writers` lacks an earlier visit's guess, an undone edit vanishes at a reload, and a count by an enum can flicker |
| P50 | BROKEN | BROKEN | narrowed, and seen in my check: while the store cannot be read, a write whose `saved` has rejected is not sent. Its two earlier cases pass. |
| P51 | held | held | my check, at a result, a refusal and a close |
| P52 | BROKEN | held | its two cases pass. My check: all eight failures were retried while the next write waited. Errors of schema or privilege are retried too. |
| P53 | held | held | my check, across a reload. A refusal can be told twice. |
| P54 | BROKEN | held | its two cases pass, my check across a reload, and the checker of writes |
| P55 | BROKEN | held | its case passes, and my check across a reload |
| P56 | BROKEN | BROKEN | open: with a stale `user`, a write can be applied as the token's user |
| P57 | BROKEN | held | its case passes. My check: pending writes, one in an unknown format, outlasted another user's start and erasing. |
| P58 | not checked | held | my check: a `bigint` and a `Date` came back after a reload |
| P59 | BROKEN | BROKEN | narrowed: fewer guesses are placed in an order |
| P60 | BROKEN | held | its two cases pass, and my check of three repeats at once. A handler may now run twice, and is applied once. The four steps were not run by hand. |
| P61 | BROKEN | BROKEN | open: it can take 5 s. It took at most 3.2 s in my check. |
| N4 | BROKEN | BROKEN | narrowed as N1 is, and open: an on-demand join by a `Date` misses rows |
| P62 | not checked | held | my check in Chromium: 20 were kept, at 25 s but not at 32 s, and one row was rendered |
| P63 | not checked | held | my check in Chromium, of each hook |
| P64 | BROKEN | held | its case passes, and the project's test "a page that a server has rendered hydrates, and then fetches only what it missed" |
| P65 | BROKEN | BROKEN | narrowed: a join whose keys come too fast, or need over 200 queries, loads every matching row |
| P66 | BROKEN | held | its case passes, my check, and the checker of saved clients. A slow refetch keeps revoked rows in the tables and the queries alike, which is an open leak. |
| P67 | not checked | held | the project's tests of a write that stops at any statement and of a killed process, which I ran |
| P68 | not checked | held | my check, of all four |
| N33 | BROKEN | BROKEN | open: 6.2 s for a slow serve node under load. A paused one cost 1.3 s at my light load. |
| N34 | BROKEN | BROKEN | known K84 (5.1 s), which nobody has worked on. It held at my light load. |
| N35 | BROKEN | BROKEN | open: a slow leader stays if each transaction takes over 6 s to cross its link |
| N10 | BROKEN | BROKEN | open: `assumptions/generated-column-makes-the-applications-updates-fail` |
| P69 | BROKEN | BROKEN | open: a load with the key's index off, and then `REINDEX CONCURRENTLY`, can go unnoticed. Its earlier case passes, and my check. |
| P70 | BROKEN | BROKEN | narrowed: a table whose key has a `seg` is refused. A root, a child and five extensions' types held in my check. |
| P71 | BROKEN | BROKEN | open: the same as N10. All three roles synced in my check. |
| P72 | not checked | held | my check |
| P73 | BROKEN | held | its case passes. My check of schemas, publications, triggers and roles, and about 10 ms for a command. The partitions were not timed. |
| P74 | BROKEN | held | its two cases pass in my or the reviews' runs, but see the failed runs. My check: the 32 bytes, an unknown key, and 1,200 random keys. The 5 minutes were not waited for. |
| N7 | BROKEN | BROKEN | open: a user whom a proxy without tickets lets back in is sent what was deleted meanwhile |
| N25 | BROKEN | BROKEN | open: for 5 s after a promotion, a new member can read the old primary |
| N8 | held | held | my check of the headers, with and without `shared_cache_secret` |
| N9 | BROKEN | held | its case passes, and my check of 13 mistakes |
| P75 | BROKEN | BROKEN | open: a writer can make everybody refetch, and a time filter reads beyond its budget |
| P76 | held | held | my check of every file |
| P77 | held | held | my check |
| P78 | not checked | held | my check: a budget of 64 KiB bought 65 lookups, of hidden rows or of absent ones |
| P79 | not checked | held | my check, with a serve node that had laxer flags than the leader |
| P80 | not checked | held | my check: a member of `pg_maintain` locked each of the engine's tables during a rewrite, and the client ended with the right row. Open transactions were not tried. |
| N37 | BROKEN | held | its two cases pass |
| P81 | BROKEN | held | its case passes, and my check of two bad files and a start |
| P82 | BROKEN | BROKEN | narrowed: a restart with an earlier file, or with other nodes' file, can give 503s where `SIGHUP` would not. One node's restart, going back and the warning held in my check. |
| P83 | BROKEN | held | its case passes, and my check by `SIGHUP` and by restart |
| P84 | BROKEN | BROKEN | open: `shapes check` only warns of a misspelt column beside a parameter that is cast to `bool` |
| P85 | BROKEN | held | the six `permissions/imported-…` scripts pass, and my check of four policies |
| P86 | BROKEN | held | its case passes, and my check of other rows and of other columns |
| N11 | held | held | the record of the B and D promises, whose clients go through edges with three workers |
| N12 | held | held | my check: 12 channels stayed open through a kill and a SIGTERM |
| N13 | held | held | my check: changes paused for 1.3 s, and the links closed after 8 s |
| P87 | not checked | held | my check: 1,000 channels got 40 changes in order, and the last was woken within 103 ms of the first |
| N22 | not checked | BROKEN | narrowed: a node that stays overloaded for a minute ends some queries, and does not deliver their backlog |
| N36 | BROKEN | held | its two cases pass, and the project's tests in `relief.rs`, on a paused clock. In my check a node with a throttled log closed its 64 channels at once. A node outside the balancer still counts as on time, which is an open bug. |
| N38 | not checked | held | my check, with 150 ms each way: the far zone's median was 155 ms, and the others' under 10 ms |
| P88 | not checked | held | my check with `--copies 3`: of 44 MB that were read, 9 KB came from other zones |
| P89 | held | BROKEN | new, and in `e2cbe868` too: a store node that is stopped within 2 s of another's crash can exit with the last copy of a third of the shards. Copying began after 5 s. |
| P90 | held | held | my check: 12 s without any store node |
| P91 | held | held | my check, with the roles started in reverse order. No relay, and three machines only by the project's test `losing_the_machine_with_both_leaders_waits_for_no_election_and_status_names_it`. |
| P92 | BROKEN | BROKEN | open: a NATS server can keep records that the other two lost. Nodes now read around it. |
| P93 | BROKEN | BROKEN | open: a backfill can delay clients that match none of its rows |
| N6 | BROKEN | BROKEN | narrowed: clients with no token refetch too, and one got a 409 in my check |
| P94 | held | held | my check: a cluster went back to `e2cbe868`, and its clients refetched and were right |
| P95 | not checked | not checked | I only found that no flag of `e2cbe868` has gone. |
| P96 | held | held | my check: every directory of the nodes and of NATS was emptied |
| P97 | BROKEN | BROKEN | open: `operator/dump-without-the-engines-schema-does-not-restore`, `operator/updates-fail-after-pg-upgrade-to-18` |
| P98 | BROKEN | held | its case passes, and my check of a key, a missing index and a scan |
| P99 | BROKEN | held | its case passes. My check: 1 without a store node, a NATS server or a reachable leader, with the fatal losses named. |
| P100 | BROKEN | BROKEN | open, and seen in my check: if no ingest node takes calls, nodes answer 200 while every new signed stream gets a 503 |
| P101 | BROKEN | BROKEN | narrowed: an idle client whose stream is held up gets no `up-to-date` within `--heartbeat`. The 79 flags exist, with their defaults. |
| P102 | not checked | not checked | `make dist` and `make cluster` were not run. The project's tests run the tutorial and the demo. |
| P103 | not checked | not checked | Electric's server was not run. The engine started beside a slot and a publication with its names, and refused one of its handles with a 409. |
| P104 | not checked | not checked | I did not run that size. |

Of these 136 promises: **91 held, 41 BROKEN, 4 not checked.** At `e2cbe868` that was 42, 65 and 29.

- Held then, and BROKEN now: P13, N1, P89.
- Not checked then, and BROKEN now: P29, N22.
- BROKEN then, and held now: N5, P9, P10, N27, N28, P23, P31, N3, P41, P43, N26, P52, P54, P55, P57, P60, P64, P66, P73, P74, N9, N37, P81, P83, P85, P86, N36, P98, P99.
