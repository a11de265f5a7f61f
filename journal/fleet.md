# The fleet: what 52 machines showed that one did not

[The results](results/fleet.md) are elsewhere. All figures here are single runs on virtual machines whose hosts were shared.

## The limit was packets

The first run on twelve machines, a sixteenth of the fleet, was exact and had a p99 of 5.8 s. It had been under 260 ms for 30 s, and then
everything stalled while the engine idled. Samples of `/proc` showed that one load machine had lost three of its eight cores to its host, and that
retransmissions went from 200 a second to 10,000. Each guest's network is one thread. So we asked for many small machines, 64 for each side, and
could have only 37 and later 52.

| serve + load machines | tuning | packets/s into each load machine | outcome at full size |
|---|---|--:|---|
| 14 + 14 | a longer transmit queue, CUBIC | 52,000 | The tunnel's thread at 0.93 core. Round trips of 1.8 s, and a p99 of 39 s. Stopped. |
| 14 + 14 | and packet steering to all cores, switched on in that run | 68,000 | The p99 fell to 26 s and stayed. Soft interrupts went from 6 cores to 57. Stopped. |
| **21 + 22** | steering to two cores | 52,000 | The thread at 0.69 core, and a p99 of 130 ms between storms. |

In the overloaded run the serve nodes were 43 ms behind the log. The delay was all in the kernel's queues, where the engine does not see it.
It held 45 GiB by the end, against 34 in a healthy run, and was still growing when we stopped it.

We thought of a longer `--batch-interval`, to put several deliveries in a packet, and did not try it: even with round trips of seconds, 960,000
deliveries took 690,000 packets. Most clients get less than one a second.

To see the engine apart from that network, `--clients-beside-nodes` puts each client on its node's host. The 100-task storm then took 0.27 s
instead of 2.4 s. It is reported beside the real run and not instead of it.

## The log's fan-out was not a limit

We expected it to be the first. The log is 3 MB/s. With a NATS leaf node on each serve machine, the three servers sent 95 MB/s to 26 receivers on
half a core, and 151 MB/s to 46. It needed no change to the engine. Running without relays was not tried at this size.

## Followers that never caught up

One NATS server lost power at peak. The nine relays on it were away for about 4 s, and their 54 serve nodes then fell further behind for as long as we
watched: 45 s behind after 70 s. Each process has two followers, and kept two seconds of broadcasts. Past that a follower replays, and the broadcasts
that arrive meanwhile are dropped before it gets to them, so it must replay faster than the log grows. Alone it does. But 108 followers need 324 MB/s merely
to stay level, and they made 0.4 of that while two NATS servers sent 530 MB/s.

A process now keeps up to 512 MiB of broadcasts while a follower has yet to read them (`d058400`), so that only the gap is fetched. With the same faults
the p99 was 3.1 s, and normal after 4 s. That run also had relays that reconnect sooner, as they had been trying an address that the servers advertised and
nobody could reach. The two changes were not measured apart. An absence of more than about half a minute at this load would still mean a chase.

## What did not recover

With all stores and then all NATS servers cut, a third of the clients were not current two minutes later. [It has since been traced and fixed](recovery.md). What we saw then, and meant to try:

- A serve node that hears nothing lets its clients go, which is right if it alone is cut off. When all are, it turns a pause into a million reconnections
  and 4.7 million 503s. It could keep its clients while its peers are no better off.
- Clients that moved took their subscriptions to other nodes, so each node had three times as many, and every one had to load its views and pull.
- Restarted stores each took more shards than their share for a second, before they had heard of one another, and began copies.
- Each of a process's followers repairs the same gap for itself.

## Resumes held up live clients

