# The fleet on the new path

[The new path](new-path.md) had run only on one machine. [The release before it](results/fleet.md#at-4bf6f264) missed 2 s with 1.5 million clients.

**No run passed.** The engine now keeps up with those clients, on 75 to 85 cores against a goal of 40, but it is seconds late on noisy machines. **It did not recover from the loss of a zone.** `screens` keeps up at an eighth of the fleet, and collapses at a quarter.

## The questions

Each was written down before its run. One machine holds a tenth of the clients, with two serve nodes, and cannot answer them.

| run | question | answer |
|---|---|---|
| 1 | Does the standard mix pass in three zones? What do 144 edges and nine serve nodes cost each other, how many copies has a subscription, and does work leave a noisy machine? | No. There were 5.1 copies, and the serve nodes ran out of CPU. |
| 2 | Does it keep up with [standbys in another zone](placing-colleagues.md), fewer workers and links without HTTP/2? | Yes, but seconds late. |
| 3 | Is it on time with more machines, and with late nodes dropping what their clients have left? Does it hold through faults? | The serve nodes were on time, and some edges were not. A lost zone brought it down. |
| 4 | Does a quarter of `screens` keep up, and at one machine's cost for each client? | No. |
| 5 | Does an eighth? | Yes, late, and at twice the cost. |

A cold start from real Postgres was not run.

## The machines

They were AMD EPYC virtual machines on shared hosts, with 4 GiB for each core and about 2 ms between any two. Every run had three zones, `--copies 3`, no affinity, the log producer and otherwise default flags. The builds had frame pointers and no link-time optimization. [The script](../tools/deployment/README.md) started them. Runs 4 and 5 were made beside run 3, on other machines, and all five took about 310 core-hours.

| machines × cores | runs 1 and 2 | run 3 | runs 4 and 5 |
|---|--:|--:|--:|
| NATS; stores | 3 × 2; 6 × 4 | the same | the same |
| serve nodes | 9 × 8 | 12 × 8 | 9 × 8 |
| edges | 36 × 3, for 144 edges | 48 × 3, for 144 | 18 × 3, for 36 |
| clients | 36 × 3 | 40 × 3 | 21 or 20 × 3 |

Each machine's network is a tunnel, which took about 1.1 of an edge machine's 3 cores. That is not counted as the engine's.

## Where the time goes

**Each column is one run.** Runs 1 and 4 were stopped early. Run 3's column is of its first two minutes, which include 20 s without one serve machine. The limits are [one machine's](time-at-4bf6f264.md), with 2 ms added for this network.

| | 1: standard | 2: standard | 3: standard | 4: screens | 5: screens | the limit |
|---|--:|--:|--:|--:|--:|--:|
| build | `40393311` | `576a3e73`, nearly | `f9a0a4f6` | `f9a0a4f6` | `f9a0a4f6` | |
| clients; seconds | 1.5 million; 80 | 1.5 million; 128 | 1.5 million; 120 | 375,000; 75 | 187,500; 128 | |
| engine cores | 89 | 78 | 83 | 78 | 57 | 18 for a million deliveries |
| serve; edges; stores | 53; 22; 12 | 40; 29; 7 | 41; 30; 7 | 46; 14; 16 | 35; 8; 13 | |
| **cores stolen** from serve; edge; store machines | 10; 12; 5 | 8; 16; 4 | 15; 20; 1 | 6; 9; 2 | 10; 10; 1 | |
| the most that one serve; edge machine lost | 40%; 52% | 39%; 38% | 60%; 62% | 29%; 45% | 26%; 58% | |
| GiB at the end | 92 | 67 | 81 | 116 | 60 | |
| a change: typical; 90%; p99 | 4; 75; 105 s | 91 ms; 0.4 s; 5.1 s | | 0.6; 63; 104 s | 60 ms; 0.2 s; 0.75 s | 3 ms |
| the p99 of each 5 s | 3.6 s, rising to 40 | 1.1 to 8.2 s | 0.3 to 5.5 s | 5.5 s, rising to 26 | 0.2 to 3.2 s | |
| the generator's own part of that | 13–74 ms | 32–169 ms | 41–171 ms | 38–170 ms | 16–134 ms | |
| a first sync or new query: typical; p99 | 8; 76 s | 0.3; 14 s | | 48; 122 s | 0.1; 1.0 s | |
| gathering: half; 90%; all | 176; 257; 284 s | 161; 250; 274 s | 131; 179; 192 s | 125; 167; 178 s | 86; 104; 109 s | |
| copies of a subscription | 5.1 | 3.5 to 4.0 | 3.8 | | | 2 |
| wrong states, gaps and duplicates | 0 | 0 | 0, with its faults | 0 | 0 | |
| missing at the end; refetches | 399,281; 9,717 | 0; 3,055 | 1,341,636; 125,143, with its faults | 800,365; 662 | 0; 5 | |

Stolen time was sampled over about half a minute of each run. The generator's delay was over its own limit in every run, so a p99 of 100 ms could not have been shown on these machines.

