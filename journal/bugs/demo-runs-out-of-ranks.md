# Drops in the demo did nothing once a gap was used up

A model found this by trying the demo as a new user would, at `e2cbe868`. It has no script.

## How it showed

After some dozens of drops into one gap, a card no longer landed there.

## Cause

Each drop halved the gap between two `float8` ranks, until they were equal.

## Fix

If the gap is too small, the nearest cards above are given new ranks too. That also parts cards that two users have given one rank.

## Cost and limits

Only the cards in the list are spread, so one that a filter hides can change its place among them.

## Test

`examples/boards/check/mishaps.ts`: "a card lands where it is dropped, although the ranks there leave no room".
