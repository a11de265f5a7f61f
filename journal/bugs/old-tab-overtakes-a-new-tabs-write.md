# A tab of the earlier build overtakes a new tab's writes

## How it showed

A model found it in a second reading of [the new outbox](../outbox.md#second-reading), which caused it. Its script is `second-reading/old-tab-overtakes-a-new-tabs-write`.

A new tab saved three renames offline and was closed. A tab that still ran `e2cbe868` then made a fourth. They were applied in the order 4, 1, 2, 3.

## Cause

The earlier build cannot see records of format 2, and sends its own writes at once.

## Fix

A copy in format 1 would be sent with no regard to its cancellation, its checksum or most of its claims. But that build holds a write of another organization, and all later ones, until the writer's row shows it. So each saved write is announced on that build's channel, for an organization that no token has.

A tab of that build that started later, as after a rollback, had heard nothing and still went first. So the copy is now saved too, where that build reads as it starts, and is removed with its write. One that a crash has left goes when the store is next listed.

## Cost and limits

If the new tab closes first, the earlier tab's writes wait until it is reloaded, and its `writes.error` says so. After a rollback, a user who has pending writes of the new build can send no more until that build returns, or the app cancels those writes, which `writes.pending` lists.

Each record of writes costs one more transaction of the store to save, and one more to remove. The copy has the arguments too, so a pending write takes twice the disk. If the store refuses the copy, or the earlier build erases it at a sign-out, that build does not wait.

## Test

In `clients/typescript/test/outbox.test.ts`: "a tab of the build of format 1 is told to wait for each write of format 2", and the test after it. We also ran the real client of `e2cbe868` as a tab of the model, with and without `user`, and with the new tab closed or open. The order was always 1, 2, 3, 4. With that client starting later, it was 4, 1, 2, 3 before the copy was saved, and 1, 2, 3, 4 afterwards.

The new calls of the store changed what each seed of `writes.test.ts` does. In seed 43, its judge then rejected a right guess: it expected none while the guess's shape had no rows, although the client has since learnt to remember that shape's table. It now takes all the guesses or none in that state.

## Second reading

Another model read the copies against the code of `e2cbe868`, and found no crash that loses or repeats a write. By reading only, one can be lost if the store refuses its copy and takes the next one's, and the app cancels that after a rollback. That build never removes a copy, so after a rollback it reports a refused one at each start. The change to the judge drops only its demand that a right guess be missing. The stall after a rollback has an expected failure in `outbox.test.ts`, which reads the copy and does not run that build.

## After `4bf6f264`: removed

The copies and the announcements existed only so that `e2cbe868` could run beside a later client, and are gone, with their tests and the stall after a rollback. The client removes the copies that it finds. It migrates each record of format 1 once: it saves the writes in format 2, and then removes the record.
