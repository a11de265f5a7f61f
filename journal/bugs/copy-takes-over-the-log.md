# A copy of the database, or another database, took over the log

## How it showed

A point-in-time copy of production was given production's NATS and `--name`. It was taken for a promoted standby, and production's clients were served its rows (`operations/copy-of-the-database-takes-over-the-log`).

An unrelated database was refused only while production had a leader. Its node exits, systemd restarts it, and so it would have taken the log at production's next failover. That was a suspicion, and the tests confirm it.

Two ingesters on two standbys that were promoted to one timeline took the log from each other without end (`failover/ingesters-take-the-log-from-each-other`).

## Cause

Any server with the same system identifier and no earlier timeline could take the log at any time. Any other could take it after one second without a leader.

## Fix

Nothing in a database tells a copy from a successor, so `ingest/src/claim.rs` asks for a sign that the operator means the two to be one.

| the ingester's server | may take the log |
|---|---|
| is at the address where this process saw the log's server, and not on an earlier timeline | at once |
| is on a later timeline, and is a standby that has just been promoted with a synchronized copy of the slot, or is in one URL with the log's server | at once |
| is such a replica, but on the same timeline or an earlier one | only while nobody leads |
| is any other | only while nobody leads, and only if this node has ever been given an address that the log's leaders had or has stood by for one of them, and has not seen the log's database at work beside its own |

The saved log records hashes of its leaders' addresses, each a host, a port and a database's name. A node notes its own addresses, and the rival that it has seen, in its data directory.

A first version made a node exit whenever its address was not in the log. The fault campaign, whose ingesters each reach Postgres through a proxy of their own, showed that this ends a node of the cluster itself after everything has been restarted.
So a standby now learns the leaders' addresses, and a node of the same database exits only if it has seen a rival. Otherwise it keeps trying, and its health check says why it does not lead.

Postgres marks a copied slot for ever, so after one failover every snapshot of the primary's disk has the mark too. It therefore counts only under two conditions (`is_unused_copy` in `postgres/src/source.rs`):

- The slot has not moved past the promotion. This refuses a snapshot that is simply started.
- The server has received WAL from a primary since it started. This refuses a snapshot that is recovered and promoted. Its disk has all that a true standby's has, so the sign must come from the server's memory, as `pg_last_wal_receive_lsn()`.
  A server that has only tried to reach a dead primary reports the start of a segment there, which does not count.

We did not clear the mark instead, since that takes dropping the slot, which is the leader's lock. Nor did we ignore it, since an ingester that is given only the promoted standby's address could then not replace a leader on the old primary.

Two mistakes remain that no engine could tell from what an operator does on purpose. Each is, step for step, a procedure that must work, so an engine that refused the one would refuse the other:

- A standby that streamed from production and copied the slot is promoted to serve as staging, and its ingester gets production's name. That is a failover in which nobody has stopped the old primary.
- The other database is at the very same address, such as a proxy on `localhost`, and its node starts with no memory of a refusal while the log has no leader. That is a database replaced in place. [It is now refused](another-database-at-the-same-address-takes-the-log.md), unless it is a physical copy.

A store or serve node has no database URL, so its `--name` is all that says which database it serves.

## Cost

Availability: to move a cluster to a new address **and** new data directories at once, while keeping NATS, the operator must now delete the stream `<name>_log`. The error says so.
An ingester that starts just after a restart of Postgres listens for a second before it leads.
A standby that was restarted after it last streamed, whose WAL ended exactly with a segment, or that refuses that function, is treated like one on Postgres 16: the ingester must know it by its address.

Format: a record's summary has the optional field `addresses`. A log without it accepts any address.

## Tests

- `ingest`: the tests in `claims.rs`.
- `postgres`: `a_copied_slot_shows_a_promotion_only_until_a_leader_has_used_it`, `a_promoted_snapshot_of_a_promoted_standby_is_not_its_successor` and `a_promoted_standby_that_will_not_say_whether_it_has_streamed_can_still_be_followed`.
- `end_to_end`: `a_copy_of_the_database_is_refused_the_log`.

## Second reading

It broke the first fix after a failover, with a snapshot of the promoted server's disk, and a third reader broke the second with such a snapshot that was promoted in turn. The two conditions above came from those.
Reading found no false refusal for proxies, new disks or promotions before Postgres 17, beyond the cost above.

A fourth reading found that a promoted standby which refused `pg_last_wal_receive_lsn()` could never have a leader, at any address. A refusal now counts as not having streamed.
By reading alone: a failover behind one address, or among the hosts of one URL, does not depend on the copied slot, so a standby that was restarted and then promoted is followed there. A snapshot that streams for a moment is the first of the two mistakes above.

The tests of promotions often waited 25 s for the slot's copy, and could wait longer. The testbed logged a snapshot inside its own transaction, which does not move the slot's `catalog_xmin`.
That was left to Postgres's own snapshot every 15 s, while the standby doubled its pause between tries. The snapshot now has a statement of its own.

A fifth reading, which ran nothing, found that both changes hold. A refusal can only turn a claim to be the successor into no claim. The testbed waits for the same copy of the slot as before, so it is as strict.
