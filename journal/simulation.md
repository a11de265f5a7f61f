# Simulating the whole cluster

It was written apart from the engine. [The guide](../tools/testing/simulation/README.md) says what it does.

## Two decisions

**A runtime for each process, not one for all.** On one shared runtime a "kill" leaves a node's spawned tasks running, and a
"pause" is only a partition, since its timers still fire. With a paused runtime each, stepped in turn on one thread, both are real.
The price is that a message takes up to a turn, 10 ms, and that a runtime drops its tasks in an order that varies, so no drop may wake
another process. I did not build the other way. A seed costs 0.1 CPU-seconds in the dev profile, with overflow checks on.

**Our own `watch`, not `--cfg tokio_unstable`.** Tokio's wakes its waiters at random. Seeding that takes a flag on every build, the
release included, which any `RUSTFLAGS` silently replaces. A wrapper of 100 lines does it instead, and with tokio's order put back the
replay test fails. Nothing else in the roles changed an order: their authors had kept to seeded hashers and `biased;`.

## Counts

Seeds 0 to 19,999 on 977ef27: **no violation**, in 33 CPU-minutes. They had 136,514 faults, and checked 38.9 million states and 7.3 million events.
Seeds 50,000 to 59,999 on 8a9f250 gave none either. With a wider restore fault, [three of the next 10,000 did](faults.md#after-the-last-campaign).

| rare path | times | seeds | | rare path | times | seeds |
|---|--:|--:|---|---|--:|--:|
| a lease cut | 124,682 | 14,419 | | a refetch for a new epoch | 77,165 | 5,540 |
| a group evicted | 307,455 | 12,218 | | cut loose by a split transaction | 982,597 | 13,212 |
| a fill racing a write | 39,225 | 13,625 | | a change copied with its shard | 4,359,853 | 10,150 |
| a view extended backwards | 950,076 | 19,976 | | a deferred move | 76,437 | 5,625 |
| a gap repaired by the leader | 130,385 | 13,764 | | a leader evicted | 1,614 | 1,548 |
| a gap repaired by replay | 151,777 | 13,126 | | a disk failure | 11,534 | 4,099 |

Five earlier rounds were not clean: 17 of 2,000 seeds failed, then 8 of 3,000, and then 1, 4 and 1 of 10,000. Any change to the
engine or the faults gives a seed another story, so each fix has a plain test too.

## Bugs found

| | what happened | fix |
|---|---|---|
| **wrong rows** | Rows at an old position are made by undoing history from today's, so after `ALTER TYPE … USING` they have the new values. The store assumed that its reader knew. A serve node that was behind the log did not, and sent them. | A read says how far its reader has heard, and the store makes it wait. The first 10,000 seeds missed this and the next found it 4 times, so it is now a fault of its own. |
| **wrong rows** | The source is restored, on the same timeline, to a moment that was broadcast but not saved, and the next leader never heard that broadcast. A client then resumes on the other history. 4 of the first 2,000 seeds. | See below. |
| needless refetch | `columns=` with every column shared a plan with no list, and after `ADD COLUMN` the first subscriber's query decided for both. By the same reading the other could go without its new column. | They have different digests. |
| history lost | A new copy called itself complete when it had not heard of a paused holder. That holder came back, saw two complete owners, and discarded the only history. A node whose disk was closed also announced that it had nothing. | Copies compare their ranges every second and go back to copying, and none is discarded without asking. |
| history lost | A store node that was down when an epoch began started at the head. If the other owner was down too, or then lost its disk, nobody had the start of the epoch, though the log did. | It starts at the epoch's beginning. That took three more fixes, each found by a later round: it forgot its shards with the old epoch, it forgot them in a crash before its first save, and on a full disk it forgot its place. |

**The restore.** To the engine it looked exactly like a restart of Postgres. For a time it was left as a documented limit, and **the fault was narrowed to match**.
It is now [closed](continuity.md#when-only-a-client-remembers), and restores go to any moment again, also with a power cut and with the log.

**Two failures were the simulation's own.** Its source never let go of a slot whose holder had died behind a partition. It also let a read
end on another server than the one being streamed, which the real source checks for.

## Planted bugs

The simulation caught all 13, each by a seed that passes without the bug. The seeds are on 8b01ee5. The history checker's column is its
random test (4 seeds, one process, no network or disk faults) on an earlier commit. The fault campaign was not run on them.

| bug | simulation | at seed | history checker |
|---|---|--:|---|
| a move one position late | `WrongState` | 0 | `WrongState` |
| compaction past a hold | `WrongState` | 4 | missed |
| the slot acknowledged early | `NeedlessRefetch` | 2 | missed |
| the overlay skipped on a fill | `WrongState` | 2 | `InsertOfHeldKey` |
| a gap accepted | `WrongOldValue` | 0 | missed |
| missing history as no changes | `WrongState` | 4 | missed |
| the NULL rule under negation | `WrongState` | 3 | `Gap` |
| the empty rule under negation | `WrongState` | 50 | `WrongState` |
| a row sent by two paths | `WrongOldValue` | 0 | `OutOfOrder` |
| a deferred move overtaken | `WrongState` | 4 | missed |
| a restored source continued | `WrongState` | 6 | missed |
| history not synced | `NeedlessRefetch` | 9 | missed |
| a migration unheard of (the first bug above) | `WrongState` | 201 | not run |

## Fuzzing

One `make fuzz` ran 12.26 million inputs and found nothing: 2 million each of batches, peers' frames, store requests, handles, offsets and query
strings, 200,000 where clauses, 40,000 saved logs and 20,032 store replies. The [10 million where clauses](filters.md) are apart from those.
The store's protocol had no fuzzer, and now has. The chain's broadcasts and repair messages are reached only through the types that they share with its records.

**The comparison with Postgres** lets one side fail in some cases. None of them can hide two answers that differ, but they were looser than their reasons:

- "An operand may be skipped" was a search for substrings, so `SMALLINT` counted as `ALL`. It is now whole words.
- Any error that mentioned a collation was excused, and on version 15 any error of ours near the year 294276. Each now needs its own message.
- Four errors that only older versions raise were excused on 18 too.
- Only one allowance had a ceiling. Each now has: 1 row in 500, or 1 in 100 for clashing collations. The short round uses at most a quarter of any.

It passes as before on version 18, so they had hidden nothing there. Version 15 was not run again. Still loose: one `AND` anywhere in a filter
excuses a one-sided error anywhere in it, and only the ceiling limits that.
