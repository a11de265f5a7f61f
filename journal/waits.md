# The waits before the log

**The problem.** Postgres needs under a millisecond to send a commit, and a small cluster took 6.5 ms to deliver it at 1,000 commits/s, and 15.6 ms at 25,000. The aims were 1.5 and 3 ms.

**Method.** `kestrel run --serve-nodes 2 --seconds 6 --postgres-setting fsync=off --commits-per-second N`, with `--concerned 0.02 --writers 40` at 25,000. That is two serve nodes, two stores and three NATS servers, on 14 virtual cores of a machine whose others were busy.
Each row is **one run**, and every answer was right. The latencies are those of ordinary changes.

| commits/s | | p50 | p99 | ingest | NATS | store | serve | all | walsender |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | `c4532aff` | 6.5 | 13 | 0.23 | 0.41 | 0.23 | 0.23 | 1.09 | 0.14 |
| | notices, and a fixed 2 ms | 2.6 | 6 | 0.31 | 0.62 | 0.34 | 0.26 | 1.53 | 0.15 |
| | **notices, and a pace that follows the load** | **1.5** | 5 | 0.41 | 0.93 | 0.52 | 0.35 | 2.22 | 0.16 |
| 25,000 | `c4532aff` | 15.6 | 30 | 0.31 | 0.29 | 0.36 | 0.75 | 1.70 | 0.58 |
| | a fifth of its interval | 9.6 | 19 | 0.35 | 0.39 | 0.46 | 0.85 | 2.07 | 0.58 |
| | next to no interval, and a window of 128 KB | 8.8 | 17 | 0.35 | 0.40 | 0.45 | 0.83 | 2.01 | 0.72 |
| | that, with notices | 4.4 | 10 | 0.37 | 0.52 | 0.58 | 0.91 | 2.37 | 0.83 |
| | notices and the new pace, with the old window of 16 KB | 7.2 | 14 | 0.39 | 0.62 | 0.67 | 0.99 | 2.67 | 0.48 |
| | with one of 32 KB | 3.9 | 11 | 0.38 | 0.56 | 0.60 | 0.89 | 2.44 | 0.72 |
| | and half the socket's rest | 3.4 | 10 | 0.49 | 0.69 | 0.70 | 0.98 | 2.86 | 0.81 |

## The poll of the catalog was the largest wait

We expected the interval to be. But a poll took 0.5 to 1.3 ms, and is followed by a rest of three times that, so no shorter interval helped. `pg_stat_statements` showed its cost spread over a dozen statements, with nothing to remove.
So [the notices](catalog-notices.md) that large schemas already used are now the default, and `--poll-catalog` keeps the other way. No check changed.

408 of the source's 414 tests passed with notices at once. The other six name a wait event, an error or an outcome of polling. In one, notices make a table leave sooner, and in one they place a doubt that polling could not.
At first the suite had notices only on Postgres 15 and 17, and five of its tests polled on every version, as did those that run on only one. `a_holder_that_has_stopped_reading_can_be_evicted` accepts either wait event.
Two end-to-end tests that held the stream up by locking what the poll reads now also write to a catalog, and those of the planned reconnect give the flag.

## The pace

A batch costs this cluster about 1.5 ms of CPU however little it holds, and half of that is NATS. A shorter pause in proportion to the rate would have allowed 3,000 batches a second at 3,000 commits/s.
So batches are at least 0.8 ms apart, and grow to `--batch-interval` only between 30,000 and 50,000 commits/s. A fixed 2 ms saves 0.7 core at 1,000 commits/s, but misses the aim, and gives no relief in an overload. Appends to the saved log were already 50 ms apart.

## The window

These are from `cargo bench -p sv-postgres`, built with the test profile, in one or two runs each. Live is 25,000 commits/s, to where a batch is cut.

