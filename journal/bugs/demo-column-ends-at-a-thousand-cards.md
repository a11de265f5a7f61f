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

## Second reading

The demo's check once said that the list had jumped back. With a new task every 150 ms and slow windows, another model saw that in 2 of 21 runs that scrolled to the very end of the first window, and in none of 41 that stop short of it, as the check now does. A list that is at that end does move by one card for each new task, until the next window has loaded.
