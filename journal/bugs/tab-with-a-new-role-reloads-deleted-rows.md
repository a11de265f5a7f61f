# A tab with a new role reloads deleted rows (open)

A model's review of the clients and connectors at `a105ae6d` found this. Its script is [`pages/tab-with-a-new-role-reloads-deleted-rows`](../../tests/known-issues/pages/tab-with-a-new-role-reloads-deleted-rows.mjs).

## How it shows

With the option `user`, one of two tabs gets a token with another claim over 4 s before the other. Later it is the only tab, and its `saved()` resolves. A reload shows the rows that the other tab left, however old. After a confirmed write it shows none while offline (P42, P43).

## Cause

The tab starts [a group of its own](tabs-of-one-user-share-another-organizations-rows.md), which saves under another name. `Keeper` in `device/keeper.ts` never returns to the first, and that is the only one that a new page reads.

Open.
