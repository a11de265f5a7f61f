# A check of the catalog that needed over 10 s never ended

## How it showed

`source/large-migration-is-checked-for-ever`. After a migration of many tables without event triggers, nothing was delivered again.

## Cause

The engine gave up on any call after 10 s. Postgres then failed to send the long answer, before it had committed, so the next session began the same check again.

## Fix

The engine asks every 3 s whether the check's backend is still working, and gives up only after 10 s without such a sign. Health says why the stream is held up. A long answer is fetched by a second call, so the check commits even if its leader has gone.

## Cost

Every client still waits for the whole check.

## Tests

In `crates/postgres/tests/source/long_checks.rs`: `a_check_may_take_as_long_as_postgres_works_on_it` and `a_check_is_kept_although_its_leader_has_gone`.

## Second reading

It was read for a wait that never ends. A backend that is idle, gone or unreachable gives no sign of work, so the engine still gives up. Nothing was found.

## Third reading

On busy cores the script failed again, with a session that ended every 13 s, and so did older builds. Postgres's generic plan for `require_inferred` compared every followed table, and only then kept the one in question. So each join and
each of the monitor's `recheck`s took as long as a whole check, ran into the limit of 10 s, and held a row that the stream's check needed. The query now has no join. `looking_at_one_table_compares_no_other` counts the comparisons.
