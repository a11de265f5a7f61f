# Health that is true, and errors that say who is to blame

## The problem

`/v1/health` asked one question: has a batch arrived in the last 6 s? Heartbeats are batches, so it said 200 through stalls that never
ended. A store node was healthy as long as it reached NATS. A serve node that did fail said "cut off from the log", and the cause
was known only to an ingester on another machine.

The errors had the same gap. `Refused` meant both "your query is wrong" and "the password is wrong", so after a rotation a good request got a 400
that named the database role, and Electric's client stops at a 400.

## Errors

There is now one enum, `Outage`, for every failure that is not the client's, shared by ingest, the store and the log. `Invalid` is only for the client's own mistakes.
A 503's text is a `&'static str` all the way to the socket, so the compiler keeps a role, a host or a path out of it.

One enum for each port was the other choice. It was not built: a fill's failure crosses three ports, and each would have wrapped the last.

A missing grant is either kind. A table that the engine has never been allowed to read is not on offer, which is a 400. One that it has synced
before is the operator's accident, which is a 503. Neither names the role.

## What counts as delivering

| option | |
|---|---|
| Send no heartbeat while the source is ahead, so that silence covers every stall | Not built. Silence also refuses new requests, which would turn every large transaction into 503s. And the reason would still be missing. |
| Each node compares its position with the source's head | Not built. The source's load would grow with the number of nodes, and an ingester that keeps failing has no session to ask. |
| **The leader judges itself, and every node asks it** | It is delivering if it has passed the furthest position that any leader broadcast within the last 1.5 s, or if the source has nothing to send. |

Measuring from the *furthest* position matters: each new attempt repeats some progress and sends heartbeats, and must not count as a recovery.
"Nothing to send" comes from the monitor's existing statement. The flushed WAL can end inside a record, so a walsender that waits for WAL counts as caught up too.

A node fails its check once an outage elsewhere has lasted 5 s without a break, because a failover takes about 3 and must not empty the load balancer.
It asks by a call, twice a second, and not through announcements, which travel over the NATS that may be the problem.

Measured from the fault to a 503 with its cause, on a machine with a load average of 30 to 50:

| fault | before | after |
|---|---|---|
| The walsender fails at one transaction, again and again | a store node: 200 for as long as it was watched, 20 s | 2 s on the ingester, 6.3 to 6.5 s on the other roles |
| The password is changed, and the pool has lost its connections | a 400 to clients | 5.5 s |
| `pg_hba.conf` rejects the role | not measured | 5.4 s |
| Every store node is dead | not measured: health did not ask | 5.5 s on a serve node |
| NATS refuses the credentials | not measured | 4.5 to 5.9 s, with "authorization violation" |
| 10 million rows go into a table that nobody syncs | clients were disconnected after 7.2 s | 503 after 6.6 s, clients stay, and the next change arrives after 9.0 s |

**Partial failures are warnings**, in a 200. After a rotation the pool goes on with the connections that it has, so nobody is refused, and taking the node
out would do the harm that the rotation did not. With no store node at all it is a 503, though plain changes still flow: the node can start no client and finish no move.

**A wrong first choice.** A single process at first kept its clients through any silence. An existing test objected, and it was right: a process that has lost Postgres
may itself be the one cut off. It now keeps them only while Postgres answers, which is what `Outage::Delayed` says.

## Settings

`transaction_timeout` could not join the other settings in the startup message, because Postgres 15 refuses a name that it does not know. So a first statement sets
whatever the server has. Resetting every setting to its default was the alternative, and would undo an operator's `work_mem` or `random_page_cost`.
To find the rest of the class, a test gives the role the least usual value of *every* setting that a user may change. It failed before the fix even on 15, which has no `transaction_timeout`.

## Locked tables

A read of a locked table waited 2 s while it held a connection, one of ingest's three turns and one of the store's eight. A wider queue only moves the number of tables that it takes,
and waiting in ingest would still hold the store's turn. So the read fails after 2 ms, the serve node tries again with backoff, and between attempts the source refuses without asking Postgres.

| a move into another table | before | after |
|---|---|---|
| 8 tables locked | 3,685 to 3,803 ms | 102 to 108 ms |
| none locked | 103 to 110 ms | 104 to 106 ms |

About 100 ms of each figure is the test client's own pause. Joins had the same flaw, with four at a time, and now take turns only to start.
At first no read queued for its lock at all, on the guess that a table is never locked without a gap. That was wrong: a table that workers lock in turn could not be read.
So one read at a time, among all tables, may still wait 2 s. The price is that each failed attempt is an error in Postgres's log, at most two a second for a table once the lock has lasted 2 s.
The short timeout was first sent ahead of each read, which made a fill two statements. It is now the pooled connection's default.

## A purged log

A purge with `keep` drops the saved catalog, which the leader wrote again only every 225 s. Readers could have asked for it, but a leader that fails in those minutes would begin an epoch, whether or not anybody asked.
So the leader reads it back every 2 s. A serve node started 2.7 s after a paused leader was resumed.

## TLS

rustls's provider is now aws-lc-rs, which also does the tokens and the sealing of offsets, so `ring` and `rsa` are gone. The hand-written search for a certificate's hash function
was wrong for SHA-224 and knew nothing of RSA-PSS, so `channel_binding=require` failed with such certificates. x509-parser reads them now.
