# JSON in a claim made all users one

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/json-in-a-claim-makes-all-users-one`.

## How it showed

A claim had JSON in a string, with a number of 16 digits or more. The next user was shown the former's saved rows, and `refresh()` did not withdraw them.

## Cause

`claimsOf` quoted long numbers also inside strings. Parsing then failed, so every such token counted as one that is not a JWT.

## Fix

The pattern matches strings too, and leaves them alone.

## Cost and limits

Rows that were saved under such a token are downloaded again.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "users are told apart although a claim has JSON with a long number in it".
