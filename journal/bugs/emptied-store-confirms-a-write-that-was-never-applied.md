# An emptied store confirms a write that was never applied (open)

A model's test of the client on devices at `37179653` suspected this, and our model of a browser showed it. It has no script.

## How it showed

The browser emptied the store while a tab had a pending write. That tab saved a second write, and another tab applied only that one. The writer's number then covered both.

## Cause

A write that has left the store is taken for acknowledged, and is never saved again.

## What was tried

Before it saved a write, a tab saved again any earlier one of that writer which had left the store. That cured this, but in seed 127 of `delivery.test.ts` it brought back a write that had been cancelled. Doing it only if the store had no floor failed on the same seed. Both were undone.

Not tried: have a sign-out leave a mark in the store, so that an empty store can only mean a loss. Or save with each write the number that must precede it, with a way out if that one is gone for good.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write that the browser has emptied from the store is skipped", which is expected to fail.
