# A count by an enum ignored a guess that emptied its only group

The demo's test found this, after [the fix for the order of guessed groups](guessed-group-is-placed-in-byte-order.md). It has no script.

## How it showed

A search had one card. It was moved to another column while offline, and the counts stayed as they were (P59). At first the demo's `status` was changed to text, which only hid the bug. It is an enum again.

## Cause

A new group needed a place among all the confirmed groups, even those that the guesses empty. The client cannot order an enum.

## Fix

In `writes/totals.ts`, a new group needs a place only among the groups that stay. If it has none, its rows stay where they were, and the other new groups are looked at again.

## Limits

A new group of an enum still waits for the engine while another group stays, unless either is `NULL`.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "a new group of an enum needs a place only among the groups that stay". The demo's test covers it too.
