# A ready join lacked its partners

## How it showed

A model found it in the second reading of [the fixes to collections](../on-demand-collections.md). Its script is `ready-join-lacks-its-partners`.

After a change of user, an on-demand join was ready for a round trip with no partners, so an inner join was ready and empty. The next page of a list lacked them too, in a subquery or a second live query.

## Cause

Collections became ready inside a batch, in which a live query updates its status before it has run and asked for partners. Also, a join waited only for keys that a commit had brought.

## Fix

A live query is not ready until it has run and has its partners. A join waits for all keys but a guess's.

## A separate list

A list that is a live query of its own keeps its old rows while it loads others. A second live query that joined it showed those with newer partners, for a round trip. Now no live query publishes while one that it reads is waiting. So one that is made during such a wait is loading until that ends.

A list's wait could also hide a revocation for any time. If it keeps changes back for longer than `patience` while the client is live, the list publishes them and is loading.

## Test

In `clients/typescript/test/live/collections.ts`: "nothing is ready and empty, or lacks its partners, between two users", "the next page of a list is joined only once its partners have loaded", the two on joins of a separate list and "a list whose next page outlasts the patience hides no revocation".

## Second reading

The lost wake-up of the first version now has a test, which fails with that version's rule: "a join of a separate list goes on when that has waited and found nothing new". The list's new timer [outlived its client](waiting-list-keeps-node-alive.md).

The same file twice passed 80 s late. The fault was in "a join publishes although each answer brings another key", whose `fetch` went on waiting for a key after the test had closed its client, until the 90 s of `until` ran out. Slowing that `fetch` by 150 ms made the file take 101 s. It now ends with the test, and adds no board after that.
