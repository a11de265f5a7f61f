# A guessed group was placed in byte order

A model's review of the clients and connectors at `ccd6d130` found this. Its script is `browsers/guessed-group-is-placed-in-byte-order`.

## How it showed

A guess added the group bea to adam and Zoe. It was shown last, and jumped when the write was confirmed (P59, P49).

## Cause

Guesses still ordered groups by bytes, though [the engine now follows their collation](groups-ignore-the-collation.md).

## Fix

A new group is placed by the `COLLATE` of its `groupBy`, or else by its column's collation. A node may have fallen back to bytes, so in English only what both orders share is assumed. If the client cannot place a row's new group, the row stays in its former one, so the totals still add up.

## Cost

A new group of text without a `COLLATE` waits for the engine if no query holds its table's columns, or if the two orders differ, as for "Zoe" and "bea".

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "a new group is put in its collation's order, or else the row stays in its former group". The test of random writes expects every group to be guessed, so its count by name now says `COLLATE "C"`.

## Second reading

The fix [stopped some counts by an enum from following a guess](count-by-an-enum-ignores-a-guess.md). The test of random writes has its count by name without `COLLATE` again, which must be exact unless a new group waits. It now compares the order of groups too.
