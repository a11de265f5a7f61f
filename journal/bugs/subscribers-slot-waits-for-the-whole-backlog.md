# A subscriber's slot waited for the whole backlog of an outage

A model's review of the operator's tools at `37179653` saw this once, and another model repeated it. Its script is `clock/subscribers-slot-waits-for-the-whole-backlog`.

## How it showed

In a backlog of 274 MB of replicated transactions, the slot first moved at 257 MB. At `e2cbe868` it moved in ten steps. So a restart while catching up read it all again, and `max_slot_wal_keep_size` was reached sooner. No row was wrong.

## Cause

[The proof of continuity](restored-subscriber-passes-the-proof-of-continuity.md#fix) kept the slot behind the database's last own commit, from which each leader computes a running hash. An outage has no such commit.

## Fix

Once a run of replicated transactions has outlasted the commit that should have ended it, the leader stores the hash of one of them in Postgres each second. It also does so after each 16 MB of such a run. The slot may then move up to that transaction, and the next leader goes on from the stored hash.

The proof is as strong as before. The hash is committed later in the same history as all that it covers, so a restore that undoes any of that takes the hash away too. A leader that finds no hash fails the proof, which costs a refetch and no wrong row.

We had weighed two other designs. Starting the hash afresh at fixed positions would blind the proof. Seeding it with the name of a new incarnation would have needed a record of that incarnation after Postgres had forgotten it.

## Cost

One more commit a second, or for each 16 MB, while a subscriber's backlog is read, and one more query at each takeover.

## Tests

`the_slot_moves_while_a_backlog_of_replicated_transactions_is_read` and the two tests after it, in `subscribers.rs` of `ingest`, and `a_replicated_transactions_time_is_kept_until_the_slot_has_passed_it` in `postgres`. The tests of `ingest` passed while the script still failed, since the answer of the SQL that stores the hash was not JSON.

In a backlog of 392 MB, we killed a real engine ten times just after the slot had moved, and crashed Postgres after five of those. The epoch went on.

## Second reading

Another model copied Postgres while the slot was in the middle of a backlog, and later restored the copy, which went on with other transactions. The client refetched and was right. A restart with no restore cost no refetch. It tried no promotion.
