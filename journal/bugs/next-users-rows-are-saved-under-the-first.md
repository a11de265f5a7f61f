# The next user's rows were saved under the first user's name

A model's review of the offline writes at `e2cbe868` found this. Its script is `writes/next-users-rows-are-saved-under-the-first`.

## How it showed

Ada's tab had had no token when Ben signed in in another, with a cookie that they shared. Her tab saved his rows under her `user`. They outlasted his sign-out, and her next reload showed them.

## Cause

The first token under a `user` was believed, however late it came, and a sign-out erased only by the owner's name.

## Fix

Tabs announce sign-ins and sign-outs to the whole store. A sign-out erases every owner whose rows that user's token has fetched. A token that comes after a failure, or over 5 s late, is believed only until another tab announces the same user under another `user`. The tab then erases its rows, and goes on under a name that is never read.

## Cost and limits

Such a tab saves nothing useful until it is reloaded, also if the other tab is the same user's in another organization. If the next user never runs a client, nothing shows that the token is not that of `user`, and the rows stay.

## Tests

They are in `clients/typescript/test`. `tabs.test.ts`: "a tab whose first token is the next user's does not keep their rows under its own".

## Second reading

The remaining case stays open, and `known-issues.test.ts` shows it. The client sees the same calls and answers when Ada's own first token is late. So the only fix is to save nothing after any start without a token, which would cost apps whose `user` is right their offline rows.
