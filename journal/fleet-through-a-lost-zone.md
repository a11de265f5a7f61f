# The fleet through a lost zone

[The last five runs](fleet-on-the-new-path.md) all failed, and the loss of a zone brought the cluster down for good. These four came after the changes to [the stores](stores-under-overload.md), to [late readers](late-readers.md) and to [balancing](stable-balancing.md).

**No run passed, and none collapsed.** The final build carried 1.5 million standard clients on 53 cores, against a goal of 40. Its p99 was 0.11 to 0.35 s, against 0.1, and its slowest change took 8.3 s, against 2. It came through a silent machine, a silent zone and a rolling deployment, but missed the limits of each. A quarter of `screens` now keeps up. The three runs that were checked had no wrong state, gap or duplicate.

## The questions

Each was written down before its run. One machine holds a tenth of the clients. A rehearsal there, with 20,000 clients in three zones, came through the loss of a zone even before those changes, so it cannot answer them.

| run | question | answer |
|---|---|---|
| 6 | With slack on the edges' machines, and a balancer that heeds health checks, are 1.5 million standard clients on time? Do the stores and the moves now hold through a silent machine, a silent zone and a rolling deployment? | They were up to seconds late. The cluster held. |
| 7 | How long do 1.5 million clients take to get their rows from an empty cluster and a real Postgres, and what do the reads cost it? | 93% took 255 s, and we stopped the run before the rest. The reads took up to 2.5 cores. |
| 8 | Does the final build, as it is released, do what run 6 did? | It did better, on quieter machines. |
| 9 | What is the largest share of `screens` that keeps up in three zones? | A quarter does. We tried no more. |

## What the load generator had got wrong

Two faults of Kestrel's had been charged to the engine. `844ab2b3` mends both, and changes no gate.

- **A client took a stream's new handle only when the stream ended.** Electric's client takes it from the response's head. The handle records the proxy's consent, so a client that was cut off came back with the consent of its previous request, and refetched for `access_lapsed`. After the fix, a rehearsal with a consent of 60 s cut clients off 79,000 times, and none refetched within a minute of its last answer.
- **A client that an edge gave up went back to the same edge,** and the stand-in for the load balancer ignored a failing health check. So we had said that a starved edge is slow to give up its clients, when it could not. Now each connection is dealt anew, among the healthy edges. Our first fix dealt anew only after an orderly close. That changed little, since a client learns of a drain from its next request, which fails.

