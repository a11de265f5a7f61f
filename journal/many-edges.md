# What breaks first at a thousand edges, and at 5 million clients

**On paper, it is the sessions.** An edge has one with every serve node, in every zone. Each carries the position, id and time of every commit, in up to 200 updates a second, even if the edge takes no query from that node. So the cost follows edges × serve nodes, and grows with the square of the cluster.

## With many small processes

```sh
kestrel run --edges 300 --serve-nodes 2 --no-affinity --clients 3000 --commits-per-second 10 --concerned 1 --seconds 15 \
    --real-clients 0 --client-cores 0 --workers 2 --producer target/release/kestrel-producer --engine-argument=--threads=2
```

These are single runs of `756e5197`, without LTO, on one machine with a load average of over 100. Each asked for 400 deliveries a second, and each was exact. Starved processes batch more, so the cores may be too low.

| edges | serve nodes | commits/s | edges' cores | serve nodes' cores | p50 / p99, ms |
|--:|--:|--:|--:|--:|--:|
| 10 | 2 | 2,000 | 0.45 | 0.47 | 3 / 26 |
| 40 | 2 | 2,000 | 0.75 | 0.26 | 23 / 132 |
| 40 | 6 | 2,000 | 1.54 | 0.83 | 23 / 111 |
| 100 | 2 | 20 | 1.09 | 0.20 | 18 / 55 |
| 300 | 2 | 10 | 2.57 | 0.31 | 11 / 1,114 |
| 1,000, on 18 cores of their own | 2 | 10 | 9.04 | 0.96 | 16 / 46 |

Four more serve nodes doubled the edges' cores, for the same clients. That is 0.005 core for each session at the edge's end, and at most 0.004 at the other. An edge that is nearly idle takes 0.009 core and about 30 MiB. Nothing broke for the number of edges alone: with a thousand, a killed serve node was replaced in 0.19 s. One machine cannot give them the full rate of commits.

## A thousand edges, on paper

With 30 serve nodes and 25,000 commits a second:

| | load | |
|---|---|---|
| Sessions | 30,000, or at least 150 cores. Each serve node sends 200,000 packets a second. | **It breaks.** Our test machines carry 68,000. |
| A query that every edge has | Its one serve node sends each change 1,000 times. | It is next, for a giant team's shared queries. |
| Health checks | 2,000 calls a second to the leader, and as many to the stores together | It holds. |
| Announcements | Edges send none, but NATS gives each of them those of all other nodes. | It holds, though it too grows with the square. |
| The log, and Postgres | Edges read neither. | |

## 5 million clients, on paper

We assume Kestrel's traffic for each client, the same commits, 500 edges and 30 serve nodes. In order:

1. **Sessions** take at least 75 cores, and 100,000 packets a second from each serve node.
2. **A cold start** misses its 5 minutes. It took 193 s for 1.5 million clients, and every read of Postgres goes through one ingester.
3. **A storm** that gives 100 tasks to 500,000 clients sends 2.3 GB. To do that in a second, the edges need 19 Gbit/s to spare.
4. **A lost zone** sends 1.7 million clients to serve nodes that have few of their views, since spares stay in the edge's own zone.

The log's fan-out, [which we once expected to break](results/performance.md#at-ten-times-the-size), no longer does: 50 serve and store nodes take 150 MB/s.

**The cure for the first is not built.** A session that carries no query needs only a heartbeat, which would spare two thirds of them in three zones. Beyond that, each edge would have to use only a few of its zone's serve nodes.
