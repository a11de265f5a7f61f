# A partition that was announced in a rolled-back savepoint escaped its checks

## How it showed

It was suspected from reading, and has no script. The test below had a delete delivered with only its key, from a partition whose replica identity had been lowered and restored.

## Cause

Postgres announces a partition once in a streamed transaction, and again after it has reported an abort. It reports none for a savepoint that it had wholly spilled. The decoder dropped the announcement with the
rolled-back change, and so took the next change to be to a partition that it knew.

## Fix

The partitions that were announced for rolled-back changes are checked too. If one is unknown or unprepared, it cannot be told which later changes are to it. The session then ends before the commit is passed on, and the next
one asks for whole transactions, which have no rolled-back changes. So every leader still makes the same log.

## Cost

A reconnect, and no streaming of open transactions until the next one, if a large transaction writes to such a partition and rolls that back. Nobody refetches for that alone.

## Tests

In `crates/postgres/tests/source/passing.rs`: `a_partition_that_is_announced_in_a_rolled_back_savepoint_is_still_checked`.

## Second reading

It was only read. Nothing was found, and the test accepts both orders in which Postgres may spill.
