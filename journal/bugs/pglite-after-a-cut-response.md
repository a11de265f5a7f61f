# PGlite loses changes if it is told to retry a response that was cut short

This is open. No answer to the retry alone can fix it without harming every other client. The package already prevents it.

## How it showed

With an `onError` that returns an object, `pglite-sync` never applied the changes of a response that was cut short. Script: `operations/pglite-loses-changes-after-a-cut-response`.

## Cause

Its client, version 1.0.14, retries by forgetting its handle and offset, and tells its listeners nothing. It then asks for `offset=-1`, and PGlite drops the rows because they have no `lsn`.

## Fix

None on the server, for these reasons.

1. The retry is `log=full&offset=-1` with no handle, cursor or new `expired_handle`. That is the first request of every new client of every version, so any answer to it is the answer to all of them.
2. PGlite holds rows that the answer must remove, and the node does not know their keys. The only message that removes unknown rows is `must-refetch`, in a 409 or in a 200.
3. So every first sync would have to begin with `must-refetch`. Every application would see a refetch when it starts. TanStack DB would stop loading subsets in progressive mode, which it does only until its first refetch.
4. Refusing the request refuses every new client, and the node cannot prevent the cut, which the network makes.

The cure is to keep the error from the library. A channel's `fetchClient` does that, and so do the four lines in [the documentation](../../docs/compatibility.md#responses-that-are-cut-short), which are the script's control.

## Cost

None.

## Tests

`ecosystem.mjs` cuts a response of PGlite with that `fetchClient`.

## Second reading

Steps 2 to 4 hold, but step 1 has a hole: the retry keeps an *earlier* `expired_handle`, so a client that had been given one 409 beforehand could be recognised. And the old client can be told from the new one without a 409:
after an empty `electric-cursor` it repeats its last cursor, where the new one sends the empty one. That was confirmed with both libraries and a scripted server.
A fix on those lines was not built. It would cost every client an extra poll and a change of handle, make each PGlite sync twice and empty its table in between, and miss a cut during the first sync.
