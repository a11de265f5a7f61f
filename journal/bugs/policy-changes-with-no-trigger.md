# An imported shape outlasted a policy that no trigger announced (fixed)

This was what [an earlier fix](tightened-policy-leaks-through-an-imported-shape.md#why-the-rest-stays) left open.

## How it showed

Without event triggers, a migration tightened a policy, and open streams got what committed in the next second, or in the rest of an outage. `FORCE ROW LEVEL SECURITY` had the same delay with triggers. A look of the monitor's that began before a change, and committed after it, also undid the refusal for a second.

## Fix

The stream already stops at each write to a catalog, until that has been checked. Before it passes the next batch on, it now [reads the policies' stamps](../../crates/postgres/src/policy_watch.rs) too, which takes no lock on any table. If they have changed, [the leader](../../crates/ingest/src/findings.rs) doubts those tables' policies in the very next transaction, commits one if need be, and reports no progress until then. So neither a change nor a first sync gets past. The monitor hashes them afterwards, as before.

Whenever the monitor's hashes come through the stream, they are compared with stamps that were read later. With neither triggers nor notices, the stamps' digest is read before every batch.

The doubt is not in Postgres's log, so two leaders can place it differently. That changes no stream, since it only ends some sooner. A new leader always sends its catalog with the first transaction that its predecessor had not broadcast, because nodes skip the others.

| option | verdict |
|---|---|
| Doubt every imported shape at each write to a catalog | Not built. `ANALYZE` and temporary tables would each cost a second of 503s. |
| Commit the doubt to Postgres's log, and hold the stream until it comes | Not built. The stream would have to buffer the whole backlog of an outage. |
| Record it in Postgres at a position, as an inferred migration is | Not built. It needs another version of the schema, for an agreement that nothing depends on. |
| Have the trigger announce `FORCE` | Not built, since the general fix covers it. |

## Cost

A database with no row-level security pays nothing. Any other pays one small query for each check of the catalog, and the larger query of the stamps when a policy, a function or one of those tables has been written. We did not measure either.

A leader that is behind refuses a shape from where it is, which is before the change. A policy that is changed and changed back before the leader looks is not noticed. With triggers its clients get the same rows, when they resume.

## Tests

In [`changed_policies.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_policies.rs), `without_event_triggers_no_stream_outlasts_its_policy_either` replaces the expected failure, and tries four cases for its one. Two more tests have a first sync, and `FORCE` with notices and with polling.
