# A held checkpoint confirmed the former organization's rows

A model's second reading of [the rules of ownership](pglite-shows-the-former-organisation-after-a-reload.md) found this. Its script is `identity/held-checkpoint-confirms-the-former-organization`.

## How it showed

One query was refetching when the link was lost and the user switched organization. The other queries kept the former organization's rows for as long as the outage lasted. `e2cbe868` did not have this bug.

## Cause

A link counted as fresh as soon as it was attempted. When `patience` ran out, the core published a checkpoint of the old link, which was taken for the engine's confirmation.

## Fix

The doubt ends only after a fresh link has itself brought a checkpoint.

## Cost and limits

There are none.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "a checkpoint that a refetch has held back confirms no new claims".
