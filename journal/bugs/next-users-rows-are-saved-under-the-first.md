# The next user's rows were saved under the first user's name

A model's review of the offline writes at `e2cbe868` found this. Its script is `writes/next-users-rows-are-saved-under-the-first`.

## How it showed

Ada's tab had had no token when Ben signed in in another, with a cookie that they shared. Her tab saved his rows under her `user`. They outlasted his sign-out, and her next reload showed them.

## Cause

The first token under a `user` was believed, however late it came, and a sign-out erased only by the owner's name.

## Fix

Tabs announce sign-ins and sign-outs to the whole store. A sign-out erases every owner whose rows that user's token has fetched. A first token that comes after a failure, or over 5 s late, is believed only if `user` has its `sub`, or if that user's saved rows or another tab's name the same. Otherwise the tab goes on under a name that is never read.

## Cost and limits

Such a tab saves nothing useful, and shares no connection, until it is reloaded. It takes a device with none of that user's rows. A prompt first token is still believed, [as it is for writes](write-is-applied-as-the-next-user.md#what-no-client-can-fix).

## Tests

They are in `clients/typescript/test`. `tabs.test.ts`: "a tab whose first token is the next user's does not keep their rows under its own". `ownership.test.ts`: "after a late first token for ben…" and the story after it.

## Second reading

The first fix believed a late token until another tab announced the same user under another `user`. If the next user never ran a client, the rows stayed.
