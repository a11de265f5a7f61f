# A first sync can get a 503 while its table is migrated (open)

## How it showed

At `16d61bb2`, the campaign's seed 970121 had 12 `Refused` in its storm of migrations. Twelve first syncs of one table each got one 503 within 2 ms, just as that table was migrated again.
The message said that a store node was away, and none was. The one client that we followed was served 0.4 s later. No state was wrong.

## Cause

It has only been read, and not traced. `Search::verdict` in [`sharded.rs`](../../crates/cluster/src/sharded.rs) says that history is away if one copy answers that it lacks it while another fails for any reason. A migration that one copy has applied and the other has not could do that.
The engine then refuses a first sync at once, where it would try again after any other failure.

## Fix

None was tried.

## Tests

`known_issue_a_first_sync_is_refused_if_its_history_is_away_for_a_moment`, in [`outages.rs`](../../crates/serve/tests/serve/outages.rs), shows the refusal with a store that gives that answer. It does not show how a migration leads to it.
