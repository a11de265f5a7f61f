# Seeing migrations in log order

**The problem.** `ALTER TYPE … USING` and `ADD COLUMN … DEFAULT` change values and stream nothing. Every ingester must learn of them at the same position, and a harmless migration must
cost no refetch. So event triggers write the table's whole new definition into the log, and the decoder compares it with the last one. It never asks the live catalog, which may be far ahead.

**Only tables that the command touched are described.** Describing all of them would be simpler, but a command holds no lock on the others, and could commit a stale definition after a newer one.
For the same reason the monitor does not compare definitions itself: it writes what it finds into the log, under a lock, and the decoder compares there.

**Facts were signed messages at first**, and are now rows. [That, and migrations with the triggers off](trust.md), came later and replaced some of what follows.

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

**What the triggers cannot see.** A review closed the windows in which a migration was noticed a second late, or never. The tests are in `tests/source/unseen.rs`.

*With no triggers*, the migration's transaction is not even streamed, since `pgoutput` skips empty ones. So events wait in `gate.rs` for a look at the catalog whose snapshot sees every
transaction among them. The hard part is what to do when the look fails. Only the last option was built.

| option | why not |
|---|---|
| Make the table leave at the first event that is held | The next leader holds a different stretch, so two ingesters would disagree on the log, and a reader that drops overlap could miss the leaving. |
| Commit each look's verdict to the log, and hold events until the next verdict | WAL for every batch. After an hour's stop, an hour of events to hold. |
| Record the place in a table | It needs fencing, and a leader that finds the migration on arrival still cannot know how far the last one had broadcast. |
| **Change the secret, and so begin an epoch** | Every client refetches. So the look asks only whether *values* may have changed: a nullable column or a default still costs just its table. |

From commit to event, as the median of 200 in one run at a load average of 140: 2.2 ms with triggers, and without them 13 ms with 10 tables and 28 ms with 100. The gate rested 10 ms
between looks then. It now rests three times as long as the last look took, between 10 and 200 ms, so as not to take most of a core from a source with many tables.

*From an old snapshot*, a trigger cannot see later joins, partitions or labels. It now names the tables whose row in `followed` is still current, and all others leave. For that every
migration writes its table's row, which also closes a case found by reading: a type and its table, migrated at once, each committed a definition without the other's change.

*With the triggers off*, a rewrite to the same type shows as new storage *and* a new catalog row for a column. But `VACUUM FULL` writes both as well, if a column was added with a default.
So the signs are the TOAST table's oid and the default's oid where there are any: a vacuum keeps both, and a rewrite neither. With this, `SET DEFAULT` took 3.0 ms with 10 tables followed and 6.0 ms with 100, in the run above.

*The secret cannot be hidden* from `pg_read_all_data`. Row-level security on its table would do it, but would make `pg_dump` fail for just the roles that exist to run it. So those roles are named in
a warning, and every new definition is checked against the catalog. Before that, a forged one lasted until the table's next migration.

**Partitions** are published through the root, which keeps the map from leaves to roots out of the catalog. The price is a `TRUNCATE` trigger on each leaf, and that a partition cannot be synced by itself.

**The cost**, on Postgres 18, as the mean of 200 commands in one session, in two runs, at a load average of about 140. It was taken before the trigger for detaching was added.

| ms | without triggers | with |
|---|--:|--:|
| create and drop a temporary table | 1.3–1.6 | 2.4–2.7 |
| create and drop an ordinary table | 1.5–1.6 | 3.6–4.3 |
| `SET DEFAULT` on a followed table | 0.25 | 3.8–4.8 |
| the first such command in a session, which compiles the functions | | 29–33 |

With 100 tables followed the figures were no higher, and fingerprinting them all for the monitor took 10 ms.
