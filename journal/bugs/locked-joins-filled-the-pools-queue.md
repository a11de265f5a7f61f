# Joins of locked tables delayed the others (fixed)

## How it showed

`locked_tables_do_not_delay_the_others` missed its deadline of 10 s twice, on a busy machine. Neither run printed which step was slow, so the cause of those two is inferred.

## Cause

Two things shared that deadline.

- **A delay in the engine, which `4bf6f264` has too.** Only two joins may wait long for a lock, but any number could be retrying. Forty retries stood in the queue for the connections of first syncs, and each of another join's five calls waited behind them all. At a load average of 100, that join took 0.6 and 2.6 s with the release.
- **Work that is no delay.** The deadline also covered the forty joins that follow the end of the lock, which took 1.5 s more at a load average of 60.

The row cache was suspected, and has no part in it.

## Fix

Beside the two patient joins, only one that has met a lock may ask for a connection at a time. The other join then took 0.3 to 0.6 s in four runs.

The test's deadline is unchanged, and covers the move and the join of the tables that are not locked. The forty joins have no deadline but the usual minute. They must now succeed, where any status used to do.
