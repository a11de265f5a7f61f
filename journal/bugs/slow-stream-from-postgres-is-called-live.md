# Queries were live while the stream from Postgres fell behind

## How it showed

A model showed it in the second reading of [the fix for stalled queries](stalled-queries-say-that-they-are-live.md). Its script is `answers/slow-stream-from-postgres-is-called-live`. While the replication stream carried a third of what was written, a query said `live` with a row that was 20 s old, and getting older.

## Cause

A channel went only by the log that its node had heard of, and that arrived as steadily as ever.

## Fix

Each node already times how long it takes to reach the end of Postgres's WAL, for `sharedview_delay_seconds`. While that is over two seconds, its checkpoints are `behind` until they reach the latest known end. So they are once the node has stood still for two seconds while the leader says that its stream is held up, as by a large transaction.

## Cost

Queries say `behind` during a backfill that delays them. They learn of it some seconds late, since the WAL's end is read once a second.

Electric's protocol is unchanged, and so still says `up-to-date` at the position that has arrived. Its only other answer is a 503, which every idle client of every node would get.

## Tests

`a_channel_is_behind_for_as_long_as_the_stream_from_postgres_is` in the protocol tests.