| window | check | drain, 1,000/s | with TLS | live p50 / p99 | with TLS |
|---|---|--:|--:|--:|--:|
| at least 32 KB (`77713079`) | polling | 93 | 59 | 5.0 / 12 | 7.4 / **189** |
| | notices | 70 | **40** | 6.2 / 10 | 7.6 / **184** |
| **open, and narrow for 5 s after a commit was 60 ms old** | polling | 83 | 61 | 4.6 / 11 | 6.8 / 12 |
| | **notices** | 73–80 | 52–62 | 2.0–2.1 / 5 | 4.3–12.5 / 27–51 |

A window of 32 KB was best without TLS in the cluster, and was a mistake. With TLS it no longer closed in a backlog, and the stream stalled for 200 ms, presumably for [dropped packets](walsender.md#one-window-for-every-distance).
With an open window, notices and TLS, the walsender takes a whole core at 25,000 commits/s. We tried narrowing at an average age of 12 ms to relieve it. The cluster's medians were then 11.4 ms, and 9.8 with TLS, so we took that out, though the serve role had changed too.

**The chosen window has not been timed in the cluster.** The nearest run is the one of 4.4 ms, which misses the aim. Kestrel's standard mix did not fit these cores with either kind of check, so its aim of 6 ms was not measured.

## Large transactions

For 5,000 updates beside 25,000 commits/s, the last row was handed to the log 38 to 49 ms after the commit, in five tries. The walsender took 22 to 30 ms of that, the narrow window 3 to 11, and sorting, netting and encoding 6 to 12.
A wider window made it 35 to 46 ms. Having Postgres stream from 1 MB in place of 4 made it 24 to 40, since it then decodes most rows before the commit. That exposes more transactions to [being decoded again](bugs/block-cut-short-forgets-a-migration.md), so we went no lower.
With four more indexes and a window that never narrowed, the walsender fell steadily behind, so it is the limit. `a_stalled_reader_keeps_the_stream_until_evicted` now writes its rows in five transactions, to stay under that size.

For a million rows, `sweep --scenario backfill --cluster` had the bystander 13 to 354 ms behind the bare reader and a move 0 to 930 ms, in three rounds. That was with notices, the old window and blocks of 4 MB.

## Second reading

A model that had not written it gave every test of the source the default, on every version. Seven modules that test the check of the catalog run once more with polling, and `SV_POLL_CATALOG` makes all that run on each version do so. The tests that had been made to poll:

| test | with notices |
|---|---|
| `a_deep_value_does_not_crash…` | **A bug.** A check found the walsender gone before its error was read, so the session gave only the vaguer reason. It now reads that error first, and the test is unchanged. |
| `a_doubt_ends_the_history…` | Only the table leaves, before any later change. The test asserts each way's outcome. |
| `a_partition_that_the_triggers_saw_come_and_go…` | In one of its eight cases the table leaves before the write. The test asserts each way's outcome. |
| The two of `a_partition_that_a_long_transaction_rolled_back…` | They still begin by polling. One goes on to notices, and the other is its twin for polling. |
| `a_stalled_reader_keeps_the_stream_until_evicted` | It still polls, since a walsender that is blocked in a notice hears nothing. Two other tests cover stalls and evictions with notices. |

**Wrong guesses.** We looked for a slot that is acknowledged before the save, and for a change of the log's format, but the code that saves and acknowledges had not changed. `Window::relax` only sizes a buffer. We did not try notices through a pooler.

## A test that was loosened

`a_thousand_tags_are_read_a_few_at_a_time…` allowed 32 statements, which is the least possible. After these changes it counted 33 to 35 in 5 of 23 runs on a busy machine, where `c4532aff` passed 6 of 6. In the one that we watched, each group was still read once.
We take it that the two clients' pages overlap in other ways now, and did not find which change does that. The test now allows 40 statements, and requires exactly 1,000 groups.
A later trace showed fills of 512 and 488 groups in 15 of 16 runs, and of 512, 456 and 32 in the other. Each fill can end with a short statement. So the test again requires exactly 32, of a client that is alone.
