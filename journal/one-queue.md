# One queue for all who arrive

This replaces the turns of [the takeover](takeover.md), and the shedding of first syncs by lag.

## The problem

[At full size](time-at-c11c7339.md) the engine had 60% of the cores that it needed, made 26% of its deliveries, and never recovered. The same happens at a tenth of the size on 2 cores, which is a third of what that needs:

```sh
SECONDS_MEASURED=20 tools/benchmarks/kestrel/measure target/release/sharedview screens/10 --engine-cores 2
```

**The collapse was the edges', and the first guess was the workers'.** Half a minute after the last write, a twentieth of the size still had its one core full. The edges took 85% of it, and the serve nodes were idle. A third of the samples outside the workers were TLS handshakes. An edge accepted at least 3,000 connections a second whatever its load, and made their handshakes in order. So each was answered after its client had given up, at 3 s. The edge's writes waited in the same queue of tasks, so the clients that it had heard no heartbeat, and joined the others.

The workers had three lesser faults:

- **A turn bounded only the first step of an admission.** That step is cheap. Thousands then came back together from the source or the store, with the dear part still to do.
- **A round admitted 128 queries, or about 20 ms of work, while the engine had 2 ms.** So new work had most of a busy thread.
- **A task that another thread wakes waited for thirty local ones,** which is Tokio's default. The log wakes the driver so.

## The options

| option | |
|---|---|
| Bound the admissions in flight | Kept only as a loose bound. Whoever waits for a locked table, or a stranger who sends half a handshake, would hold places that need no CPU. |
| Shrink that bound when changes are late, as TCP does its window | Not built. The lag is measured ten times a second, and a burst is over sooner. |
| A second runtime with a lower priority | Not built. A worker's state belongs to one thread. |
| **Gate each poll of the work** | Chosen. It needs no estimate of costs, work that waits takes nothing, and dropping a future cancels it. |

Work runs under a ticket. Each round of the runtime's tasks gives tickets 1 ms, or a quarter of the round if that is more. The quarter falls to one step in a round as the worker's lag goes from 0.5 to 2 s. An idle thread's rounds follow each other at once, so nothing is wasted. The same type gates an edge's handshakes and the first frame of a channel.

- **Takeovers and resumes each get three times the time of new queries,** and moves that nobody waits for get a sixteenth. A strict order would keep every new query waiting for a whole takeover.
- **Once somebody has waited 100 ms, the newest go first,** but for one in eight. A burst ends at the same time in either order, and under a lasting overload this order serves most in time. A takeover stays in order.
- **A handshake whose client has hung up is dropped** before it begins. Connections that wait for one no longer slow the listener, since the kernel's backlog is in order.
- **A first sync over HTTP waits 5 s,** and is then refused before it is planned.

## What it gained

Each row is one run, with both kills, on a machine whose other cores were full of builds. Other parts changed between the commits, and the last has an edge that writes its own heartbeats sooner.

| build | size; cores | deliveries made before the kills | channels that fell silent | handshakes with no answer | refetches | a minute after the last write |
|---|---|--:|--:|--:|--:|---|
| `40393311` | a twentieth; 1 | 60% | 12,407 | 88,107 | 7 | 26,110 deliveries missing |
| `0e1be7fb`, the queue alone | the same | 85% | 6,500 | 69,590 | 2 | 5,386 missing |
| `40393311` | a tenth; 2 | 80% | 16,851 | 166,253 | 4 | 48,421 missing |
| before `3da8c9c4`, with all of this entry but its last fixes | the same | 94% | 0 | 6,968 | 0 | all current |

## What was wrong on the way

- **All begun work went first, whatever its need.** A new query's second step would then have waited behind every channel of a takeover.
- **The needs shared steps, and not time.** A new query's steps are several times as long, so a backlog of them took most of a takeover's time.
- **The oldest client's wait told a node to give up clients.** With the newest served first, that wait grows while the queue drains. A node that was recovering closed 352 connections for it. The measure is now the time that the queue would take at its recent pace.
- **That wait also failed the health check behind edges,** which then moved every client to a cold node at once. It now counts only on a node that has sockets.

