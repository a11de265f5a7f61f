# A standby's subscriber lost an old key while the standby was away

A model's review of the admitted bugs at `e2cbe868` showed it, with `admitted/standbys-subscriber-loses-an-old-key`.

## How it showed

A standby with a logical slot and no physical one was restarting while a migration gave its publication a column list. An update of the primary key that waited across that commit was logged without its old key.

## Cause

The trigger [keeps writers out](../replica-identity.md#the-weak-lock-lost-another-subscribers-old-key) only if somebody else may decode the update, and it knew a standby only by its slot or its walsender.

## Fix

From Postgres 16, writers are also kept out if somebody else had a publication before the transaction, or if `wal_keep_size` or `archive_mode` keeps WAL for a standby.

## Cost

On those servers such a migration [can deadlock with a writer](../lock-order.md#what-cannot-be-closed), as it already could beside a visible subscriber. That is an error which can be retried, where the loss was silent.

## What is left

The weak lock remains for a database's first publication, on a server with no sign of a standby. A standby that is away then, with nothing of its own to keep its WAL, can still lose the key. An expected failure in [`other_subscribers.rs`](../../crates/postgres/tests/source/other_subscribers.rs) shows the loss with `pgoutput`, for an update that spans the publication's commit.
Always keeping writers out would close that. But an open writer then keeps the trigger from putting the identity back, and the migration's own update fails. `a_column_list_holds_up_neither_its_migration_nor_the_application` showed that, when a first version of this fix took the strong lock there by mistake.

## Test

`writers_are_kept_out_for_a_standby_that_may_be_away`, in `crates/postgres/tests/source/other_subscribers.rs`.

## Second reading

The stronger lock has a second cost, which `maintenance/column-list-beside-an-archive-fails-updates` shows. If a writer of the table stays open, the trigger gives up, the column list commits, and **every update of the table fails until that writer has ended** and the monitor has put the identity back. At `e2cbe868` that took a visible subscriber. Now `archive_mode` is enough.

**It is still open.** Falling back on the weak lock would bring back the silent loss, which is worse. Making the migration wait or fail breaks the promise that the triggers make no command fail, and the tests in which an update spans the commit. We judged both by reading, and built neither.

## Closed after `4bf6f264`

The trigger now [refuses the command](column-list-deadlocks-or-fails-updates.md), so both the weak lock and the failing updates are gone, and so are the two tests above.
