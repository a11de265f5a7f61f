# One user's leaps exhaust a node's memory

**Open.** A model's review of the core at `a105ae6d` found this. Its script is [`engine/one-users-leaps-exhaust-memory`](../../tests/known-issues/engine/one-users-leaps-exhaust-memory.mjs).

## How it shows

A first sync outlasts its token while 7 MB of its rows change. A hundred requests for its changes then take 1.6 GB, where they take 10 MB with no gap between the tokens. A user may have 1,000 open.

## Cause

Each request builds its own [net change](slow-first-sync-lapses-for-ever.md), of up to 16 MiB, and keeps it until its response has been read. `Crossings` counts only the readings that no request holds. They need a bound for the whole node, as comparisons have.
