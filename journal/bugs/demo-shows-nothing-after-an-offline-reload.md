# The demo showed no tasks after a reload while offline

A model found this by trying the demo as a new user would, at `e2cbe868`. It has no script.

## How it showed

After choosing an assignee, waiting 35 s, going offline and reloading, every column said "Loading…".

## Cause

The device has only the open queries. A reload forgot the filters and the place in each list, and so asked for others.

## Fix

The filters are in the address, and each column keeps its first window open. A list that the device lacks says that it needs the network.

## Cost and limits

A column that is scrolled has one more query.

## Test

`examples/boards/check/mishaps.ts`: "a reload while offline shows what was shown, however long ago that was chosen".
