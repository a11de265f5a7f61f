# A locked table holds up users who need nothing from Postgres (open)

## How it showed

While one user's move waits for the lock, other users of the plan get no change, not even a revocation.

## Cause

A plan's moves are located in order, and only so many may be under way (`engine/src/live/mod.rs`). Since [joins share a list](joins-of-a-large-team.md), a plan of windows can reach that bound sooner. This is from reading the code.

## Fix

None has been tried yet.

## Tests

Expected to fail: [`late/locked-table-holds-up-other-users`](../../tests/known-issues/late/locked-table-holds-up-other-users.mjs), [`late/locked-table-uses-up-the-moves`](../../tests/known-issues/late/locked-table-uses-up-the-moves.mjs).
