# A moved row vanished from a list in byte order

## How it showed

A model that rebuilt public reports about other systems found it at `e2cbe868`. Its script is `reported/moved-row-vanishes-from-a-list-in-byte-order`.

A card that was dragged to the top of a list, ordered by a column in `COLLATE "C"`, was gone while its write was pending.

## Cause

Guesses ordered text by the runtime's collation, since the client was not told the column's.

## Fix

The schema names the collation. Byte order is followed exactly. In English, the first letter or digit that differs decides, and anything else waits for the engine, because libraries disagree about punctuation. Other locales always wait.

The schema is a header, whose size is limited. So it leaves out a default of English or byte order, unless the query sorts by the column. The client then assumes only what those two agree on, as it does for a query that an earlier release saved.

## Cost

Where the client cannot tell, a changed row stays in its place, and a row that enters a list is not shown in it until the write is confirmed.

## Test

In `clients/typescript/test/live/guesses.test.ts`: "text is put in order where its collation is known, and stays in its place elsewhere". `the_schema_says_how_text_and_enums_compare` tests the header.
