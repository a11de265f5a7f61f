# Any role's logical message disturbed every client

## How it showed

`source/rolled-back-message-begins-an-epoch`, `source/message-prefix-replaces-the-slot` and `source/logical-message-is-held-in-memory`. A role that could only connect made every client refetch, or made the ingester take gigabytes, with `pg_logical_emit_message`.

## Cause

The engine wrote its watermarks and anchors as logical messages, and so asked Postgres for everybody's. A large one in a savepoint that was rolled back made a transaction that one leader was sent and the next was not. A prefix with no UTF-8 form made the walsender fail.

## Fix

A watermark is a row of the table `facts`, as a catalog event is, and the stream is started with `messages 'false'`.

All leaders of a history must be sent the same transactions, or the proof of continuity fails. So `settings.ignores_messages` says which kind a history is. One that an earlier build began keeps its messages, and an upgrade costs no refetch. It also keeps these
bugs, until the history ends or `sharedview uninstall` is run.

## Cost

Each fill inserts and deletes a small row, which autovacuum removes, where it used to write a message. That has not been measured. Another publication `FOR ALL TABLES` carries those rows too. If an earlier build leads a history that this one began, a change of leader between the two can make every client refetch.

## Tests

`crates/postgres/tests/source/logical_messages.rs`.

## Second reading

`6a90f99` reads the new watermarks, so going back to it after an upgrade cost no refetch. By reading, a watermark's position still lies between the commits that its fill saw and its own, and its commit waits for no standby.
**A history that an earlier build began is still open,** as `known_issue_a_message_can_end_the_stream_of_a_history_that_an_earlier_build_began` shows. The test of such a history relied on a catalog check having ended, and no longer does.
