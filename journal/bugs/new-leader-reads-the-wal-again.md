# A new leader read up to 30 s of WAL again

This is fixed if the engine's role may call `pg_log_standby_snapshot`, or three replication slots are free. It gave no wrong answer.

## How it showed

With an ingester paused or cut off from NATS, a change may take 5 s. Of eleven such faults under load (`promises/leader.mjs`, seed 630146), ten took 3.5 to 4.3 s, and one took 5.14 s for eight clients with subqueries.

## Cause

The logs of that fault account for the time:

| step | time |
|---|--:|
| The standby waits: 2.5 to 3 s, counted in polls that each also ask Postgres. | 2.95 s |
| It ends the walsender, checks the server and the schema, and starts its own walsender. | 0.35 s |
| That walsender reads 120 MB from the slot's `restart_lsn`, and sends nothing. | 0.95 s |
| The leader gets through what was committed meanwhile. A move's fill cannot be used until it has. | 0.9 s |

Over the eleven faults, the third step took about 6.5 ms for each megabyte between `restart_lsn` and the confirmed position, from 0.16 s for 26 MB. No sleep or back-off was found in it.
A walsender can start only at a record of running transactions. Postgres writes one every 15 s, and the slot is one or two of them behind. So this step grows with the load, and a killed leader's successor pays it too.

## Fix

The leader's monitor has such a record written after every 16 MB of WAL, at most once a second (`restart_points.rs`). It writes none while the walsender is behind, since that waits for the disk at each.
The slot moves by the same rules as after a checkpoint, which may come at any time, so no proof changes. The time for which a leader is trusted is the same.

The script was run again with a debug build, on shared cores at a load average of 90 to 240. Its nine new leaders read 0 to 46 MB again, 15 on average, where the eleven had read 26 to 120 MB, and 72 on average.
It had no wrong answer. It failed on lateness, with 143 late changes, of which those printed took 7 s, while the script itself stalled for 49 s and one walsender took 2.8 s to start. It has not been timed on idle cores.

## Cost

For each record, the walsender saves a snapshot and the slot, which takes a few `fsync`s. Dead catalog rows are kept for less time, as with frequent checkpoints.

## Without the function

The function came with Postgres 16, and is for superusers unless it is granted. The only other way for a role with `REPLICATION` to write the record is to begin making a logical slot. We had thought that this must wait for running transactions.
But Postgres writes the record first, then loads the plugin, and only then waits. So the leader asks for a temporary slot with a plugin that does not exist, on a connection that it closes at once. That works on Postgres 15 to 18.

The error is caught in a `DO` block, so the server logs nothing. The half-made slot can then last as long as the session, so `idle_session_timeout` ends that after 5 s if the ingester has been paused. The monitor does not wait for any of it.
Each record costs a connection, and the `fsync`s of making and removing a slot. The failover has not been timed with it.

## What is open

The leader leaves two slots free, for a transaction that cannot be streamed and for other users. So with fewer than three, and without the function, it writes no records. Nor does it at a provider that checks the plugin's name first.
`doctor` prints neither the grant nor a warning.

A standby could open its connections while the leader is still only suspected. That would save part of the 0.35 s, and needs a second walsender. It was not built.

## Tests

`restart_points.rs` in the source's tests freezes Postgres's background writer, so that only the engine can move `restart_lsn`. Its `known_issue_…` is the role without the grant, on a server with two free slots.

## Second reading

No harm was found. The monitor's statements were counted on Postgres 15 and 18, as a superuser and as a role that owns nothing, while an open transaction held the slot back. Only the superuser on 18 wrote records:
three in six switches of the WAL, and none once the database was idle. The other three sessions went on. Without the fix, the first test fails.

Standbys, other slots and a provider's refusal were only read. Postgres writes the same record at each checkpoint. The engine's SQL compares `restart_lsn` and `catalog_xmin` with positions and transactions, and relies on no delay.

The tests took their start from the WAL that had been written, so a record that was still in Postgres's buffers could have made the expected failure pass. That was not seen. They now start from the WAL that has been inserted.

## Reading of the half-made slot

On Postgres 15 to 18, the statement took 6 to 15 ms beside an open transaction. A session that was then left idle lost its slot after 5 s, with one `FATAL` line in the server's log. A crash left no slot.
450 attempts on each version, three at a time and mixed with checkpoints and reads of `pg_stat_replication_slots`, logged nothing. A pooler could keep the slot for longer, but the engine does not work through one. No provider was tried.

Each attempt had a name of its own. So attempts that hang on a stalled disk could pile up, and several engines could pass the count of free slots at once. The name is now fixed, so there is one such slot at most.
The test is `no_second_slot_is_begun_while_one_is_there`. The tests that now ignore temporary slots are as strict as before, since the engine's own slot is never one.

The fixed name was read again, and held. An attempt that finds it taken catches that error and changes nothing. So one that hangs keeps every engine of that server from this way of writing a restart point, which can only slow a handover.
