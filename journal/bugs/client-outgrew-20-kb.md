# The client outgrew 20 KB

A model's review of the promises that had been weakened noted this. It was closed by raising the limit, which is a real easing.

## How it shows

P29 promised under 20,000 bytes with gzip. The fixes since `e2cbe868` took the client from 19,242 to 20,464, and the test's limit was raised to 20,480.

## What was tried

These changes saved 325 bytes, of which later fixes took 170:

- What only a following tab needs has moved to the device's store.
- The check for an engine that lacks aggregates or relations went, with its two tests. It [had to come back](old-engine-ignores-a-grouping.md).
- A refetch's comparison is kept with its query, and needs no clearing up of its own.

Closures in place of classes made the bundle larger, by 240 bytes. Shorter names for twelve fields saved 40. Renaming about sixty internal properties saved 390, but that takes a build step, and the test measures the source.

## Decision

The promise is now 24,000 bytes. The fixes of the remaining wrong answers did not fit: keeping every digit of a long fraction alone made 20,483. A right answer is worth more than 3.5 KB.

## Test

In `clients/typescript/test/simulation.test.ts`: "the client is under 24,000 bytes compressed".