**Long runs still fail `exact` and `resume`, and must.** The gate keeps clients away for the whole run, and [the rule on access](../docs/permissions.md#how-far-back-a-client-reads) makes them refetch 5 minutes after their last request. In runs 6 and 8 every refetch was of this kind, and came at least 4 minutes after the last answer began. We weighed three ways out, and took none:

| option | why not |
|---|---|
| Excuse those refetches in the gate. | It would weaken the gate. |
| Set `--ticket-lifetime 1h`, as an operator could. | The question is about default flags, and it would remove 5,500 renewals a second from the load. |
| End live responses after 100 s in place of 270, so that any absence of 200 s is covered. Today 30 s at most is certain. | It nearly triples the renewals, and a run of 435 s would still fail. |

## The machines

They were AMD EPYC virtual machines on shared hosts, with 4 GiB for each core and about 2 ms between any two. Every run had three zones, `--copies 3`, no affinity and otherwise default flags. [The script](../tools/deployment/README.md) started them. The four runs took 367 core-hours.

| machines × cores | runs 6 and 8 | run 7 | run 9 |
|---|--:|--:|--:|
| NATS; stores | 3 × 2; 6 × 8 | 3 × 2; 6 × 4 | 3 × 2; 6 × 8 |
| serve nodes | 15 × 8 | 9 × 8 | 12 × 8 |
| edges | 66 × 3, for 132 edges | 36 × 3, for 108 | 18 × 3, for 36 |
| clients | 55 × 3 | 28 × 4 | 24 × 3 |
| the source | the log producer | Postgres on 8 cores, and 2 × 4 for ingest | the log producer |

Each machine's network is a tunnel, which now took 0.5 of an edge machine's 3 cores. That is not counted as the engine's. Our programs ran at `nice 5`, so that it did not wait for them.

Runs 6 and 7 were of `b75d6ddc` with the three changes above, a little before they landed. That build had frame pointers and no link-time optimization. Runs 8 and 9 were of an ordinary release build of `8caacefa`.

## With no fault

**Each column is one run.** Those of runs 6 and 8 are of their first 105 s, and that of run 9 is of 180 s.

| | 6: standard | 8: standard | 9: screens | the goal |
|---|--:|--:|--:|--:|
| clients | 1.5 million | 1.5 million | 375,000 | |
| engine cores | 79 | 53 | 62 | 40; 24 for this share of screens |
| serve; edges; stores | 40; 31; 6 | 25; 22; 4 | 41; 10; 9 | |
| **cores stolen** from serve; edge; store machines | 22; 27; 3 | 11; 15; 5 | 12; 3; 5 | |
| the most that one serve; edge machine lost | 60%; 58% | 31%; 43% | 36%; 10% | |
| GiB at the end | 83 | 82 | 99 | 120; 48 |
| a typical change | not kept | 20 ms | 20 ms | |
| the p99 of each 5 s | 0.35 to 2.8 s | 108 to 348 ms | 57 to 279 ms | 100 ms |
| the generator's own part of that | 23–68 ms | 12–24 ms | 5–49 ms | |
| the slowest change | at least 35 s | 8.3 s | 12.2 s | 2 s |
| gathering: half; 90%; all | 92; 138; 155 s | 47; 71; 77 s | 69; 88; 96 s | 300 s |
| workers; copies of a subscription | 86; 3.7 | 77; 3.3 | 96 | 2 copies |
| conversations moved each second | 7,800 | 3,000 | 150 | |

The generator's delay was over its own limit in all three, so Kestrel calls run 9 void.

**Do not credit the build with the gain from run 6 to run 8.** The second had link-time optimization and [fewer messages on links](one-message-for-a-batch.md), but its machines lost half as much time. Its generator, whose code was the same, also took 1.7 µs for a gathered row where it had taken 3.0.

- **In run 6, one bad machine set the p99,** since each has over 1% of the clients. Twelve serve nodes stayed within 0.14 s. Three lost 27 to 60% of their time, and were 1 to 3 s late for 10 to 15 s at a stretch. We first guessed that clients went back to them too soon, but two had only just lost their cores. An edge machine that lost 58% gave up one 32nd of an edge's clients in a minute.
- **In run 8, 12 of the 105 seconds had a change of over 2 s.** In 11 of them the slowest was on one of two edges, and in the other on one machine of the generator's. We did not find out why those edges were late.
- **Run 9 was exact, and achieved its whole load.** A new query's first rows had a p99 of 237 ms, against 200, and a waking screen one of 485 ms, against 500. From second 67, 152 subscriptions of one serve node stalled for 12 s, although the node itself was on time. That fails `storm` and `revocation` too, and we did not trace it.
- **Run 9 had not levelled off.** The engine went from 56 cores to 68, and from 78 GiB to 99. The stores went from 6 cores to 11. Waking clients were told to refetch 127,000 queries, which that mix allows.
- **Screens cost more here than on one machine.** They took 16.5 cores for 100,000 clients, where [one machine](how-many-workers.md) takes about 13, and the earlier eighth took 30. The row caches had 32 GB. The whole fleet would need about 250 cores and 400 GiB, against 96 and 192.

In run 6 a serve node spent 26% of its time taking the log into its workers' engines, and 13% on links.

## The faults

Both runs had the same schedule. A serve machine was cut off for 20 s at about second 110, and a zone for 45 s at about 160. Their processes lived on, and came back behind the log. The deployment began at about 303.

| | run 6 | run 8 | the limit |
|---|--:|--:|--:|
| **A silent machine:** the worst p99 of 5 s | 1.2 s | 0.74 s | |
| the slowest change, from the cut to the next fault | not kept | 3.8 s | 8 s |
| the same, with the steady time before it | 52 s | **8.3 s** | 8 s |
| **A silent zone:** the worst p99 of 5 s | 4.6 s | 1.6 s | |
| its own 500,000 clients are current: p99; all | 16; **71 s** | 8.7; 20 s | 20; 30 s |
| the slowest change for the others | 47 s | **16 s** | 5 s |
| the stores' cores meanwhile | 6 to 8 | 3 to 4 | |
| its return: the worst p99 of 5 s | 2.7 s | 1.6 s | |
| **A rolling deployment:** the worst p99 of 5 s | 13 s | 3.0 s | |
| the slowest change | 51 s | **27 s** | 2 s |
| engine cores, at most | 130 | 99 | |
| connections that were closed | 3.8 million | 5.1 million | |
| groups that were read from the source again | 15,266 | 27,239 | |
| **The whole run:** wrong states, gaps and duplicates | 0 | 0 | 0 |
| refetches, all for `access_lapsed` | 26,387 | 30,164 | 0 |
| clients that were not current 60 s after the end | 5,574 | 46 | 0 |
| clients that still lacked a change then | 5,274 | 41 | 0 |

- **Kestrel fails all three faults in both runs.** It charges the silent machine with the whole first third of the run, so run 8 fails that one for a change that came before the cut.
- **The stores no longer give way.** They copied nothing while the zone was away. In run 6, 2,000 to 8,000 conversations a second moved after its return, where 107,000 had in run 3.
- **The deployment was harsher than the manual allows,** which says one node at a time. It restarted all 153 nodes in 130 s, a sixth of the edges at once and a serve node every 7 s. A serve node took 3 to 9 s while its zone had room, and then up to 33 s, so up to four of a zone's five were stopping together. We kept the schedule for run 8, so that the runs can be compared. A gentle deployment was not measured.
- **A deployment closed each connection about three times.** A restarted edge asks the others for its share, and a balancer that deals at random gives it only one in 132 of the clients that they close. We also ran into 153,000 refusals by edges that had reached their 20,000 files.
- **The clients that were not current were mostly, or all, on long resumes.** 15,000 return together at the end, after 7 minutes away. Of those, 5,008 and 45 had not finished a minute later. A lapse is found only by reading the history up to it, and nearly all of them then refetched.
- **Streams were silent for 45 s** 6,780 times in run 6, and 1,297 times in run 8. Those may be the same resumes. But five also were in a rehearsal, after a serve machine went silent, and we did not trace either.
- We disturbed run 6 ourselves. For about 10 s from second 240 we read profiles on 15 machines, and the p99 rose to 5 s. The table leaves that out of the p99, but it may be in the slowest change. We also lost that run's report of each second.

## The cold start

Postgres 18 had 50 million rows, in 12 GB of the machine's 24 free, and huge pages. All 1,515,000 clients connected within seconds, to a cluster with no rows. Nothing was written meanwhile.

| | run 7 | the limit |
|---|--:|--:|
| clients are current: half; 90%; 93% | 140; 240; 255 s | all in 300 s |
| Postgres's cores for the engine's reads, in each 20 s | 2.5 at most, and 1.4 typically | 4 |
| statements; groups | 84,069; 805,310 | |
| engine cores: serve; edges; stores; ingest | 35; 29; 7; 0.9 | |
| cores stolen from serve; edge; store machines | 2; 13; 1 | |
| requests that were refused with a 503 | 114,000 a second | |

**The run did not finish, and its answers were not checked.** Two of the generator's 28 machines had saturated their tunnels with retransmissions, and their 108,000 clients became current at only 250 a second. The engine was nearly idle by then. We stopped at 310 s, with 94% current. We had given those machines 54,000 clients each, to save cores, and should have kept to the 28,000 of the other runs.

The database was in memory, so this says nothing of one that must read its disk.

## What breaks first, on paper

**At 5 million clients,** with the same commits and the same traffic for each client, the standard mix needs about 180 cores and 270 GiB.

1. **The limit of 2 s,** which is already broken. With more machines, one is always starved, and its clients take 10 s or more to leave it.
2. **A cold start.** Every read goes through one ingester, which reached 11,000 groups a second. Five million clients need 2.7 million groups, which is 4 minutes at that rate. Postgres would spend 2.5 cores throughout.
3. **A deployment.** It nearly doubles the engine's CPU at our pace. One node at a time, at 20 s for each, 500 nodes take 3 hours.
4. **Workers.** There would be about 260, and each follows every commit. One with almost no queries took 0.12 core in run 6, so that is 31 cores which no placement removes.

The loss of a zone was first on this list. The stores now have room for it, and the other zones' edges take its clients in proportion.

**At 1,000 machines,** of which say 200 serve and 700 have two edges each:

1. **Links.** Every edge has one with every serve node, which makes 280,000 where we had 1,980. A serve node sent 12,000 packets a second, for 67,000 deliveries to the 44 edges of its zone. With 470 edges, most deliveries would need a packet of their own, and these machines carry 68,000. An edge must then use only some of the nodes, and that is not built.
2. **The log.** NATS sent 83 MB a second for 21 readers, and one server sent 51 of those. With 300 readers that is 1.2 GB a second without relays.
3. **Evening out edges.** A new edge would get one in 1,400 of the connections that are closed for it, unless the balancer chooses the edge with the fewest.
