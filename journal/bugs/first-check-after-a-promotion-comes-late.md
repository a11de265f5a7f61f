# A migration just after a promotion made every client refetch

## How it showed

`promotions::nor_does_one_without_event_triggers` failed once on a busy machine. It did not fail again in 86 runs, but fails every time if the first check of the catalog is held up for a few seconds.

## Cause

Whatever the first check on a new timeline finds has no position, and ends the history. That check was made only when the stream came to the new leader's first commit, after all that had been committed before it.
So clients were already being served, and a migration that came in between cost an epoch.

## Fix

If the last check was on another timeline, a leader checks before it decodes anything. It does not if a table has dead links that are accounted for, since the transaction at which the stream first stops decides whether they still are.

## Cost

The first changes after a promotion wait for one check.

## Tests

`postgres`: `a_migration_has_a_position_as_soon_as_a_promoted_standby_has_streamed_anything`.

## Second reading

It survived a reading, and its test passed. The first check runs before anything is decoded, and one that fails is not held against the slot.
