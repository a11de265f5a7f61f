# JSON in a claim applied a write as the next user

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/json-in-a-claim-applies-a-write-as-the-next-user`.

## How it showed

A pending write was applied in Postgres under the name of whoever signed in next.

## Cause

The client [could not read the tokens](json-in-a-claim-makes-all-users-one.md), so both users had one outbox and the write named no author.

## Fix

It is the same fix. For any token that still cannot be read, its checksum stands for its claims, so two that differ are two authors.

## Cost and limits

A write that an earlier build saved under such a token names no author, and nothing can tell whose it was. An app whose tokens are not JWTs needs the option `user` for its writes to outlast a renewal.

## Tests

They are in `clients/typescript/test`. `ownership.test.ts`: "users are told apart although a claim has JSON with a long number in it". `outbox.test.ts`: "two tokens that cannot be read name two users if they differ".