| % of working threads' time | computing | kernel | waiting for a core | stolen | idle |
|---|--:|--:|--:|--:|--:|
| run 1: serve | 55 | 4 | 26 | 10 | 6 |
| run 2: serve | 52 | 6 | 12 | 10 | 20 |
| run 2: edge | 12 | 8 | **43** | 5 | 32 |
| run 5: serve | 37 | 3 | 12 | 8 | 39 |

None was on disk. In run 2 a typical change spent 2 ms in the source, 32 until its first client's socket and 53 more until this client's. For the slowest 1% those were 2 ms, 52 ms and **9.3 s**. So the long tail belongs to some clients' machines, and not to some changes.

## Why the last were last

- **Run 1 had too much work.** Its 70 workers each followed the log (17% of the serve nodes), and made 4,600 reads a second for 250 commits that move rows. We had expected the 1,296 links to matter, and they took about 12%. Late nodes moved their clients to each other, and each move was a catch-up from the stores.
- **In run 2, work did not leave a slow serve node.** The one that lost 39% of its time shed its clients within seconds, and stayed 1 to 7 s late, since their subscriptions lingered for a minute. A late node now keeps them for 2 s. In run 3's samples before the zone was lost, no serve node that stayed connected was over 0.5 s behind, though one lost 60%. That run also had three more of them, so the change was not measured alone.
- **Edges on starved machines were last in runs 2 and 3.** Their threads waited for cores behind the tunnel, which dropped thousands of packets a second. Such an edge closes its connections a share at a time. After 100 s of run 3 the p99 had fallen to between 0.3 and 0.75 s, which we put down to that.
- **Conversations move too readily.** In runs 2 and 3, 7,000 to 18,000 a second changed nodes with no fault, probably as the nodes' loads swung. Those rates are scaled from one edge on each machine.
- **The refetches of runs 1 and 2 were lapses of access,** in every node that we looked at. A proxy's request vouches for a client for 5 minutes, and gathering took most of that. It is [a documented cause](../docs/guarantees.md), and it fails `exact` and `resume` in any standard run of this length.

## The faults of run 3

| second | fault | outcome |
|--:|---|---|
| 62 | One serve machine is cut off for 20 s. | The p99 of each 5 s was 3.6 to 5.5 s for 25 s, against 1.4 to 2.8 s before. |
| 132 | A zone is cut off for 45 s. | 390,000 clients were behind 8 s later, and 155,000 after 23 s. That number then rose, and the p99 reached 17 s. |
| 177 | The zone returns. | **Deliveries fell to an eighth within 50 s, and never recovered.** |
| 245 | A rolling deployment begins. | It says nothing, since the cluster had collapsed. By the end 3,700 clients were current. |

The four remaining stores ran out of CPU first. They answered three times the usual reads while they also copied the lost zone's shards. When the zone returned, its serve nodes were 45 s behind. About 107,000 conversations a second then moved between nodes, 2.7 million requests were catching up, and a read of rows took 2.7 s. We took no profile of the stores then, and made no fix.

We would try these, in order: no move to a node until it has caught up and the stores have room; no third copy of a shard in two zones; and stores with twice the cores.

## Screens

- **The stores gave way first at a quarter.** A fifth of the reads of groups missed the row cache, and 4,100 a second were ordered reads, of which there had been none while the clients gathered. Searching the history for late readers took 39% of the stores.
- **At an eighth the stores rose from 7.6 cores to 17.6 in 70 s,** with 13% more reads. So that run would probably not have lasted. We have only a guess at the cause, from the profile and the code. `OrderedRead::changes_between` brings a group's sorted run forward through the history on disk, even if the group's rows are in memory. A run that is seldom read gets older as the load goes on, so each read searches more segments.
- The eighth took 47 cores at its best, where one machine's 21.5 for 150,000 clients would give 27. Nine nodes with 59 workers each followed the whole log, and kept the large teams' views.
- The nine caches had 24.8 GB at a quarter, or 99 GB for the whole fleet. No run was made without [placement by team](placing-colleagues.md), so its gain is only modelled.

## What breaks first, on paper

**At 5 million clients,** with the same commits and traffic for each client, the standard mix needs about 260 cores.

1. **Recovery.** A lost zone sends 1.7 million clients to the stores at once, and a third of that has already brought the cluster down.
2. **A cold start.** Clients gathered at 5,000 to 8,000 a second, and every read of the source goes through one ingester. Five million need over 10 minutes, against 5.
3. **Workers.** There would be about 300, each following every commit and reading its own moves. At 0.09 core each that is 27 cores, which no placement removes.
4. **A storm** of 100 rows for 500,000 clients is 2.3 GB, as [before](many-edges.md).

**At 1,000 machines,** of which say 200 serve and 700 have two edges each:

1. **Links.** Every edge has one with every serve node, which makes 280,000. Standbys now use those to other zones too. Each serve node would write to 470 edges of its zone up to 250 times a second, or 117,000 packets, where these machines carry 68,000. An edge must then use only some of the nodes, and that is not built.
2. **The log.** Each of 300 readers takes 3 to 5 MB a second from three NATS servers, which is over 1 GB a second without relays.
3. **Placement.** An edge scores every node for each conversation that it looks at. With nine nodes that was 14% of an edge in run 2.
