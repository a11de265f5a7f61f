# A column list could deadlock, or make a table's updates fail

`4bf6f264` listed this among its known issues, and [an earlier entry](../lock-order.md#what-cannot-be-closed) argued that it could not be closed.

## Cause

Under `REPLICA IDENTITY FULL`, Postgres refuses a table's updates if any publication leaves out a column. The event trigger therefore changed the identity behind the command, which holds only a weak lock. A strong lock could deadlock, or time out and leave the updates failing. A weak one [lost a subscriber's old key](standbys-subscriber-loses-an-old-key.md).

## Fix

That argument held that to fail the command is the harm itself. But an error at once, the same on every server, is far milder than the three outcomes that it replaces. So the trigger fails a `CREATE` or `ALTER PUBLICATION` that would leave out a column of a table with that identity, including a generated column on Postgres 18. Its hint is the `ALTER TABLE … REPLICA IDENTITY` to run first, in the same transaction.

The plan was to print an `ALTER PUBLICATION sharedview DROP TABLE` too. The table's owner may not run that, and the trigger does it anyway. The write to `pg_class`, the weak lock and the guess about subscribers are deleted.

A first version looked only at the end of the command. But `SET TABLE` drops the table's old entry, and the trigger for that drop had already changed the identity. It now looks at both events, for the publications that the transaction has written.

## Cost

The promise that the triggers make no command fail has this exception. Other commands still get the identity put back: an `ALTER TABLE` has the lock already, and `CREATE SUBSCRIPTION` cannot be undone once it has made its slot, so it now takes `ALTER TABLE`'s lock until its commit.

## Tests

[`other_subscribers.rs`](../../crates/postgres/tests/source/other_subscribers.rs), and `on_a_hosted_server_a_column_list_keeps_no_table_from_being_read` in `deadlocks.rs`. The tests that required such a command to pass now require the refusal, run its remedy, and make the same checks of the updates. Those of the weak lock are deleted.
