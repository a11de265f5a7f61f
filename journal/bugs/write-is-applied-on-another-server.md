# A write was applied on another server

## How it showed

A model found it in a second reading of [the new outbox](../outbox.md#second-reading), which caused it. Its script is `second-reading/write-is-applied-on-another-server`.

One app let its user choose between two servers, each with its own database, engine and API. A write that was saved for the first was applied on the second, and never reached the first.

## Cause

The engine's `url` was taken out of the outbox's key, [so that a deploy would strand no writes](saved-writes-are-stranded-by-a-deploy.md), and nothing took its place.

## Fix

A write records the addresses of its engine and its API. A client takes it if either is the same as its own. Any other write is kept and reported, and holds up nothing.

## Cost

Writes wait for their former address after a deploy that changes both at once, or that changes the engine's in an app with `send`.

A write of format 1 has only its engine's address, in its record's name. At first that was ignored, and such a write went to any server. It now waits for that engine, as it did in `e2cbe868`. So an app must not move its engine in the deploy that upgrades its client.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write is not sent to another server, and waits for its own", "a write follows its API to another engine" and "a write of format 1 is not sent to another server, and waits for its own".
