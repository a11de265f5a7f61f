# Which commits a read has seen

**The problem.** A fill is right only if every commit from before the group's history is visible to the read. A commit is streamed when it is flushed,
and becomes visible later, for as long as it waits on a synchronous standby. One leader can check the ids that it has streamed against the read's
snapshot. The hard case is a commit that was streamed to the *previous* leader, acknowledged, and is still invisible: the new leader has never heard of it.

| option | why not |
|---|---|
| On taking over, wait for every transaction that is running | A snapshot cannot tell a committed but invisible transaction from an open one. One hour-long batch job would stop all fills for an hour after a failover. |
| Look for `SyncRep` waits in `pg_stat_activity` | It needs a privilege, and misses a backend that is merely paused between its flush and becoming visible. |
| Carry the doubtful ids in the log | It puts Postgres's transaction ids into every layer. |
| **Never acknowledge the slot past a commit that no snapshot has seen** | Chosen, and the only one built. The next leader streams the doubtful commits again, so it has the same doubts, with no extra state. |

It costs a slot that trails by up to a second. It has one trap: if Postgres counts our walsender as a synchronous standby, as `synchronous_standby_names = '*'` does, commits
wait for our acknowledgement and that waits for them. That setting is refused, and it would have voided the user's durability in any case.
Tried with the refusal taken out, on 18 with no standby: our walsender became `sync`, a commit to a table that we do not follow was confirmed, and one to a table that we follow was still waiting after 6 s.
`a_streamed_commit_may_be_invisible` fails with the hold-back taken out.

A read copies the doubts *before* it is sent. Another read's later snapshot may settle a doubt that this one's does not.

**One statement.** The design has a read, and then a watermark. But a statement's snapshot is taken before it runs, so a message written anywhere inside it comes after every commit
that it saw. The rows, the snapshot and the watermark are therefore one `UNION ALL`, sent with its commit in one round trip. A group of 100 rows took 2.1–2.2 ms at the median and
6.3 ms at p99, including the wait for its watermark to be streamed (500 reads, twice, load average 120).

The same statement reports what the table's and columns' names meant. Swapping two columns' names changes no value, so no generation moves, and a read that raced it would have put cells in the wrong slots for good.

**Invalid keys.** `id = 99999999999` on an `int4` must match nothing, and must not fail the batch that it shares with other users' keys. Checking in Rust would mean a second
copy of every type's input rules, and `pg_input_is_valid` needs Postgres 16. So the read is tried as it is, and only after a data error does a function find the bad keys.

**A client of our own.** `tokio-postgres` returns binary values with bound parameters, has no replication mode, and does not read `sslrootcert`. Rows must be the same text in the stream and in
reads, so both use one small client on `postgres-protocol`.
