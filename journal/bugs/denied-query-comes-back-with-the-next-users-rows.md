# A denied query came back with the next user's rows

A second model's reading of [the fix for a changed secret](changing-the-secret-ends-proxied-queries.md) found this. That fix caused it, and no release had it. Its script is `denied-query-comes-back-with-the-next-users-rows`.

## How it showed

Ada's session ended, and her proxy answered a live query's renewal with a 401. Ben signed in with the same cookie before the client's next attempt. Her query then filled with his rows, under her `user`.

## Cause

A proxy's own denial ended a first sync for good, but any refusal of a renewal or of a later page was tried again.

## Fix

A 401 or 403 without `Retry-After` ends the query at those steps too, until a new token or `refresh()`. That adds 32 bytes to the bundle.

## Limits

A cookie that changes with no denial between the two users still brings the next user's rows, as it did before. The app must change `user`.

## Test

`clients/typescript/test/network.test.ts`: "a live query whose proxy denies a ticket with a 401 is not asked for again either", and the same with a 403. A later page has no test.
