# A count by an enum goes back between two confirmations

This is open. A model's fuzzer of guesses at `a105ae6d` saw it, and another model showed it with a cluster.

## How it showed

One write emptied a group, and the next refilled it. Once the first was confirmed, the counts lacked the second until that was confirmed too (P49). They were the engine's own meanwhile.

## Cause

The group is new again by then. The client does not know an enum's order, so it has no place for the group, and leaves the row where the engine has it.

## What was weighed

The client could remember the order of the groups that a result has had, or the engine could send an enum's labels. Neither was built.

## Test

In `clients/typescript/test/live/guesses.test.ts`, expected to fail: "a group of an enum that one write empties and the next refills stays".
