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

## Second reading

It broke with the default `--replay-bytes`: the script stalled again, since the newest two files are never dropped, and each could take 64 MiB. While the log is small, a file now ends at 2 MiB or an eighth of the log
(`old_records_are_dropped_from_a_log_that_is_far_below_its_bound` in `log`), and the script passes either way. By reading, a disk can still stay full if it fills before the catalog is next saved, which takes a sixteenth of `--replay-age` or of `--replay-bytes`.
A third reader reproduced that, and mended it. The catalog is now also saved after 4 MiB of batches, or 32 times its own size if that is more, which adds at most 3% to the log (`a_disk_that_one_burst_has_filled_is_trimmed`). A disk with less room than that, and two files, can still stay full.
That mend was only read. Nothing was found.
