# The fault campaign: counts, and what it found

[Guarantees](../docs/guarantees.md) says what is done and what is checked. The first four campaigns ran on one shared
32-core machine. That is good for shaking out races and poor for judging speed.

## The Makefile's long checks

| check | build | outcome |
|---|---|---|
| `make planted` | `a2b0756` | All 47 were caught. The latest was `migration-unheard`, at seed 1403 of 3,000. |
| `make fuzz` | `a2b0756` | Passed. |
| simulation seeds 0 to 9,999 | `a2b0756` | 65 million states, and none was wrong. **Seed 4469 failed.** |
| simulation seeds 20,000 to 27,499 | `b0a027b` | No wrong state. **Seed 26,024 failed.** |
| `make doc` | `2fdbd66` | **Failed** on four links in comments. It passes on `76bbbb2`. |
| `make dist-test` | `2fdbd66` | Passed. |
| the check of `make demo-test` | `a2b0756`, `2fdbd66` | Passed in Chromium, with binaries that were already built. |
| `make simulate` | `1f25e5a` | Seeds 0 to 9,999 passed, with 65 million states. |
| `make planted`, in three parts | `1f25e5a` | All 47 were caught, the latest again at seed 1403. |
| `make fuzz`, `make dist-test`, `make demo-test` | `1f25e5a` | Passed. |

Both seeds had a `NeedlessRefetch` with the reason `restored`, after two split brains. In both the judge was wrong, and both now pass.

- **Seed 4469.** A standby that was not synchronized was promoted. The old primary then named an incarnation, which neither its successor nor the saved log had.
  No engine can tell which history that incarnation's positions are in. Its clients, and no others, may now refetch.
- **Seed 26,024.** The second "synchronized" standby lacked two positions that the first primary had streamed after it was replaced, and a client was at one of them.
  `eccc2b1` gave such a standby those positions, so the seed played another history. That was undone, as follows.

### Seed 26,024, read by someone else

**The engine was right, the judge was wrong, and the fault should not have been changed.** The old fault is back, with the same random draws.

