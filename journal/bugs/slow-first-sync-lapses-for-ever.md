# A first sync of busy rows may never end if its pages outlast its tokens

A second model's reading of [the fix for returning members](returning-member-is-sent-what-was-deleted-meanwhile.md) found this. Its script is `slow-first-sync-lapses-for-ever`. That fix caused it, and **it is open.**

## How it shows

Electric's client took 12 s over each page, with tokens of 5 s that were issued on demand. One row changed twice a second. The first sync began again five times, for `access_lapsed`, and did not end. It ends if the rows are quiet, and on `e2cbe868`.

## Cause

The client gets its next token only when it has read the page. If that is over 5 s after the last one expired, the engine cannot tell it from a user who was shut out meanwhile. Only shapes that use a claim other than `sub` are affected.

## What was considered

| option | why it was not built |
|---|---|
| Check only after the last page | The changes that follow cross the same lapse. |
| Forgive a lapse of up to `--page-timeout` | A removed user could keep a page's handle, and read that much on their return. |
| Undo the fix | A refetch reveals nothing, and the old bug did. |
| Send the net difference across a lapse | It would mend this, but needs a catch-up that nets across pages. |

Tokens that last longer than the first sync avoid it.

## Test

`known_issue_a_slow_page_of_busy_rows_counts_as_a_lapse`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs), is its expected failure.
