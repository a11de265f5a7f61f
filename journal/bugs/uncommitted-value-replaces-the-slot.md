# A value that never committed replaced the slot

## How it showed

`source/uncommitted-value-replaces-the-slot`. A large transaction wrote a value that Postgres cannot print, stayed open, and was rolled back. Every client waited for as long as it was open, and then refetched.

## Cause

Open transactions are streamed, so the engine met the error before any commit, and dropped its slot. The new slot waited for that very transaction.

## Fix

The error's context names the callback of `pgoutput` that failed. If that is one for open transactions, the failure is not held against the slot, and the next session has streaming off. Postgres then prints only what commits.
That session ends once the transactions that were open at its start are behind the slot, so that streaming is on again.

**If the value commits, the engine skips its transaction.** Postgres decodes with the publication as it was at the change, so no later command makes it leave out one table, and it cannot go on inside a transaction. It can start after one.

- A walsender that fails gives up its slot, which is the leader's lock. So the next session holds the slot with a walsender that starts at a position which never comes, and streams from a temporary copy (`skipping.rs`).
- When the copy fails, the error says where the change is. The engine reads the WAL from there to the commit, and notes the files that the transaction and its committed savepoints wrote to (`unsent.rs`).
- Those tables are truncated at that commit, as those of a transaction of over 16 GiB are. What the transaction wrote to others before the failure is delivered. A new copy goes on after the commit.
- The session ends as one without streaming does. The copy never passes the slot's own walsender, which waits for the standbys.

Every leader must make the same log, so the answer uses only what cannot change: a file's relation while it has one, and whether a table is partitioned. Which table a partition belonged to can change, so a write to any
unsynced table or partition counts for all partitioned tables. Where the answer is not certain, three sessions fail and the slot is replaced as before.

**What is left.** Every client still refetches in these cases.

