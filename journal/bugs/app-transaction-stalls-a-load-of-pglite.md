# A transaction of the app's stalled a load of PGlite

A model found this while it looked into why `adapters-under-faults.test.ts` had taken 73 s in CI at `ccd6d130`. It usually takes under 20.

## How it showed

The app began a long transaction just after it had made a client. That client fetched nothing for 60 s. It then gave its saved rows up, and the tables were emptied and filled one by one. The test met this in two of four runs on busy cores.

## Cause

Each of the store's transactions is followed by a statement that has PGlite copy its files. The load had read everything, and that statement waited behind the app's transaction.

## Fix

A load does not have the files copied. All that it writes is written again by the next load, if it is lost.

## Cost and limits

A transaction that began before the client was made still holds up its load, which is given up after 60 s.

## Test

In `clients/typescript/test/pglite.test.ts`: "a load is not held up by a transaction that the app begins after it".

## Second reading

The test under faults still raced a clock. Its own transaction lasts until the cluster has answered, and after 10 s the store rightly tells `onError` that PGlite has not answered, and later saves all. The test now accepts that report only while its transaction has been open for as long as the report says. It also judges the states that `replace` saves, which it had skipped. It passed with each of its three transactions held for 11 s, and for 33 s.
