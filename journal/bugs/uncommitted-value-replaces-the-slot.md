# A value that never committed replaces the slot (open)

## How it showed

A transaction writes a value that Postgres cannot print, stays open, and is rolled back. Every client waits for as long as it is open, and then refetches.

## Cause

Open transactions are streamed, so the engine meets the error before any commit, and drops its slot. The new slot waits for that very transaction. This is from reading the code.

## Fix

None has been tried yet.

## Tests

Expected to fail: [`source/uncommitted-value-replaces-the-slot`](../../tests/known-issues/source/uncommitted-value-replaces-the-slot.mjs).
