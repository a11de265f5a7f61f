# TanStack DB kept a guess in place of the real row

## How it showed

A model that built apps on the client found it at `e2cbe868`. Its script is `apps/tanstack-keeps-a-guess-in-place-of-the-real-row`.

With version 0.9.2, the guess of one of TanStack DB's own writes stayed after its handler had returned, over the server's value or a colleague's later edit.

## Cause

That version drops a finished write's guess at the next commit to the collection. The adapter had committed the real row earlier, or had nothing to commit if the write changed nothing.

## Fix

When a handler returns, the adapter makes an empty commit, which TanStack DB applies as the write ends. Raising the oldest supported version would have broken apps that follow the documents.

## Cost

With 0.9.2, a handler that does not wait for a position now loses its guess before the real row comes.

## Test

In `clients/typescript/test/live/collections.ts`: "the guess of TanStack DB's own write gives way to the real row".

## It remained beside an action

A model's review of the clients and connectors at `abec9e5b` found it. Its script is `adapters/finished-insert-stays-as-a-second-row-beside-an-action`.

With 0.9.2, an insert under a temporary id stayed beside the real row if a `createOptimisticAction` was under way when it ended. The empty commit waited behind the action, and was used up by the truncation that applied the next change, which keeps guesses.

The adapter now makes the empty commit once the write has succeeded, and asks for it to be applied at once, which 0.9.2 allows. Another commit at the end of every transaction was the alternative, but the row would have been doubled until the action ended. The fix costs nothing. Its test is "a finished insert gives way to the real row while an action is under way".
