# A slow leader stayed if writes came in bursts

## How it showed

A model's stress test of a slow link found it at `e2cbe868`. Its script is `stress/slow-leader-stays-if-writes-come-in-bursts`.

With 200 small commits every 10 s and a link that carried half of the stream, changes were 20 s late before the leader was replaced.

## Cause

A strike needed the backlog to grow in bytes. Between bursts it shrinks, while its age grows.

## Fix

A standby now goes by the log's age. It uses bytes only until the log has reached the first head that it saw, since it cannot know the age of what came before. The script's slowest change took 7.5 s.

## Cost

One burst that takes over 7 s to reach the leader can now cost it its place, if Postgres could have sent it faster.

## Test

In `crates/ingest/tests/ingest/handovers.rs`: `a_slow_leader_is_replaced_although_writes_come_in_bursts` and `a_new_standby_leaves_a_leader_to_catch_up`.

## Second reading

Reading found no new fault. The script was not run again.
