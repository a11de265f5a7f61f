# The bugs

Readers of `6a90f99` found over a hundred bugs that the tests had missed, and wrote 129 scripts against the real binary, of which 126 failed. At `61b2d8a`, **113 pass and 16 fail.**
Each file here says how a bug showed, what caused it, how it was fixed, what that cost, and which test shows it. Its "Second reading" is by someone who did not write the fix, and tried to break it.
Such readings broke many of the fixes, and readings of the repairs broke some of those. Some fixes were only read and not run against, and their files say so.

A name such as `query/lower-of-a-final-sigma-differs` is one of the readers' scripts. Those of open bugs are in [`tests/known-issues`](../../tests/known-issues/README.md), and the others have been replaced by tests in the crates.
[The README](../../README.md#known-issues) lists what is open, and [the list of promises](../promises.md) has the independent check.

## Fixed

**Lost data and wrong answers**

- [The engine dropped the application's tables](engine-drops-the-applications-objects.md)
- [A data directory's other files were emptied or deleted](data-directory-destroys-other-files.md)
- [The slot passed a migration whose transaction was only partly saved](slot-passes-a-partly-saved-transaction.md)
- [Different plans had one digest](plans-with-one-digest.md)
- [An arrangement was found by its hash alone](arrangement-found-by-its-hash.md)
- [A subset across a migration spoilt other clients' order](sorted-run-across-a-migration.md)
- [A move lost its rows if one of its readers went away](move-traced-through-a-dropped-view.md)
- [A restored dump missed every migration](restored-dump-misses-migrations.md)
- [A partition's truncation from an old snapshot was ignored](truncation-from-an-old-snapshot.md)
- [Rows of a partition that the engine had not prepared stayed for good](writes-to-an-unknown-partition.md)
- [A partition that was announced in a rolled-back savepoint escaped its checks](partition-announced-in-a-savepoint.md)
- [Failing back decoded rows with an old definition](failing-back-to-an-old-slot.md)
- [A leader that was cut off went on serving the old primary](cut-off-leader-serves-the-old-primary.md)
- [A node answered before it had caught up](node-answers-before-catching-up.md)
- [The engine stayed with an old primary](old-primary-behind-one-name.md)
- [A seek by a primary key that is ordered by its bytes lost rows](seek-by-an-unordered-primary-key.md)
- [`lower` of a final sigma differed from Postgres's](final-sigma.md)
- [A failing row beyond a window's end might or might not end it](failing-row-beyond-a-window.md)
- [A restore could go unseen after a subset was read ahead](provisional-mark-dropped-early.md)
- [The package answered a new token from the old token's shape](new-token-is-served-the-old-users-changes.md)
- [The package dropped a delivery of over 512 MiB](huge-delivery-is-dropped-silently.md)
- [A checkpoint went back on a node that lagged](checkpoint-goes-back-on-a-lagging-node.md)
- [PGlite ignored everything after a restore](pglite-ignores-a-restore.md)
- [An on-demand client missed a row that an update moved into its subset](on-demand-misses-a-row-that-moves-in.md)

**Wrong answers that a fix caused**

- [A lifted shape's position went back on a channel](lifted-shape-goes-back-on-a-channel.md)
- [A large row moved into only some windows](window-misses-a-large-moved-row.md)

**Holes and crashes**

- [The unread part of a body was taken for a request](unread-body-smuggles-a-request.md)
- [A table's name became commands in the doctor's script](doctor-prints-an-owners-commands.md)
- [A page of another site read `dev`'s rows from the browser's cache](dev-readable-through-the-browsers-cache.md)
- [Parameters of the database URL were ignored](unknown-url-parameters.md)
- [A user could make the engine read other users' rows](client-chooses-which-rows-are-read.md)
- [A subset's constants could keep glibc comparing for seconds](costly-constants-in-a-collation.md)
- [A sort panicked in Canadian French](sort-panics-in-canadian-french.md)
- [A read whose client had hung up counted towards no limit](abandoned-reads-escape-every-limit.md)
- [A channel held memory that nobody was charged for, or was cut off for memory that it did not need](channels-hold-memory-before-they-have-a-shape.md)
- [Each stalled resume kept a whole page of catch-up](stalled-resumes-pin-their-pages.md)
- [The keys of empty groups had no bound](long-keys-of-empty-groups.md)
- [Decoding a batch could take thousands of times its size](batch-takes-thousands-of-times-its-size.md)
- [A transaction of wide rows was merged in memory](wide-rows-merged-in-memory.md)
- [A huge value of a flag made the node panic](huge-flag-value-panics.md)
- [Starting the engine stopped a subscriber](starting-the-engine-stops-a-subscriber.md)

**Stalls and needless refetches**

- [One unreadable definition stopped every table for good](unreadable-definition-stops-the-engine.md)
- [A race in the triggers could write an event that stopped the stream](migration-event-with-a-null.md)
- [A check of the catalog that needed over 10 s never ended](large-migration-is-checked-for-ever.md)
- [A long search for a crash never ended](long-search-for-a-crash.md)
- [Another error hid the walsender's own](hidden-error-of-the-walsender.md)
- [A table whose definition cannot be streamed began epochs without end](unprintable-definition.md)
- [A saved log that had filled the disk was never trimmed](full-log-is-never-trimmed.md)
- [A store that started on a full disk never made room](store-starts-on-a-full-disk.md)
- [A file that gave EIO was never replaced](unreadable-history-is-never-replaced.md)
- [A node of another cluster evicted production's leader](stranger-evicts-the-leader.md)
- [The names of two engines collided](names-of-two-engines-collide.md)
- [A standby that could never lead said that it was ready](standby-that-cannot-lead.md)
- [The proxies' configurations refused wide tables, and nginx shunned healthy nodes](shipped-proxies-refuse-wide-tables-and-shun-nodes.md)
- [Every rolling restart multiplied the history](handovers-multiply-the-history.md)
- [Evicted rows stayed on disk](evicted-rows-stay-on-disk.md)
- [The store's directory was not synced when it was made](store-directory-not-synced.md)
- [A read that took longer than a lease began again for ever](long-read-is-restarted.md)
- [A derived key that the database's encoding lacks failed reads for ever](untranslatable-derived-key.md)
- [The package resumed for ever, with no progress and no error](package-resumes-for-ever.md)
- [A stream was given the handle that it had named as expired](expired-handle-issued-again.md)
- [A migration just after a promotion made every client refetch](first-check-after-a-promotion-comes-late.md)

**Lateness**

- [Deep plans with small pages never caught up](small-pages-never-catch-up.md)
- [Joins of a large team, and a guard that flips, froze the node](joins-of-a-large-team.md)
- [Many rows behind one value froze the node](many-rows-behind-a-value.md)
- [`NOT EXISTS` on two columns read the whole shape for each commit](not-exists-on-two-columns.md)
- [A vacuum held up the stream](vacuum-holds-up-the-stream.md)

## Fixed in part

Their scripts pass unless the table says otherwise. What is left has a test that is expected to fail.

| bug | what is left |
|---|---|
| [A migration that was undone between two checks gave wrong states](migration-that-comes-and-goes.md) | **A wrong answer with no privilege,** if an older dead row is removed in the same second. No code has been tried for that. |
| [A new client's first subsets missed a change for good](first-subsets-miss-a-change.md) | **A wrong answer** for two streams of one shape in one page, with a request that is 10 s late. |
| [The package announced checkpoints that some stream was not at](package-announces-torn-checkpoints.md) | **A torn checkpoint** if an `onError` takes over 34 s. The argument that the only alternative is silence for ever has had a second reader. Two silences also remain. |
| [A migration with the triggers off could be covered up](covered-up-migrations.md) | **Wrong answers** in two cases, with the triggers off. Ideas are left to try. |
| [Changes were lost while a table was unlogged for a moment](table-that-was-unlogged.md) | **Lost changes** for a table with no TOAST table, with the triggers off. An idea is left to try. |
| [A type of an extension began to print differently](type-that-prints-differently.md) | **Old text** after a change of library or setting. The argument that no fix exists holds for a library, and not for a setting. |
| [A copy of the database, or another database, took over the log](copy-takes-over-the-log.md) | **A wrong history** from a promoted snapshot of a promoted server, and in two mistakes that look exactly like deliberate operations. |
| [TanStack DB's progressive mode failed with a duplicate key](progressive-duplicate-key.md) | A subset before the first page, or by a new column. |
| [`awaitTxId` succeeded before the commit, or timed out after a restart](await-txid-guessed.md) | A timeout after over 512 transactions that are not synced. |
| [The store believed files that it had not written](store-believes-foreign-files.md) | A flipped digit in `format` stops the node from starting. |
| [A scalar subquery with two rows was answered as if it were `IN`](scalar-subquery-with-two-rows.md) | The fix makes some correlated subqueries scan. |
| [A table's owner gained BYPASSRLS](table-owner-gains-bypassrls.md) | A grant during a read, an installer that is `NOINHERIT` on Postgres 15, and the 503 that the fix can cause. |
| [One filter could freeze a node, or use up its memory](one-filter-freezes-a-node.md) | The new bound refuses a subquery that reads over 200 MB of `jsonb`. |
| [A row was copied once for each group that it is in](row-copied-for-each-group.md) | Lateness with a second condition on the array, and for resumes. |
| [Any role's logical message disturbed every client](logical-messages-disturb-every-client.md) | A history that an earlier build began. |
| [The application's updates failed for lack of a replica identity](published-without-a-replica-identity.md) | A new partition with a deferrable key, without event triggers. |
| [The triggers made the application's commands fail](triggers-make-commands-fail.md) | Some deadlocks, and the 40001, for which nothing has been tried. `source/triggers-make-commands-fail` still fails. |
| [Ordinary commands made every client refetch](ordinary-commands-begin-an-epoch.md) | A column of a temporary type. The fix for partitions also lets a rolled-back one end a polled history. |
| [A store with a full disk kept its shards](full-stores-keep-their-shards.md) | A disk that keeps opening and filling again. |
| [A slow read of Postgres and a lost one looked alike](silent-reads-of-postgres.md) | A backend that hangs is now waited for, where it used to be retried after 120 s. |
| [A client that was being served got a 400](served-client-gets-a-400.md) | A new client on such access paths. |
| [A change of over 512 MiB was refused for a day](oversized-change-refused-for-a-day.md) | A first sync of such a row. |
| [Windows that resumed lost ground to the log](resumed-windows-lose-ground.md) | They now catch up, but need 13 s. |
| [A resume across large transactions is late](resumes-across-large-transactions.md) | It takes 3.3 s, where it took 18. `late/resumes-across-large-transactions` still fails. |

## Examined, and not fixed

| bug | why |
|---|---|
| [PGlite loses changes if it is told to retry a response that was cut short](pglite-after-a-cut-response.md) | Our package prevents it. The argument that the server cannot has a hole, so **a fix is left to try**. `operations/pglite-loses-changes-after-a-cut-response` still fails. |
| [A restore with RAM is missed if only a client remembers what it undid](restore-with-memory.md) | No fix exists with bare offsets. A hash of the commit in the offset **is left to try**. |
| [Two live pages drift apart: no fix exists](two-live-pages-drift-apart.md) | Each page is its query's exact result. The proof has had a second reader. |

## Not reached

These have the other 13 scripts that fail.

- [A value that never committed replaces the slot](uncommitted-value-replaces-the-slot.md)
- [A locked table holds up users who need nothing from Postgres](locked-table-holds-up-others.md)
- [A live move waits behind other people's work](moves-wait-behind-others.md)
- [A store that lags is still asked first](lagging-store-is-asked-first.md)
- [A window over a very large subquery stops its node](window-over-a-million-values.md)
- [Recovery from a pause is slow](recovery-after-a-pause.md)
- [A very large transaction delays everybody](large-transaction-delays-everybody.md)
- [Many shapes that scan fall behind in silence](many-scans-fall-behind.md)

`late/windows-over-a-large-subquery-stop-the-node` is near its limit. It passed in the recorded run on `6a90f99`, and took 2.1 and 3.0 s on `61b2d8a`. `late/failover-of-windows` and `late/wide-values-delay-everybody` still pass on idle cores.

These have no test that is expected to fail:

- The campaign's `Late` after a promotion, and the rough mix, which was not run again. Both are too large for CI.
- Health fails 7 s after a standby holds the stream back, and not 5 s. Nor is there yet a test that health shows one stalled subscription.
- `check nodes+tight 7120` ends with `NoRecovery` on busy cores, on `6a90f99` too.
- What readers suspected and nobody reproduced. Each is in its bug's second reading. The worst is that code which a lesser role planted in the engine's schema could run as the administrator, under psql's `ON_ERROR_ROLLBACK`.
- The first readers' suspicions that are not wrong answers, such as statements with no timeout and the store's open files.

The checkers have not been extended either. They still have the excuses E1 to E5, there is no test of a power cut on one machine, and the checks that were loosened before `6a90f99` have not been reviewed.
`make planted` was not run as a whole, so the two planted bugs that survived presumably still do. The three whose patches moved are still caught.

## What the fixes cost

[The changelog](../../CHANGELOG.md#what-the-corrections-cost) sums up the costs in availability, refetches, formats and protocol. [The list of promises](../promises.md#whether-anything-promises-less) has the ten places where the documents now promise less.
The largest is in refetches: 17 free promotions under the campaign's load made clients of subsets refetch 291 times, where none did before.

No cost in speed could be measured. These are three runs of each build in turn, on a VM with 32 EPYC cores whose host was busy, so they could hide a small one. `307479d` is before the fixes for joins of a large team.

```sh
kestrel run --profile machine --mix standard --seed 7 --seconds 30 --rows 15000000
```

| | `6a90f99` | `307479d` |
|---|---|---|
| flaws or refetches | 0, 0, 0 | 0, 0, 0 |
| p50, ms | 20, 21, 127 | 24, 19, 36 |
| p99 of the worst 10 s, ms (the gate is 250) | 408, 274, 1,098 | 512, 231, 635 |
| slowest delivery, ms | 971, 811, 2,064 | 1,196, 477, 1,565 |
| p99 of first syncs, ms (the gate is 1,000) | 786, 391, 1,679 | 618, 176, 1,221 |
| failover, ms | 2,556, 2,056, 3,785 | 1,999, 1,884, 3,342 |
| cores | 6.32, 5.94, 5.62 | 6.05, 6.06, 6.18 |
| peak GiB | 3.24, 3.35, 3.41 | 3.31, 3.31, 3.35 |
| seconds that the VM waited for its host | 15, 88, 323 | 86, 10, 128 |

The gates `memory` and `unsubscribe` were not measured.

## Tests that changed

Someone who did not make each change has judged it.

| test | change | verdict |
|---|---|---|
| The campaign's checker, and `judgement.rs` | It excuses a refetch after any subset that the stream has not answered, and not only the first ([why](provisional-mark-dropped-early.md)). | **Looser,** by exactly the fix's cost. Two negative cases were added. |
| The same | It accepts an insert of a held key from a client of subsets, and now rejects an update to one ([why](on-demand-misses-a-row-that-moves-in.md)). | **Looser** in the first half. Whole rows are still compared. |
| `protocol/subsets.rs`, `subset-rules.mjs` | They follow the two 409s of [a first subset](first-subsets-miss-a-change.md). | As strict. |
| A unit test in `snapshot.rs` | It asserted [the guess](await-txid-guessed.md) that was the bug. | Stricter. |
| Two tests in `inferred.rs`, and one in `covered_up.rs` | They expect [another set of clients to refetch](migration-that-comes-and-goes.md#tests-that-changed). | As strict: no change gets through. |
| The simulation's clients | They send their [expired handle](expired-handle-issued-again.md) on streams and channels. | As strict. |
| The store's golden test and reference database, `follower.rs`, the `like` test, and three planted patches | They follow a new field, arrays, empty parts of a fill, a new argument, and code that moved. | As strict. |
| The readers' `check` and `documents` | [Two adaptations](../promises.md#changes-to-the-reviewers-checkers), by the person who ran them. | The first verdicts are kept. Nobody else has judged these. |

## Failed runs

[The list of promises](../promises.md#the-runs-at-61b2d8a) has those of the independent check. These are the others. Most ran on a machine whose load was two to four times its cores.

| run | what happened |
|---|---|
| `deep`, three copies to a core | Before [its fix](small-pages-never-catch-up.md), 10 of 12 ended with `NoRecovery`. After it, none of 42 did, but 3 of 12 were `Late`, by up to 1.4 s over the 15 s allowed. Seed 7100 was also `Late` beside three other tests, and passed alone. |
| The four `short_round` tests, all at once on four busy cores | They failed seven times, mostly with `NoRecovery` and "overloaded". Most of the verdicts were not kept. Each passes alone, and all pass in a whole run of the tests. One rerun showed a real bug in a fix, a false "name taken", which was mended. |
| `promotions::nor_does_one_without_event_triggers` | It failed once in six. [A race that explains it](first-check-after-a-promotion-comes-late.md) was forced, and fixed. |
| `health::every_role_says_why…` | A fix made `doctor` read a locked catalog. That was mended. |
| `known_issue_a_partition_that_a_long_transaction_rolled_back…` | It failed once for another reason, a missed partition, which was fixed. It then behaved in 48 runs of 48. |
| Simulation seeds 71, 707 and 2527 | The first was a wrong answer from a draft of [a fix](long-read-is-restarted.md). The others were [the expired handle](expired-handle-issued-again.md). |
| `random` with windows, seeds 7104 and 7107 | The generator puts `repeat()` in a filter, which the engine refuses. That flaw in the test is still there, and CI's seeds do not meet it. |
| Two whole runs of the tests | Only the checks of the documents failed, over links that had yet to be written. |
| A script that restored Postgres | A node logged a panic, and stayed out of service. The log was deleted unread. It did not recur in 210 restores, and **is unexplained**. |

Three older suspects were looked into:

- `attacks::limits_hold_one_user…` failed before `ea88287` made a request wait for one that is closing, as far as the records show. It passed 96 runs of 96 with four copies to a core.
- Both recorded collisions of ports are from before `1d7f329`, which keeps the testbed out of the kernel's range.
- `attacks::tokens::a_user_can_make_the_source_read_only_so_much` also passed those 96 runs. Its one failure was on a change that was never committed, and **its cause was not found**. By reading, a fill whose read is cancelled or retried is charged to nobody.
