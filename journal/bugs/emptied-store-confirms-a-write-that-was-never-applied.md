# An emptied store confirmed a write that was never applied

A model's test of the client on devices at `37179653` suspected this, and our model of a browser showed it. It has no script.

## How it showed

The browser emptied the store while a tab had a pending write. That tab saved a second write, and another tab applied only that one. The writer's number then covered both.

## Cause

A request's `after` was the last earlier write that the sending tab knew of. Any that it did not know of were taken for applied, so the writer's number could jump over them.

## Fix

A writer's number never jumps: `after` is always the number before. If the tab has neither an earlier write nor a row that covers it, it first sends a refusal under that number. For a write that was applied, that is a repeat and changes nothing. Otherwise Postgres records the refusal, and a tab that still waits for the write gets a `Refusal`. The API and the store's format are unchanged.

## Cost and limits

Each missing number costs one request, and at most 999 can be missing. The write is refused even if its own tab, had it been awake, could still have delivered it. If an API lets a row be deleted or restored while its tab goes on writing, that row gets a refusal for each earlier number.

## What failed on the way

Before it saved a write, a tab saved again any earlier one of that writer which had left the store. In seed 127 of `delivery.test.ts` that brought back a write that had been cancelled. Doing it only if the store had no floor failed on the same seed.

## Tests

In `clients/typescript/test/outbox.test.ts`: "writes that the browser has emptied from the store are refused if a later one goes first" and "a write that a failover has undone is not covered by a later one's number". Both fail without the fix.

`delivery.test.ts` was also run once with an emptied store in place of its failovers, and a check that each confirmed write was applied. Without the fix 37 of the first 76 seeds failed that check. With it, all of 66 seeds passed.
