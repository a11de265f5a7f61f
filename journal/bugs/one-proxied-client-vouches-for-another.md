# One client of a proxy vouched for another

A model's [reading of the engine's fixes](../engine-fixes-reading.md) found this, in the fix that gave each request of a proxy a term.

## How it showed

Two members followed one query through a proxy that names no user, and their streams began at one position. The proxy then refused one of them. When it let her back in, she was sent a complaint that had been written and deleted meanwhile.

## Cause

A node [remembers each stream's run of terms](lock-is-taken-for-a-lapse-of-access.md), under its user, query and start. With no user, those two streams were one, so the other member's polls left no lapse. Equal starts are usual on a quiet database, and after a refetch of everybody.

## Fix

The node remembers runs only for streams that name a user. Any other goes by its handle alone.

## Cost

A proxy's client whose requests all fail for longer than a term, as behind a lock, refetches if a row changed twice meanwhile. `ticket_for` avoids that.

## Test

`one_client_of_a_proxy_does_not_vouch_for_another`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs).
