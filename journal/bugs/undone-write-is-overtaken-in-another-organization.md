# A write that a failover undoes is overtaken in another organization (open)

A second model's reading of the client's writes found this, in seed 1009 of `delivery.test.ts`. It has been shown only in our model of a browser, and has no script.

## How it showed

The rows showed a write whose commit still waited for a synchronous standby, so the API had not answered. The user changed organization and wrote again. A failover undid the first write, and the second was applied. The first was applied when its organization returned: once and in the right place, but last.

## Cause

`mayBePassed` in `clients/typescript/src/writes/pending.ts` lets later writes pass one that the rows show, if the present token cannot carry it.

## Why it is open

No fix was tried. Without that rule, one lost answer would hold all of a user's writes until they went back to the former organization, which is far likelier than this. Sending a refusal to get the answer would lose the undone write.

## Test

In `clients/typescript/test/outbox.test.ts`: "a write that a failover undoes is passed in another organization", which is expected to fail.
