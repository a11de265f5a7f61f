# A node of another cluster evicted production's leader

## How it showed

A staging node was restarted with production's database URL. It ended production's walsender, and kept the slot (`operations/wrong-database-url-steals-productions-slot`).

## Cause

It took the silence on its own NATS for a dead leader, although its saved log was of another database.

## Fix

A standby reads the system identifier and the database's oid, and evicts nobody unless its saved log is of that database. If a provider refuses `pg_control_system()`, it behaves as before.

## Cost

If a leader is paused after it has taken the slot of a new database and before it has begun the epoch, another takes over after 15 s and not 3 s.

## Tests

`end_to_end`: `a_node_of_another_cluster_evicts_nobody_and_takes_over_only_a_free_slot`.

## Second reading

It survived a reading. A node of another database evicts nobody. One whose log is of the same database cannot be told from a standby, unless that log is private.
