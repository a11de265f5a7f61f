# A tab is served by another tab's role

A model's review of the clients and connectors at `ccd6d130` found this. Its script is `browsers/tab-is-served-by-another-tabs-role`.

## How it shows

With the option `user`, two tabs have tokens that differ in `role`, or in a list of teams that has only grown or shrunk. The follower is live with the leader's rows, or keeps its 403, and `refresh()` does not help (B2, P31, N3).

## Cause

`Keeper` in `device/keeper.ts` compares tabs by the rule for writes, which leaves out roles and such lists. [A claim with an unusual name](tabs-of-one-user-share-another-organizations-rows.md) is missed in the same place.

## Fix

Tabs [compare every claim](tabs-of-one-user-share-another-organizations-rows.md#fix) that is about the user, roles and lists included.

## Test

In `clients/typescript/test/tabs.test.ts`: "tabs with one `user` share no rows across …".
