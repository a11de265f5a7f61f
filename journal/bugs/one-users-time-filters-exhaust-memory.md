# One user's time filters exhausted memory

## How it showed

A model's review of filters on the time found it at `e2cbe868`. Its script is `clock/one-users-time-filters-exhaust-memory`.

With 400 counts over different intervals, an idle node grew by 4.4 GiB in a minute. It failed its health check, and refused other users' queries.

## Cause

Each interval is a plan, and at each tick each plan reads a whole bucket of time. A plan could have 128 such reads under way, and nothing bounded their sum.

## What has been fixed

All plans together have at most 128 pages under way for ticks, and take turns at them (`live/tick_pages.rs`). While a plan reads for one tick, its next ticks wait, and are then located together.

## Cost

With over 128 such plans, one's tick may wait for the others' pages.

## What that left

The script still failed. With a debug build on busy cores the node grew by 388 MiB and passed every health check, but refused 13 of 171 queries of other users.

## The second fix

Each plan in which a client compares the time counts as a 64th of its user's `filter_bytes_per_user`, and [its reads are charged](time-filter-reads-beyond-its-budget.md). It is a share and not a size, since the default limit grows with the node's memory, and the work of a tick does not shrink. Queries that differ only in other constants have one plan, so a search box beside a time filter counts once.

Each plan still reads a whole bucket from the store where it needs a second's rows. A read that has met a locked table gives up its place, and is outside the bound on pages.

## Test

`the_reads_of_many_time_filters_are_bounded_for_the_node_and_do_not_pile_up_with_the_ticks` in the engine's `ticks.rs`, and [`time_filters.rs`](../../crates/sharedview/tests/protocol/attacks/time_filters.rs).

## Second reading

A second model read the change, and found no new fault in it.
