# A tab showed the rows that its leader had brought back from another organization

A second model's reading of [the fix that lets tabs share again](tabs-stay-apart-once-their-claims-agree.md) found this. It is older than that fix. Its script is `switch-and-back-shows-another-tab-other-rows`.

## How it showed

Two tabs had one `user` and one organization. The leader switched to another, and back within 4 s. The other tab's token never changed, yet it showed the other organization's rows until the engine had answered the leader.

## Cause

A report has the claims of the leader's present token. Just after a switch, its rows are still those of the former one.

## Fix

A report says whether the leader's rows are in doubt. A follower that has rows of its own, and has missed a report, does not replace them with such rows.

## Cost and limits

Such a follower waits until the leader's doubt ends, which takes one answer of the engine, or at most 8 s. A new tab, or one whose own claims have just changed, still takes rows that are in doubt, as it would from the store.

## Test

In `clients/typescript/test/tabs.test.ts`: "a tab copies no rows that its leader has brought back from another organization".

## Second reading

In the model of a browser, a follower that is offline keeps its rows while its leader switches and comes back, and both catch up afterwards. That story is now a test. It was not tried in Chromium.
