# Two copies of TanStack DB gave wrong rows as ready

## How it showed

A model's review of the clients and connectors at `abec9e5b` found it. Its script is `adapters/two-copies-of-tanstack-db-give-wrong-rows-as-ready`.

`@tanstack/react-db` pins its own release of `@tanstack/db`, so installing the latest of both gave two copies. A join then showed half of each transaction, and React rendered `ready` with no rows after a change of user.

## Cause

The adapter changes the classes of the copy that it imports. The app's collections and live queries came from the other.

## Fix

A collection of another copy fails as it starts to sync, with an error that says what to install. TanStack DB itself refuses a live query over another copy's collection. Governing the other copy was not possible, since a collection leads to none of its package's functions.

## Cost

An app with two copies must install one.

## Test

In `clients/typescript/test/live/collections.ts`: "a collection of another copy of TanStack DB is refused".
