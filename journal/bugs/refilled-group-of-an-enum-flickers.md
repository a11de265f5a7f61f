# A count by an enum went back between two confirmations

A model's fuzzer of guesses at `a105ae6d` saw it, and another model showed it with a cluster.

## How it showed

One write emptied a group, and the next refilled it. Once the first was confirmed, the counts lacked the second until that was confirmed too (P49). They were the engine's own meanwhile.

## Cause

The group is new again by then. The client does not know an enum's order, so it has no place for the group, and leaves the row where the engine has it.

## Fix

Each draft hands the next the sort keys of the groups that an aggregate has had, and `writes/totals.ts` orders by those where it has both. They are dropped when no write is pending. A group that the client has never seen still waits for the engine. Sending an enum's labels would place that too, but would show a user labels that none of their rows has.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a group of an enum that one write empties and the next refills stays".
