# One failure stopped TanStack DB's other live queries and collections

## How it showed

A model's review of the clients and connectors at `abec9e5b` found it. Its scripts are `adapters/failing-live-query-makes-other-tables-miss-a-commit` and `adapters/one-unparsed-value-freezes-every-collection`.

- One screen's `fn.select` threw for a NULL. Live queries of other tables missed that commit and stayed `ready` with a revoked row. At a sign-out they kept the former user's rows.
- A parser threw for `infinity`. Every collection of the client stopped changing, and all said `ready`.

## Cause

The adapter runs all live queries in one turn of TanStack DB's scheduler, so that joins see whole commits. That scheduler drops its remaining jobs at a throw. The adapter also went on running the graph of a failed live query, to withdraw its rows, and so met the same throw when that row left.

A query parses its rows when its snapshot is read. The adapter read the snapshots of all collections outside any guard, and a query that cannot parse its rows calls no listener.

## Fix

A failure ends only its own live query, effect or collection, and that one keeps no rows.

- `Publisher.run` catches what a live query throws, in its graph or as it publishes. The live query becomes `error`, its rows are deleted directly, and its graph never runs again. Its subqueries' collections are cleaned up. A live query whose source is cleaned up is emptied in the same way.
- An effect whose query throws ends, and its `onSourceError` hears why.
- A collection reads each query through `Source`, for which a parser's error is that query's failure. The rules for a refusal then apply unchanged, and the collection recovers when the value has gone.

The review proposed to schedule every live query again after an error. With no job left that can throw, that was not needed.

## What failed

- The first guard for effects wrapped the graph's `step`, which the newest version's `run` does not call.
- The first `catch` took a listener's error for the live query's own, since `markReady` calls listeners, and so ended a healthy live query. Listeners' errors are now only logged.
- Failing only the collection, as for a bad `getKey`, was rejected by reading: a join would drop its keys, the value would leave, and the collection would recover and fail again for ever.

## Cost

A query that cannot be parsed is parsed again up to the bad row at each change of the client. A live query that throws as it starts is now `error`, where creating it threw.

## Test

In `clients/typescript/test/live/collections.ts`: "a live query or an effect that throws ends alone, and keeps no rows" and "a value that cannot be parsed fails only its collection, until it has gone".
