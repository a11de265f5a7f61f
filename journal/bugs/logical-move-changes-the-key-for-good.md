# A move by logical replication changes a table's key for good (open)

A model's review of the operator's tools at `a105ae6d` found this. Its script is [`runbooks/logical-move-changes-the-key-for-good`](../../tests/known-issues/runbooks/logical-move-changes-the-key-for-good.mjs).

## How it shows

A table had no primary key, and unique indexes on `id` and on `api_token`. After a move by a subscription, or by a dump of the schema and then one of the data, the token was the key. Every shape that left it out got a 400. One full dump kept the key.

## Cause

`skip_row` drops the rows of [`key_choices`](reindex-changes-the-key-for-good.md), so the oldest index wins, and a dump makes indexes in the order of their names.

Open.
