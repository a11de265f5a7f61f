# An on-demand list that was filtered by a joined row was ready and empty

## How it showed

A model's review of saved writes, the TanStack DB adapter and server rendering at `abec9e5b` found it. Its script is `outbox/list-filtered-by-a-joined-row-is-ready-and-empty`.

With TanStack DB 0.15.2 and an index, the first three issues of one assignee were `ready` and empty for good, where Postgres had five.

## Cause

TanStack DB asks for `limit` rows after a cursor. The adapter ignored the cursor, and loaded a window of `offset + limit` rows. That `offset` stops at the list's own limit, so once the join had dropped enough rows, TanStack DB was given the same window again and concluded that there were no more.

## Fix

A request is answered only when a window has `limit` rows after its cursor, or is not full (`tanstack/pages.ts`). The adapter tests the cursor with TanStack DB's own evaluator, on the confirmed rows, since a guessed deletion would make a full window look short. A window that lacks them is doubled.

Two other ways were rejected without being built. With the cursor in the query's filter, a row could fall between two pages. Loading every matching row is right, but a board would download all its issues to show three.

## Cost

A list whose join drops rows, or whose cursor has ties, holds up to twice the rows that it has had to look at, and takes a round trip for each doubling.

## Test

In `clients/typescript/test/live/collection-forms.ts`: "random lists are right through commits, alone".

## It took other screens' rows after a sign-in

A model's review of the fixes to the adapter met this once in 572 results of `outbox/tanstack.mjs`, and then wrote `clientcheck/list-filtered-by-a-join-is-short-after-a-switch`. After a change of organization or a sign-in, such a list was `ready` with the issues 130, 140 and 150, which another screen had loaded, where Postgres had 110, 120 and 130.

While a collection loads again it is empty, and the adapter answered requests at once, so that revoked rows would be published as gone. TanStack DB took that for an empty page, and so had no boundary beyond which rows are strays. When the rows came, other screens' filled the list, and it asked for no more.

A request with a limit now waits until the collection has its rows (`tanstack/demands.ts`). A live query publishes its withdrawals without it. An effect does not: with the same change, effects kept a signed-out user's rows. So their requests are still answered at once, and **an effect that is filtered by a join still has this bug** (`clientcheck/effect-filtered-by-a-join-is-wrong-after-a-switch`). Ending an effect's wait, as `Publisher.track` does for a live query, should fix it.

The tests are the three that end in "after a sign-in", in `clients/typescript/test/live/collection-forms.ts`. The last is expected to fail.
