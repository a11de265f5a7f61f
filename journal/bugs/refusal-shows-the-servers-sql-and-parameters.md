# A refusal showed the server's SQL and parameters

A model's test of the client on devices at `37179653` found this. Its script is `devices/refusal-shows-the-servers-sql-and-parameters`.

## How it showed

A query builder wrapped Postgres's error, and the user's refusal had the statement with all its values.

## Cause

`applyWrite` judged the wrapped error, and recorded the wrapper's message.

## Fix

It records the message of Postgres's own error. If a wrapper has kept only the code, the user gets that.

## Cost and limits

Knex rewrites the message of Postgres's own error object, which [a later fix](rejection-that-a-library-wraps-blocks-all-writes.md) undoes.

## Tests

They are in `clients/typescript/test`. `live/guesses.test.ts`: "a refusal has Postgres's message, and not the SQL and values that a query builder adds".
