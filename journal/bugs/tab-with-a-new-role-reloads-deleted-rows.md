# A tab with a new role reloaded deleted rows

A model's test of the clients at `a105ae6d` found this. Its script is `pages/tab-with-a-new-role-reloads-deleted-rows`.

## How it showed

With `user`, one of two tabs got a token with a new role, and the other was closed. After `saved()`, a reload showed the rows that the closed tab had left, with one that had since been deleted (P42, P43).

## Cause

A tab whose claims differ from its leader's [starts a group of its own](tabs-of-one-user-share-another-organizations-rows.md), and saves its rows under another name. It kept that name for life, and no reload looks there.

## Fix

Such a tab looks each second, and in `saved()`, whether the first group still has a tab. If not, it takes that group's name again, with its rows and its connection.

## Cost and limits

While the first group has a tab, a reload of the other still finds no saved rows.

## Test

In `clients/typescript/test/tabs.test.ts`: "a reload finds the rows of a tab whose claims differed from one that has gone". "A reload finds the rows of a tab whose claims differ from an open one's" is expected to fail.

## Second reading

Of two such tabs only one returned, and [they ceased to share a connection](tabs-stay-apart-once-their-claims-agree.md).
