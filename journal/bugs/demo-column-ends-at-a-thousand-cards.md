# A column of the demo ended at 1,000 cards

A model found this by trying the demo as a new user would, at `e2cbe868`. It has no script.

## How it showed

"To do" counted 1,620 tasks, and its list ended in silence at 1,000.

## Cause

It was one growing window, and nothing looked at `loadMoreError`.

## Fix

Every column is the endless list that only the backlog was.

## Cost and limits

The demo no longer shows `useInfiniteQuery`.

## Test

`examples/boards/check/mishaps.ts`: "a column of over 1,000 cards can be scrolled to its end".
