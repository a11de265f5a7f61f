# Ordinary on-demand filters were refused

## How it showed

A model found it in the second reading of [the fixes to collections](../on-demand-collections.md). Its script is `ordinary-on-demand-filters-are-refused`.

A list that was ordered by a `date`, parsed as a `Date`, was ready and empty, and then failed its whole collection. Comparing such a column with the present time was refused. So were times in the spelling of a parser that gives ISO's text, bounds such as `"11:00"`, and `ilike` on a `citext`. All gave the right rows at `e2cbe868`. By the code, an order by Temporal's objects was refused too.

## Cause

A bound had to be a value that a row could have, in Postgres's spelling, but TanStack DB itself asks for the millisecond after a list's last `Date`. The engine takes no `COLLATE` on a `citext`.

## Fix

A bound is accepted wherever both sides choose the same rows by it, and a later request whose bound cannot be written loads more rows instead of failing. A `citext` is cast to text. Three of the tried filters stay refused, since they can differ from Postgres: `>` a bare day, `>=` a fraction that ends in zeros, and `=` on a `numeric` with no scale.

## Test

In `clients/typescript/test/live/collections.ts`: "a filter gives Postgres's rows, or is refused", and the two tests of parsed days and times. `clients/typescript/test/parsing.test.ts` has a stand-in for Temporal.
