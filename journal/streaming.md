# Transactions in progress

**The problem.** The walsender decoded a transaction only at its commit, and sent nothing else meanwhile. Ten million rows in a table that nobody syncs delayed every client by 14 s.

Postgres can instead send a transaction in blocks while it is written. Which transactions it sends that way depends on the walsender's memory and on when it connected, so two ingesters
see different messages for one history. They must still make the same log.

| option | |
|---|---|
| **Keep the blocks as they came, and decode them at the commit** | Chosen, and [later sorted as they come](#sorting-before-the-commit). One decoder sees one sequence of messages either way, so migrations, catalog events and netting needed no change. |
| Decode and sort each block as it comes | Not built. It would take about half of what is left off the commit. But a row's layout and key depend on catalog events that commit while the transaction is open, or that it makes itself and may roll back. |
| Broadcast blocks, so that nodes too have only the commit left | Not built. Every reader of the log would have to undo savepoints and survive a change of leader in the middle. |

## Postgres does not report every rolled-back savepoint

The protocol has a message for the abort of a subtransaction, and our first design trusted it. But Postgres sends it only for a subtransaction that it has marked as streamed, and it marks only
one that still has changes in memory at the end of a block. One that was spilled to disk, and is read back in more than one piece of 4,096 changes, has none.
A walsender spills an open transaction whenever it reconnects, so **a failover in the middle of a backfill would have delivered rows that were rolled back.**

`streamed::a_reconnect_in_the_middle` shows it. With the messages trusted, it gets 11,002 rows in place of 1,002, on each of 15.18, 16.16, 17.12 and 18.7.

So the engine ignores those messages. At the commit it asks `pg_xact_status` about the subtransactions in each megabyte, on the server that holds its slot. That also needs no memory for
each subtransaction, of which a loop with an `EXCEPTION` clause makes millions. A transaction without savepoints costs no query. The price is that rolled-back rows stay on our disk until their transaction ends.

## Other differences from a whole transaction

- **An empty transaction.** Postgres leaves one out when it sends it whole, but not when it streams it. It would become an anchor that the next leader cannot find, so the replay leaves it out too.
  One case remains: a logical message carries the id of its top transaction. A large transaction whose only published content is a message in a rolled-back savepoint therefore appears only when it is streamed.
  If a leader changes just then, a new epoch begins. No row is wrong.
- **Announcements of tables** are repeated for each streamed transaction, and one from a rolled-back savepoint can be out of date by the commit. After a replay the decoder goes back to the last that arrived.
  The test for this passes without that step, probably because current releases announce the table again. We kept it for older ones, on which it is untested.
- **The walsender's cache of enum labels** now sees old snapshots, and uncommitted renames, of transactions that later abort. We feared that it would keep their labels. The tests show that it does not.

Every test reads its history both ways, and compares the events, their positions included.

Two rounds of the fault campaign ran with `logical_decoding_work_mem` at 64 kB, so that its large writes were streamed: 30 faults of the ingesters and Postgres, at 650 to 790 commits/s, with no violation
in 1.1 million states. The end-to-end tests ran that way too. One, in which a serve node is cut off from the log, failed with Electric's long-polling client 15 s late, and did so once more in about 30 further runs.
In the runs that passed, that client sent a third of its requests to the node that was cut off and waited a second after each. We caught no failing run's requests, but the serve role has since been changed so that such a client catches up faster.

## Bounds

Memory is a few megabytes, whatever the size and number of the transactions. The files hold 16 GiB together. If they would hold more, the disk fails, or the commit log cannot be asked,
the session ends and the next one does without streaming. Postgres then keeps the transactions as it did before. That lasts until the session after.

The engine lowers `logical_decoding_work_mem` to 4 MB for its own walsender, since no commit passes during a block, and an earlier trial had 64 MB take about a second.

## Measured

The slowest of 50 small commits a second to reach a client, around one large statement. *Bare* is `pg_recvlogical` with streaming and 4 MB, on a second slot in the same run.
Postgres 18 and one engine process shared 32 cores with a load average of 28 to 47. Each figure is one run.

| | before | after | bare |
|---|--:|--:|--:|
| 10 million rows that nobody syncs | 14.1 s | **0.19** | 0.15, 0.58 |
| an update of 100,000 synced rows of 50 bytes | | 0.21 | 0.06 |
| 300,000 | | 0.56 | 0.08 |
| 1 million | 3.96 | **1.85, 1.73** | 0.17, 0.14, 0.13 |

The aim was a second more than bare. It is met at 300,000 synced rows, by interpolation up to about 600,000, and **missed at a million.** What is left is the engine's own: it decodes, sorts, broadcasts and applies the rows after the commit, at
about 1.7 µs each. On a machine where Postgres writes faster than one walsender decodes, the walsender's backlog comes on top.

## Sorting before the commit

The spool now sorts each change by its primary key as it arrives, still undecoded (`a9784f6`). The transaction's other messages go in an *outline*, which the decoder takes in order at the commit, a step for each run of changes.
That settles each run's layout, and whether it was rolled back. A thread then merges and decodes the runs while the leader nets, compresses and broadcasts them. If the key turns out to have been another, the changes are sorted again.

`make bench-sweep ARGS='--scenario backfill'` gives the longest that a client of another table waited **beyond** a bare reader with streaming, and the same for a move that follows the commit, which needs the store to have applied it all.
Each figure is one transaction, in milliseconds, on a shared machine. No answer was wrong.

| | load average | the bystander | a move |
|---|--:|---|---|
| a million synced rows of 8 columns, one process | about 150 | 836, 463, 12 | **1,098**, 877, 0 |
| | about 50 | 12, 541 | 272, 868 |
| in a cluster, with one serve node | about 40 | 469, 457 | 938, 807 |
| 10 million rows that nobody syncs, one process | about 50 | 389, 272 | 0, 0 |
| in a cluster | about 40 | 253, 101 | 168, 87 |

The bystander's aim of a second is now met in all of these. A figure near zero means that the bare reader was itself late. One process peaked at 235 to 296 MiB.

At 16,384 and 30,000 rows or values, the bystander of the `sizes` scenario was 3 to 91 ms behind its reader in all 12 series, against an aim of 100. That reader does not stream, so it is slower than the one above.

## Under Kestrel's load

**The aim is missed on the `machine` profile with [the `maintenance` part](design/kestrel.md#the-rough-mix).** Two shortened runs ([results](results/kestrel-maintenance.txt)) shared the machine with other work that took 18 to 20 of its 32 cores.
Both were exact, and neither the new column nor the backfill made anybody refetch. Postgres needed 57 and 62 s for the update, so in the first it committed after the writes had ended.

In the second, deliveries just after the commit were up to **5.2 s** behind the bare reader, and took about 5 s to return to normal. That also failed `storm` (2.7 s) and `first_sync` (2.8 s). Even before the commit, single deliveries took up to 2.2 s.
Twelve serve nodes each receive, decode and sift the million rows there, where the sweep has one. We have no profile that says how much is due to that, and how much to the shared machine.
The remedy that would remove the stall is the third option above: to broadcast the rows before the commit.

The gate is stricter than the aim. The bare reader caught up 0.16 s after the commit, and later commits have the usual p99 of 250 ms, so passing needs a stall of about a third of a second.

`source` failed too: one group was read 6 times in the first run and 3 in the second, where 2 are allowed, and about 100 of 100,000 were read again. A fill that is in flight when a column is added is read again, which explains two reads.
We guessed that the rest were attempts that timed out on the migration's lock, but found none of those in the second run's statement log.
The code has a cause that fits. Between the commit of `ADD COLUMN` and its arrival in the log, every read of the table fails on its receipt, after Postgres has found the rows. The error came back at once, and serve nodes
try again after 20, 40, 80, 160 and 250 ms, so six reads take a stream that is 0.3 s behind. The leader now holds that error until the log has the new definition, and does not start a read whose definition changed while it waited
for a connection. A test with a slow stream shows two reads. We have not run `machine` again, so this is not confirmed as the cause of those two failures.

## Where the walsender is the limit

A slot is decoded by one process, which reads all of the server's WAL. This is the CPU that Postgres 18 took to decode a row, beside what the statement took to write it. The changes were fetched through SQL, so the walsender's
`send` for each message comes on top. The machine was shared, and ranges are of two runs.

| µs a row | to write | to decode, streamed in 4 MB | in 64 MB | not streamed | in binary |
|---|--:|--:|--:|--:|--:|
| an update of a synced table, 8 columns and one index | 4.2 | 2.7–3.2 | 2.8–3.1 | 4.0–4.1 | 2.3 |
| an insert in a table that nobody syncs, one column and no index | 0.61 | 0.26 | 0.31 | 1.4 | |
| the same by `COPY` | 0.22 | 0.16 | | | |
| the same in another database | | 0.09 | | | |
| the same in an unlogged table | 0.39 | 0.00 | | | |

So one walsender roughly keeps up with **one** session that updates a synced table at full speed, and with two that fill an unsynced one. A second such session, or a busy stream beside the first, makes it fall behind for as long as they run.

| what would lift it | |
|---|---|
| More `logical_decoding_work_mem` | Nothing. |
| Binary output | A fifth. But clients need Postgres's text, which the engine would have to print for every type. Not built. |
| A slot for each group of tables | Each walsender still reads all the WAL, but prints only its own tables, which is nine tenths of the cost. Yet a position is complete only once every slot has passed it, so clients would wait for the slowest all the same, unless they were promised less. Not built. |
| Unlogged staging tables, or another database | All, or two thirds, of the cost of rows that nobody syncs. |
| Committing in pieces, with pauses | All. It is the only remedy for a synced table, and [the operator's guide](../docs/postgres.md#large-transactions) gives the size. |

## Memory for a million rows

The end-to-end test of a 430 MB transaction peaked at 326 to 444 MiB, against its limit of 400. A heap profile had 249 MB live at the peak, and the rest was memory that the allocator had yet to give back.

| live at the peak | MB |
|---|--:|
| the store, which gathered 16 MiB of the transaction and then held it decoded, as records, as rows and in its tree | about 115 |
| the serve role's rows in hand, under `--buffer-bytes` | about 50 |
| the newest batches of the log | about 35 |

The store now gathers 8 MiB, which doubles the files that such a transaction makes. Ingest sorts in runs of 16 MiB, not 32, and no longer keeps the last one in memory. Side by side, the test
peaked at 420, 422 and 440 MiB before, and **346, 330 and 355** after.

Our first guess was the allocator. Having it give memory back after 25 ms, not a second, saved about 50 MiB. At once, it saved about 100, but that run was much slower. Either needs an `unsafe` call, so we left it.
