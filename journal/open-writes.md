# Writes that are open across a change to a type

**The problem.** One transaction writes a row with the label `done`. Another renames that label to `closed` and commits, since `ALTER TYPE` locks no table.
Then the first commits. Postgres decodes a change with the catalog as it was when the change was written, so the row is streamed after the rename, saying `done`.
Clients had already refetched for the rename, and the store applied the row, so it stayed wrong for good. In a subquery, a deleted membership did not match its own
old row, and the client kept rows that it might no longer see. With eight writers of 20 ms transactions, 28 renames of 30 went wrong.

Every fault that had been injected came from outside. The checker could not have seen this one either, since it learnt the history by logical decoding too.
So these tests (`open_writes.rs`) compare a client's rows with a plain `SELECT`.

## The options

Only the last was built. The others fail on paper, for reasons that no measurement would change.

| option | why not |
|---|---|
| The event trigger locks every table that uses the type | A rename would wait for the longest writer, and every other writer would queue behind it. A prepared transaction could hold it for ever. |
| Make the table leave and join again, since a join waits for writers | Every shape on the table would refetch, and get a 503 for as long as the longest writer lasts. |
| The trigger lists the open writers in its catalog event | One can begin after the trigger and before the commit. |
| Translate old labels into new ones | It would save the second refetch. But the walsender prints from its cache if it can, and another transaction may have loaded the new label already, so the text is *either* (seen on 15 to 18). After two labels swap, it cannot be told which. Composites and ranges would need parsers too. |
| **Compare each change's own LSN with where the column was last altered** | Chosen. |

The stream gives the LSN of every change, and we had been skipping it. Each column now has `altered_at`, the position of the last migration that changed its values.
A change that was written before that and commits after it starts a new schema version for the column, at its own commit. The rule needs only the log and the saved
catalog, so every ingester decides alike, and restarts and prepared transactions need nothing more. The price is up to one more refetch for each open writer.

**Two positions are needed.** My first idea was to compare with the column's schema version, which was already there. But a late writer moves that, which
makes every writer that overlaps *it* late too. On a busy table the refetches would never end.

**The doubtful cells are emptied.** Two ingesters may be sent different text for them, and must still agree on the log. Nobody reads them, since whoever uses the column
refetches from that position. The same step fixed a needless refetch: an `UPDATE` followed by `ADD COLUMN … DEFAULT` in one transaction used to restart the whole table,
because a row from before the rewrite did not match its own later change. Without the rewritten cells it does match, and that special case is gone.

## Two more ways, found by reading

Each was turned into a test that failed first.

1. **A rename in the middle of a join.** A join lists the table's writers and waits for them. A writer that begins later is not listed, and a rename after that is not yet
   announced to anybody. The join now notes the versions of the table's types before it lists the writers, and starts again if they have changed.
2. **A refetch that reads from a stale cache.** Postgres makes a commit visible, and only then tells other sessions to drop their cached labels. A lock on the table usually
   hides that gap, and here there is none. A pooled connection then printed the old label under a snapshot that saw the rename, and the store kept it. I guessed that the
   gap was microseconds and could not be tested. But `COMMIT PREPARED` deletes dropped files inside it. With 2,000 sequences dropped, the first attempt failed on 16, 17 and 18,
   and passed on 15, as a race may. The gate now holds the stream until the migration has released its locks, which it does after the invalidation.

## The whole class

[The list](design/migrations.md#commands-that-do-not-wait-for-writers) came from asking what an output function reads: `pg_enum`, a composite's `pg_attribute` rows, the names of other
objects, its own code, and settings. Arrays, domains, ranges and multiranges only call the output function of what they contain. Comparison adds collations and the order of labels.

| test | at `6afde86`, on each of Postgres 15 to 18 |
|---|---|
| A renamed or swapped label in seven types; attributes added, dropped and dropped by cascade; a table's row type | Failed at its first case. |
| Subqueries over an enum, by equality and by order, and with the enum in the primary key | Failed. |
| A prepared write across restarts of Postgres and the engine; a prepared rename while the engine is down | Failed. |
| A rename during a join | Failed. |
| Thirty renames among eight writers | Failed. |
| A rename in an extension's update script (18 only) | Failed. |
| All the commands without event triggers | Passed: the history ends, and a join waits for writers. |
| A transaction that writes the table only after the rename | Passed, and still costs no second refetch. |

## On a cluster

These rounds drew only migrations, each with a write open across it, and in the first four also kills of ingest and serve nodes. They ran on Postgres 18 at 232 commits a second, on a machine
with a load average of over 30. None had a wrong state, a gap or a needless refetch.

| seed | build | faults | states | outcome |
|---|---|--:|--:|---|
| 1301 | after `dab5d09` | 20 | 650,521 | Failed: two deliveries were late. Both were to the campaign's own health probe, which is tied to one node and was timed while that node was killed. `ed23548` stopped timing it. |
| 1302 | the same | | | Not judged: the disk filled up. |
| 1301 | `aeced56` | 20 | 647,774 | Passed. |
| 1302 | `aeced56` | 20 | 639,741 | Passed, with the role that owns nothing. |
| 1303 | `aeced56` | 24 | 1,439,517 | Failed: two deliveries took 2.75 s. Both were of one nested `NOT IN` query on tables that no migration touched. The cause was not found here. |

## `lc_monetary`

Every other setting that changes text is fixed in the engine's own sessions. This one cannot be: `money` is an integer, and the locale says where its decimal point is.
Fixed to `C`, ¥1,234 would be sent as $12.34. Refusing the type would have been three lines, but would have broken shapes that work.

So the locale is part of the source's identity. The walsender keeps the one that it started with, each read reports its own, and the monitor watches the setting and
`pg_db_role_setting`. Any difference ends the session, and the next one begins an epoch. That makes every client refetch, even with no `money` column, which is acceptable
for something that a database does once or never. Refetching only those columns would need a position at which two ingesters agree that the locale changed, and there is none.
