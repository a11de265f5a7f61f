# A failover lost a write that Postgres had never acknowledged

## How it showed

A model's review of the offline writes found it at `e2cbe868`. Its script is `writes/failover-loses-a-write-that-postgres-never-acknowledged`.

A commit was waiting for a synchronous standby when that was promoted. The API answered 500, and the write was nowhere.

## Cause

The engine streams such a commit, and the client dropped a write as soon as its writer's row showed it.

## Fix

A write is kept until a request for it has also been answered with a 2xx, and is pending again if the row goes back. The API commits a repeat, so that this waits for the standby too.

## Cost

Another tab may send a repeat just to be answered. `confirmed` still resolves when the rows have the result.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write whose commit a failover undoes is sent again".
