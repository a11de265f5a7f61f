# The engine waits for one lock at a time

## The problem

`c4532aff` swapped two locks in `put_back_identities`, after the monitor had made Postgres cancel a migration. Its cause was found by reading, and it had no test.
We had trusted short `lock_timeout`s to make the engine give way first. But when two transactions each hold a lock on a table and want a stronger one, Postgres cancels the second to ask, at once. And a command that has already waited for its `deadlock_timeout` is cancelled however briefly we close the cycle.

## What a reading of every lock found

| the engine's transaction | held | waited for | |
|---|---|---|---|
| `prepare`, at **every table's first use** | `SHARE UPDATE EXCLUSIVE` | `ACCESS EXCLUSIVE`, for up to 500 ms | reproduced |
| the monitor's `keep_all_writable` | that, from leaving the publication, and its locks on earlier tables | `ACCESS EXCLUSIVE`, for up to 2 s | reproduced |
| `put_back_identities`, after `c4532aff` | up to 19 other tables | the next, for 10 ms | reproduced, with a longer timeout |
| `recheck` | `ACCESS SHARE` | the locks of `keep_writable` | by reading |
| `adopt_partitions` | earlier partitions | the next, for 50 ms each | by reading |
| dropping the schema | earlier partitions | the next, for 500 ms each | by reading |

`BEGIN; INSERT INTO t …; ALTER TABLE t …` is enough for the first two. [The tests](../crates/postgres/tests/source/lock_order.rs) make the engine's call by hand, wait until `pg_locks` shows it waiting, and then alter the tables. All three failed with `deadlock detected`.

## The rule

A transaction that waits while it holds nothing cannot be part of a cycle that Postgres must break: it moves the others ahead of it in the queue. So the engine queues only for its first lock, in the strongest mode that it will need.

| option | verdict |
|---|---|
| A `lock_timeout` of 1 ms for later locks | It only makes the window smaller. |
| Never queue | A table that always has a reader could never be prepared. |
| **Queue for the first lock, and take the others with `NOWAIT`** | Chosen. |

`prepare` took the weak lock so that autovacuum would give way. It still does, in a subtransaction that it rolls back. The monitor cannot know which lock it will need, so it tries without queueing, rolls back, and then queues first for the one that was busy.
Dropping the schema cannot call our functions, and must lock every partition, so its waits share one deadline of 500 ms. That is a bound, and not the rule. Reads take `ACCESS SHARE` on a table and its partitions as any `SELECT` does, and were left.

`a_preparation_gives_way_to_a_note_that_is_committed_meanwhile` relied on `prepare` waiting inside `run_and_account`. It now calls that function itself, with the same assertions.

## What cannot be closed

These stay [known issues](../docs/known-issues.md#harm-to-your-database), with their tests. The arguments are by reading.

**A column list, on a hosted server.** Under `REPLICA IDENTITY FULL`, Postgres refuses the migration's next `UPDATE` of the table, before any trigger of ours could run. So the event trigger must change the identity, undo the list, or fail the command.
Undoing the list sends the subscriber columns that it hides, and failing is the harm itself. Without the right to write the catalog only `ALTER TABLE` changes an identity, and no lock of a command that is kept can be released before the commit.

**A column list, beside another subscriber.** Take a writer that comes to the table after the command. If it is kept out, the migration may later want a row that it holds, which is a deadlock.
If it is let in, it may wait for one of the migration's rows, and so span the commit and [lose its old key](replica-identity.md#the-weak-lock-lost-another-subscribers-old-key). To wait for it at the commit is a deadlock again, and to go back to `FULL` fails its next update. The trigger cannot know which of the two it will be.

**Values that cannot be streamed.** A slot has no way to pass over one change. To pass over the transaction without a wrong answer, the engine must make every table refetch that it *may* have written to afterwards. Without the right to read the WAL that is all of them.
That proves the first condition of the known issue. The limit of 5 s is a choice between a refetch and a longer stall, and the other two conditions are work that has not been done.

**A partition that brings no identity, without event triggers.** Postgres publishes a new partition of a published table at once, and runs no code of ours in that transaction. So nothing can help while the *table* is in our publication.
This one is not impossible. Publishing each partition by itself would close it, but the decoder and the check of the catalog rest on changes coming under the table's name. Refusing every partitioned table without event triggers would too, at the cost of all who never attach such a partition. We built neither.

**A read is charged a deposit, and not its size, before it is made.** Postgres cannot tell a group's size without reading it. A charge of the largest possible size would refuse a user's second read while the first is under way, and a cap at the user's budget would make a larger group unreadable, also for the others who share that read. [The deposit](deposits.md) stays.

## Second reading

A model that had not written it found no bug. It guessed that the second attempt of `keep_all_writable` could take another error's detail for a relation, or queue while it held an earlier table's lock, but `queue_for_first_lock` refuses both.
It also guessed that the upgrade to schema 33 would take existing row-level security for a migration. That step had no test, and now has one.

A run of the whole suite on busy cores did find one nearby. `a_clean_restore_under_a_running_engine_succeeds` failed, because the trigger that records a table's identity had gone before `pg_restore` dropped it.
`put_back_identities` does that if it runs just after the restore has emptied the publication. From schema 34 it waits while `pg_restore` is connected, and a test makes that call by hand.
