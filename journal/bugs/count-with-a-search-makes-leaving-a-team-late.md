# A count with a search made leaving a team late

## How it showed

A model's review of searches found it at `e2cbe868`. Its script is `searches/count-with-a-search-makes-leaving-a-team-late`.

Joining or leaving a team of 250,000 tasks held up all of a client's queries for 3 to 4 s, if one of them was a count with a search.

## Cause

An aggregate left a long transaction only if its first sync was one quick page, which takes tallies, and a filter that one user has gets none. The transaction's length was also measured in events, of which a rare search has few. So the count caught up through the whole team, and the channel had no checkpoint meanwhile.

## Fix

An aggregate on a channel refetches once it has had 4 MiB of pages inside one transaction, whatever its events and its first sync (`Feed::next_page`). A query that is loading holds up no other.

## Cost

An aggregate over millions of rows with no tallies may take longer to refetch than it would have taken to catch up. One whose user is charged for the bytes that it reads still catches up, since a refetch could spend that budget. That has an expected failure in [`aggregates.rs`](../../crates/serve/tests/serve/aggregates.rs).

## Test

`one_with_a_search_holds_up_its_channel_for_only_some_pages_of_a_large_move` in the serve crate's `aggregates.rs`. It had 32 pages before the fix, and allows 4.

## Second reading

Another model read the change, and found no fault.

A further model found a cost on the real system, which is open and has no test. If large moves come about as fast as a first sync, the count refetches again and again, and has no rows meanwhile. With 150,000 of 500,000 tasks moving each second, it showed one value in 30 moves, and three in a second run. Before the fix it showed them all. It is right once the moves stop. Moves four seconds apart, moves of 30,000 tasks, and updates of 30,000 tasks did no harm.

Sparing a count that has yet to join its channel was weighed, and not built. It would still refetch at the first move after it joined.
