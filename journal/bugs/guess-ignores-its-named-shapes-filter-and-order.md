# A guess ignores its named shape's own filter and order

The manual has always said so. It is open.

## How it shows

A guess changes a row so that it fails its named shape's own `where`, or moves in its `order_by`. The row keeps its place until the write is confirmed. No confirmed state is wrong.

## Why the client cannot fix it

It is not told the shape's definition. Two shapes, with `WHERE NOT done` and with no filter, send the same messages while no row is done. After a guess sets `done`, one must drop the row and the other keep it, and no rule in the client can do both. The same holds for two orders that agree on the present rows.

To guess nothing for named shapes would end optimistic writes, since browsers have no other queries of the engine.

## What the engine could do

It cannot send every filter. That is the permission rule, and may read hidden columns, other tables and the time. It could send the order and the limit, and those conditions that read only returned columns. That is an addition to the protocol, which shows users a part of the rule, and has not been tried.

Until then, put a condition or an order that writes change in the query, and not in the shape.

## Tests

Two expected failures in `clients/typescript/test/live/guesses.test.ts`: "a guess heeds its named shape's own filter", and the same for its order.
