# Seeing migrations in log order

**The problem.** `ALTER TYPE … USING` and `ADD COLUMN … DEFAULT` change values and stream nothing. Every ingester must learn of them at the same position, and a harmless migration must
cost no refetch. So event triggers write the table's whole new definition into the log, and the decoder compares it with the last one. It never asks the live catalog, which may be far ahead.

**Only tables that the command touched are described.** Describing all of them would be simpler, but a command holds no lock on the others, and could commit a stale definition after a newer one.
For the same reason the monitor does not compare definitions itself: it writes what it finds into the log, under a lock, and the decoder compares there.

**Messages are signed**, with a secret and the transaction's id. Any role may call `pg_logical_emit_message`. A secret prefix would do, but other consumers of the log pass messages on, to Kafka for one.
Rows in a published table would need no signature, but would stop arriving just when someone tampers with the publication.

**What the tests found.**

1. *A change overtook the message before it.* `ALTER TABLE t ADD a text; INSERT …` in one transaction streamed the insert first, and the table left. Decoding orders a message by where its record ends and a
   change by where its record starts, so neighbours tie. The trigger's exception block is a subtransaction, and ties between subtransactions go either way. An empty message now follows each real one.
2. *Postgres does not say which column a rewrite changed.* The first rule took those whose catalog row this transaction wrote and which had lost their statistics. It passed on 15. On 16 to 18, altering the third
   of six columns rewrote the catalog rows of the last four, so on a table that was never analysed the rule named all four. A column that the statement's text certainly does not name is now left out too.
   Each of the three checks only ever excludes, and when the text cannot be trusted it is ignored.
3. *A slot can be stuck for good.* Before 18, a change from a time when the publication did not exist fails decoding on every attempt. The slot is replaced on that error, but at first the monitor could notice
   the dead walsender before the stream read the reason, and then nothing was replaced.
4. *One signal does not evict a walsender whose socket is full.* It blocks again, on telling its client why it ends. The first test of this passed without the fix, since the socket still had room for that one message. It now streams a 30 MB row.

`DETACH PARTITION CONCURRENTLY` hides rows in a first transaction in which only `ddl_command_start` fires, and that trigger is told no table. It goes by the statement's text.

**Partitions** are published through the root, which keeps the map from leaves to roots out of the catalog. The price is a `TRUNCATE` trigger on each leaf, and that a partition cannot be synced by itself.

**The cost**, on Postgres 18, as the mean of 200 commands in one session, in two runs, at a load average of about 140. It was taken before the trigger for detaching was added.

| ms | without triggers | with |
|---|--:|--:|
| create and drop a temporary table | 1.3–1.6 | 2.4–2.7 |
| create and drop an ordinary table | 1.5–1.6 | 3.6–4.3 |
| `SET DEFAULT` on a followed table | 0.25 | 3.8–4.8 |
| the first such command in a session, which compiles the functions | | 29–33 |

With 100 tables followed the figures were no higher, and fingerprinting them all for the monitor took 10 ms.
