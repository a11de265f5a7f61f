# Queries were live while the stream from Postgres fell behind

## How it showed

A model showed it in the second reading of [the fix for stalled queries](stalled-queries-say-that-they-are-live.md). Its script is `answers/slow-stream-from-postgres-is-called-live`. While the replication stream carried a third of what was written, a query said `live` with a row that was 20 s old, and getting older.

## Cause

A channel went only by the log that its node had heard of, and that arrived as steadily as ever.

## Fix

Each node already times how long it takes to reach the end of Postgres's WAL, for `sharedview_delay_seconds`. While that is over two seconds, its checkpoints are `behind` until they reach the latest known end. So they are once the node has stood still for two seconds while the leader says that its stream is held up, as by a large transaction.

At first only channels went by this. It is now part of `Front::is_late`, so Electric's protocol treats it as any other stall: an idle event stream gets a comment in place of `up-to-date`, and an idle long poll waits for a second heartbeat and then gets a 503.

## Cost

Queries say `behind` during a backfill that delays them. They learn of it some seconds late, since the WAL's end is read once a second.

While the leader lags, every idle long poll of every node gets a 503 about each 40 s, and its offset does not advance.

## Syncs

A sync still ended with `up-to-date` at whatever position had arrived, so a page that was opened after a write could say that it was current without that write. To leave the message out for as long as the node is late would freeze every client of a leader that stays three seconds behind.

So a late node waits until it has what Postgres was known to have when the request came. That goal does not move, and the response has every change through it, so a steady lag only delays the answer. After 10 s, a request with an offset gets what has arrived, without `up-to-date`, and a first sync gets a 503, as one with a token always did.

**Cost.** While a node is over two seconds late, each sync over HTTP takes that much longer, and twice that if it has several pages. At a lag of over 10 s none ends. A channel is unchanged, since it can say `behind`.

## What is left

A late change in a live response still ends with `up-to-date`, at a position where the rows are exact. No node can mend that. The message is the protocol's only end of a transaction: Electric's client shows nothing until it comes, and resumes an event stream from it. A lagging node can therefore send it with late changes, or show no changes for as long as it lags. To wait for the backlog, as a sync does, would only make them later, and Postgres would again be ahead when they were sent.

## Tests

`a_channel_is_behind_for_as_long_as_the_stream_from_postgres_is`, `an_idle_client_is_not_told_that_it_is_up_to_date_while_the_stream_from_postgres_is_behind` and `a_sync_does_not_end_up_to_date_while_the_stream_from_postgres_is_behind` in the protocol tests. `late_changes_end_with_an_up_to_date_at_which_the_rows_are_exact` shows what is left.

## Second reading

Another model kept 20 idle long polls on one node: on a quiet database, beside a large open transaction and another database's writes, and under about 3,000 rows a second. All 134 ended on time with a 200. It tried no cluster, and no event stream.

A later reading delayed the stream by a steady 7 s. First syncs and resumes of rows, subqueries and a window all ended, on a busy database and an idle one, in about 6 s, or 12 s with several pages. They could lack the last second of writes before the request. A delay of 4 s was not noticed, since the node counts only the least that it is late by, so those syncs ended at once with rows that old. Bulk loads and a restart of Postgres refused no first sync.

## Why a late `up-to-date` is no wrong answer

The protocol defines `up-to-date` as a position at which the client's rows are exact. It cannot mean that nothing newer exists, since a commit can always be on its way. So a late one breaks the promise of 2 s, and no other.

A model checked this as a sceptic at `4bf6f264`. With the leader minutes behind, the test now requires that the response has the first commits in order, that all are at or before its position, and that the next is after it. The cost is that Electric's client cannot show that it is late while its rows keep changing. Ours says `behind`.
