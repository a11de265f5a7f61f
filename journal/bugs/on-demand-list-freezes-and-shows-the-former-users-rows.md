# An on-demand list froze, and showed the former user's rows

## How it showed

A model that built apps on the client found it at `e2cbe868`. Its script is `apps/on-demand-list-freezes-and-shows-the-former-users-rows`.

A list with an order and a limit kept its rows after a sign-out, and showed them to the next user as ready. It also froze if it was opened before a sign-in, or was scrolled past 1,000 rows.

## Cause

When its rows were deleted, the list asked for others. The adapter rejected that request with the engine's refusal, after which TanStack DB publishes nothing.

## Fix

A failure is now the whole collection's, and no request of a live query that has rows is rejected. [The design](../on-demand-collections.md) has the details, and the ways that we rejected.

## Cost

A list that outgrows the largest window loads every matching row. A later request that the engine refuses fails all the live queries of its collection.

## Test

In `clients/typescript/test/live/collections.ts`: "lists and joins follow the user", "a list goes on beyond the largest window" and "a list that waits for a further page loses its rows with its user".
