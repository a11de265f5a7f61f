# A check of the catalog that needed over 10 s never ended

## How it showed

`source/large-migration-is-checked-for-ever`. After a migration of many tables without event triggers, nothing was delivered again.

## Cause

The engine gave up on any call after 10 s. Postgres then failed to send the long answer, before it had committed, so the next session began the same check again.

## Fix

The engine asks every 3 s whether the check's backend is still working, and gives up only after 10 s without such a sign. Health says why the stream is held up. A long answer is fetched by a second call, so the check commits even if its leader has gone.

## Cost

Every client still waits for the whole check, as `known_issue_every_table_waits_for_a_long_check` shows.

## Tests

In `crates/postgres/tests/source/long_checks.rs`: `a_check_may_take_as_long_as_postgres_works_on_it` and `a_check_is_kept_although_its_leader_has_gone`.

## Second reading

It was read for a wait that never ends. A backend that is idle, gone or unreachable gives no sign of work, so the engine still gives up. Nothing was found.

## Third reading

On busy cores the script failed again, with a session that ended every 13 s, and so did older builds. Postgres's generic plan for `require_inferred` compared every followed table, and only then kept the one in question. So each join and
each of the monitor's `recheck`s took as long as a whole check, ran into the limit of 10 s, and held a row that the stream's check needed. The query now has no join. `looking_at_one_table_compares_no_other` counts the comparisons.

The script's migration of one table also held the stream up for 16 s, which older builds did not. A join left `files` unset, the monitor's first `recheck` set it, and that write made the next check examine every table. The join now
sets it. The test is `the_monitor_gives_the_next_check_no_work`.

The check of all 200 tables takes about 40 s on a busy machine, as it did before, so the script's 45 s can still run out. Meanwhile the monitor waits for each table's row in turn, so health may say that Postgres is not answering. Having it stop
during a long check was tried and left out, since its test hung in one run of four for a reason that was not found.

Another reader read the change to `require_inferred`, and ran nothing. It compares the same tables as before, though it now finds their roots in an earlier statement. The join now notes the file that the first `recheck` would have noted, and no way to a hidden rewrite was found.
