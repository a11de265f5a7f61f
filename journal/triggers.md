# Triggers that harm nobody, and a schema that mends itself

The event triggers run in every role's commands, and the engine's tables are in every dump. Each case below had a test that failed first, in `bystanders.rs`, `restores.rs` and `setup.rs` of `crates/postgres/tests/source`,
and in `attacks/database.rs`.

## A failing trigger

It used to make every table leave, so any role could do that by running `DROP TABLE IF EXISTS` near the stack limit. Asking who runs the command does not work, since a `SECURITY DEFINER` function knows only the session's user.
But the gate already finds migrations that no trigger announced. So a trigger that fails now only logs it, and a command that changed nothing costs nothing.

Looking for more of that kind found three. `ALTER TYPE`, `ALTER SCHEMA` and `ALTER PUBLICATION … OWNER TO` the present owner check no privilege, yet are reported to the triggers. A trigger on a temporary table is not reported as temporary.
And the keys of two advisory locks could be worked out by anybody.

`DETACH PARTITION CONCURRENTLY` was recognised by its text, comments included. The text now only queues a deferred trigger, which runs at the commit that hides the partition and reads `pg_inherits`.
The test of a join that races it was changed with it: a join may now succeed while the command waits to start, so the test requires the table to leave in the very transaction that hides the partition.

## SERIALIZABLE

Every command read `lapses` and then appended to it, so of two unrelated ones, one got 40001. Only system catalogs and temporary tables are exempt from predicate locks, so there is no way to read unnoticed.

| option | |
|---|---|
| Never write `followed` at that level | Every harmless migration would cost a refetch where that level is the default. |
| Read only the table's own row, by index | An index page is locked as a whole, and an update is not always HOT. |
| **Never read `lapses`, and let one of the overlapping transactions write `followed`** | Conflicts then point one way, and form no cycle. The other migrations' tables leave. |

## Restores

A data-only restore doubled the row of `settings`, and failed on our primary keys. A unique key on `settings` would have turned the stall into an error for the restore. So our tables skip rows that are
inserted with an empty `search_path`, as every dump's are. What gets past that is found by one query, `damage.sql`, whose rows are problems and the SQL that undoes them: the doctor prints them, and the engine runs them.

Two guesses were wrong. The sequence that Postgres 15 loses at a promotion is not an empty file, but a page of zeros, so it is recognised by having no row. And upgrading in place seemed free, until a run of the real old
binary showed that its catalog events, still in the slot, could not be read and stopped the engine for good. That upgrade now begins a new epoch.

## Thousands of partitions

With 4,000 partitions on Postgres 18, one run each, at a load average of 35 to 60:

| | before | after |
|---|--:|--:|
| the longest `INSERT` during the join | 3.7 s | 0.04 s |
| the join | 5.4 s | 11–14 s |
| creating a partition, which holds the table's lock (0.035 s with no engine) | 1.3–2.4 s | 0.4–0.7 s |

The join now takes one partition's lock at a time, and is slower for it. The triggers called two functions for each partition several times over, and now use one query. They still examine every partition at every command on the table.
