# A subscriber's slot waits for the whole backlog of an outage (open)

A model's review of the operator's tools at `37179653` saw this once, and another model repeated it. Its script is `clock/subscribers-slot-waits-for-the-whole-backlog`.

## How it shows

In a backlog of 274 MB of replicated transactions, the slot first moved at 257 MB. At `e2cbe868` it moved in ten steps. So a restart while catching up reads it all again, and `max_slot_wal_keep_size` is reached sooner. No row is wrong.

## Cause

[The proof of continuity](restored-subscriber-passes-the-proof-of-continuity.md#fix) keeps the slot behind the database's last own commit, from which each leader computes a running hash. An outage has no such commit.

## What we weighed

Starting the hash afresh at fixed positions would blind the proof to a restore that differs before one.

The leader could begin an incarnation after each large part of a backlog, and seed the hash with its name. The next leader must then know whether the first transaction that it reads began one, even after Postgres has forgotten it. A mistake there would end the epoch, and we have not built it.

## Tests

`known_issue_the_slot_moves_while_a_backlog_of_replicated_transactions_is_read`, in `subscribers.rs` of `ingest`, is expected to fail.