- **The history.** A is replaced by B at position 146, when it has streamed through 144. It then streams through 146. B is replaced by C at 144, and a client is at 146.
- **Postgres can do that.** A waits only for B, and B only for C. Neither setting makes C have what A streamed. This was reasoned, and not run against Postgres.
- **The refetch is needed.** C lacks WAL that the engine was sent, so [its promotion is not free](../docs/postgres.md#promoting-a-standby). It uses 145 and 146 again, and may commit there.
- **Check values play no part.** Only `sv-http` compares them, and the simulation does not use that crate.
- **The change hid wrong answers.** For a trial, seven faults in eight were synchronized split brains, and the rest slow streams. With `restored-source-continued` planted, 31 of 600 seeds gave a wrong answer under the old fault.
  Under the changed one, 8 of those 31 passed, and no other failed. `undone-offset-accepted` was not caught in 1,200 such seeds under either.

The judge now treats such a promotion as one that is not free. It excuses `restored` at exactly the positions that were streamed and lost, and the end of one epoch. It excuses no wrong row, and nothing more in any other history.
A first version excused the epoch only if a commit was lost, and failed 3 of the trial's 600 seeds. In each, the new primary had committed where readers had been told that there was nothing, so the epoch had to end.

Seed 26,024 fails under the old judge. It now passes with the same two forks and six refetches. With nothing planted, 1,200 seeds of the trial passed, and 111 of them had such a promotion.
The test is `a_synchronized_promotion_excuses_only_the_loss_of_what_a_replaced_primary_streamed`.

**A third model read that change, `e427354`, and it stays.** The old judge was wrong: it asked for a free promotion where the documents promise none.

- **Both halves are needed.** Seed 26,024 fails without the positions. Without the epoch, 7 of 400 new seeds of a like trial failed, and with both none did. The excuse arose in 49 of them, and never went beyond the first fork.
- **It is narrow, but not the narrowest.** As after a restore, it goes by position alone, so it also covers a client that reaches those positions in the new history. And the one epoch may end at any time, even if none had to, as in seed 26,024.
- **It cannot excuse a wrong row.** Only `has_cause` reads it, to judge a refetch. The check of rows, and the histories that it accepts, are unchanged.

## The checkers' excuses, removed

[The list of promises](promises.md) names five excuses, E1 to E5. Someone who wrote none of the engine removed them. Each has cases that must fail, in [`answers.rs`](../tools/testing/checker/tests/answers.rs) or beside `Episode::allowance`.

| excuse | the rule now | what it still allows |
|---|---|---|
| E1 | A backfill has 2 s, or 3 s if the engine's sessions are ended too. | |
| E2 | A storm of migrations has 2 s. No migration or wave of reconnects makes a second failure of the fault that it overlaps. | Any delay during two failures at once. |
| E3 | A node's answers must include what was committed before its process started. A client may not begin in an abandoned history, nor go back to one. | The last 100 commits before the start, since a commit has its time before it is flushed. A node that was running has 12 s to notice that its history was abandoned. |
| E4 | The rows that subsets leave with a client are compared at its next `up-to-date`, and its stream may not begin later than any of them. Some clients begin with three subsets at once. | The states before that `up-to-date`, which [are not promised](design/subsets.md#what-the-rules-do-not-give). |
| E5 | A 429 or 5xx needs a failure. A first sync or a subset has 10 s. | [A standby's 503](bugs/campaign-counts-a-standbys-503.md). Refusals in the small rounds of `make test`, whose first syncs have 60 s. The end-to-end tests judge neither, since they cause refusals on purpose. |

The campaign also gained [the awkward round](../tools/testing/faults/README.md) and [power cuts](../tools/testing/faults/README.md). Both are rounds of their own, so every old seed has the faults and the load that it had.
The times of the cuts in the first test on virtual machines were not kept, only their order, the 315 s and the 15 s. They are now spaced evenly.

**The two planted bugs that survived** need four windows on one key, on one node, with many more rows than they show. Random writes for a crowd of 16 such windows caught neither in six seeds, at seven times a seed's usual cost:
every refill of a window makes the node index its fence again. So one seed in four now ends with a script, after all that it did before. Run by itself, the script caught each bug in 7 seeds of 10. In whole seeds, 2 catches `window-new-reader-unindexed` and 9 catches `window-old-skips-dropped`.
The bugs were switched on in a single build, and not by `make planted`.

### Runs with the new rules

All were small, with 50 or 100 subscriptions, on four cores that were shared with other rounds and with compilers, at a load average of 50 to 110. **Their delays prove nothing either way.** None had a wrong state, a gap or a `Stale` answer.

| round | outcome |
|---|---|
| The small rounds of `make test` | Seeds 1 to 3 were clean. **Seed 4 had 8 `Late`** by the old rule, of 15.3 s at most, beside two other jobs. It was clean on a later build, with the cores to itself. |
| The awkward round, seed 11 | **627 `Late`**, of which 562 were in the rolling restarts. Nothing else, in 1.7 million states and 14,224 subsets. |
| Its cut-off leader alone, seed 13, with `--any-load` | Clean. |
| Migrations, storms of them and waves of reconnects, seed 14 | **84 `Refused`**, which is [a bug](bugs/migration-refuses-waiting-requests.md), and **497 `Late`**. One node called itself overloaded. |
| The short power cuts, seed 8 | The first run had **14 `NeedlessRefetch`**, because the new round of a single process did not say that a restarted machine begins an incarnation, as the cluster's does. All were `restored`, at provisional offsets. Later runs were clean, but their logs showed that [every store had started empty](bugs/store-directory-not-synced.md). That now fails the round, and is fixed. |
| The whole timetable of power cuts, seed 7, after that fix | **131 `Late`**, of which 116 followed the cut of the serve nodes, whose recovery took 25 s of the 15 that are excused. No other violation in 1.3 million states. |
| Four power cuts of a single process, seed 7, with `--any-load` | Clean. |

Neither the awkward round nor the power cuts have been run at the full load, or on idle cores.

### The new rules, read by someone else

Nothing that was checked before is looser, and no old seed draws other faults. No false alarm was found, by reading or by running.

| change | verdict |
|---|---|
| E1 and E2 | Stricter. No draw depends on an allowance: the three operations whose delay changed have steps that are not SQL, so no storm chose them before or does now. |
| E3 | Sound. No writer commits asynchronously, so 100 unflushed commits is enough, and a node stops answering after 6 s without Postgres. It misses a node that starts fewer than 100 commits behind. The rule for starts covers neither live requests nor channels. |
| E4 | Sound. It compares nothing if the client refetches or leaves before its next `up-to-date`. A reply's empty offset is now accepted, which follows [the protocol](design/subsets.md#replies-with-no-handle). |
| E5, and 60 s for a first sync in the small rounds | Both are new, so neither loosens anything. `make test` cannot see a needless refusal. |
| Provisional offsets may refetch at a single process's power cut | Right. It is the cluster's rule, it holds only in the new round, and it needs the reason `restored`. It hides the same bug as there. |
| The first small round leaves out `Awkward` | Right. That keeps it what it was, and no other small round's words match an awkward episode. So `make test` has no awkward round, and no client with concurrent first subsets in a round. |
| The disk that loses writes | A kill at any point leaves its record whole. It errs only by keeping too much: a write that races a sync, or one through a mapping. |
| The simulation's crowd | It is drawn after everything else in a seed, so the earlier part is unchanged. Only read. |
| Kestrel's 2 s, and the join of 50 partitions | Stricter. The join waits for events and not for a clock. Only read. |
| The sync of `rows/keyspaces` | Right. The short power cuts pass with it. |

The four small rounds and the short power cuts were each run once, in a debug build on four shared cores at a load average of 100 to 190, and all were clean. The slowest timed delivery took 13.2 s of the 15, in seed 1, while three copies of `deep` had the same cores.
Seed 14 had no `Refused` after [its fix](bugs/migration-refuses-waiting-requests.md), and **failed with 52 `Late`**.

**`deep` failed once,** in seed 1, beside a small round and two other tests on those four cores. Its message was not kept. With five copies of that seed on the four cores, **two were `Late`**, at 16.0 and 16.8 s, and had no other violation.
With three copies the slowest took 12.9 s, and alone 3.8 s. That is the old limit of 15 s, and none of the new rules. It needs about a core to itself to pass.

### The loosened checks, read again

These are the changes that [the sixth campaign](#changes-to-tests-judged) called weaker or wider.

| change | verdict |
|---|---|
| A client with a provisional offset may refetch when an incarnation begins | It hides [a bug](bugs/provisional-mark-dropped-early.md), whose file has the state of this rule. |
| Kestrel's `latency` gate leaves out deliveries beside the backfill | **It hid a bug, and the limit of 2 s is back.** A delivery of 5 s passed if the bare reader took 4 s. The p99 of 250 ms is no promise, and stays out. Kestrel was not run again. |
| The test of a join has 30 partitions, not 50 | **It left a path untested, and 50 are back** in `so_does_one_that_makes_the_schema_large`. That passes on Postgres 15 and 18, so it hid no bug. |
| The guarantees exempt 1,000 replaced windows and a late first subset, and allow 5 s behind a million rows | These changed no test. Each is a bug, with a file in [`bugs`](bugs/README.md). |
| Kestrel's long runs set `--resume-bytes 256MiB` | Left. The refetch that it avoids is explicit, and with the flag those runs must replay more history, not less. The campaign runs with the default. |
| Tests without event triggers run with autovacuum off | Left. An `ANALYZE` can cost one table an explicit refetch, and never a wrong row. The campaign's owners run with autovacuum on. |
| The simulation excuses `restored` at positions that an old primary committed | Left, though it is wider than it need be. It can hide only a needless refetch in those few positions, and the campaign allows none after such a promotion. |
| The simulation excuses a refetch once a shard has no copy left, and one more epoch if JetStream loses its data beside an old primary | Right. History is lost in both. |
| The upgrade test gives old builds `--resume-grace 1h`, and the demo has 120 s to start | Right. Neither concerns the present engine's promises. |
| The campaign excuses every delay while a single process is replaced | Left, since no node is up. Its 60 s to recover still apply, and its first answers must now have caught up. |

And these are the six corrections that had no second reader.

| correction | verdict |
|---|---|
| Windows return the columns that order them | Right. The engine refuses the others with a 400, as documented. |
| An event stream may spell a subset's offset as `<position>_0` | Right. The rule still requires the same position. It could not see a stream that forgets rows which were read ahead, but the new rule for E4 can. |
| A hostile migration uses a table with a column of variable width | Right for the test, but **it steps round a documented cost:** on a table of fixed widths, that sequence makes every client refetch. The refetch is explicit, so no answer is wrong. |
| The health probe counts only the writers of tasks | Right. The others' commits cannot reach the probe, and its bound of 500 commits assumes that one in 30 does. |
| A shape that was left out of a channel is excused for all the channel's absences since | Right. Each is a time for which the channel chose not to read, and the list is cleared when no shape is waiting. |
| The testbed can start a standby of a server that has taken over | It is set-up, and asks nothing less of the engine. |

## The sixth campaign

Run by someone who wrote none of the engine, after it gained windows, subsets, channels, promotions without a refetch, omitted wide columns and a new way of noticing migrations.
[The verdict of every round](results/faults) is kept, including those that failed.

**No client was given a wrong row, in any round. But the check did not pass:** six of the last 13 rounds had late deliveries, five simulation seeds and one fuzzer fail, and two planted bugs were not caught.

### The last build

That is `60f2f9a`. Its 13 rounds had 176 faults, and their data was on a disk. They checked 36 million states, of which 2.6 million were of windows and 3.4 million in channels, and 81,000 subsets.
Up to three rounds and eight judgements shared the machine's 32 cores. A delay that was measured at a load average near 100 says little about the engine, but we have not shown that the machine was the cause.

| seed | faults | load | load average at the start | outcome |
|---|---|---|--:|---|
| 9101 | 17 promotions | full | 73 | **3,030 `Late`.** The slowest delivery took 11.8 s. One client was rightly told that it was too far behind. |
| 9102 | 17 promotions | full | 101 | **951 `Late`.** The slowest took 14.3 s. |
| 9110 | 17 promotions, as an owner | full | 90 | Clean. The slowest took 1.8 s. |
| 9131 | 16 promotions | full | 27 | Clean. The slowest took 1.7 s. It was added after the late rounds on `4271e8c`, to time promotions on a quieter machine. |
| 9103 | 20 of every kind | full | 73 | **280 `Late`.** |
| 30 | 18. It had failed before. | full | 103 | **4 `Late`.** |
| 8102 | 14 everyday operations. It had failed before. | full | 92 | **17 `Late`.** Those that were printed are shapes that scan their table, as before. |
| 9031 | 10, all timed. It had failed before. | full | 21 | Clean. |
| 9070 | 4 replacements of a single process | full | 64 | **1 `Late`**, by 0.1 s. Nobody refetched. Changes took up to 9.1 s across a replacement, which is not judged. |
| 9001 | 24 of every kind | a quarter | 103 | Clean. |
| 9050, 9085, 9121 | 19 storms of migrations: as an owner, as an owner on Postgres 15, and as a superuser | a tenth | 73 to 103 | Clean. |

The 67 promotions were planned, after a crash, with a frozen primary, and with two primaries. All were exact, and none cost a refetch. Deliveries resumed within 2 s in the two rounds that had 33 of them.

| check | build | outcome |
|---|---|---|
| simulation seeds 14,000,000 to 14,009,999 | `4271e8c` | **Two failed**: 1 and 2 below. Both also fail on `60f2f9a`. |
| simulation seeds 15,000,000 to 15,002,999, and 13 that had failed before | `60f2f9a` | **One failed**: 1 below. The run was stopped there, to free the machine. |
| 47 planted bugs | 43 on `4271e8c`, 4 on `60f2f9a` | **45 were caught**: 3 below. |
| `make fuzz` | both | **One fuzzer failed**: 4 below. The others passed. |

**Not run again, for lack of time:** seeds 10, 11, 12, 40, 908, 1301, 2500, 3001, 5004, 8001, 8002, 8007, 8200, 8315 to 8318, 8400 and 9005, the deep test's seeds, and power cuts. Seeds 10, 11 and 8400 ran on the builds below.
An old seed has the faults that it had, if `--without Promote,MigrationStorm` is added, but its load is heavier now.

### What is still wrong

1. **A stream can be given the handle that its client named as expired** (simulation seeds 345, 14,007,229 and 15,000,731). In the seed that was traced, a live stream moved to revised access paths, and the new handle was the one
   that the client had been refused under. No row was wrong. Seed 345 is among those of `make simulate`.
2. **A needless refetch, with the reason `restored`** (simulation seeds 1581 and 14,002,726). In the second, JetStream lost its data just after a promotion that left two primaries. We have not worked out whether the engine or the judge is at fault.
3. **`make planted` fails.** Seed 345 fails with no bug planted, and so hid four bugs in windows. Started from later seeds, the simulation caught two of them.
   It caught neither `window-new-reader-unindexed` nor `window-old-skips-dropped` in about 4,500 seeds.
4. **Decoding a damaged batch of under 4 KB can allocate 5.2 MB.** The fuzzer's limit is 4 MiB.
5. **A client with a provisional offset refetches when Postgres restarts or is promoted** (seed 8400). See the last table.

### On the way

| build | what ran | outcome |
|---|---|---|
| `ec9f410` | the whole catalogue as an owner (seed 9005), 10 promotions and 12 storms, at a small load | **496 `Late`** in seed 9005. All three serve nodes called themselves overloaded for 26 s, at a load average of about 180. Not traced. |
| `5421bb3`, `eaf451b` | the four rounds of `make test`, twice | **All four failed** beside a full-size Kestrel run, by `Late` or `NoRecovery`, and **two failed** without it. In three rounds a first sync got a 409 because it raced the omission of a wide column. `3e9400d` fixed that. |
| `f4a8d76` | a resume by hand, over 25 moves | **9 s** for a shape with `NOT IN` on a table of 13,000 rows, whose first sync took 0.1 s. It read the table again for each move. `6de3901` made that about 1 s, by its author's measurement. |
| `f4a8d76` | seed 9031 | **892 `Late`**, nearly all after one promotion, beside a Kestrel run. |
| `74ce28a` | seeds 10, 8400, 9061 and 9070 | **All failed** on a busy machine: 106, 722 and 2 `Late`, the refetch of 5 above, and a single process that had not recovered after 60 s. The two of seed 9061 were probably the checker's: see below. |
| `7e9d421`, `f4a8d76`, `d78432c` | eight small rounds, most of them storms, with all three roles and on Postgres 15 | One met the race with an omission, and one a false alarm of the health probe. The others were clean. |
| `4271e8c` | seeds 11, 8400, 9101 and 9102 | 8400 was clean. **The others had 875, 1,765 and 3,363 `Late`**, at load averages of 40 to 120. |

### What the campaign gained

The promises were listed from the documents. Each new one is judged by the old rules where that was possible, since those rules have been shown to fail.

| promise | how it is judged | how we know that the judgement can fail |
|---|---|---|
| A window is its `ORDER BY … LIMIT` at every position. | Postgres evaluates the filter and sorts the row versions, and the checker keeps the first few. Windows on the migrated tables are answered by the source itself. | Four damaged records. An engine that broke ties the wrong way gave 52 `WrongState` and `Invented` in a round of 20 s. |
| A subset is its query at the position that it names, and its offset passes over nothing. | As a window at one position. A client with `log=changes_only` is then judged as if it had had every row at its first offset. | Five damaged records. An engine that skipped one row too few gave 196 `WrongSubset`. |
| At a checkpoint, all shapes of a channel are at one position. | Each member records the checkpoint as an `up-to-date`. | A scripted node that tears checkpoints in three ways. An engine that took the position of the fastest member gave 14 `Gap`. |
| A channel leaves a silent node within 10 s. | A paused serve node now has a limit, for channels that do not reconnect by choice. | Not shown separately. It is the rule for other limits, applied to fewer clients. |
| A wide column that was left out of the log is right once a query uses it, and nobody refetches. | By the old rules, on a new table. | An engine that kept the rows that it had stored without the column gave 10 `WrongState` and 44 `WrongSubset`. |
| A rolled-back savepoint of a streamed transaction reaches nobody. | By the old rules, with a new writer. | An engine that ignored the rollback gave 28 `WrongState` and `Invented`. |
| Without event triggers, every migration is noticed, and costs only its own table. | The role `owner`, and storms of migrations. | By the old rules. |

**The oracle for windows.** The first oracle ran every query again after each transaction on a window's table. That is the plainest way, but the campaign has 2,800 queries and 2,400 commits a second.
Sorting the versions once costs about as much as one more query. It is compared with Postgres's own `ORDER BY … LIMIT` every 200 runs of transactions, and before each migration.

**Not judged:** compressed WebSockets, tokens and tickets on a channel, concurrent subsets of one client, prepared transactions, and upgrades. Each has only its authors' tests.

**Mistakes in the new checks,** all found by a false alarm and mended before the last rounds. [They have since been read](#the-loosened-checks-read-again):

- Windows were ordered by columns that they did not return, which the engine refuses.
- An event stream that begins at a subset's offset spells the same position in the plain way. The rule that it must echo the offset now allows exactly that.
- A hostile migration did what [the documents say](design/migrations.md#migrations-that-no-trigger-announces) makes every client refetch. It now uses a table with a column of variable width.
- The health probe counted the new writers' commits, which cannot concern it, and so called a quiet spell a stall. It counts only the old writers again. The history showed that the probe had missed nothing.
- A shape that was left out of a channel for a while was excused for only the last of the channel's own absences. That would explain seed 9061, but its record was deleted before this was confirmed.
- The testbed could not start a standby of a server that had taken over in a failover.

### Changes to tests, judged

The removed and changed lines since `869e205` were read in the tests, the simulation, the campaign, Kestrel's gates and the guarantees. New tests were not read, and nor were changes to tests in the last commits before `60f2f9a`.

| change | verdict |
|---|---|
| A client with a provisional offset may refetch when an incarnation begins | **The promise is weaker,** and the checker was changed to match after it had failed. Such a client may hold rows from a later position than its offset, so the engine cannot tell a restart from a restore that undid them. The excuse needs the reason `restored`, a subset that was read ahead or a stream that has not begun, and a restart, promotion or restore, or the loss of both ingesters. Each round counts its uses, and the last 13 had none. |
| The guarantees exempt a commit that replaces 1,000 windows of 1,000 rows, and a subset's reply that is delayed by over 10 s | New limits of new features, stated openly. The second can give wrong rows. |
| Kestrel's long runs set `--resume-bytes 256MiB` | **Weaker.** With the default, the busiest clients would be told to refetch, and the `resume` gate allows none. Those runs no longer test the default. |
| With the `maintenance` part, Kestrel's `latency` gate leaves out deliveries beside the backfill | **Weaker** than 250 ms and 2 s, for that part and so for the rough mix. They are held to 1 s behind a bare reader in its place, which is the stated target. That check passes if nothing was delivered meanwhile. |
| The test that a join locks one partition at a time has 30 partitions, not 50 | **Weaker.** It now stays under the 32 at which the engine reconnects to use notices, so that path has no such test. |
| `open_writes` and the large schema's tests run with autovacuum off | **Weaker in its setting, stricter in its assertion,** since a bystander may no longer refetch without event triggers. It hides that an automatic `ANALYZE` can make a migration cost its whole table. The documents say so. |
| Three tests of an owner without event triggers were removed | Replaced by `inferred` and `managed`, which require more. |
| The count of the catalog's checks has other bounds | Another mechanism, so not comparable. It now has an upper bound too. |
| The simulation excuses `restored` for positions that an old primary committed after a promotion | Right. Those commits were undone. It goes by position alone, as before, so it also excuses the new primary's clients in that range. |
| The simulation excuses a refetch after the recovery, if two copies were damaged and a shard has none left | Wider, and right. Before the recovery such seeds already excused every refetch. |
| The simulation allows one more epoch if JetStream loses its data while an old primary runs | Wider, and right by the documents. |
| The upgrade test gives the old builds `--resume-grace 1h` | Acceptable. It avoids a fault of builds that cannot be mended, and the present build keeps the default and gained a long resume. |
| The upgrade test records that it keeps a client away | Right. Time for which a client chooses not to read was never meant to count. |
| The simulation's check of channels, `Torn` | Right, and stricter than the checker, since it requires all members to be on one timeline. |
| The guarantees were rewritten for a new reader | Every figure was compared, and the text was read against the old. No promise changed, other than those listed here. |
| A token's `subset__where` gets 200, not 400 | Right, since subsets exist. The test still requires that no other user's row is in the reply. |
| The demo has 120 s to start, not 30 | Looser, for a million rows. It is not a promise. |
| The guarantees: a million narrow rows delay others by up to 1 s, or by 5 s under Kestrel's load | The old figure was 1.8 s, with no load named. **The stated limit is now worse** where it matters, and was measured. |
| The campaign excuses every delay while a single process is replaced | New, and loose. The documents give no time for it. |

## The fifth campaign

Run by someone who wrote none of the engine, on the new evaluator. It adds [everyday operations, and judges delays and health](everyday-operations.md). Its load is heavier too:
large transactions, large changes to views, negation, nesting, ranges and arrays, and slow and resuming clients. Each round at full load had an 8-core virtual machine to itself, with its data on tmpfs.

### The last builds

`ee95790` was meant to be the last. The check found two faults in it, and `cbccf20` differs from it only in their fixes. The output of every round is in [ee95790.txt](results/faults/ee95790.txt) and [cbccf20.txt](results/faults/cbccf20.txt).
**Neither gave a wrong state, gap, duplicate, needless refetch or false health check on real servers**, in 490 faults at full load, 9.2 million transactions and 70 million states. Delays were judged in 127 of their 292 episodes.

| build | what | outcome |
|---|---|---|
| `ee95790` | 19 rounds at full load, with 352 faults: seeds 10 to 13 and 30 again, 8000 to 8009, 8100 to 8102, and 8200 with a log of 40 s | **Nine failed, with 112 `Late` in all**: 1 to 3 below. The slowest recovery took 17 s. |
| `ee95790` | The catalogue on Postgres 15, 17 and 18, 53 operations each at a tenth of the load, four rounds on one machine; seed 40 again, alone | **4, 5 and 9 `Late`**, of up to 5.7 s. Most of those that were printed had been away or were reading slowly. Seed 40 was clean. The round on 16 was **not judged**: its checker was killed, probably for want of memory. |
| `ee95790` | simulation seeds 12,000,000 to 12,014,999; 264 and 1275 again | **Three `NeedlessRefetch`**: 4 below |
| `ee95790` | 60 seeds of the random test; 36 of the deep test | The first were clean. **Seven of the deep test's failed**: 5 below. |
| **`cbccf20`** | seeds 10, 12, 8001, 8002 and 8007, which had failed by 1 below | clean, with no undisturbed delivery over 0.8 s |
| **`cbccf20`** | fresh seeds 8400 and 8401, on the shared machine | 8401 was clean. **8400 had one `Late`**, of 2.1 s: 3 below. |
| **`cbccf20`** | seed 8200 | **Cut short by the testbed**: 6 below. Started again on the shared machine, its 20 faults were clean. They are not in the counts above. |
| **`cbccf20`** | simulation seeds 13,000,000 to 13,009,999, and the three that had failed | clean |
| both | `make planted` | all 27 caught |

1. **A broad range was preferred to a subquery** as the access path of a table with a composite key, so one plan's streams paused for 2 to 3.5 s. Seeds 10, 12, 8001, 8002, 8007 and 8200. Fixed in `cbccf20`.
2. **A scan that resumes across two transactions of 100,000 rows** is 2.1 to 3.3 s late. Seeds 30 and 8102. [It has since been made twice as fast](long-resumes.md#two-late-resumes-in-the-fault-campaign), but these seeds were not run again.
3. **A resume of a shape behind an `EXISTS` guard**, which gains and loses 2,000 rows every few seconds, takes just over 2 s after half a minute away. Seeds 11 and 8400. Not fixed.
4. **A refetch had the wrong reason.** The client's epoch had just ended, and it was told `restored`. Fixed in `a69f73b`.
5. **Deep plans with tiny limits crawl.** With pages of 200 bytes or a buffer of 2 to 64 KiB, clients were 13 to 63 s late, and in six seeds some had not caught up a minute later. `6afde86` fails on the six that were tried too, though on two or three of them by less. Not fixed.
6. **Twice a node could not listen on its port.** The testbed picks ports from 12,000 to 30,000, and those machines hand out 16,384 to 32,767 for outgoing connections. Seed 8100 never began, and passed when it was started again.

A failed round prints only its first three violations of each kind, so a round may have had another cause beside the one named. The fuzzers, power cuts and Kestrel's faults were not run again.

### On the way

[The output of every round that failed](results/faults/earlier-builds.txt) is kept. `598af8c` is `50ab09a` and `ecaacea` is `2b47673`, each with changes to tests only.

| build | what | outcome |
|---|---|---|
| `6afde86` | 14 single faults, at full load | One `Late`, which was the checker's fault: its health probe is tied to one node. The slowest undisturbed delivery took 1.1 s. |
| `2a16e52` | seed 1 | **2 `WrongState`**: a column was added and dropped while a client was away. Fixed in `dcf713e`. |
| `b57aaad`, `3b1585e`, `a970fee` | 190 faults at a tenth of the load, on Postgres 15, 16 and 18 | Two known stalls that had yet to be mended, and one `FalseHealth` that was the checker's fault. |
| `598af8c` | seeds 10, 11, 12 | **All failed, with up to 2,407 `Late` and one `NoRecovery` of the cluster**: see below. Seed 13 was stopped before it had been judged. |
| `ecaacea` | seed 12; the first 15 and 14 faults of seeds 10 and 11; 8,000 simulation seeds | clean |
| `a48be11` | seeds 30, 31 | **Seed 30 had 39 `Late`**, of clients that resumed a scan across 200,000 changes. |
| `a48be11` | 155 faults at a tenth of the load, five rounds on one machine | **One `Late`**: a resume of 2.6 s, after 30 s away. |
| `980377b`, `5451eb0` | 66 faults at a tenth of the load; three changes of indexes at full load; 5,000 simulation seeds | clean |
| `a970fee`, `a48be11` | 2,000 and 3,000 simulation seeds | **Seeds 264 and 1275 were `NoRecovery`**: with pages of a few rows, a catch-up gained only some 20 positions a second. |

**The new evaluator stalled whole nodes, and every test had passed.** Under `NOT IN` over a nested view of 3,900 values, each probe walked the view, and one step of the engine held its lock for 40 s.
The simulation has a few dozen rows and no clock for CPU, so it cannot see such a thing. [The deep test](../crates/sharedview/tests/end_to_end/deep.rs) was written to look for more, and its first seed
had a p99 of 19 s where `6afde86` had 80 ms. `2b47673` fixed both. A node that is too busy to deliver also called itself healthy, which `a5030c7` fixed.

### Changes to tests, judged

Every removed or changed assertion since `6afde86` was read, by a search of the diff for assertions, limits and tests. New tests were not.

| change | verdict |
|---|---|
| Serve's counts of reads: 7 to 6, 500 to at most 130, 2,000 to at most 3 | Stricter. |
| An interrupted catch-up now starts from an old offset, and a flip expects the commit before it | As strict. A split transaction no longer forces a catch-up, and the two positions name one state. |
| The leader's test no longer counts about 100 batches a second | The pause moved to the source, and the tests of `Pace` count it there. The leader's delay is now required to be zero. |
| `UPDATE` and then a rewrite restarts a column, and not the table | Stricter. |
| The full node's test fills it with answered requests, and not with silent sockets | As strict. Silent sockets have tests of their own. |
| The tests of hot groups and of `Want::Untouched` are gone | So is the code. |
| The role's settings are tried with two large transactions | As strict. |
| `uninstall` may leave Postgres's empty `pg_temp` schemas, and may not leave roles | Looser in one way that nothing can mend, and stricter in another. |
| A read that writes to the database need not give the client a 503, only fail in the log; an upgrade from a schema with older events may begin an epoch | **Looser than their first versions**, though both tests are new since `6afde86`. |
| The race between a join and `DETACH CONCURRENTLY` is now held at the commit that hides the partition | Stricter: it also requires the table to leave in that very transaction. |
| A fill is one statement only after a connection's first read of the table | **Looser, with the promise**: [Postgres](../docs/postgres.md) now says that the first costs one more. |
| With over 32 tables and partitions followed, a hand edit of `pg_inherits`, `pg_trigger` or `pg_constraint` is noticed only when other sessions notice it | **A narrower promise** than in `6afde86`. No test was loosened for it, and the old cases now also run on a large schema. [The promise was restored](catalog-check.md#what-did-not-work) after this check. |
| The campaign lets a store node raise one alarm for each damaged disk | A correction to a new rule, after a true alarm had failed it. The engine's author read it. |
| The checker allows [a refetch when starting again is cheaper](../docs/guarantees.md#when-starting-again-is-cheaper) | **Wider than before**, with the promise. It works out the conditions for itself. |
| A client does not retry on the node that has just failed it | Easier for the cluster than before. It is what a load balancer does, and lets a killed serve node's delay be judged. |

## The fourth campaign

Run by someone who wrote none of the engine, after [salvage](salvage.md), [the work on sleepers](sleepers.md) and [snapshots of memory](continuity.md#what-is-left). `7728eab` is the last engine.
Full load, with all data on tmpfs, where a sync costs nothing, and up to eight rounds at once. Every round that was started is here. The seeds from 7000 were fixed beforehand, and each was run once.

| build | seeds | faults | load average | outcome |
|---|---|--:|--:|---|
| `bd08fd4` | 908, 1301, 3001; 2500 with `--only Disk`, which is not the draw that had failed; 5000: outages | 120 | 40–85 | clean |
| `f3ffd95` | 2500 | 20 | 38–99 | clean |
| `f3ffd95` | 5002: restores, Postgres and ingesters | 20 | 38–85 | No violation, but **only 1,948 commits/s** |
| `773e929` | 5003: stores, with a log of 40 s | 20 | 44–91 | clean |
| `773e929` | 5004: 10,000 commits/s for 300 subscriptions | 12 | 44–91 | **5 `Late`**: [below](#late-sleepers) |
| `e4a4adb` | 6000; 6001: six at a time; 6002: a log of 40 s; 6003: stores and NATS | 165 | 35–68 | clean |
| **`7728eab`** | 7000 to 7009, and with a log of 40 s 7100 to 7102, each with `--faults 45` | **585** | 28–55 | **clean** |
| **`7728eab`** | 908, 1301, 2500, 3001 and 5004, which had failed; 5000 | 132 | 1–45 | **clean** |

The 585 had each of the 43 kinds at least nine times, and 37 restores. They checked 7.7 million transactions and 44 million states, at 2,008 to 2,271 commits/s. Undisturbed, the p99 was 30 to 74 ms and the slowest
delivery 224 ms. The slowest recovery took 15.5 s.

**One recovery in seed 3001 took 54 s of the 60 allowed**, and its slowest delivery 14.6 s. Every NATS server had been killed, one of them wiped, and a store's disk emptied. It took 25 s on `bd08fd4`.
A round that passes keeps no logs, and in a small round that was made to fail for them, by `--latency-ms 1`, it took 12 s. So we do not know whether NATS or the engine was slow.

| beside them | build | outcome |
|---|---|---|
| simulation seeds 700,000 to 703,999; 10,000,000 to 10,009,999 | `9c36036`; `e4a4adb` | clean |
| simulation seeds 11,000,000 to 11,009,999: 26.8 million states | **`7728eab`** | clean |
| simulation seed 8,043,776, one of [the authors' 215,000](salvage.md) | `2b0293b` | **A `NeedlessRefetch` that was the test's fault**: see the last change below |
| `make planted` | `e4a4adb`, **`7728eab`** | all 16 caught |
| `make fuzz`; then `FUZZ_SEED=42 SV_QUERY_SEED=42 make fuzz INPUTS=2000420`, 12.26 million inputs | `e4a4adb`; **`7728eab`** | nothing |
| [Kestrel with every fault](earlier-runs.md#faults), once | **`7728eab`** | exact, with no refetch |

The seeds that had failed are now drawn by:

```sh
faults run --seed 908 --faults 26 --without Restore,Unannounced,Outage      # and 1301, with --faults 40
faults run --seed 2500 --faults 20 --only EmptyDisk,CorruptDisk,FullDisk
faults run --seed 3001 --faults 24 --only Outage,Disk,Nats,Passing --without StoresAndNats,Ingesters
faults run --seed 5004 --faults 12 --commits 10000 --subscriptions 300 --only Ingest,Network,Postgres
```

**What a round costs.** 45 faults take about 4 minutes and 2 to 3 cores, and judging them another 5 to 9 minutes. The judges' Postgres backends were kept off ten cores, so that they could not starve the rounds that were live.
That way the 585 and the four old seeds took 33 minutes.

### Late sleepers

Seed 5004 is five times the campaign's rate. Clients that came back after 40 to 80 s, and so 400,000 to 850,000 commits, waited up to 3.3 s. That showed [a resume whose cost grew with the square of its absence](sleepers.md),
which `cabd909` fixed. But the seed is no proof of the fix, since its outcome has followed the machine's load and not the build. Every run:

| build | load average | undisturbed p99 | outcome |
|---|--:|--:|---|
| `773e929` | 44–91 | 640 ms | **5 `Late`** |
| `4114f66` and `773e929`, side by side | 34–48 | 41 and 34 ms | both clean |
| `773e929` and the fix, side by side, by its author | 60–77 | 844 and 988 ms | **2 and 4 `Late`** |
| `7728eab`, kept to ten cores | 34–43 | 54 ms | clean |

### What the campaign gained

It kills the stores and NATS together, and both ingesters with their disks. An event stream may not end while only stores or NATS are down. The loss of both copies of a shard no longer excuses a refetch, unless
the log is kept short, as it is in some rounds so that salvage cannot hide a failure to copy. To see that the two rules can fail, small rounds were run on `4114f66`, which was before the fixes:
seed 5000 gave `Disconnected` for 73 streams, and seeds 2500 and 908 gave 103 and 11 `NeedlessRefetch`. A fourth small round, meant for that build, ran `f3ffd95` by mistake, and was clean.
Only a fault of 12 s is long enough to try the first rule. None of the 585 was one that it applies to, so seed 5000 was run for it.

### Changes to tests, judged

| change | verdict |
|---|---|
| Four tests in `cluster/store` first trim the log | As strict. They assert what they did, and two of them fail unless the trim works. That of both copies now also requires no refetch while the log is whole. |
| One way to back up and restore, in `restarts` | The same steps and assertions. |
| Postgres's tests of restarts, rewritten for vouching | As strict for what is now promised: the first crash, where it was every restart. Clean stops have a test of their own. |
| The simulation withholds the log from the stores in half of the seeds | Stricter. Salvage had hidden a planted bug, so for a time it had been **weaker**. |
| It drops the slot at a crash after a snapshot of memory | **Looser than the documents**, which exclude only a crash before any leader has come. It is now that. |
| In one seed in 16 Postgres will not locate its crashes, and each may then end an epoch | Looser than [the log](design/log.md#restores), which speaks only of clients that were ahead. Left, since it is a new case, and the other seeds are as before. |
| Kestrel times deliveries by a merge, and keeps its writers connected and its clients off their nodes' hosts | No gate or limit changed. The merge is over sorted positions, so it finds the same commits. The writers' exit no longer delays the last deliveries, which makes a run's end a little easier. |
| The campaign's ingesters lose their disks when unsaved commits are restored away | As strict. They now keep what they heard in a file, and would otherwise have ended the epoch before any client was put to the test. |
| The simulation excuses a refetch in a life that had not been vouched for when memory was snapshotted (seed 8,043,776) | Wider than before, and right. No broadcast precedes a vouch, so every such client was served after the snapshot, which is the promise. The 10,000 seeds above passed without it. |

## The third campaign

Run by someone who wrote none of the engine, after [lives](continuity.md#when-only-a-client-remembers), [the gate](trust.md), [the census](census.md), gzip and [the work on recovery](recovery.md).
Full load, on tmpfs, two to five rounds at once beside other work. Every round that was started is here. Seeds from 4000 were fresh, and each was run once.

| build | seeds | faults | load average | outcome |
|---|---|--:|--:|---|
| `b828960` | 908 and 2500, which had failed | 46 | 42–64 | clean |
| `b828960` | 1301, which had failed | 39 | 26–82 | **`NoRecovery`**, for another reason than before: 2 below |
| `0790923` | 3000: restores, and the triggers off | 12 | 26–82 | clean |
| `376a677` | 3001: `--faults 24 --only Outage,Disk,Nats,Passing` | 24 | 26–82 | **one `Late`**, of 3.0 s: 3 below |
| `140537d` | 3002: failovers and dropped slots; 3003 | 44 | 22–63 | clean |
| `f18f3e7` | 1301 again; 3004 | 70 | 12–45 | clean |
| `f18f3e7` | 3001 again | 24 | 20–45 | **one `Late`**, of 3.1 s: 3 below |
| `660ed0c` | 4000, 4001, 4200; 4100: stores | 132 | 11–33 | clean |
| `3d99ea6` | 3001 again; 4002, 4003, 4202, 4300 | 168 | 17–55 | clean |
| `3d99ea6` | 4201, 4301 | 72 | 17–55 | No violation, but **only 1,965 and 1,967 commits/s** |
| **`445e731`** | 4004, 4005, 4203, 4204, 4302, 4303, 4401, 4500, 4501; 4400: restores and Postgres | **314** | 11–55 | **clean** |

**No wrong state, gap, duplicate or needless refetch on real servers**, in 945 faults, 14 million transactions and 81 million states. `445e731` was then the last engine. Its 314 faults had every kind
at least five times, and 23 restores. They checked 25 million states, 218,593 gzipped responses and 91,007 changes of handle. Undisturbed, the p99 was 32 to 100 ms and the slowest delivery 245 ms.
The slowest recovery took 15 s. Seeds 908, 1301 and 2500 now need `--without Restore,Unannounced,Outage`. They and 3001 were not run again on the last build.

| beside them | build | outcome |
|---|---|---|
| simulation seeds 100,000 to 109,999 | `3d99ea6` | **One `WrongState`**: 1 below. One refetch was the test's fault. |
| simulation seeds 120,000 to 129,999 | `445e731` | **One `NeedlessRefetch`**: 4 below |
| simulation seeds 300,000 to 359,999, run by the engine's authors | `445e731` | **Nine `NeedlessRefetch`**: 4 to 6 below. Nothing wrong or late. |
| `make planted` | `445e731` | all 15 caught |
| `make fuzz`, 12.26 million inputs | `445e731` | nothing |
| [Kestrel with every fault](earlier-runs.md#faults) | `660ed0c`, `3d99ea6`, `445e731` | exact, with no refetch |

### Found in the engine

1. **Wrong rows after a restore** (simulation seed 104,928, on `3d99ea6`). The saved log stood at 1018, and its last transaction at 1016. The source was restored to 1016. The leader looked for
   restarts only from 1018, so it named no new life, and a client at 1032 went on in the other history. On Postgres that gap is all the WAL since the last published commit. `445e731` looks from the
   last transaction. It took 1 seed in 10,000, and none of the campaign's real restores met it.
2. **Reads of a dead epoch held up a serve node for over a minute** (seed 1301, on `b828960`). The node was paused across a failover, and admitted about a thousand resumes just before it learnt of
   the new epoch. Each read then waited 10 s at the store while holding one of 64 turns, and the new epoch's clients queued behind them. In seed 3002 a failover alone took 41 s this way. Fixed in `64dcbf3`.
3. **Clients whose history was on a lost store node delayed others by 3 s** (seed 3001, twice). They are meant to get 503s for `--peer-patience`. But each try held a shared view for 3 s, and
   others waited for that view. `be8f229` fixed it only for subscriptions that were new to the node, and the seed failed again. Since `3d99ea6` such a client is refused at once, and the seed passes.
4. **A lost census is rewritten without the nodes that are down** (simulation seed 121,422, on `445e731`). One store node was wiped while the other two were down, and then JetStream's data was lost.
   It listed only itself, read that back, struck the others off, and ordered a refetch 3 s into its 30 s of patience. The guarantees let the loss of JetStream's data cost a refetch, but the simulation
   asks for more, and was left so. Seed 317,857 lost its census too, and 350,548, 351,301 and 352,822 probably did, but were not traced.
5. **A new cluster can order a refetch with no fault at all** (seeds 346,684, 353,725, 358,144 and 358,568, two of them traced). In its first 1.6 s a serve node can be behind the position from which
   the stores keep their shards. It gives an empty first sync there, and the next request gets a 409.
6. **An empty store starts at the log's head, though the log still has what both copies lost** (seed 333,982). One disk was emptied, and the other was full and then killed before it had saved anything.

So about one seed in 7,000 failed. All three [have since been fixed](salvage.md).

### What the campaign gained

Three restores of Postgres's disk, a rewrite with the event triggers off, the loss of every NATS server, every store node or the whole site, and clients that ask for gzip.
To see that they can fail, small rounds were run on `359659d`, which was before the fixes. Apart from `Protocol` for the missing gzip, they gave:

| fault | violations |
|---|---|
| every disk is restored | 2 `WrongState`, 1 `Gap`, 69 `Invented` |
| what was broadcast and not saved is restored away | 19 `WrongState`, 84 `Invented`, 2 `InsertOfHeldKey` |
| a rewrite with the triggers off | 3 `Gap` |

A snapshot holds the checker's slot too, so the history after a restore starts where the first did. A client that outlives a restore or changes its handle is thus still judged as one stream.
Replaying that beginning for each restore took 563 s for seed 3000. It is now evaluated once, with the same verdicts on the first two records above.
The new faults keep Postgres down for longer, so some rounds fell short of 2,000 commits/s. They count as failed, and the limit was not changed.

The checker had one fault of its own. Seed 1301 ended early, just as one client got its 409, and that client's right rows were compared with the history after the failover and called a `WrongState`.
It is now only the `NoRecovery` that it also was.

### Changes to tests, judged

| change | verdict |
|---|---|
| The simulation's mark of healing lies beyond every undone history (seed 63,143) | Right. Replayed before and after: the 2 s began 0.7 s before any ingester led, on a client that slept from 7.1 s to 11.2 s. |
| Its clients must be in the current life to count as recovered (seed 1,867) | Right, by reading. It is one more condition within the same 60 s. |
| It excused any refetch for `restored` once the source had ever gone back | **Weaker.** Now the client's position must have been undone. That was too strict (seeds 101,580 and 114,489): one that is catching up holds the newest life with an old position. So a restore that undoes a restart excuses earlier positions too. |
| Its restore of the log and the disks excuses any refetch until the recovery | Loose, but only in seeds with that new fault. The campaign's is stricter: only clients served after the snapshot may refetch. |
| The first store node back after a power cut: the next gets 6 s to serve, not 2 | **Weaker.** Only the new case, with no census, needs 6 s. The other has 2 s again. |
| Rewrites with the triggers off must now end the epoch before any change passes | Stricter, but **it dropped** the rewrite that an announced command follows in the same transaction. That is back, and passes. |
| Forged messages; a forged definition; a migration from before the installation | Stricter. A forgery may no longer last at all, and the migration may no longer fail. |
| A fill is one statement, not counting the gate's two | As strict for fills. |
| Reads that were `Unavailable` are `Awaited`; restarts are looked for from the anchor | As strict, or stricter. |
| Kestrel's clients ask for gzip | No gate or limit changed, and they inflate and check everything. But a third of the bytes cross the wire, so **it is another load**: compare with earlier runs by `--no-gzip`. |
| The testbed probes a port without listening | Right. It is set-up, and a port that is taken still fails the test. |
| The second campaign's own tightenings | All are stricter. Putting back the `OR` removed the only query with both a nested subquery and a range, which the random test can still draw. |

## The second campaign

Run by someone who wrote neither the engine nor the checker, on fresh seeds, at full load: 2,000 subscriptions and at least
2,000 commits/s. Three to six rounds ran at once, at a load average of 15 to 120. Seeds 13xx and 23xx had their files on the disk, and
the others on tmpfs, where a sync costs nothing. Every round that was started is here, and no seed was run twice.

| build | seeds | faults | outcome |
|---|---|--:|---|
| `8b01ee5` | 1000, 1100, 1200 | 90 | clean |
| `f6d45d4` | 1001, 1101, 1201 | 90 | clean |
| `281e6ab` | 1002, 1102, 1202, 1203 | 120 | clean |
| `3794e84` | 1003, 1103, 1104, 1204, 1300 | 200 | clean |
| `3794e84` | 1301 | 40 | **44 `Late`**, of at most 2.47 s |
| `3638894` | 1004, 1105, 1205, 1302 | 160 | clean |
| `0c5943c` | 1005, 1106, 1206, 1303 | 160 | clean |
| `7881f40` | 2000, 2001, 2100, 2200, 2201, 2300, 2301, 2400, 2401 | 360 | clean |
| `7881f40` | 2101 | 40 | No violation, but **only 1,891 commits/s**. Postgres was down twice for 12 s. |
| `a964463` | 2002, 2102, 2202, 2302, 2402 | 200 | clean |
| `a964463` | 2500, disk faults only | 20 | **3 `Late`**, of up to 15 s |

**No wrong state, gap, duplicate or needless refetch**, in 1,480 faults, 17 million transactions and 106 million states. The last check is
the seeds from 2000. `a964463` is the final engine, and `7881f40` differs from it by one condition that matters only to a single process. On those two,
560 faults at full load were clean, with an undisturbed p99 of 25 to 117 ms, and two rounds did not pass.
[Another 520](fleet.md#the-fault-campaign-on-machines-of-its-own) ran on machines of their own, where seed 908 failed.

**Seed 2500, and seed 908. Since fixed by [the census](census.md).** I aimed this round at 908's failure, and it came back. In both, the first episode destroyed both copies of some shards,
in a cluster that was under 30 s old. The record shows the late clients getting `503 a store node that has the history may be starting`, until they
chanced on a serve node that could answer them. A young cluster doubts for `--peer-patience` that it has heard from every node, and prefers a delay to a
refetch. Meanwhile every node was healthy and 97% of the busy clients were current, so the check had called it recovered. The same loss three times later in the
round made nobody late. It is a delay and not a wrong answer. I changed neither the engine nor the check, and it was for a time a documented limit.

**Seed 1301.** Three seconds after the cluster had recovered from a fault, delays rose on all three serve nodes at once. They passed 2 s on the one that
had most of the clients, and were back under 0.3 s a second later. No node logged anything. Eight seconds earlier I had started
2,000 simulation seeds on every core, beside four rounds, and the writers' own rate wavered too. So I put it down to the machine. That
is an inference, nothing was changed for it, and the round counts as failed.

**The first campaign's open findings** did not come back, and no cause was proved. Killing everything, 37 times, took 6 to 22 s to recover from, and
typically 9. In 265 closes of a store's disk the slowest took 0.46 s, so the 27 s and 37 s remain unexplained. The slowest recoveries here, of 29 to 34 s,
all followed a failover together with the loss of a fourth store node. In the one that I read, clients were served normally while the cluster waited out `--peer-patience`.

### Under Kestrel's load

`kestrel run --profile machine --faults all`, as in [its guide](design/kestrel.md#experiments): 5,000 commits/s and 30,000 clients, on tmpfs, beside the rounds above. All three runs were
exact, with no refetch and every client current at the end. The gates on time do not allow for faults, and failed. The last run reached 94% of one part of its load, where the gate asks for 95%.

| build | seed | rows checked | serve killed: last client current | ingester paused: slowest | everything killed: slowest | other faults: slowest | groups read again after a store was killed, wiped |
|---|---|--:|--:|--:|--:|--:|--:|
| `281e6ab` | 347763321 | 30 million | 0.9 s | 3.6 s | 11.3 s | 1.0 s | 0, **2** |
| `7881f40` | 952732887 | 29 million | 1.0 s | 3.5 s | 11.3 s | 0.8 s | **1**, **4** |
| `a964463` | 246910247 | 30 million | 1.2 s | 3.8 s | 17.6 s | 0.5 s | **2**, **2** |

The last column should be 0, and **was missed**: see [below](#groups-that-were-read-again).

### Tests that had been changed, judged again

| change | verdict |
|---|---|
| SIGTERM is awaited after the other faults heal | Right for a store node, which may have to wait. It also excused serve and ingest nodes, which must now stop while the other faults hold. |
| Promotion is retried | Right. It is the test's own set-up, and asks nothing less of the engine. |
| 48 writers, not 16 | As strict: the same rate, with more commits at once. |
| 16 subscriptions with an `OR`, not 126 | **Weaker**, and the only resume that was ever late had that query. All 126 are back, from `f6d45d4`. |
| A first sync may wait for a commit that is streamed but invisible | Right. Its rows are still judged, and the wait is a documented limit. |
| The random test's `--held-bytes` is 48 KiB, not 2 | Right, since a scan over the limit is refused by design. But **it had stopped testing eviction**: 3 of 6 seeds evicted nothing, among them the one in `make test`. Other rows now crowd the store, and the test fails unless something is evicted. |
| The test of nodes that missed more than the log keeps also restarts the ingester | Right. Otherwise the leader repairs the gap, and the path is never taken. It asserts what it did before. |
| Kestrel waits 90 s for real clients that are backing off | Right to wait, since they must still end exact and current. But it came on top of the crowd's own 90 s, and a back-off is at most 32 s. It is now 45 s. |
| PGlite gets a `fetchClient`, and may show one empty table | Right: both are that library's, and documented, and only the state straight after the `TRUNCATE` is excused. Nothing checked that a response had really been cut. Now something does. |
| The simulation's restore goes back before something saved | **It hides a real wrong answer**, which has since been [fixed](continuity.md#when-only-a-client-remembers), and the fault widened again. It also left out restores of unsaved commits that the next leader has heard, which we do promise to notice. One seed in eight now has one, and seeds 0 to 1,999 pass. |

## A power cut

On 13 virtual machines, on `590e96b`, at 2,240 commits/s, power was cut to one store node, all store nodes, all NATS servers, both
ingesters, all serve nodes, Postgres, and then everything at once. The checker judged 525,923 transactions and 2.9 million
states: no violation, and no refetch. It was done once, and not on the last build.

## The first campaign

On builds from `0f788ad` to `f851202`, at a load average of 80 to 160.

543 faults in rounds that were judged, with 3.9 million transactions and 24 million states: **no wrong state, gap,
duplicate or needless refetch.** Three rounds broke a limit on time.

| load | seeds | faults | outcome |
|---|---|--:|---|
| 2,000 subscriptions, 2,200 commits/s | 1, 2, 11, 20, 21, and 10 on a later build | 160 | clean |
| 2,000 subscriptions, 1,647 commits/s | 3 | 20 | clean, but the writers fell behind. They now have 48 connections, not 16. |
| 2,000 subscriptions, 1,936 commits/s | 10 | 4 | `NoRecovery` |
| 2,000 subscriptions, 2,097 commits/s | 30 | 40 | one `Late` |
| 100 to 200 subscriptions, 230 to 350 commits/s | 1, 100, 101, 200, 400 to 402, and 201 on a later build | 220 | clean |
| 150 subscriptions, with 1 KiB pages, 128 KiB of buffer, 400 KiB of held rows and a 2 s lease | 300, 301 | 60 | clean |
| 150 subscriptions | 201 | 39 | `NoRecovery` |

Undisturbed deliveries in the clean full rounds had a p99 of 53 to 644 ms. The random test of the single process ran 60
seeds in its first form, and 36 with tight limits, split transactions and kills, at about 29,000 states a seed. All were exact.

### Found in the engine

1. **Catching up has little headroom. Open.** Seed 10 killed every node and NATS server for 12 s. An ingester led 11 s
   after NATS had started. Clients then received 9,000 to 15,000 changes a second, against about 10,000 coming in, and after
   60 s only 77% were current. The same seed on `f851202` recovered in 31 s, but that is another run and not a fix: seed 30
   needed 56 s after a kill of 0.3 s, 17 s of it before an ingester led. How much of this is the starved machine is not known.
2. **A resume can take over 2 s. Open.** In seed 30, a client that came back after 80 s had its changes 2.07 s later. Its
   query has an `OR`, and the cluster had just recovered from the kill above.
3. **Two store nodes took 27 s and 37 s to enter a new epoch. Open, cause unknown.** Seed 201, after a failover that
   overlapped the loss of a NATS server and a reset of routes. The third took 0.2 s, and the cluster had not recovered after
   60 s. It did not recur with that seed on `f851202`, nor in 48 more faults on the slot, the source, NATS and the store.
4. **A million-row transaction took 656 MiB**, more than its own 430 MB. After the store's history moved into segments
   (`c42a90a`) the same test took 268 MiB, and three million rows also stayed under 400 MiB.

### Found in the tests

- **SIGTERM was awaited while other faults held** (seed 102, and by its symptoms 22). Once the node had already been killed
  by another fault, and a store node with the only copy of a shard is meant to wait. Now the signal is sent with the
  other faults, and the node has the same 60 s from their healing. It must also exit with success, which was not checked before.
- **Promotion was not idempotent** (seed 31). The replay cancelled the statement that had asked for it, and every retry
  then failed because the replica had been promoted.
- Those three rounds ended before they were judged, and are not counted.
- A test expected a first sync by a new column to finish while a commit was streamed but not yet visible. It cannot: that
  arrangement's history begins after the commit. The test now lets it wait, and still judges its rows.

## Decisions

**Proxies and a preloaded library, not namespaces and mounts.** They need no root, so the same campaign runs in `make test`
for anybody. The price is that loss is modelled as delay, and that a partition is by link and not by pair of hosts.

**Episodes, with calm between them.** With faults back to back, every delay has an excuse and the 2 s is never tested.
So up to four faults overlap, all are healed, recovery is measured, and 3 s of calm follow in which any client that was
left behind is late. It costs about 6 s a fault.

## After the last campaign

The last run of `make test`, and simulation seeds 60,000 to 69,999, found three more things. None was a wrong answer.

- **A client waited 15 s too long**, in the test of a serve node that is cut off from the log. Such a node woke its live clients, but not requests
  that were waiting for its peers. That this was the cause is an inference from the code. Those waits now end when its health check fails.
- **A 400 where a 409 was due** (seeds 68,969 and 69,704). After a restore, an offset can lie beyond the source's log before the epoch is known to
  have ended, and a 400 stops a client for good. An offset up to 1 GiB beyond the log now gets a refetch. Both seeds pass.
- **Seed 63,143 was `Late`, and the test was wrong.** The simulation commits a mark when the faults have healed, and waits for everyone to reach it. A restore had put the
  source back to 354, so the mark fell at a position that the dead epoch had passed. The cluster counted as recovered at once, 0.7 s before any ingester led, and the 2 s ran out
  on a client that had chosen to sleep for 4 s. The mark is now beyond every undone history. The 60 s then applies to a recovery that it used to skip, and no other seed changes
  unless its mark was ambiguous too. The seed passed with that change alone, on `359659d`.

The two fixes were checked by `make test`, with its short round of faults, and by the simulation. The full campaign was not repeated on them.
Of three full-load rounds of 12 faults, seeds 7001 and 7003 were clean, and 7002 was stopped for time before it was judged.

## Groups that were read again

Killing or wiping a store node made up to five groups be read from Postgres again. The guess was a lost offer to the second copy. Reading the code showed one gap, and logging
every fill on every node showed another.

- **A node that was away never learnt what was filled meanwhile.** Its shards were complete on its disk, so it copied nothing, and the node that had stood in for it dropped them. Those
  groups had one copy until the next fault. Each node now also reads on through its peers' lists of held groups, once a second ([`mirror.rs`](../crates/store/src/node/mirror.rs)).
  That covers a lost offer too, with no queue of retries.
- **A node that had just restarted asked no peer.** For its first 0.7 s it did not know them, and it took that for having none. In the trace it read from Postgres a group that its
  peer had filled 2 s before. It now waits for them, and is asked last until it has caught up.

Answering a fill only once both copies have it was not built. It would add a round trip to every first read, and a node that dies during that wait costs the same second read.
So a group that is being filled at the moment of a fault can still be read twice, as can one whose holder takes over 0.5 s to say that it has it.

Kestrel's `machine` profile at 3,000 commits/s and 15,000 clients, with three stores that are killed, wiped and paused in turn, at a load average of 20 to 110:

| build | runs | faults | faults after which a group was read again | groups |
|---|--:|--:|--:|--:|
| `359659d` | 3 | 16 | 8 | 9 |
| with both fixes | 2 | 12 | 1 | 1 |
| the same, with eight times the arrivals | 3 | 24 | 1 | 1 |

So the target of none **is still missed, now and then**. Neither of the last two was traced: the 16 faults that had every fill logged gave none.
Most second reads turned out to need [no fault at all](claims.md).

## The last check's own changes

Three of them were afterwards read by someone who had not written them. `77be255` still excuses fewer `restored` refetches than the rule that it replaced. `140537d` still fails
a client that ends on a 409, under the right name. `6ee8d37` reuses answers only for transactions with the same position and commit time. None was found weaker.

`b0a027b`, which excuses the refetch of the simulation's seed 4469, was also read by someone who had not written it. **The judge was wrong.** The seed was replayed with the new excuse logged, and one refetch needed it.
That client's position, 236, was not undone. But its handle had an incarnation that the old primary named after an unsynchronized promotion, and that the new primary never had.
A node that does not know an incarnation cannot tell where it forked, so it must refuse all its positions. The judge already allowed that when a restore takes an incarnation back.

The excuse holds only for the reason `restored`, for names that the old primary gave after it was replaced, and if the standby was not synchronized. Its test checks the last two, and no other server gives the same name.
It does not ask whether the refusing node had heard of the incarnation, and nor does the rule for the old primary's positions. It excuses no wrong row.
