# A bulk update under a popular count froze the node

## How it showed

A model's search for crashes found it at `e2cbe868`. Its script is `crashes/bulk-update-under-a-popular-count-freezes-the-node`.

2,000 users followed counts of 100,000 tasks, and one statement updated all the tasks. A client of another table waited 12 s, and the health check 5 s.

## Cause

Each client added up the whole transaction by itself. It gave way to other tasks only when it had a full piece of text, which a few groups never make.

## Fix

Changes are added up in runs of at most 4,096, and a client gives way after each. It holds its run meanwhile, and other clients with the very same events merge that run's fold into their own.

We rejected a cache with a size of its own, since it would keep rows in memory, and would need a timer to let them go.

## Cost

Clients share a run only if it starts at the same event for them. Others add up their own, and still give way. Each client still copies and compares a pointer for each event.

## Test

The tests in `crates/http/src/stream/runs.rs` count the runs that 20 clients make, and compare each client's text with what it is sent without runs.

## Second reading

A second model followed counts, sums, `min` and `max` over several channels of a real node, through updates of up to 15,000 rows, some of which ended near the edge of a run. After each round, all matched Postgres.
