# The checker charged its own sleep to the engine

## How it showed

Seed 0 of `deep` failed with `Late` in three of four runs of all the end-to-end tests, although no steady client waited for over 8.5 s of the 15 allowed. Alone, it passed. No script showed it.

## Cause

The late clients that were traced were slow readers of an event stream, which rest for up to 0.4 s before each chunk. The checker excused a rest until its planned end. Beside the other tests, the two threads that run thousands of clients
woke them much later: 1,982 rests overran by over 0.1 s, by 0.7 s on average and 4.6 s at most. Each chunk of a backlog added one such delay, and all of them were counted against the engine.

## Fix

A client also records as an absence the time from the planned end of its rest until it woke. The test's limits, workload and seeds are the same, and the engine did not change.

## Tests

In the next whole run, the worst unexcused delay of a client that had rested was 4.9 s. It had been 10.6 and 23.4 s. That of a steady client was 7.2 s.

## Second reading

The diagnosis holds. The new absence ends before the next read, so no wait for the engine is excused. A delay of the engine's that overlaps it is hidden, as it already was during a planned rest, so on a saturated machine slow readers say
little about lateness. Steady clients are judged as before.
