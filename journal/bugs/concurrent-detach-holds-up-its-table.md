# A table is refused while a partition is detached concurrently (open)

## How it showed

At `5cf9383`, the campaign's seed 970121 had 50 `Refused`, for under 0.3 s each time. The check's script `detach.mjs`, which is in [its record](../results/promises/5cf9383.txt), then kept a reader open for 8 s.
A change to the other partition took 8.1 s, and its client had 66 refusals. It ended with the right rows, and another table was not held up.

## Cause

`DETACH PARTITION CONCURRENTLY` hides the partition in a first transaction, waits for every transaction that is using the table, and removes the link in a second one.
The table leaves at the first, and `publish` in `joining.sql` refuses it until the second. It did so at `6a90f99` too.

## Fix

None was tried. The table would have to join with a partition that is still linked, that older snapshots still see, and that newer ones do not. Every check of a table's members would have to agree on that, and a slip would be a wrong answer.

## Tests

`known_issue_a_table_is_refused_while_a_concurrent_detach_waits`, in [`migrations.rs`](../../crates/postgres/tests/source/migrations.rs), is expected to fail. `partitions` in that file asserts the refusal, and would change with a fix.
