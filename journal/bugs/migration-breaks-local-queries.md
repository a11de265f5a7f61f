# After a migration, `local` queries threw or showed values that never were

A model's review of public reports found it at `abec9e5b`. Its script is `public/migration-makes-local-queries-throw`.

## How it showed

After `text` became `jsonb`, opening a `local` query offline threw a `SyntaxError`. After `int` became `boolean`, a true flag was false. A new `NOT NULL` column was `null`.

## Cause

The cache read the old text of kept rows with the columns of a query that had refetched.

## Fix

`merged` leaves out a state if one of its columns has another type, or another place in the key, than a newer state gives it under the same shape or table. A kept query that is left out is answered from its own rows. A partial query borrows only from results that have all its columns. A refetch of an open query makes the kept ones due for a check.

## Cost

Until those checks, partial queries have fewer rows. A migration that changes values but no type is like any other change, which kept rows lack.

## Tests

`answers.test.ts` has three of "rows are not lent across a migration".
