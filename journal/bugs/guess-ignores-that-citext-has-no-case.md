# A guess ignored that `citext` has no case

## How it showed

A model that rebuilt public reports about other systems found it at `e2cbe868`. Its script is `reported/guess-ignores-that-citext-has-no-case`.

Changing the case of an address moved its row from `email = $1` to `email <> $1` while the write was pending.

## Cause

Values of a type that the client did not know were taken to differ if their texts did. It also rounded `numeric` to a float and times to milliseconds, ignored casts, and found a row's group by its text.

## Fix

`writes/comparing.ts` answers only for the types and spellings that it knows, and the schema says which types are enums. A cast to another type, or a group whose value has several spellings, waits for the engine.

## Cost

More guesses wait. That includes filters on an enum in a query that an earlier release saved, until the query is next fetched whole.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "a value is never taken for another because of how it is spelt".
