# A filter with a long jsonb path kept a node busy after its client had gone

## How it showed

A user with a token asked for the subset `doc #>> $1 = 'x'` of 20,000 rows, with a path of 100,000 names, and hung up. The node went on with a whole core. So it did for `#>`, and for `?|` with a long list.

A shape with `doc #>> $1 IN (…)`, a path of 12,000 names and 1,000 values left three backends busy in Postgres.

## Cause

Each row stayed within [its allowance](one-filter-freezes-a-node.md), and [an abandoned read](abandoned-reads-escape-every-limit.md) ends with its page. But a page's time was checked only between the store's pages, and one of those can have tens of thousands of rows.

A path of any length could be a lookup key. A fill repeats the path for each key, and Postgres takes each copy apart again for every row that it tests.

## Fix

A costly page now ends at any row once its time has passed, which is a sixteenth of `--lease`. That holds whatever makes the filter costly.

A path of over 16 names, or over 256 bytes of them, is no lookup key.

Such a filter is still slow for a client that waits, and takes turns with other work. A window's first rows and a page of changes cannot end in this way, and are still read to their end. A user with a token reaches those only through a named shape's own filter.

## Cost

A costly first sync has more pages, and each reads again what is left of the store's page. A filter whose only key was such a path is now a scan, and its clients refetch once.

## Tests

`a_costly_page_ends_in_time_although_the_store_gave_all_its_rows_at_once` in the engine's `cost.rs`, and `a_long_jsonb_path_is_never_a_key` in the planner's tests. Both fail without their fixes.

With real processes, the node was idle again about half a second after each of those clients had hung up, and no backend was left busy.

## Second reading

It broke neither change, and each test fails without its own. A real node with a lease of 2 s gave three costly first syncs in 8 to 55 pages, with most keys too long for an offset.
They had exactly Postgres's rows, and so did nine costly subsets, some with an order, a limit and an offset.

By reading alone: a page that ends in time has the cursor that a full page would have at that row, and offsets count rows, not pages. A key is part of the paths that a handle names, so no page goes on in another order.
While two builds share a cluster, a client with a long path may refetch more than once.