## Moves under overload

In the fleet, 30,000 conversations a second moved between nodes that were all full, since each was late in turn. A conversation now moves only to a node whose workers are under 80% busy, unless its own node is lost or stopping. While the nodes that are on time have no room, the edge prefers none of them. A node that has stalled and is still heard has its conversations offered, and no longer ended all at once.

A stopping node without edges closed all its connections as soon as the taker was a second late, since it took the missing offer for a missing node. It now waits for up to 19 s once any node has offered.

## An outage of Postgres

- **A channel resumes while no node hears the log,** and its checkpoints say `behind`. Electric's protocol cannot say that, so its requests still get a 503.
- **A channel's new queries wait.** The first try refused them, and gave the client one budget for its retries. That passed with 600 people. With 2,500, the refused queries made 3,000 requests a second over HTTP, and 9% of people were current a minute after Postgres was back. The budget stays, for the queries that cannot use the channel.
- **A restart that lost nothing closes no channel.** Each shape is admitted again, in its turn. The simulation found a fault in that, in 2 seeds of 60: after two restarts in a row a shape could be ahead of its channel, and a checkpoint then left the client with a handle that its position was not part of. A handle of a new incarnation is now announced at the very next checkpoint.
- **`/v1/health?for=balancer` passes while no node of the role is healthy.** Changing the plain check would have silenced the alerts that rely on it. A parameter was chosen over a new path, because the last release ignores it. A node that is cut off from NATS cannot ask the others, and fails both.

## The cases, one by one

These are single runs on the same busy machine, so their times are rough. Kestrel ran a twentieth of screens.

| case | result |
|---|---|
| Kestrel's `surge`, on 3 cores | Passes. No second had fewer than 13,115 deliveries or 456 openings. |
| `new-edge` | Passes. It took 92% of a fair share, and the slowest delivery took 150 ms. |
| `slow-node` | Passes. |
| `outage` | **Fails.** It is exact and closes no channel. But changes were up to 12 s late after the restart, and 113 clients were still behind after 14 s. One waking client refetched, for a reason that was not logged. The gate on load counts 16 storms of 18. |
| `new-node`, `cores`, `commits` | Not run. |
| [The audit's](overload-at-4bf6f264.md) too many screens | Passes: 145 screens a second open in time when 1,002 are offered, and 179 without overload. |
| Its restarted node | Passes: the nodes end with 859 and 1,141 channels. |
| Its outage of Postgres, and its storm of reconnections | Both pass. Everybody was current 14 s after the return, where it took 72 to 92 s. |
| Its rolling restart | **Fails.** Changes are up to 6.8 s late, and 13% of people are over 2 s late at the worst. The audit saw 26 to 34 s. The survivor uses its whole quota of CPU. |

**The first run of `outage` closed 3,239 channels of 7,500 at the restart.** A query that had waited was probably admitted in the new incarnation before its channel had judged the restart, so the channel seemed to be beyond what had survived. The channel now judges first, and the next run closed none. Only Kestrel guards this: the test in `edges/outages.rs` passes without the fix too.

**Newest first could starve a resume,** whose client gets no changes meanwhile. Once one has waited a second, the oldest get half of the turns. That was the change between rolling restarts of 10.9 and 6.8 s, with some of other parts.

## What is left

- **The ceiling on subscriptions remains.** It is the only thing that ends an overload of live changes alone.
- **The engine and the store still finish a read whose client has left.** The queue bounds how many there are.
- **A kill on nodes that are half busy is slow whatever the order.** In screens every change of a scope is a delivery, so half of the lost node's channels lack one within a second. To serve those within 100 ms at full size would take over 50,000 channels a second.
- **A move of a client's socket is still break before make.**
- **A single process lets its clients go when Postgres is down,** since it cannot tell that from being replaced.
- **Kestrel has no hot row, and no million rows under screens.**
