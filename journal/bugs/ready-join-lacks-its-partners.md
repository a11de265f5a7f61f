# A ready join lacked its partners

## How it showed

A model found it in the second reading of [the fixes to collections](../on-demand-collections.md). Its script is `ready-join-lacks-its-partners`.

After a change of user, an on-demand join was ready for a round trip with no partners, so an inner join was ready and empty. The next page of a list lacked them too, in a subquery or a second live query.

## Cause

Collections became ready inside a batch, in which a live query updates its status before it has run and asked for partners. Also, a join waited only for keys that a commit had brought.

## Fix

Statuses change outside the batch, failures first. A join waits for all keys but a guess's.

## What is left

A list that is a live query of its own may keep its old rows while it loads others. A second live query that joins it then shows those with newer partners, for a round trip. The adapter can make a join wait only for that join's own request, since nothing else makes it publish again. One live query with both the limit and the join is exact.

## Test

In `clients/typescript/test/live/collections.ts`: "nothing is ready and empty, or lacks its partners, between two users" and "the next page of a list is joined only once its partners have loaded". "A join of a separate list is whole while that waits" is expected to fail.
