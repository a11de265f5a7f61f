# Any role's logical message disturbed every client

## How it showed

`source/rolled-back-message-begins-an-epoch`, `source/message-prefix-replaces-the-slot` and `source/logical-message-is-held-in-memory`. A role that could only connect made every client refetch, or made the ingester take gigabytes, with `pg_logical_emit_message`.

## Cause

The engine wrote its watermarks and anchors as logical messages, and so asked Postgres for everybody's. A large one in a savepoint that was rolled back made a transaction that one leader was sent and the next was not. A prefix with no UTF-8 form made the walsender fail.

## Fix

A watermark is a row of the table `facts`, as a catalog event is, and the stream is started with `messages 'false'`.

A leader must be sent its predecessor's anchor, or the proof of continuity fails, and an earlier build's anchor may be a transaction of messages alone. So an earlier build's call of `begin_checks` clears `settings.ignores_messages`, and the next leader
asks for messages. It drops those that commit after it took the slot, so none becomes its anchor. Once the slot has passed that place it sets the flag, and five minutes later it reconnects. If a message ends the stream before that, the next session asks for none, and keeps the slot.
At first the flag was set only by a new history, which left the bugs in every installation that had been upgraded.

## Cost

Each fill inserts and deletes a small row, which autovacuum removes, where it used to write a message. That has not been measured. Another publication `FOR ALL TABLES` carries those rows too.
In the five minutes after an upgrade, a large message still passes through the ingester's memory. If the application commits transactions of messages alone, every client can refetch when an earlier build takes over,
or when the leader changes in the second before the flag is set.

## Tests

`crates/postgres/tests/source/logical_messages.rs`.

## Second reading

`6a90f99` reads the new watermarks, so going back to it after an upgrade cost no refetch. By reading, a watermark's position still lies between the commits that its fill saw and its own, and its commit waits for no standby.

## Tests that changed

A test expected messages to be streamed throughout a history that an earlier build began. It now expects those that such a build may have broadcast, and no others.
