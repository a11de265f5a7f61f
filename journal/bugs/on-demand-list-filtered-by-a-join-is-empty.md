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
