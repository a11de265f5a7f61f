# Putting a replica identity back, and admitting a table without touching it

## The problem

The engine set `REPLICA IDENTITY FULL` and forgot what the table had. It later left `FULL` behind, or guessed `DEFAULT`. Five migrations that are harmless without the engine then made the application's updates fail.
The doctor's script set `FULL` on every table, with no `lock_timeout`. Behind a reader of 8 s the application waited as long, and tables that nobody synced wrote their old rows to the WAL.

## Where to keep the former identity

These were weighed on paper, and only the last was built.

| place | why not |
|---|---|
| A table of ours, by `regclass` | It fails the restore of a dump that leaves the table out, and an index does not exist yet when rows are restored. |
| A table of ours, by oid and name | It is lost when the schema is installed again. A superuser's `uninstall` would have to read a lesser role's table, which can run that role's code. A second engine sees only `FULL`. Reading it in a trigger adds a conflict between `SERIALIZABLE` transactions. |
| A comment | Tables' comments are their owners'. One on the publication is a single row that every join would write. |
| **The arguments of a trigger that never fires** | Chosen. It follows its table through renames, dumps, `pg_upgrade` and drops, is made under the lock that we already hold, and is read from the catalog. It costs a line in the user's schema, and one more command for each partition. |

Its function is built in, so a dump of one table restores anywhere.

## When to put it back

Always in the trigger would take an exclusive lock in migrations that need none, and a table that only leaves for a moment would need another to come back. So the triggers do it only when updates would otherwise fail, and the monitor does the rest, with a `lock_timeout` of 10 ms.
Its first version, in `df6bb214`, asked whether the table was unfit once for each partition, which is quadratic. A test now counts those calls.

Putting it back can itself break updates. A publication that was made meanwhile may have a row filter that only `FULL` covers, or the table may have lost its key. Then `FULL` stays.
`EXPLAIN UPDATE` would have had Postgres judge that, but planning runs the owner's functions, so the catalog is read.

## The deadlock

A migration that gives a synced table a column list made the trigger run `ALTER TABLE`, whose lock stayed until the commit and could close a cycle with any reader.

| option | verdict |
|---|---|
| Wait until the commit | The migration's own updates of the table fail meanwhile. |
| Poll for the lock, and never queue | It cures only the wait, and not the lock that is kept. |
| Turn the other publication's updates off until the commit | Its subscribers would lose them. |
| **Update `pg_class` and `pg_index`, under `SHARE UPDATE EXCLUSIVE`** | Chosen. They are the rows that the command writes, and Postgres sends the same invalidation. |

Writing to a catalog is a liberty, so it is taken only here, and only if the transaction lacks the exclusive lock. A provider's administrator may not write to the catalog, so there the known issue stands, as `known_issue_on_a_hosted_server_a_column_list_keeps_its_table_from_being_read`.

### The weak lock lost another subscriber's old key

The author read one race in it, and took it to last an instant. It lasts as long as an update waits for a row lock, and a second reader reproduced it at the first try on 15, 18 and 19, and on standbys of 18 and 19.
`heap_update` first asks which columns are the identity, and under `FULL` gets none. It then waits, the migration commits, and opening the TOAST table takes in the invalidation. The identity is now the key, but no column of it seems to have changed,
so the old key is not logged. A subscriber cannot find the row. Our own clients were safe, since the table has left by then.

| option | verdict |
|---|---|
| Go back to `ALTER TABLE` | Safe, but any reader can deadlock again, and a long one makes the trigger give up. |
| Always lock writers out | Safe. It brings the deadlock back for databases in which nobody could receive the update. |
| Lock them out only if the table has a TOAST table | It rests on where Postgres happens to take in invalidations, and spares few tables. |
| Lock them out at the commit, and go back to `FULL` if that times out | No deadlock and no race. But the application's updates then fail until the monitor comes, in every database. Not built. |
| **Lock them out if somebody else may decode** | Chosen: a logical slot that is not an engine's, or from Postgres 16 a standby, whose slots the primary cannot see. |

A slot that is made after that question is safe, since it begins only when the migration has ended, and then every transaction that was running. That was read, and not tested.
**One case is open:** a standby with a logical slot, which has no physical slot and is disconnected at that moment. Postgres warns that such a standby can lose its logical slots anyway.
The cost is that a database with subscribers or standbys can deadlock with a writer again, as `known_issue_beside_another_subscriber_a_column_list_holds_up_writers` shows.

