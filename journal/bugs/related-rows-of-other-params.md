# Related rows came from a query with other `params`

A model's review of devices found it at `abec9e5b`. Its scripts are `devices/partial-query-shows-related-rows-of-other-params` and `devices/guess-shows-related-rows-of-other-params`.

## How it showed

A product of the German shop was shown with the American price, in a `partial` query and under a guess.

## Cause

`definitionOf` gave every relation the scope of its shape with no `params`, although a related shape may take its parent's.

## Fix

A relation that takes values from the request has its query's `params` in its scope. The engine already said so if it could tell the condition, by `has_request: true`. It now sends `false` for a relation that takes some in a condition that it cannot tell.

Giving every relation its parent's `params` needed no change in the engine. But an assignee could then no longer be borrowed from a plain list of users, and a guess's `insert` of a comment would have needed the board's `params`.

## Cost

A relation that takes only some of its query's `params` borrows less than it could. A query that an earlier engine described keeps the old behaviour, for conditions that are not told, until it is fetched anew.

## Tests

`answers.test.ts` has "related rows are lent across `params` only if they take none", and `stream/rule.rs` has `a_relation_says_whether_it_takes_a_value_from_the_request`.
