# Each eviction made the next failover slower

## How it showed

These were suspicions. A single process took 3.6 s to recover from a broken connection, and 15 s after a few more. In a cluster, once in about a hundred pauses of the leader, no other took over for 20 s.

## Cause

An ingester doubles its wait after each eviction, in case the slot's holder is alive and writes another log. It forgot its evictions only if it heard a keepalive while it stood by.
A single process hears none, and what it evicts is the walsender of its own broken connection. In a cluster, the keepalives that came while it was paused or failing did not count. Three evictions make a wait of 20 s.
We did not see that cluster's log, so the second is only the likeliest explanation.

## Fix

Any keepalive since the last eviction clears the count. So does finding that the slot's holder is this process's own last walsender.

## Cost

None.

## Tests

`ingest`: `a_leader_evicts_what_is_left_of_its_own_stream_as_soon_the_fifth_time_as_the_first` and `ingesters_that_are_paused_in_turn_take_over_as_soon_the_tenth_time_as_the_first`.
