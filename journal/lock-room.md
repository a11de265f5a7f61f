# Room in Postgres's table of locks

## The problem

A model's search of field reports at `4bf6f264` wrote `field/reads-of-many-partitions-make-the-applications-writes-fail`. A table has 1,461 daily partitions with six indexes each, and Postgres has its default settings. While 30 users open "my events", 1.7% of the application's inserts into an unsynced table fail with `out of shared memory`.

A query that cannot skip partitions locks each of them and each of their indexes, which here is 10,234 locks. The server has one table of locks, nominally of `max_locks_per_transaction` times its number of processes, which here is about 7,800. The pool ran up to eight such reads at once.

## The options

| option | outcome |
|---|---|
| Admit whole reads against half of the table, and refuse larger ones | One read of this table is larger than the whole nominal table, so the table could not be synced at all. It was rejected by that arithmetic. |
| Run a large read alone | The script's control shows that one fits, but only because Postgres 18 lets the table grow into spare shared memory. SQL cannot read how much that is without more rights, and a larger table would fill it alone. It was not built. |
| Read each partition by name | A table's reader may select only from the root, and the list of partitions can change between statements. It was not built. |
| **Read ranges of the partition key, and admit each against a budget** | Chosen. The script passes with default settings. |

The first guess was that counting would be enough. It is not, since the read that must be admitted does not fit.

## The design

`lock_needs.rs` counts a table's partitions and indexes from the catalog, which locks none of them, and cuts the first column of the partition key into *slices*. Each slice is one statement, with `AND key >= a AND key < b`, so the planner skips the other partitions before it locks them.

Slices have different snapshots, and that is sound. A partitioned table must have a primary key, which includes the partition key, so a row is in one slice for all its life. A fill never promised one snapshot, only that replaying the log after `visible_through` makes it exact. That position now comes from the first slice, and the watermark from the last. The slices cover all values whatever the partitions are, so a stale count can cost locks and never rows.

`lock_budget.rs` admits statements:

- One that needs no more than `max_locks_per_transaction` never waits, since the table has that many for each connection.
- The others share half of the table. A slice is at most a sixth, and a sixth is kept for moves.
- One that cannot be sliced runs alone if it needs over half, and is refused if it needs over three quarters. The error and `doctor` give the setting. Half was the first limit, but it would have refused a table of 4,000 partitions, whose join locks them all.
- Reads of large tables get at most two connections of each priority, since they keep one while they wait. The rest wait earlier, where requests still merge into one read.
- A lookup of a few values of the partition key counts only that many partitions, and stays one statement.

Only the leader reads, so the number of store nodes does not matter. The scan for duplicate keys is sliced too. A join and the monitor's recheck lock the partitions without their indexes, and are admitted likewise.

## What it costs

These are single runs on the script's table, with Postgres 18 on four busy cores. `4bf6f264` was a release build and the new engine a development build. Postgres does most of the work.

| | `4bf6f264` | in slices |
|---|---|---|
| Most locks in `pg_locks`, with 30 users | 22,408 | 2,648 |
| First syncs a second, with 30 users | 19 | 44 |
| One user's first sync, median and worst of 7 | 166 and 183 ms | 324 and 358 ms |
| The same by the partition key | 17 and 19 ms | 23 and 33 ms |

A lone read takes twice as long, probably since each slice repeats the checks of the table's members. We expected a crowd to lose too, and it gained. We did not trace why: fewer reads run, so more requests may share each. A larger `max_locks_per_transaction` makes a read one statement again.

Twelve clients also synced while 853 transactions moved rows between partitions and owners, and all ended with Postgres's rows.

## What is left

- Only the top level is sliced, and only by range or list on a built-in type. Partitions by hash, one huge branch, and a table with an index on an SQL function are counted whole, and may be refused where Postgres would have found spare memory.
- Each engine has its own budget, so three engines that all read huge tables on one server can still fill it. The engine does not look at how many locks the application holds.
- A count may be a second old, or ten minutes for a table with no partitions and few indexes. Counting those as often made a fill two statements, which `a_fill_is_one_statement_on_an_index` caught.
