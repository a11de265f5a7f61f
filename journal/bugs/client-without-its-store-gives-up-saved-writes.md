# A client that had given up its store lost, sent or reordered saved writes

## How it showed

The random test of [lasting faults](../one-rule-for-writes.md#what-the-random-test-found) found three cases. They have no script. In each, a tab had given up its store, and knew only some of the saved writes.

- It knew a writer's third write and not its first two, so it had those refused as lost.
- It had read a write and not its cancellation, and sent it.
- It had heard of another tab's saved write, and took that for one that no `overtaking` row concerns. It applied it over a later one.

## Cause

Each rule assumed that what the tab did not know was not in the store.

## Fix

A gap in a writer's numbers is filled only while the whole store can be read. A cancellation counts as soon as its record's name is listed. Only a write that was never saved is exempt from `overtaking` rows. A writer also renews its row each time that the store is given up.

## Cost

A write behind such a gap is held as failing until the store can be read, and later ones wait for it.

## Tests

In `clients/typescript/test/outbox.test.ts`: "a client that has given up its store heeds an earlier write that it cannot read", and the same for a cancellation. The third is seed 89 of "so it is while faults last, and writes are held", in `delivery.test.ts`.