With the network out of the way, the only deliveries over 2 s were to bystanders of a failover. The reads of 12,000 resuming clients had the same priority in the
store as live moves. They now have their own queue there and on the serve node (`c4b86b6`). A subscription tells them apart by whether the offset is from
before it began on this node. In the next run the slowest bystander took 1.7 s instead of 2.4 s, and the failover 2.1 s instead of 2.8 s. That is one run each, on
different machines and with other changes between, and bystanders still wait: we never confirmed that this queue was where they did.

## Pauses at 40 and 83 seconds

Two runs, with different seeds and layouts, both had a late second near 40 and at 83, the second twice as long as the first. That is a hash
table doubling. The producer keeps every written task in one, and holds its lock meanwhile, so writes stopped for up to 0.6 s and then came in a burst.
It now reserves the room first, and its latest write went from 0.5 s to 20 ms.

## The walsender across a link

With Postgres on its own 8 cores and 25,000 commits/s asked for, it made about 19,000, and sent the ingester 57,000 packets a second: one for each
message of each transaction. It fell 20 s behind. A fill waits for its watermark to come through the same stream, so moves on unread groups took
20 s too, their subscriptions dropped to pulling, and deliveries were 70 s late. We stopped that run without a verdict. On loopback the same sends
cost a fraction of this, which is why one machine had not shown it. The window is [now steered](walsender.md#one-window-for-every-distance) across a network too.

## Mistakes in the measuring

- A meter that was late once was dropped for good, which would have made the engine look cheaper under stress. It now counts with what it last said.
  The first version of that brought the CPU of the gathering into the run, as 206 cores in the first five seconds.
- The power cuts were judged with 15 s allowed after each restart, fixed beforehand. Clients of serve nodes used 12.3 s of it, to notice that their silent
  connections were dead.

## The fault campaign on machines of its own

`faults run --faults 26`, seeds 900 to 919, on `44bf3f5`, with an 8-core machine for every two rounds: 520 faults at 2,034 to 2,280 commits/s. There was no wrong
state, gap, duplicate or needless refetch. 19 rounds, with 494 faults, were clean, and in them the p99 of undisturbed deliveries was 23 to 45 ms.

**Seed 908 failed with 63 `Late`**, for a reason that [the census](census.md) has since removed. The first three came just after one store's disk was emptied, another's corrupted and the third's filled, all at once.
The cluster was called recovered after 4.4 s, but deliveries that began in that episode took up to 20 s. We guess that those clients were waiting out
`--peer-patience` for history that no copy had. We did not confirm it, and did not run the seed again.
The logs do show two store nodes starting empty within a second, so that some shards had lost both copies.

## The second visit: 15 machines

We came back with [compressed storms](storms.md) and [the fixes to recovery](recovery.md), and asked for 90 machines. We were given 11, and 4 more after
three quarters of an hour. Since the limit had been each machine's tunnel, we kept the full run's 70,000 clients to a serve machine and scaled the rest down.
[The results](#the-earlier-runs-in-brief) are therefore no proof about 1.5 million.

- **The share reproduces the miss.** With `--no-gzip`, the same build on the same machines missed the same two gates, with a storm of 2.0 s. With gzip, giving 100 tasks took
  0.3 to 0.7 s in eight storms. Serve nodes used 6.5 cores without it and 6.5 to 7.0 with it, and sent 185 MB/s against 107 to 111.
- **Packets did not change,** at about 220,000 a second, nor did the tunnels' 2.1 cores. They carry packets of up to 60,000 bytes. So a machine holds no more clients than before.
- **The p99 of a whole run is no better:** it was 99 ms without gzip and 119 to 148 ms with it. That is one run against three on busy hosts, so we cannot say whether compressing first syncs
  and moves costs bystanders anything.
- **The first run with gzip failed,** in seconds that began with no large storm. A load machine lost 4.3 of its 8 cores to its host, and it and every serve machine began to retransmit. It is reported as failed.
- **Cutting a serve machine's power is worse than killing it.** In the run that did, 44,000 clients that only listen waited their whole 45 s. Nothing in the engine can help them.
  A balancer with health checks would.
- **We guessed that an ingester on Postgres's machine would pass every gate,** since across the link the walsender's own p99 was 264 ms. It passed `latency`, but at 21,000 commits/s on a starved guest,
  which shows nothing about 25,000.

Twenty machines were to be had later. That is too few tunnels for 1.5 million clients, but enough cores, so two runs put the clients beside their nodes.
The stores and NATS shared machines there, which showed a case that [the recovery work](recovery.md) had not tried: when both go at once, nobody can tell a serve node that the silence is everyone's.
Asking the other serve nodes would. As in the run at half size, the slowest delivery came in the last second, when 15,000 clients that had been away since the start resume together. That is the first place to look.

## The earlier runs, in brief

Their reports are in `docs/results` at `7728eab`. None bundled packets. All were exact, but for the missing deliveries of the fault run that did not recover. Times are in ms.

| engine | clients | how | p50 / p99 | worst 10 s p99 | slowest | storm | cores | gates |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| `56f640a` | 1,500,000 | 21 + 22 machines, no gzip; the stores went from 8.4 to 12.8 cores | 30 / 220 | 635 | 3,600 | 2,400 | 53.7 | 10 |
| `d3d3449`, `44bf3f5` | 1,500,000 | beside their nodes, no gzip | 8 / 61, 13 / 56 | 128, 93 | 2,400, 1,700 | 270 | 65.5, 59.5 | 11, 12 |
| `c4b86b6` | 1,500,000 | Postgres at 10,000 commits/s; a cold start of 133 s | 37 / 283 | 786 | 4,400 | 4,200 | 36.6 | 9 |
| `ca38895` | 281,000 | 4 + 4, no gzip | 15 / 99 | 322 | 2,010 | 2,000 | 9.0 | 10 |
| `ca38895`, `6104056` twice | 281,000 | 4 + 4; in the first a load machine lost half its cores | 18–28 / 119–148 | 1,499, 188, 234 | 6,600, 580, 570 | 500–530 | 8.9–9.7 | 10, 12, 12 |
| `445e731` | 422,000 | 6 + 6 | 17 / 151 | 211 | 640 | 660 | 13.8 | 12 |
| `445e731` | 1,500,000 | beside their nodes on 15 | 16 / 127 | 247 | 2,160 | 1,300 | 59.5 | 11 |
| `b0a7345` | 187,000 | Postgres at 25,000 commits/s across a link | 44 / 360 | 709 | 1,600 | | | 10 |

## The third visit: bundled packets

Machines came a few at a time: 14, then 17, 37 and, after 80 minutes, 49. For most of that time the 52 that the tunnels needed seemed out of reach, so we tried to need fewer.
A tunnel's cost is by the packet, and it takes packets of 60,000 bytes. `tools/deployment/bundle.c` (since removed: it is at `869e205`) carries the clients' IP packets through it many at a time.

| bundler | clients, and machines | p99 between storms | worst 10 s p99 | storm | what we saw |
|---|---|--:|--:|--:|---|
| none | 52,000 on 1 + 1 | 60–120 | 104 | 582 | 42,000 packets a second, and 0.47 core of tunnel |
| UDP, each 1 ms | the same | 70–280 | 358 | 3,899 | 1,200 packets a second and 0.13 core, but 3% of the clients' packets were lost |
| TCP, 1 ms, 2 threads to unpack | 750,000 on 7, each with nodes and clients | 210 and up | 9,568 | 46,137 | Collapse. We guess that an unpacking thread was full. |
| TCP, 1.5 ms, 3 threads | 1,500,000 on 15 + 15 | 170–350 | 651 | 2,441 | Load machines of 4 cores were 70% busy. Three serve guests each lost 2 to 3 cores. |
| TCP, 4 ms | the same, with fewer nodes on those three | 130–220 | 473 | 1,556 | The storm filled the load machines. |
| TCP, 4 ms | 30, each with nodes and clients | 160–300 | 467 | 1,860 | Fewer were late in the storm, but there were twice the bundles, and one guest lost 4 cores. |
| **TCP, 4 ms** | **21 + 21** | **90–140** | **213** | **582** | [The main run](results/fleet.md#the-main-run), and the first on `7728eab` |
| none | 20 + 20 | 280–1,700 | | | Tunnels 70 to 90% busy, and 21,000 retransmissions a second. Stopped after 75 s. |

The three before the main run lasted 60 to 70 s, on the engine of about `088ec2a`, and all were exact. The main run and the one with faults used the bundler before it was tidied for the repository.

**Kestrel now says where the late deliveries were,** by serve node and by the clients' host. In nearly every late second that named a few guests, and `/proc` showed them short of CPU, while 99.7% of deliveries left the engine
within 250 ms. Guests of 8 cores were held to about 4 whenever their host was busy, so what helped most was asking less of each.

**A store that came back from a partition was asked before it had caught up.** At half size, deliveries were normal again 6 s into a partition, and then 1 to 2% were 5 s late for 8 s *after* it healed.
The store announced itself as complete while 15 s behind. A hedge rescues most reads, but not one that must fill. A restarted store already called nothing complete until it had caught up with its peers, and now one
that has had a silence does the same (`088ec2a`). After two such heals the p99 was 63 ms, and the slowest deliveries took 2.8 and 2.3 s. We did not trace those.

**Postgres needed huge pages.** Without them, at 350,000 clients, its guest made 17,700 commits/s. On 14 guests side by side, for 25 s each:

| | cores for 25,000 commits/s | latest write, ms |
|---|--:|--:|
| 250 connections | 4.4–5.2 | 301–766 |
| and huge pages | 3.3–4.2 | 65–145 |
| and 64 connections | 3.1–3.7 | 17–32 |
| and 24 | two of three fell behind | 115–8,290 |

**Ten minutes of the whole fleet were lost** to a listener's queue of 128: while Postgres loaded, 160 processes waited to join the run, and 16 were reset.

## Two questions for the next visit

All the runs above are of another evaluator, with no edges and no zones. One machine cannot answer these:

1. **Does the cost for each client stay flat across many serve nodes and edges?** One machine holds two serve nodes and 13 edges. We expect it to rise, for two reasons. Every edge has [a session with every serve node](many-edges.md). And with no affinity, a query that has clients in three zones is evaluated in each. The test is the same load for each machine, at an eighth and a quarter of the fleet, and then at all of it.
2. **Is a zone survived that loses power at peak, with what it had not synced really gone?** Here a killed process keeps its page cache, and the survivors gain its cores. The test is that nobody refetches or gets a wrong answer, that the other zones' clients wait under 5 s, and that the zone's stores and NATS server come back from their disks.

**The rehearsal.** `tools/deployment/rehearse` ran three zones in network namespaces, with 1,500 clients, the log producer and `756e5197`. These are single runs, in seconds, and all were exact.

| | rough mix, on crowded cores | `screens`, on 8 cores of its own | `screens`, on crowded cores |
|---|--:|--:|--:|
| a serve machine is silent: slowest delivery | 1.3 | 1.5 | 29 |
| a zone is silent: slowest delivery to the others | 1.2 | 1.8 | 31 |
| and its own clients are all current after | 4.7 | 6.8 | 38 |
| rolling deployment: slowest delivery | 1.8 | 1.5, unfinished | 91, unfinished |

The last run got 1.1 cores, where the one beside it used 2.8. The deployment did not fit in its 50 s, because a serve node took 30 s to stop.

**A rolling deployment piles clients on the last edges.** Those of a restarted edge scatter evenly, so the edges that are still to come keep gaining. On paper the last has 2.7 times its share, and none afterwards. In one rehearsal six edges ended with 409, 351, 259, 190, 108 and 0 queries.
