# Judging everyday operations, delays and health

**The problem.** `6afde86` passed 585 injected faults, and then gave wrong rows after `ALTER TYPE … RENAME VALUE`, and stalled for good after a `pg_dump | psql`.
The campaign knew five migrations, none with a write open across it. It excused every delay during every fault, and asked for health only to learn when a fault was over.

## Where the right answer comes from

The checker replays the source's history, as read from a slot of its own. But a slot prints a value by the catalog that it has at hand, so
for a write that is open across a rename the checker's slot gives the old label too. It would have agreed with the bug, or failed to replay.

| option | why not |
|---|---|
| Replay, and convert open transactions' values by storing them on the copy before each migration | Which catalog printed a value also depends on the decoder's caches, so two labels that swap cannot be told apart. The copy would also have to follow partitions, keys and dropped tables. |
| Have the writers record what they meant | A second model of Postgres, to be extended with every operation. |
| Read the tables after each commit, under a lock | A crash between the commit and the read loses a state. |
| **End each transaction by running every query on the source, and writing the results into the log** | The tables must be small, and their commits take turns. |

Only the last was built. A note commits with its transaction, so it survives crashes, failovers and restores as the rows do, and it knows nothing of any
particular migration: a new operation is a few lines of SQL. The lock is on a table and not an advisory one, because taking it also makes the session read the catalog again.
A command that cannot be in a transaction can have no note, so `DETACH PARTITION CONCURRENTLY` is tried only on an empty partition.

## What it finds in `6afde86`

Small rounds (100 subscriptions, 200 commits/s), each run once. Their output is in [results/faults/6afde86.txt](results/faults/6afde86.txt).

| operation | verdict |
|---|---|
| Renaming or swapping enum labels; `DROP ATTRIBUTE` | `WrongState`, also in first syncs |
| Swapping two columns and swapping them back | `Gap`, for clients that were away |
| **Adding a column and dropping it again; renaming a label in a filter and back** | The same. Nobody had listed these. |
| `UPDATE` and then `ADD COLUMN` in one transaction | `NeedlessRefetch` |
| Restoring the data of the engine's own tables; `transaction_timeout` on its role; a purge of the saved log | `NoRecovery`. With the timeout, also `FalseHealth` on all three serve nodes. |
| An expired password; a `reject` in `pg_hba.conf` | `Protocol` (a 400) and `Leak` (it names the role) |
| Replacing a primary key, with a role that owns nothing | `NoRecovery` |
| **A partitioned table, with that role** | A 400, though `doctor` said that the database was ready. Nobody had listed this. |
| Two SERIALIZABLE `CREATE TABLE`s | `Harm`: one got 40001 |

**The first version missed the 400.** It ended all of the engine's sessions after changing the password, and an engine with no session at all answers 503. The bug needs the stream
to go on while the pool reconnects, so the operation now ends only idle sessions, and then brings new clients.

**Three false alarms were the checker's own**, and were mended before any verdict rested on them. A slow reader is still taking in old messages long after a migration, so for it "served since" is
now reckoned from its last commit. A sleeper's absence began only when the slowest of its batch had synced. And the client that is tied to one node, to judge its health, was called late while that node was down.

## Delays

Each fault now has an allowance, taken from [the deployment guide](../docs/operations.md#when-things-fail) before any run, or none if the guide gives no time. [Guarantees](../docs/guarantees.md) has the table.
The guide assumes a load balancer, so a client no longer retries on the node that has just failed it. Otherwise one in some thousands would pick a dead node eight times in a row.

## Health

A serve node may not say 200 for 10 s on end while Postgres commits changes for its probe and the probe gets none. Wording it as a stretch of 200s, and not as a deadline,
needs no grace for a node that has just recovered. Against a node that always says 503, there is the opposite rule: none may while nothing is wrong.

## Two checks that had been loosened

Both were reviewed by someone who wrote neither.

| check | verdict |
|---|---|
| The TCP window's unit test allowed a wait of 30 ms at 80 MB/s, and was rewritten to allow up to 125 ms, at 45 MB/s | **The old check was right, and is back** beside the new one. The present code passes it unchanged: its longest wait is 13 ms. Its assertion that a source which keeps up is left alone stays out, since the steering is now always on, which [the documents say](../docs/postgres.md). |
| The simulation let a crash that Postgres would not locate end an epoch, and [the page on the log](design/log.md) was changed to match | **The old promise was right, and is back.** Nothing is undone in such a crash, so only a client that was ahead of the saved log may refetch. With the rule restored and every crash hidden, 6 seeds of 600 failed, and `0b573ea` fixed the engine. The rule is also narrower than it ever was: it had let a client at any position refetch. |