| case | why |
|---|---|
| There is no spare slot or walsender, or physical replication is refused. | Nothing else says what the rest of the transaction wrote. Row filters send nothing for a table, and a column list would make updates fail under `REPLICA IDENTITY FULL`. |
| The rest of the transaction has a catalog event or a `TRUNCATE`, or a file that it wrote to is gone. | The event is lost, or the file's table is not known. This takes more than the right to write rows. |
| Postgres runs out of stack, though the walsender now [has more](#more-stack) if its role may. | Another leader might print it. |

That last case was at first skipped too. With `max_stack_depth` raised in between, one leader then truncated the table and the next sent the row, so a node that had heard the first would have had another log than the saved one.
`a_change_that_another_leader_could_print_is_not_skipped` shows it. Writing such a value [needs no privilege](#reading-of-the-stack-depth).

A publication for each table would cover the first two, since a session could leave one out. It would have to exist beforehand, for every table of every database, and was not tried. Converting text in the engine would cure the encodings, but not a change of 1 GB.

## Cost

Two reconnections, or three if the value is in a large transaction. Between them, a large transaction is sent whole at its commit, which delays the commits behind it. Each ingester learns this for itself, so a standby that takes over fails once too.
While it skips, Postgres decodes the WAL twice, and a change can be 200 ms later. Each skipped transaction holds up the rest while its WAL is read, and while a new copy decodes from the slot's `restart_lsn`. So a stream of such writes delays everybody.
On a very busy machine, 24 such transactions in about 10 s made another table's changes up to 2.7 s late. An insert and a delete of an array that prints as 1 GB made them 25 s late, nearly all of it while Postgres tried three times to print that.

## Tests

- `postgres`: `a_value_that_cannot_be_streamed_costs_the_slot_only_if_it_commits` in `slot.rs`, and all of `unprintable.rs`, whose four `known_issue_` tests are expected to fail.
- `protocol`: `a_value_that_postgres_cannot_stream_costs_a_refetch_and_not_the_engine`, which now has a bystander.

With real processes, the other tables' clients kept their rows and ended up right: with that array, without event triggers, and with two ingesters that were killed in turn.

Three tests in `slot.rs` use such a value to have the slot replaced. They now leave no room for a copy, and check what they did before.

## Second reading

Only by reading, since no case was run with a crash during a detour: the slot is acknowledged as in any other session, and a detour keeps nothing but options in memory, so a crash or a new leader costs one more failed session, and loses or repeats no change.

## Reading of the skip

It broke the skip in two ways. Both are mended, each with a test in `unprintable.rs`.

- **A table was missed, and its clients lost a row.** Postgres sends an upsert's row at its confirmation. If a function of one of its indexes wrote the value in between, the row was before the failure in the WAL, and had not been sent. A confirmation now counts as a write.
- **The stream stalled for a minute, and then began again.** It reads ahead during a check, as of the first write to a partition, and then waited for more before it decoded that. A copy that has failed sends no more. In a backlog, session after session stalled so.

The stall showed in a random mix of four writers, with savepoints, prepared transactions, large values, partitions, a tablespace, checkpoints and switches of 1 MB segments. That now passes on Postgres 15 to 18, also for a role that is no superuser:
each missing row had its table truncated at its commit, three leaders made the same log, one of them after a crash in mid-skip, and no copy was left.
On Postgres 17 and 18 the copy did not pass a standby that had stopped, and after a promotion the next leader skipped to the same tables.
The three tests in `slot.rs` are as strict as before, since they need only some reason to replace the slot. LZ4 and Zstandard images were only read, and so was a prepared transaction that spans a promotion, which may cost the slot.

A second reader only read these two mends, and found no fault. Decoding empties the buffer of whole messages, so the loop cannot spin, and a confirmation can only add a table that the transaction wrote to.

## Reading of the stack depth

The change is right, and its test fails without it. But we had written that only a superuser can write such a value, and that was false. Postgres takes less stack to read some values than to print them.
With default settings, a role that could only insert made another table's client refetch on Postgres 15 and 18, with a `jsonpath` of 14,000 steps. One of 12,500 was streamed, and 18 refused one of 16,000.
An `ltxtquery` of 32,000 words can be written and not printed too. The deepest `jsonb` that could be written was printed.

The change stays, since a refetch is better than two logs.

### More stack

Each walsender now raises its own `max_stack_depth` to 3.5 times the session's, or to as much of that as [is safe](#reading-of-the-stack-and-the-verdict) (`DEEP_STACK` in `source.rs`). With the defaults that is 5.5 MB of the kernel's 8.
A leader still either prints such a value or replaces the slot, so two leaders cannot differ. Reads keep the usual stack, so a shape that must read such a row from Postgres gets a 503.

`the_deepest_paths_that_can_be_written_are_streamed` searches for the deepest `jsonpath` and `ltxtquery` that Postgres accepts, and streams them from the slot and from a copy. Two cases are left, each with an expected failure.

- The role is no superuser, and has not been granted the parameter.
- Postgres reads a `tsquery` of any depth. A column of that type holds only 8 kB, but an array holds more. On Postgres 18, one of 40,000 words was printed with 7 MB, and one of 130,000 was not.

`a_change_that_another_leader_could_print_is_not_skipped` now lowers the first leader's stack, so that it still fails to print.

### Other ways to leave it to one table

These were thought through, and not built.

| way | why not |
|---|---|
| Skip a deep value, and record that in Postgres for later leaders. | An earlier leader may have printed and broadcast it. Postgres knows only that a leader may have broadcast up to the end of the WAL. |
| Stream in binary. | Text is converted there too, and a `jsonpath` is sent as text. |
| Take the table out of the publication at its first bad value. | Postgres decodes the backlog with the publication as it was. |
| Move the slot past the backlog, in place of a new one. | Every client refetches all the same. |

## Many such commits

Each skip makes a new copy of the slot, which decodes from `restart_lsn`. So a backlog of such commits costs their number times the WAL that the slot retains.
On Postgres 18, 300 of them were committed in about 60 ms. Another table's next change then took 5.9 s in an idle database, and 40 s after 200,000 inserts into a table that is not synced. Its client did not refetch.
In the second case `3c7e024`, which replaced the slot, took 0.6 s and a refetch. With such a commit every few seconds, beside about 150,000 inserts a second, changes were up to 11 s late on four shared cores.

No answer was wrong, and the stream caught up once the commits stopped.

The skip had caused this, so it now gives up (`count_skip` in `skipping.rs`). A skip is behind if the slot's own walsender had already read its commit at the skip before. Once ten skips in a row have been behind, and have taken 5 s, the slot is replaced.
Every client then refetches, as it did for one such commit before there was a skip. That also happens if so many have gathered during an outage. The skips before it still hold everybody up.
At first there was only the count. But more than ten can gather during any reconnection, though they take a fraction of a second to skip.

`a_long_backlog_of_such_commits_replaces_the_slot_and_a_short_one_does_not` counts how often decoding starts. Two tests in `skipping.rs` check each bound exactly, with a paused clock, and each fails without its bound.

### Second reading of the limit

It found no wrong answer, lost change or crash. A leader that gives up has ended no transaction differently, so two leaders still make the same log.
These runs had real processes on Postgres 18 (the second line was the same on 15), on one or two cores of a busy machine. "After inserts" means 200,000 into a table that is not synced. In every run, the clients of the other tables ended with Postgres's rows.
The spoiled table's client did too, once its bad rows were deleted. The runs of the first two lines, and that of 20 a second in an idle database, did not delete them.

| such commits | ingesters | another table's slowest change, s | its client's refetches |
|---|---|---|--:|
| 300 at once, in an idle database | 1 | 5.0 | 0 |
| 300 at once, after inserts | 1 | 6.2, 6.2 (it was 40) | 1 |
| 10 at once, after 2 million inserts | 1 | 6.3 | 0 |
| 300 at once, after 2 million inserts | 1 | 23 | 1 |
| 20 a second for 25 s, in an idle database | 1 | 0.7 | 0 |
| the same after inserts, or 50 a second without | 1 | 7.6, 7.9 | 1 |
| 200 a second for 25 s | 1 | 25, with three new slots | 1 |
| 300 or 2,000 at once, after inserts | 2 | 6 to 19, in 11 runs | 1 |
| 2,000 at once, after inserts | 3 | 7 to 70, in 9 runs | 1 |
| six times 300, each after inserts | 2, killed in turn | 19 | 4 |
| 20 a second for 40 s, after inserts | 2, killed in turn | 43 | 1 |

Two things were left. The first has a test in `unprintable.rs` that is expected to fail, and the second [has been fixed](#sharing-the-verdict).

- **The limit shortens the wait, and does not bring it under 2 s.** It is 5 s or eleven skips, whichever is longer. While such commits come faster than they can be skipped, each new slot has that wait again.
- **A standby can begin to skip before its leader has dropped the slot.** Only the leader knows that it gave up. The standby counts from nothing, so everybody waits another 6 s.
  Nothing bounds how often, except the backlog. A cure would keep the verdict where every ingester reads it. The [next change](#keeping-the-verdict) has made it rare.

The backlog in the first test went from 200 commits to 5,000, and its bound on decoding with it. That alone is less strict, so the two tests in `skipping.rs` hold the exact bounds. It takes about 12 s.
Another reader checked that change: those two fail if either bound is moved by one, up or down.

### Keeping the verdict

In the runs above, a leader forgot that it had given up if its drop found the slot in use. With one standby that cost another 6 s about half the time, and with two up to eight times in a row.
The leader now keeps its verdict (`prepare` in `source.rs`). A standby's first session fails on the bad value at once and lets the slot go, so the leader usually drops it next.
With one or two standbys, 25 runs took 6 to 8 s, and one took 13 s. Before, they took up to 70 s.

`a_leader_that_gave_up_replaces_the_slot_though_a_standby_took_it_first` stops the leader on a lock, between its inspection and its drop, and gives a standby the slot. It fails without the change.

A second reading found no wrong answer or lost change.

- A verdict can only drop the slot, and ingest sees a new slot as a gap. So the worst that a stale one can cost is a refetch.
- It has no part in an eviction, and a slot that is held is not dropped.
- It ends with a drop that succeeds or fails for another reason, and once the slot starts beyond the place of the failure. So it drops one slot at most, and cannot keep a node from leading.
- It names a position, and not a history. If the database is restored to an earlier position, a node that still has a verdict can drop the new slot when it next leads, unless the slot has passed that position by then.
  That is not new: a leader that found the slot held at its inspection has always kept its verdict. We did not run this case.

### Sharing the verdict

A leader that gives up on a backlog now writes the commit's position to an unlogged sequence, while it still holds the slot (`stuck.sql`). Whoever next finds the slot free drops it, unless it is past that commit.
So no standby begins the backlog again, even if the leader has died. If the write fails, the leader's own verdict stands as before. Other failures are still counted by each ingester, since another may have more room or more stack.
This raised the schema's version to 30.

The stale verdict was real. After three failed sessions and a restore from before the commit, the same ingester dropped a sound slot. Its failures now name the server's start time, and it compares them with the slot at every poll, even as a standby.
They are forgotten once the server has started again, or the slot has gone back or has passed them. So a restart of Postgres costs up to three more failed sessions.

One case remains, and was only read. Postgres is restored with its memory, to a time when the slot was where this ingester last saw it, and the ingester has not seen it anywhere else since. That can still cost one refetch.

The tests are `a_standby_replaces_the_slot_that_its_leader_gave_up`, which was an expected failure, the two `a_verdict_…` in `unprintable.rs`, and those in `stuck.rs`.

## Reading of the stack and the verdict

The larger stack broke in two ways. Both are mended, and each has a test in `unprintable.rs` that failed before.

- **A writer could crash Postgres.** The walsender took 7 MB. But the kernel puts a process's environment on its stack, up to a quarter of the limit, and Postgres does not count it. With 1.8 MB of environment, one deep `tsquery` in an array
  ended the walsender with a segmentation fault, and so restarted the server. The walsender now takes at most three quarters of the limit, less Postgres's own margin of 512 kB. That is still enough for the deepest paths, on Postgres 15 to 18.
- **A role without `USAGE` on PL/pgSQL could no longer stream,** though its schema was installed. It now streams with the usual stack.

The test of the first timed out once on a busy machine, and the fault was the test's. If the walsender fails before the session has opened, `open` returns its error. The test ignored that and tried again, so the source rightly replaced the slot, and the test waited for an error that had passed.
A pause of 1.5 s in `open` brought this about. The test now takes the error from either place, and also looks for a crash in the server's log. Its value and its limit are the same.

The shared verdict was only read. Setting it takes the right to write to the engine's schema. A new slot starts beyond it, so it drops one slot at most.
An ingester's own count begins again only when the server starts again or the slot goes back, so a stuck slot is still replaced.

`a_change_that_another_leader_could_print_is_not_skipped` is as strict as before: its first leader has 1.75 MB, where it had 2.

The bound on the stack was read again, and held. A setting that Postgres refuses is undone with its block, so a walsender never keeps the larger one that only asks. The bound never lowers a `max_stack_depth` that the operator has set higher.
