# A rendered page showed a write without the one before

A model's review of saved writes and server rendering at `abec9e5b` found this. Script: `outbox/rendered-page-shows-a-write-without-the-one-before`.

## How it showed

A user made two writes and followed a link. The server rendered the next page before the first was applied, and the old page saw that one confirmed. The new page drew the second write's guess over rows that lacked the first, for 2 s on a slow link.

## Cause

`PendingWrites.over` replayed only the writes that the client was still guessing. The first had left the store, and nothing compared the page with it.

## Fix

- The page is `loading` if it is below the floor, which the store keeps for removed writes. That covers a lone write, and one of another writer.
- It is also `loading` if a guessed write follows one that the page lacks and this client cannot replay. That needs no floor, which may have been dropped, or raised by another tab after this one read it.
- A write that is still in the store is replayed even if the client's own rows have it.
- Earlier visits' guesses wait until the floor has been read. Making the page `loading` for that time would have made every page flash.

## Cost

Such a page has no rows until the client's own are there. The floor is where the client was when it removed the write, so a page from between the write and that position is hidden too. The server's HTML is still drawn until the store has been read.

## Tests

In `clients/typescript/test/live/react.test.ts`: the three "a page that lacks a write which has since left the store is loading".
