# A removed member began a new stream, and got the rows

A model found this when it checked a record of clients' requests at `e2cbe868` against the promises. Its script is `record/removed-member-begins-a-new-stream-and-gets-the-rows`.

## How it showed

A backfill of 200,000 rows committed, and then a user's removal from a team. 50 ms later she opened a query for the first time, and got the team's 20 rows.

## Cause

Only a token's first stream [waited for Postgres](../stream-starts.md). That covers a grant, which precedes the token. A removal can come at any later time.

## Fix

Every signed stream waits until its node has what Postgres had when the request came. The positions that were remembered for tokens are gone.

## Cost

Each new query with a token waits for one shared reading of Postgres's position, as a proxy's did. It gets a 503 while Postgres is down, or while its node is over 10 s behind. We did not measure the added time.

## Test

`nor_does_that_of_a_member_who_has_just_been_removed`, in [`newcomers.rs`](../../crates/sharedview/tests/protocol/attacks/newcomers.rs).

## Second reading

A second model read the change, ran no script of its own on it, and found nothing.
