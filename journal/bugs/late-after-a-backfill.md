# Two fault rounds were late behind large transactions (open)

## How it showed

At `87fe0cff`, on four cores, the campaign had 18 `Late` deliveries with seed 1090222 and two with seed 1090221 and edges. Those that it printed were of queries with subqueries, and came after an outage.
We took them for a slow recovery from it. That was wrong.

## Cause

We sorted the clients' record by time, and noted for each quarter of a second the furthest position that any client had been given.

**Seed 1090222.** The operation `role_timeouts` ends the engine's sessions, and then inserts and deletes 100,000 rows of 400 bytes. The ingester led again after 0.7 s. The late commits came five seconds after that outage, and directly after the delete.

| | |
|---|--:|
| until any client of any node had the position | 2.0 s |
| then until half the clients with no subquery had it | 0.2 s |
| or half of those with one | 0.6 s |
| or the two that were printed, which had moves | 1.0 s |

The first part is the same on all three serve nodes, so it lies in Postgres or the ingester. In the last second, a client that was reading history from 20 s earlier got no page either. So reads were probably waiting for the stores to apply the two transactions.
That client is the third violation that was printed. It had [a page for each transaction of wide rows](resume-after-minutes-away.md), and the wait took 2.2 s of its 3.9.

**Seed 1090221.** The commit fell in two seconds that wrote 40 MB of WAL, just as 66 new clients began. Others had its position after 0.9 s. This query got it 1.5 s later, with 32 MB more of the log in the same message.
So it had waited for a move of its subquery. The pause of the edge began only 0.4 s before that wait ended, and the client of the other edge was as late. The record does not show why the move's read was slow.
The stores had begun a new epoch ten seconds earlier, so it probably needed a fill, whose watermark waits behind the same backlog.

## What is open

A move waits for the log twice: once to reach the serve node, and once for the store to apply it, or for a fill's watermark. Nothing in the serve node was found at fault.

Both seeds were run once more at about `c3b7e480`, with the same flags on four cores each, and passed. The slowest delivery during `role_timeouts` took 1.8 s, where 3 are allowed.
Nothing was changed for this cause, and the campaign has gained aggregates and related rows since. So that does not show that it has gone.
