# The import guessed the server's time zone

A model's [second reading of the filters that use the time](../time.md#second-reading) noted it. It has no script.

## How it showed

On a server with `timezone = 'Asia/Tokyo'` and `log_timezone = 'UTC'`, a policy that counts days was imported, and the engine counted them in UTC. With the two the other way round, it was left out for no reason.

## Cause

The engine's own setting hid the server's zone, so the import read `log_timezone`.

## Fix

The import asks for the zone as the engine's planner now does, and still adds those of the policies' roles.

## Cost

None. If `ALTER ROLE` gives the engine's own role a zone, Postgres still hides the server's, and that of the log stands for it.

## Test

`an_expiry_in_local_time_is_imported_only_from_a_database_in_utc`, in [`shape_tools.rs`](../../crates/sharedview/tests/protocol/shape_tools.rs), now gives the log another zone than the server.
