# A saved log that had filled the disk was never trimmed

## How it showed

A burst of writes filled a single process's disk. The records passed `--replay-age`, but the process stalled for good (`failover/full-disk-is-never-trimmed`).

## Cause

The log was trimmed only after an append had succeeded.

## Fix

It is trimmed before each attempt, and while it is idle. A leader that has yet to save anything counts the age of what it found from its own start. Trimming stops at the catalog that the last record points to.

## Cost

None.

## Tests

`log`: `a_full_disk_is_trimmed_by_age_even_by_a_leader_that_has_saved_nothing`.
