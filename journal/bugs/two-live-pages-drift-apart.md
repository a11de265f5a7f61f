# Two live pages drift apart: no fix exists

## How it showed

The guarantees admit it, and it has no script. A client has rows 4 and 3 as `ORDER BY id DESC LIMIT 2`, and rows 2 and 1 as `id < 3 ORDER BY id DESC LIMIT 2`. Row 5 is inserted. Row 3 is then in neither page.

## Cause

That is what the two queries mean. After the insert, Postgres gives 5 and 4 for the first, and 2 and 1 for the second.

## Fix

There can be none in the engine. Every state of a shape must be its query's result at one position. Row 3 is in neither result, at any position from the insert on, so sending it in either page would be a wrong answer.
Nor can the engine refuse the pair. Each page is a valid query by itself, they may be on different nodes, and nothing in a request says that one continues another.

A client that wants a whole list must ask for queries that cover it, by [giving the earlier page an end](../../docs/queries.md#windows).

## Cost

None.

## Tests

`two_live_pages_have_every_row_exactly_if_their_queries_do` in `sv-engine` plays the example, with and without an end.

## Second reading

The proof holds. Row 3 is in neither query's result, so sending it would break the promise that a state is its query's result. The two requests can each be made alone, so neither can be refused.
