# A PGlite that hung as it loaded stopped the client

A model's second reading of the client had noted this. It has no script.

## How it showed

Nothing was fetched, no write was sent, and `onError` heard nothing.

## Cause

The client waits for its store's `load`, and only PGlite's writes had a time limit.

## Fix

Each statement of `load` may take 60 s. After that the client reports the store and goes on, and replaces the saved state when PGlite answers.

## Cost and limits

The rows are then downloaded again. A store of the app's own needs its own limit.

A client that a later one has shut out of their store still stays out after that one has closed, and `onError` is told. It cannot tell a closed client from a quiet one, and two live ones would replace each other's tables for ever.

## Test

`clients/typescript/test/saving.test.ts`: "a PGlite that hangs as it loads is reported, and the client goes on without it".