Nothing else did harm. `so_do_the_migrations_own_updates` passed under the weak lock too. It decodes a migration's own updates around a savepoint that is rolled back, at `READ COMMITTED` and `SERIALIZABLE`, committed and prepared, beside a vacuum of the table and of both catalogs.
I expected a vacuum's write in place to be lost, but either lock keeps vacuums of that table out. A writer that has yet to take in the invalidation logs the whole old row, which by reading is harmless.

## Admission

To publish a table was how an administrator admitted it. Even with a `lock_timeout` and no `FULL`, that streams its changes, forbids `SET UNLOGGED`, and fails its updates if it has no identity. A third publication that publishes nothing still forbids `SET UNLOGGED`.
A grant as the sign would have admitted tables that earlier releases refused. So admission is a row in `admitted`, and the first use prepares the table with the engine's usual short waits.

The calls are in one statement that first checks who owns the schema. `psql` goes on after a failed installation, and a bare `SELECT sharedview.admit(…)` would then run a squatter's function as a superuser.
Installing again drops the partitions' triggers, so it now locks our own tables first, and waits only 500 ms for the application's.

The script also grants `SET` on `max_stack_depth`, and makes room for a spare slot and walsenders, which skipping a value needs. So the known issue of a deep value now revokes that grant first.

## Second reading

A reader who wrote none of this ran the program against servers of 15, 17, 18 and 19. Three guesses were right, and each made the application's updates fail.

| guess | what happened | the cure |
|---|---|---|
| The trigger misses its lock, and "the monitor tries again" is not always so. | Updates failed **for ever** if the table had left but was still published, or if the engine's role owned nothing. With event triggers the monitor looked only at followed tables, and with its own rights. | It now looks at every table that has `FULL` and a column list or a generated column, first with the installer's rights. Calling `keep_all_writable` on everything would have done work for each published table every second. |
| Autovacuum holds that lock. | The trigger's `lock_timeout` and Postgres's `deadlock_timeout` are both 1 s, so autovacuum was never told to give way. Updates failed until it had finished. | A superuser's trigger lowers `deadlock_timeout` for that one lock. |
| A table that the last release altered has no record. | It got `DEFAULT`, which its publication's row filter did not allow. So the first cure reached no table that was already synced. The same went for an index that had been replaced under another name. | Without a record, or its index, a unique index is chosen that has the filters' columns and none that a list leaves out. |

The monitor's first search, in `3e2a2538`, began from the columns and took 34 ms in a database of 10,000 tables. It now begins from the tables that have `FULL`, and takes 8 ms on a busy machine.

Wrong guesses:

- **A table that rejoins as its identity is put back loses a change.** Two writers kept an invariant that any lost change breaks, while a plain and a partitioned table were dropped from the publication or given a column list 50 to 70 times in 45 s. Clients checked 6,000 states, with one engine, with two, and without event triggers. None was wrong, and no other table refetched.
- **A writer with a stale cache fails at the write to the catalog.** Three writers made 10,000 transactions across 25 such writes, with no error.
- **An `uninstall` that a lock stops halfway cannot be finished.** The second run put back the last identity.
- **The doctor's script waits for a locked table, or trips over a name.** It does neither. Run a second time it installs the schema afresh, so clients refetch, as in the last release.

Left as it is:

- **The deadlock on a hosted server.** The migration's next update needs the new identity, and there only `ALTER TABLE` can set it. To lift the column list until the commit, in place of that, would send the subscriber the columns that it hides.
- **A partition that brings its own deferrable key,** without event triggers. Refusing a table whose key is deferrable does not cover it, so it is a known issue again.
- An owner that has revoked `TRIGGER` from itself can no longer prepare its table. The 400 gives the statements.

## The order of the monitor's locks

`an_index_that_is_not_on_record_is_found_by_the_row_filter_that_needs_it` failed in one full run of three: its `UPDATE t; … DROP TABLE t` got a deadlock in which both sides wanted the table's exclusive lock.
To put an identity back, the monitor held a weaker lock on the table while it waited for that one. We had trusted its `lock_timeout` of 10 ms, but Postgres reports two upgrades of one lock at once, without waiting for `deadlock_timeout`.
The monitor now takes the exclusive lock first. The cause was found by reading, and no test yet provokes the race on purpose.
