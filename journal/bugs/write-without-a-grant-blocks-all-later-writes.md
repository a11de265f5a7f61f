# A write without a grant blocked all later writes

## How it showed

A model's second reading of `4bf6f264` found it. Its script is `reread/write-without-a-grant-blocks-all-later-writes`.

A handler took the user's role, which lacked a `GRANT`. The write was retried for ever, and later ones waited.

## Cause

Every missing privilege was [taken for a deploy's late `GRANT`](passing-fault-throws-away-saved-writes.md), with no limit.

## Fix

`applyWrite` refuses the write once the same denial has lasted for 30 s and 10 requests. It counts in the writer's row, under the key `denied` of `refusals`. A count in memory would never be reached by short-lived servers, and the client sees only a 500.

## Cost and limits

Each such write delays the user's later ones by 30 s. If the API's own role lacks a privilege for longer, each user has one write refused every 30 s, and is told.

## Test

In `clients/typescript/test/live/delivery.test.ts`: "a missing privilege refuses a write once it has lasted for 10 requests and 30 s".

## That fix threw saved writes away

A model's review of saved writes at `abec9e5b` revoked a privilege for 100 s, and three of five saved writes were refused (`outbox/late-grant-throws-away-saved-writes`). The count of denials is deleted. A denial [holds the write](../one-rule-for-writes.md), with Postgres's message, so later writes wait until the app cancels it. The test, in `clients/typescript/test/live/delivery.test.ts`, is "any other failure keeps a write, and its row says why".
