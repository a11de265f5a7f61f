# A slow leader stayed if a commit took 3 s to reach it

## How it showed

A model's stress test of a slow link found it at `e2cbe868`. Its script is `stress/slow-leader-stays-if-a-commit-takes-three-seconds`.

The leader's link carried half of the stream, and a job committed 1,000 rows every 2 s. After a minute changes were 29 s late, and the leader still led.

## Cause

A log that stood still for 3 s cleared the leader's strikes, since that might be a lock or a large transaction.

## Fix

A period of judgement now ends only when the log advances. So one standstill, however long, is at most one strike of the two that it takes. The script's slowest change took 7.1 s.

## Cost

Two very large transactions in a row can now cost a leader its place, if its walsender was waiting for a third of the time. The successor is spared as usual.

It takes two advances, so the 12 s are missed if each transaction takes over about 6 s to cross the link. We did not try to tell such a link from a leader that waits for a lock.

## Test

In `crates/ingest/tests/ingest/handovers.rs`: `a_slow_leader_is_replaced_although_each_commit_takes_seconds_to_cross_its_link` and `one_large_transaction_costs_no_leader_its_place`.

## Second reading

Reading found no new fault. `known_issue_a_slow_leader_is_replaced_in_time_however_long_a_commit_takes_to_cross_its_link` in `crates/ingest/tests/ingest/handovers.rs` shows the case that is left.
