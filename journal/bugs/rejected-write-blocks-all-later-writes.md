# A rejected write blocked all later writes

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/rejected-write-blocks-all-later-writes`.

An upsert with one key twice, an `INTO STRICT`, an `ASSERT` or a `RAISE` with its own code was retried for ever.

## Cause

The list of SQLSTATEs that refuse a write was too short.

## Fix

It has every class that depends on the write, every class that Postgres does not define, and errors in a search's syntax. A `RAISE` refuses too, unless its code is one that asks for another try.

## Cost

None.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a write is refused if Postgres would always reject it, and not for a fault that may pass".
