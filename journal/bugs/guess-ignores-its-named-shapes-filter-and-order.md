# A guess ignored its named shape's own filter and order

The manual said so from the start.

## How it shows

A guess changes a row so that it fails its named shape's own `where`, or moves in its `order_by`. The row keeps its place until the write is confirmed. No confirmed state is wrong.

## Why the client could not fix it alone

It was not told the shape's definition. Two shapes, with `WHERE NOT done` and with no filter, send the same messages while no row is done. After a guess sets `done`, one must drop the row and the other keep it, and no rule in the client can do both. The same holds for two orders that agree on the present rows.

To guess nothing for named shapes would end optimistic writes, since browsers have no other queries of the engine.

## Fix

The engine cannot send every filter. That is the permission rule, and may read hidden columns, other tables and the time. `crates/http/src/stream/rule.rs` sends the order, the limit, and each top-level condition whose every token is on a list of what the user may know. It works on tokens and writes the text anew, so a construct that nobody thought of is left out, and so is a comment.

The first plan was to send every condition on returned columns. That leaks: `email <> 'ceo@example.com'` and `salary < 100000` hold for all of the user's rows, and tell them something new. So no constant of the operator's is sent. For `column = constant`, only the column is named, and the client reads the constant from the row that it guesses about. A user with no rows never learns it.

The rule is an attribute of one column in `electric-schema`. That reaches the client with every page, comparisons included, and is saved with the columns, so no stored format changed. A key of its own would be taken for a column by Electric's client.

`writes/rule.ts` uses a rule mostly to reject. Two things went beyond that:

- A card that is moved from `board = $2` to another board would have left one list without entering the other. So if the rule has every use of the request's values, a row enters the same shape under other `params`. The conditions that are not told are taken to hold still, as they always were.
- An insert often leaves out a column that the API fills in, such as the owner. So its NULLs reject nothing.

## Limits

A change to a column that only an untold condition reads, such as `status <> 'done'` or a subquery, keeps the row in place until the engine answers. To repeat that condition in the query mends it. A proxy's shapes have no rule, since nothing says which of their values are the user's. Each page of a named shape splits its filter into tokens once more.

## Tests

In `clients/typescript/test/live/guesses.test.ts`: "a guess heeds its named shape's own filter", the same for its order, and the two tests after them. `rule.rs` has the filters of which nothing may be told.
