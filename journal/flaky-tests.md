# Flaky tests

## The problem

A run of CI at `18539c38` failed in `cluster::upgrade::from_4bf6f264::a_cluster_keeps_its_clients_and_its_rows`, after 58.7 s, and only the test's name was kept. The same commit had passed on our own machine. A suite of 2,400 tests is of little use if a few of them each fail one time in fifty.

`.ci/run` now ends a failed run with each failure's own error, in at most 13 lines ([`failures.mjs`](../tools/testing/failures.mjs)).

## What was found

All runs were on 32 cores that builds shared, at a load average of 25 to 300. The counts are small, so the rates are rough.

| test | failed | cause | what changed | failed afterwards |
|---|--:|---|---|--:|
| The upgrade of a cluster | 1 of 84 | The test's update of every task deadlocked with the stage's writer. | The test. Both take an advisory lock first. | 0 of 100 |
| The same | 1 of 84 | A store was asked for rows while the other copies were still starting, and rightly read five groups from Postgres. The test called them lost. | The test. It starts the serve nodes once the shards are placed, and still allows no such read. | 0 of 100 |
| The same | 8 of 84 | At a load of about 300, one long-polling client with pages of 2,000 bytes took over 15 s to make up the outage. | Nothing | 0 of 100, at a load of 100 to 160 |
| `scans_come_in_parts_and_leave_room_for_moves` | 2 of 68 | It ended every connection whose statement had `UNION ALL`. Two of the monitor's statements have that, and the loss of the monitor ends the session. | The test. It ends only connections that have read rows. | 0 of 80 |
| `a_lost_schema_or_publication_changes_nothing_about_what_is_synced` | 4 of 102 | On Postgres 15 the walsender fails at a change from when the publication did not exist. If that came just after the session had opened, every join failed. | The test. It opens the next session, as ingest does. | 0 of 80 |
| `a_million_rows_pass_in_bounded_memory_and_nobody_sees_half` | 2 of 11 | The process peaked at 352 to 415 MiB, where the manual promises 400. | The engine: see below. | 0 of 8, at 284 to 320 MiB |
| The demo's search while offline | once in CI, and 1 of 53 alone | React emptied the field of a new task late, after the next title had been typed. | [The demo](bugs/demo-erases-what-is-typed-after-enter.md). It empties the field at once. | 0 of 60 |
| The demo's scroll to the last card that is done | 10 of 15, with a new card every 150 ms; never in the whole test | Playwright found the card and scrolled to it in two steps. A colleague's move could push it out of the window between them. | The test. It does both in one step, and expects the same cards. | 0 of 15, at the same rate |

**We cannot tell which of the first two failed in CI.** The test takes a minute because two of its steps wait for idle clients' heartbeats. If the writer loses the deadlock, its error shows only when the judging begins, at about 58 s. The false report of lost rows comes 18 s after the release has been built. A script with the same statements deadlocked once in 1,200 updates, and never with the lock. Most runs above had heartbeats of 2 s, to repeat the rest more often.

## The million rows

The peak had two parts. The start of the transaction takes 200 MiB for a moment. The store's fill then takes its own memory, while the allocator still has much of the first part. Mimalloc gives memory back after 4 s, and only in pieces of 2 MiB, so as not to split huge pages. A single process does not use those.

| setting | peak in each run, MiB |
|---|---|
| The defaults | 352, 363, 370, 378, 379, 381, 391, 401, 415 |
| The release `4bf6f264` | 368 |
| `--buffer-bytes` of 64 or 128 MiB | 462, 397 |
| A delay of 100 or 400 ms | 420; 378, 439 |
| Pieces of 64 KiB | 398 |
| **Pieces of 64 KiB, and a delay of 100 ms** | 296, 307 |
| The same, with 8 ms | 310 |
| No delay | 256, 265, 273 |
| No delay for pieces of 512 KiB or more | 256 |

The last two took 15 to 30% longer than the runs beside them. We chose the shorter delay with small pieces, and only for a single process, so a cluster's nodes are unchanged. **Its cost in CPU under a steady load was not measured.**

## What remains

- **A round of faults takes 2.3 cores,** and has four slots. With about one core each, all five failed with late changes. With enough cores the slowest change took 2 s of its 15.
- **`deep`** failed once with changes 15.4 s late, when it had taken five times as long as usual.
- **A flake of 2% is usually missed by three runs.** The tests with real servers ran three times, and each run but one found a new flake. So there are probably more. The client's own tests passed three times.

## What we guessed wrongly

- We took the failed test's minute for the build of the release. It takes that long with the release already built.
- We expected the growth of memory to come from the serve node's new queues. A smaller buffer did not lower it.
- We first suspected a crash of Postgres in the test of scans, since the connection ended with no message. Postgres's log named the monitor's statements.
