# A migration makes waiting requests get a 503

This bug is open. It gives no wrong answer and no refetch, since every client asks again.

## How it showed

The campaign reports a 429 or 5xx as `Refused` unless something has failed. Seed 14, with `--faults 8 --overlap 2 --only MigrationStorm,Rewriting,ReconnectWave,rails_,partitions_,backfill --subscriptions 50 --commits 100`,
had 84 such clients: 80 in a storm of migrations, three when an enum was renamed, and one when a column was rewritten under its subset. [The protocol](../../docs/protocol.md) does not list a migration among the causes of a 503.

## Cause

A node uses the 503 to have a request planned again. It ends a subscription with `Ending::NameMayHaveChanged` when a name that the query may use has changed, and a read with `Outage::Stale` when the schema changed under it. Both reach the client.
Three of the refused requests were for `tasks`, which the storm does not migrate. Those were not traced.

## Fix

None has been tried. The node could admit such a request again by itself, a bounded number of times, as long as it has sent nothing of the response.

## Cost

A client waits for its back-off, which is up to a second at first in Electric's client. A round of `make faults` that has such a migration can fail with `Refused`.

## Tests

`known_issue_a_migration_refuses_the_requests_that_are_waiting` in `end_to_end/migrations.rs`.
