# A moved card was in no count beside a `max`

A model's review of the clients and connectors at `abec9e5b` found this. Script: `guesses/moved-card-is-in-no-count-beside-a-max`.

## How it showed

With a `max` beside a count, a pending move to an empty group took the row from its old count and added it to none. So did an `avg`, or a sum of fractions.

## Cause

`totalsOf` skipped a new group with a value that it could not guess, after `termsOf` had kept the move.

## Fix

`termsOf` drops the moves into such a group, as it does for a group that has no place in the order.

Guessing the `max` of a group of one row was considered. It would still need this rule for `avg`, and the manual says that other aggregates wait.

## Cost

The card stays in its old count until the write is confirmed. In groups that exist already each value still waits by itself, so a sum of whole numbers can follow a move while the other group's sum of fractions does not.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a row stays in its former group if the new one has a value that only the engine can tell".
