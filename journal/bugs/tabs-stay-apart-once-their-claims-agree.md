# Tabs kept two connections after their claims agreed again

A second model's reading of [the fix that keeps tabs to their own claims](tabs-of-one-user-share-another-organizations-rows.md) found this. Its script is `tabs-stay-apart-once-their-claims-agree`.

## How it showed

With `user`, a new tab had a new session's token, and the older tab got that token some seconds later. They kept two connections for good (P46). So did two tabs with the same claims, once a third with other claims had closed.

## Cause

A tab that has a group of its own hears no reports from the first group, and [returned](tab-with-a-new-role-reloads-deleted-rows.md) only when that had no tab. Since `sid` and `auth_time` count, any new sign-in can part tabs.

## Fix

The first group's leader announces its claims to all tabs of the store, once the engine has confirmed its rows under them. A tab that has left returns, with its rows, when its own agree. Earlier builds ignore the announcement.

## Cost

One message between tabs for each answer of the leader's `token`.

## Test

In `clients/typescript/test/tabs.test.ts`: "tabs share a connection again once the … has the new session too" and "tabs go on sharing a connection when one with other claims has gone". In Chromium, three tabs also switched organization 14 times while the engine paused, and none went back to another's rows.

## Second reading

In Chromium, the first tab switched, reloaded or changed its user in nine ways while another was apart. Switching back and forth showed [an older bug](switch-and-back-shows-another-tab-other-rows.md). Writes were not tried.
