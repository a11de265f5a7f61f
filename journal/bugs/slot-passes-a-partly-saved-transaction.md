# The slot passed a migration whose transaction was only partly saved

## How it showed

Without event triggers, one transaction added a column and filled it, and the leader was lost when a part of that was saved. Clients were told that half of the transaction was up to date,
and the table then fell silent for good (`failover/leader-lost-in-a-backfill-forgets-the-migration`).

## Cause

While the saved log ended inside a transaction, the slot was acknowledged up to the byte before its commit. An inferred migration lies before that commit, and a leader applies it only if the slot has not passed it.
The next leader therefore decoded the transaction with the old definition, and gave a different transaction from the one that readers had begun.

## Fix

The slot moves only to positions that the source itself has reported: a commit, or progress between transactions. The source already holds its progress back before a migration. The position just before a commit is never
acknowledged, even once the transaction is wholly saved, since JetStream may still lose its newest records. See `ingest/src/acknowledgements.rs`.

## Cost

The slot is one transaction further behind.

## Tests

`ingest`: `the_slot_stays_where_the_source_left_off_while_a_transaction_is_partly_saved`.

## Second reading

It broke. The source holds the slot back to the byte before a commit that is not known to be visible, whatever ingest has acknowledged. If that commit carried a migration, a leader that decoded it again left the migration out.
The stream now keeps the slot out of the span from a migration to the commit that carries it. The test is `an_invisible_commit_that_carries_a_migration_keeps_the_slot_before_that_migration` in `postgres`. The script still passes.
A third reader read that mend and found no fault. A span that lies ahead holds nothing back, and a slot at a span's start decodes the migration again.

That test failed once on a very busy machine. A recheck of another table, as the monitor makes, gives the same failure if it commits just after the migration. That commit is visible and carries the migration, so the slot may pass it.
The test now begins again if another commit has carried the migration, and checks what it did before.
Another reader found it as strict. It decides to begin again before the slot is moved, and fails if all five attempts do.
