# Membership without agreement, and when to believe "too old"

**The problem.** Nodes must find each shard's copies with no master, and go on reading during a JetStream election,
which takes 4–7 s. Since every store read names its position and is checked by the node that answers, a wrong idea of
who owns a shard cannot give wrong rows. It can do one harm that lasts: ask only nodes that lack some history, and send
a client to refetch while a copy survives.

**Options.** None was built but the last, so the figures are arithmetic, for 1,000 serve and 30 store nodes.

| | why not |
|---|---|
| A JetStream key-value bucket with leases | Leases cannot be renewed during an election, which is when nodes are most likely to be failing. |
| Everyone announces to everyone | 1,030² × 2 = 2.1 million deliveries a second. |
| Gossip between nodes | Serve nodes would need to be callable, and NATS already reaches them all. |
| Store and ingest nodes announce over core NATS | Chosen: 32 × 1,032 × 2 = 66,000 deliveries a second of about 180 bytes, and 64 a second for any one node. |

**Silence is measured on a clock that stops.** With the wall clock, the first announcement after an outage of NATS
would find every other node long dead: its hearer would claim all 256 shards. So the roster's clock advances only
when something is heard, by at most half a second each time. The same rule covers a pause of the listener itself.
The first test of this passed with the rule taken out, because its nodes all came back in the same instant. It now
brings one back two seconds early.

**"Too old" has to be unanimous**, and there were three ways to get that wrong. Each has a test in
`crates/cluster/tests/cluster/placement.rs`, and the first and last were seen to fail with their rule removed.

1. *A read spans shards.* Node A lacks shard 1's history and B lacks shard 2's. Both refuse the batch, yet nothing is
   lost. So a batch that all refuse is asked again shard by shard.
2. *A copy is restarting.* A silent node stays on the roster for 30 s, long after its shards have been given to others
   at 5 s, and calling it fails. That makes the read unavailable instead.
3. *The asker is new*, and has never heard of the silent node. Announcements therefore carry the shards that their
   sender has doubts about. A node that has listened for less than 30 s says "too old" only if an older node vouches
   for the shard. After a restart of everything nobody can, so a wiped node that comes up first causes no refetch.

The price: in a cluster's first 30 s, and for 30 s after a store node stops, a client whose history really is gone
gets 503s before its 409. A copy that stays down for longer is given up, because a refetch beats waiting for ever.
[The census](census.md) has since replaced the third rule, and removed the first of those waits.

**Handing over.** A node keeps a shard that it no longer owns until both owners announce complete copies. Three nodes
with different rosters cannot all drop one shard, since the one that ranks highest always counts itself an owner. A
node that is told to stop waits only while it has some shard's last complete copy, so a rolling restart is quick and
removing two nodes at once loses nothing. Announcements turned out not to be enough, so the store now also asks: see
[the simulation](simulation.md).

**A wrong first choice.** A new copy at first waited for every holder, silent ones included, so after a death no shard was
complete again for 30 s. It now waits for a silent node only if no live one is complete.

**Another.** Hedges were at first limited to 64 at a time, which does not limit their share. A full-size Kestrel run that was
starved of CPU sent 598,000, each a second read on a store that was already behind. Now ten reads earn one hedge. The
figures below were taken before that change.

**Measured**, with `kestrel run --seed 1 --serve-nodes 3 --store-nodes 3 --commits-per-second 5000 --faults all`: one run,
1,500 clients, on a shared machine at a load of about 100 on 32 cores. There were no refetches and no wrong states.

| a store node is | slowest delivery, ms | p99, ms | groups read from Postgres again |
|---|--:|--:|--:|
| killed | 342 | 102 | 0 |
| paused | 578 | 227 | 0 |
| wiped | 1,221 | 159 | 0 |

The same command with 100 serve nodes of one thread each, 30 s and no fault but one serve node's death, was exact too. The
serve nodes took 1.4 cores together and NATS 0.26. Postgres saw 9 connections, as in the three-node runs of [hot groups](hot-groups.md). Its p99 was
913 ms and its slowest delivery 2.5 s, at a load of 116, so it shows that they keep up and not how fast. A thousand
nodes have not been run.
