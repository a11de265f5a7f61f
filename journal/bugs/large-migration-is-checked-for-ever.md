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
