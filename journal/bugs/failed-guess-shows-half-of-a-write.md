# A failed guess showed half of a write

## How it showed

A model reproduced it at `e2cbe868`. Its script is `reported/failed-guess-shows-half-of-a-write`.

A transfer's guess took 30 from one row and then threw, so the list and its sum lacked 30 for as long as it was pending.

## Cause

The error was reported, and the guess's earlier changes were kept.

## Fix

They are undone.

## Cost

None.

## Test

In `clients/typescript/test/writes.test.ts`: "a guess that throws half way shows nothing of its write".
