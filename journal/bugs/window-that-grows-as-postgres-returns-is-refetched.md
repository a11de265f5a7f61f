# A window that grows as Postgres returns is refetched

**Open.** A model's review of the core at `a105ae6d` found this. Its script is [`engine/window-that-grows-as-postgres-returns-is-refetched`](../../tests/known-issues/engine/window-that-grows-as-postgres-returns-is-refetched.mjs).

## How it shows

A request with `grows_from` that is in flight when the engine reconnects to a restarted Postgres gets a 409 `shape_changed`. A record of twelve clients met it three times in two restarts. No row is wrong.

## Cause

`Shapes::grow` admits the smaller window once, but tries the larger one again in the new incarnation. `Handle::grow_into` takes that difference for a change of shape, where a 503 would do.
