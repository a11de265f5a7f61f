# A write of `e2cbe868` went with any token that is no JWT

## How it showed

A model found it in a second reading of [the new outbox](../outbox.md#second-reading). It has no script.

An app had no `user`, and a gateway that exchanged its tokens for JWTs. Ben's token carried a write that Ada had saved. The test of the fix also showed that Ben's tab copied the rows of Ada's.

## Cause

That build recorded nothing of such a token, and all such tokens have one group of tabs.

## Fix

The write goes only with a user whose live rows of `writers` have its writer. Otherwise it stays in the store, and `onError` is told. A tab with no `user` copies no leader that has another such token.

## Cost and limits

If no write of that page load ever reached the API, nothing shows whose the write is, and it stays until somebody says. `onError` is given its writer's name, and `INSERT INTO writers (user_id, writer)` for the right user has it delivered. The engine takes only JWTs, so such an app has a proxy, and that release's manual asked it for a `user`. Writes that were saved with one are delivered.

Without `user`, rows that were saved under another such token are still shown for up to 8 s, since it [may only have been renewed](renewed-token-erases-saved-rows-in-an-outage.md).

## Why no client can deliver it alone

Let Ada save one write offline, and close the page. In one case she comes back with a new token, and in another Ben does. The record, the API's tables and everything that the token reveals to the client are alike, and the write must go in the first case and must not in the second. The saved rows prove nothing either: all such tokens shared one record of rows, so Ben may have replaced Ada's while the API was down.

## Tests

They are in `clients/typescript/test`. `outbox.test.ts`: "a write of format 1 whose token was no JWT goes only with a user who has its writer", "if nobody has that writer, it is named, and a row for it releases the write", and "a write of format 1 waits for good if nothing shows whose it is", which is expected to fail. `tabs.test.ts`: "tabs with no `user` share no rows if their tokens differ and are no JWTs".

## After `4bf6f264`: the app decides

Such a write is listed in `writes.held`, without its arguments, to whoever is signed in, and can be released or cancelled. It delays no other write, and signing out does not erase it. The same holds for any write that was saved with neither a `user` nor a `sub`. The test is "if nobody has that writer, its writes are held without their arguments, and delay no others".
