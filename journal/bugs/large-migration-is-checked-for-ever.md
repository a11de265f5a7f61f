# A check of the catalog that needed over 10 s never ended

## How it showed

`source/large-migration-is-checked-for-ever`. After a migration of many tables without event triggers, nothing was delivered again.

## Cause

The engine gave up on any call after 10 s. Postgres then failed to send the long answer, before it had committed, so the next session began the same check again.

## Fix

The engine asks every 3 s whether the check's backend is still working, and gives up only after 10 s without such a sign. Health says why the stream is held up. A long answer is fetched by a second call, so the check commits even if its leader has gone.

Every client still waited for the whole check: 40 s for the script's 200 tables. Most of that was waste. Each of an enum's 600 labels was listed, compared and described once for each of a table's 20 columns. A label is now listed once for a
table, and a type described once. On busy cores that took such a table from about 150 ms to about 25 ms. A plain table of 20 columns takes 4 to 6 ms, most of it to describe.

That is still linear, and the stream cannot pass a migration before every table that it touched has been dealt with. So once a check has found 20 migrations and has run for half a second, each remaining table whose columns or types have been written
just leaves, which takes about 0.4 ms. The others are still compared, since a grant on a schema, such as the engine's own at a join, has all of its tables examined.

With the script's tables, on 3 shared cores, the slowest change of another table took 1.3 s, and 21 of the 200 tables were migrated in place. With an earlier bound of 32 tables and 0.75 s it took 1.8 s. When one transaction added a column to
each of 1,000 plain tables it took 0.8 s, and 141 were migrated in place. Each figure is of one run. The script passes.

## Cost

The clients of the tables that a check has no time for refetch, even if the migration only added a label.

## What is open

A table that turns out not to have changed still takes about 1 ms (580 ms for 497 tables on busy cores, and a delay of 760 ms after a grant on a schema of 1,000). Letting those leave too would make every grant on a large schema cost a refetch, and their joins would then cause the next such check.

One shortcut was thought through, and not built: to pass over the tables of a schema whose row has changed, if its index has no dead entry to show a rename. Today a single rename is found by comparing the name, which needs no dead row.
A promoted standby may have lost those, so the shortcut could miss a rename. It would not help a grant on all of a schema's tables either.

## Tests

In `crates/postgres/tests/source/long_checks.rs`: `a_check_may_take_as_long_as_postgres_works_on_it`, `a_check_is_kept_although_its_leader_has_gone`, `a_label_is_compared_once_for_all_columns` and `tables_that_a_check_has_no_time_for_leave`.
`known_issue_every_table_waits_for_the_check_of_a_harmless_command` is expected to fail.

## Second reading

It was read for a wait that never ends. A backend that is idle, gone or unreachable gives no sign of work, so the engine still gives up. Nothing was found.

## Third reading

On busy cores the script failed again, with a session that ended every 13 s, and so did older builds. Postgres's generic plan for `require_inferred` compared every followed table, and only then kept the one in question. So each join and
each of the monitor's `recheck`s took as long as a whole check, ran into the limit of 10 s, and held a row that the stream's check needed. The query now has no join. `looking_at_one_table_compares_no_other` counts the comparisons.

The script's migration of one table also held the stream up for 16 s, which older builds did not. A join left `files` unset, the monitor's first `recheck` set it, and that write made the next check examine every table. The join now
sets it. The test is `the_monitor_gives_the_next_check_no_work`.

The monitor waits for each table's row in turn during a check, so in a long one health may say that Postgres is not answering. Having it stop was tried and left out, since its test hung in one run of four for a reason that was not found.

Another reader read the change to `require_inferred`, and ran nothing. It compares the same tables as before, though it now finds their roots in an earlier statement. The join now notes the file that the first `recheck` would have noted, and no way to a hidden rewrite was found.

## Fourth reading

The limit on a check's time was read, and no new case was run. What a check decides is kept in `inferred`, so leaders agree although a clock decided it. A join that commits before the departure is noted is undone by it, and a later one finds no row and starts
again. A grant on a table or a schema writes no column, so it makes no table leave. A new label or a nullable column in more than 20 tables can. The two new tests fail on the earlier scripts, and a slower machine does not change their outcome.
