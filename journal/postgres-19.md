# Postgres 19, and tables whose changes are not streamed

## The problem

The documents said 15 to 18, and nothing refused 19. There a publication can be `FOR ALL TABLES EXCEPT (TABLE t)`. An exception is a row of `pg_publication_rel`, which the engine took for membership.
It served the table, and then called it up to date for ever. A hypertable or a distributed table is the same kind of case: an ordinary table to the catalog, whose rows and changes are elsewhere.

## What the unchanged tests found on 19

With only the version test of the notices removed, 365 of the 377 tests of the source passed on 19.0.

| failures | cause |
|---|---|
| 1 | **A bug of ours.** The flag that marks a WAL page after a torn record went from 8 to 4. The search for a crash missed it, and placed the crash 7 MB too late, so it could have vouched for a commit that was lost. The page's magic number now chooses the flag. |
| 1 | Role names may not hold a line break. Once the test allowed for that, it showed that we put a table's name into its reader's. |
| 1 | `standard_conforming_strings` cannot be turned off. |
| 2 | Two known issues did not happen: 19 has fixed [the crash at a pending partition](bugs/pending-partition-crashes-postgres.md). |
| 6 | `pg_dump` 18 refuses a server of 19. No registry that the testbed uses has a newer one, so those tests stop at 18. |
| 1 | A table left after a `VACUUM FULL` of the whole database. That is not peculiar to 19: `what_fires_no_trigger_or_fires_them_twice_is_not_taken_for_it` later failed in the same way on 18, also in a full run on a busy machine. Alone it passed 16 times on each. It costs a refetch, and [the cause](bugs/vacuum-taken-for-a-migration.md#a-row-whose-versions-span-two-pages) was found later. |

The first row is why a major version that we have not tested is refused, and not warned of.

## Asking Postgres

`pg_publication_tables` is the obvious question. It lists the whole publication and opens every table in it, so one locked table would hold up every other's first use. 19 has a form that takes one relation, and the last step of a join calls that.
Before 19 the join asks `pg_relation_is_publishable`, and relies on the catalog rows, whose meaning is fixed for the versions that we accept. The triggers use only the rows.

## A later change

Adding an exception writes a row that the check already watches. **Taking it back leaves nothing:** the row goes, and the publication's own `xmin` stays. Without event triggers, an exception, an update and its removal between two checks lost the update.

| option | verdict |
|---|---|
| Refuse a publication of ours that is `FOR ALL TABLES` | Simple, but the last release documented it. |
| Require event triggers under it | A superuser can turn them off, and the check is meant to find that. |
| Refuse the table while a dead row exists | An administrator who removes an exception would wait up to a minute for the slot to pass it. |
| **Remember the highest dead oid at the join** | Chosen. A later exception has a higher one. It costs 32 index probes, and only for a table that has such a row. |

The first version counted with `prpubid = … AND prrelid = …`, and made every other table leave too. 19 has a new index on `prpubid` alone, and the count is of index entries. A row comparison rules that index out.

Citus and TimescaleDB are asked through their own catalogs, at a join, at each poll and at each check. I looked for a general sign and found none: a trigger written in C is also what `moddatetime` and `pg_repack` make.
The triggers run as a superuser, so a catalog is read only if superusers own it and its schema. Neither extension could be installed, so the tests imitate those two tables.

Foreign partitions were already ruled out by the primary key, and other access methods by name. An empty partitioned table that names another access method is now refused too.

## The crash before 19

The engine set `publish_via_partition_root` on a publication `FOR ALL TABLES` of its own, and its walsender then crashed Postgres at any table's pending partition. Refusing partitioned tables is not enough, since the table need not be synced.
So the option is now turned off there, as soon as the database has a partitioned table. Turning it off always would have cost those databases a refetch at the upgrade for nothing.
Beside somebody else's such publication, a join waits while any link is pending. An earlier entry rejected that, since `ANALYZE` causes the same crash. But then the crash is not of our making.

## Tests that changed

- The tests of the source run on 15 and 19 by default, and those that need `pg_dump` on 18 in place of 19.
- `no_name_leaves_its_line` and `the_triggers_read_their_own_strings_as_written` leave out on 19 what 19 forbids.
- Two known issues of the crash became `the_engines_walsender_does_not_crash_postgres_if_all_tables_are_published` and `no_join_makes_anothers_walsender_crash_at_a_pending_partition`.
  `known_issue_a_table_is_refused_during_a_concurrent_detach_if_all_tables_are_published` is deleted, since that table is now always refused. The test of a slot that keeps crashing turns the option on while the engine is down.
- The two tests of a table that was unlogged for a while no longer follow their partitioned bystander under `FOR ALL TABLES` before 19.
- The two tests of a new partition with a deferrable key and no event triggers became one, in which the table is refused and withdrawn. `a_deferrable_key_never_gets_a_second_row_without_event_triggers` gives the deferrable key to the partitions, and not to their table.

## Second reading

Nothing broke, with event triggers or without.

- A plain and a partitioned table were excepted for 0 to 400 ms at a time, 120 times, under writers whose invariant any lost change breaks, and with vacuums of `pg_publication_rel`. None of 1,400 states was wrong, and no other table refetched.
- `REPACK` in each form, `ON CONFLICT DO SELECT`, `SET EXPRESSION` and a new column of a constrained domain left clients exact. Without event triggers, `REPACK` of a partitioned table costs its clients a refetch.
- 19.0 has no `MERGE PARTITIONS`, `SPLIT PARTITION`, `FOR PORTION OF` or property graphs, though its drafts did.
- By reading, `effective_wal_level` cannot fall under the engine, which requires `wal_level = logical` itself.
