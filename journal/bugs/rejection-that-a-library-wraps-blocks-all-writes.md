# A rejection that a library wraps blocks all writes (open)

A model's review of the clients and connectors at `a105ae6d` found this. Its script is [`pages/rejection-that-a-library-wraps-blocks-all-writes`](../../tests/known-issues/pages/rejection-that-a-library-wraps-blocks-all-writes.mjs).

## How it shows

Postgres rejects a statement, and the handler's library throws an error of its own, as Objection does. The write is never refused, and all later ones wait (P52).

## Cause

`isRejection` in `writes/handling.ts` looks only at the error and its `cause`, although `runHandler` has seen Postgres's own.

Open.
