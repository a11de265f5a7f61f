# An undo lost its row if nothing had read the query

A model's reading of [an earlier fix](guess-brings-back-a-deleted-row.md) saw this, and another model showed it. Its script is `guesses-between-confirmations`.

## How it showed

One write took a row out of every query, and the next put it back. If the app first read a query between the two confirmations, the row was missing (P49).

## Cause

Only a draft hands such a row on, and a draft was made only when a query was read.

## Fix and cost

A client that has queries and several pending writes makes a draft after each change. It then pays as one that shows its queries does, which grows with the square of a backlog: about 120,000 calls of guesses for 500 writes. A client with no query pays nothing.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "an undo shows its row although nothing read the query before".

## Second reading

No wrong row was found. On busy cores, a client that read nothing took 10.6 s to make and confirm 1,000 writes, where it had taken 6.5 s.
