# An oracle that checks every state

## The problem

Every state of every client must be compared with Postgres's own answer. Done literally, two minutes at 2,000 commits/s
and 2,400 queries is 576 million evaluations. One of the nested query took 0.4 ms under `EXPLAIN ANALYZE`, so even at a
quarter of that it is 16 CPU-hours a round.

## Options

| option | why, or why not |
|---|---|
| Check a sample, or only the settled state | A move that is one transaction late settles to the right rows. Not built. |
| Evaluate queries in the checker | A second evaluator, which can share the first one's misreading of SQL. Not built. |
| For each changed row, ask Postgres which subscriptions it matches | Every row against every query, with a round trip for each transaction. Estimated at 20 minutes a round, and not built. |
| Run each query in full after a transaction that touches a table that subqueries read, and once over all the row versions of the stretch between two of those | Chosen. It rests on one fact: while the inner tables stand still, a row's fate depends on that row alone. |

Rows in the copy carry a version number, so a query returns an array of integers. The judge keeps exact differences and
no digests, so a violation names the row. Two checks watch the shortcut: at the end the copy must equal the source, and
each tracked result must equal a last full evaluation. In the random test every table is an inner table, so the shortcut
is hardly ever taken there.

## What it costs

All on a shared 32-core machine at a load average of 80 to 160, with 8 connections to the oracle.

| round | transactions | states | judged in |
|---|--:|--:|--:|
| 200 subscriptions, 12 faults | 20,063 | 113,096 | 15 s |
| 2,000 subscriptions, 20 faults | 277,313 | 1,523,548 | 132 s |

Other full rounds took 156 to 344 s, so judging takes about as long as running. The cost follows the rate of changes to
inner tables, which is why the workload has only four a second. In 200 samples of the oracle's activity, half was one
shape, `assignee_id = $1 OR project_id IN (…)`, for which Postgres scans the table. For a while the workload had 16 of those and
not 126. The machine was too busy to tell how much that saved, and it tested less, so they are back.

## Wrong guesses

- **An excuse for a refetch never ran out.** It first covered every session that began before the disturbance ended. The
  session that a refetch starts is one of those, so after one failover each client had a free 409 for the rest of the
  round. Now the excuse ends when the client is next served. Seeds 1 to 3 were judged by the looser rule.
- **Clients that slept through the whole round** were meant to test old history. But most rounds lose history legitimately
  at some point, which excused them all. Now 24 fall asleep before each episode, for 5 to 160 s.
- **A migration's text in the log** is replayed on the copy. With DML in the same string, the DML was applied twice: once
  from the text and once from the stream. Each DDL statement now has its own message.
- **`test_decoding`** would have been easier to parse, but its commit row has the end of the commit record, and the
  protocol's position is the start. The checker reads `pgoutput` with a decoder of its own.
