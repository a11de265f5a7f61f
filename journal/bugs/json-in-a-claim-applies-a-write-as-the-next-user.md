# JSON in a claim applied a write as the next user

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/json-in-a-claim-applies-a-write-as-the-next-user`.

## How it showed

A pending write was applied in Postgres under the name of whoever signed in next.

## Cause

The client [could not read the tokens](json-in-a-claim-makes-all-users-one.md), so both users had one outbox and the write named no author.

## Fix

It is the same fix.

## Cost and limits

A write that an earlier build saved under such a token names no author, and nothing can tell whose it was.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "users are told apart although a claim has JSON with a long number in it".
