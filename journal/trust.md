# Forged facts, and migrations with the triggers off

Two ways to a wrong answer were known, each good for about a second. Five tests that showed them were written first, and failed on Postgres 15 and 18:
`rows.rs` and `switched_off.rs` in `crates/postgres/tests/source`.

## Facts

They were messages, signed with a secret that `pg_read_all_data` could read, as could anyone with a dump. Nothing in a database is hidden from that role, so
no signature can work. The proof has to be a write. **A fact is now a row**, inserted and deleted at once, in a table that only the engine can write.

Rows had been turned down because they stop arriving when someone tampers with the publication, which is just when a fact is needed. So they have a publication
of their own, and a change to *that* one begins an epoch. Rows also ended two oddities: the spacer after each message, since rows cannot tie with changes, and
the one error that could reach an application, since an insert works from a snapshot too old to see the secret.

Watermarks are still messages. A fill is told the position of its own by the statement that wrote it, and no message is ever read, so there is nothing to forge.

## What the stream shows of a migration

I hoped to treat some sign in the stream as an alarm, at no cost. There is none in time.

| migration, unannounced | in the stream |
|---|---|
| Any, alone in its transaction | Nothing. `pgoutput` skips the transaction, and keepalives and other tables' commits move the position past it. |
| Columns added, dropped, renamed or retyped | A `Relation` message that differs, but only before that table's next change. |
| A rewrite to the same type | One that is the same, as after every `ANALYZE`. |
| A renamed label, a changed composite, a dropped table, a partition that comes or goes, leaving the publication | Nothing that tells, ever. |

These were only thought through. Gaps in transaction ids prove nothing, since ids do not commit in order. Holding a lock on each table would delay migrations and miss types.
A cached plan is invalidated for free, but not by enums, and only after the commit is visible. So the gate that stood in for missing triggers now always runs.

## Making the look cheap

It cost 0.15 ms a table and rested 10 ms. Now it compares the `xmin`s of the catalog rows concerned with those last judged, in one flat query, and judges in full only when they differ.
It also no longer waits for every commit to be visible, which would have held the stream for a synchronous standby: only for one that may have replaced such a row, going by `xmax`.

`TABLES=10 cargo bench -p sv-postgres`, three runs each, at 25,000 commits/s, on a machine with a load average of 40 to 80. The first version looked as often as a tenth of a core allowed.
At the source's events that added 3.2 ms to the median with 10 tables and 8.6 ms with 100, before ingest's own wait for its batch. **Now the gate does that waiting**, so ingest finds each
batch due when it arrives. The benchmark was changed to measure to where the batch is cut:

| | lag p50, ms | p99 | drain, 1,000/s | µs a commit: looks | engine |
|---|--:|--:|--:|--:|--:|
| no gate (six runs) | 9.3–9.6 | 17–18 | 105–155 | | 2.7–3.1 |
| 10 tables | 10.9–11.2 | 20–23 | 108–112 | 2.2–2.3 | 3.6–3.8 |
| 100 tables | 12.3–12.5 | 23–25 | 98–146 | 4.1–4.5 | 3.5–3.7 |

**So it is not free**: 1.6 ms, and 0.06 of one of the source's cores. The drain rate is the walsender's, which varied as much between runs without the gate.

## Keeping the evidence

An announced migration replaces what is remembered of its table, and would cover up an unannounced one before it. So a trigger at the start of every command makes the same look, and
leaves a note if it fails. Commands inside commands skip that, or another event trigger's DDL would make its caller look unannounced. A rewrite that commits while the command waits for
its lock is caught by the table's storage. [What is left](design/migrations.md#migrations-that-no-trigger-announces) is evidence that is overwritten between two looks.

The opposite mistake costs every client a refetch, so a trigger that gives up on a table leaves a note of that too, and a table is watched only from the last step of its join.
One test races seven kinds of migration with joins, and requires the history to go on.

| ms for a command, mean of 200, one run | 10 tables, before | after | 100 tables, before | after |
|---|--:|--:|--:|--:|
| create and drop a temporary table | 1.0 | 2.5 | 1.2 | 3.8 |
| `SET DEFAULT` on a followed table, back to back | 4.2 | 7.5 | 7.5 | 22 |

## Undone, or overlapped

That left two ways. A migration is undone before the next look. Or it commits after an announced command has looked, and that command then remembers the table with the change in it: a composite type or
a truncated partition stayed wrong. Neither is a race while no leader runs, so the tests in `covered_up.rs` stop it. Four of them failed first, on Postgres 18.

**My first thought was to trust no new `xmin`** that a trigger had not announced. But `VACUUM FULL`, `GRANT` and `REASSIGN OWNED` write the same rows, and without event triggers so does every `SET DEFAULT`.
Each would have cost every client a refetch. What is remembered is now pairs of a *subject* and a *state*, and one rule covers both cases: a known subject in an unknown state.

- *Undone.* One subject is what a column's row says, and its state is the row's `xmin`. A harmless change makes another subject. A row that says the same under a new `xmin` was changed and changed back.
- *Overlapped.* Each pair names the transaction that wrote it. A command replaces the pairs in one statement, and takes any new one that is not its own as evidence.

`attoptions` was part of that subject at first, and the test failed on 16 to 18: the builds that the tests use change it at every `ALTER … TYPE`. Each field in it is a way to hide, so few are left.

**A third way turned up on paper.** A partition that is made, written to and dropped leaves nothing in the catalog, and its rows stayed with the clients. But the stream does describe it, replica identity and all,
and the engine has set that to `FULL` on every partition that it knows. So a change from any other makes the table leave.

**What is left** is where no row tells. A catalog row keeps only its last writer, so a command that writes it again hides the one before, and a row that is deleted names nobody. A table that is attached and then dropped
leaves neither a row nor a message. No engine that reads the catalog and the stream can see those. Two more it could, and I left them. A schema that is renamed and back looks like a repeated `GRANT`, which deployment scripts
are full of. And a passing partition that is already `FULL` could be told by its oid if the log's catalog listed partitions, though not if it is only read.

**The cost** is in the full judgement, after a migration, and not in the look before each batch, which reads the same rows as before. `SET DEFAULT` on a followed table, back to back in `pgbench` with no engine running, went from
5.7–7.8 to 7.6–10.1 ms with ten tables, and from 24–28 to 38–39 with a hundred (two runs of 100 each, alternated, at a load average of 40). The gate pays a like amount once after each migration.
