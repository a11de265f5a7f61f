# Nodes that are slow, and not dead

**The problem.** Failover went by silence, and a slow node is not silent. A leader with half the bandwidth that it needed left every client 24 s behind and slipping, beside a healthy standby. A serve node that was starved of CPU kept its clients 49 s behind, beside two idle ones.

The figures below are single runs, [measured as for zones](zones.md), with up to 600 clients. A starved process ran for 1 ms in every 300.

| | slowest delivery | who acted |
|---|--:|---|
| The leader's link carries half of the stream | 6.3 s | a standby |
| A serve node with clients is starved | 24 s | the node itself |
| A serve node behind edges is starved | 3.8 s | the edges |
| It is frozen | 1.3 s | the edges |
| It is killed | 0.03 s | the edges |
| An edge is starved | 7.7 s | probably HAProxy, since the edge never failed its own check |

With 1 ms in 121 or in 151, an edge kept its clients within 1.8 s, because it writes more at once as it falls behind.

## The leader

A standby judges it, since a starved process cannot be relied on to judge itself (`c9101d1f`). A takeover makes Postgres decode its recent WAL again, so lateness alone is not enough. [The conditions](design/log.md#a-slow-leader) leave a leader alone if it is catching up, if it is held by a large transaction, or if Postgres is the cause.

**The first version flapped with more than two ingesters.** Only one that had led held back, so each fresh standby tried its luck after 6 s. Three equally slow ingesters changed places five times in 150 s. Every standby now counts the handovers that it sees, and 2, 3 or 10 ingesters change places at most three times.

Two standbys also reach their verdict at nearly the same moment, and an eviction ended whichever walsender had the slot. So the second could evict the first. It now ends only the walsender that was judged.

### Second reading

A leader is not told why it lost the slot, and counted every loss as a slow leader's eviction. So ordinary handovers doubled its restraint too, up to 16 minutes. In a test with eight of them, a slow link then made a commit 21 s late. A leader's own losses now add up only if it has seen a leader lose ground within the hour.

A former leader still spares its successor for 30 s, so the limit of 12 s does not hold just after a handover. A test shows it, and the guarantees say so.

## Serve nodes and edges

A node that is 5 s late asks a NATS queue group, which only nodes that are under 1 s late have joined (`bbfe0494`). For each consent it closes a 32nd of its connections (`d0fbe84a`). A node consents at most every 0.4 s. So nobody moves while all are late, and nodes that are on time send no messages.

The 24 s are the price of going gradually: the node took about 10 s to be 5 s late, and 32 shares take 16 s more.

**Behind edges, the 5 s hold only for about 1,000 queries an edge.** We suspected `92267495`, since which a node that says that it is busy is never taken to be stuck. But a node says so only when it is 5 s late already, and until then it is judged as before. On a paused clock, with two nodes and one edge:

| the slow node | 20 queries | thousands |
|---|---|---|
| was on time, and its log stops | in time | all 12,000 in time |
| was on time, and crawls | in time | 945 of 5,000 are late |
| was overloaded like the other, which recovers, and its log stops | in time | 3,686 of 12,000 are late |

Only the last row depends on that commit. In both of the last two, an edge waited for 3 s and then moved 1,280 queries a second, because moving them all at once had brought the next node down.

A spare already evaluates its query, so promoting one should cost its node little. If the spare's node is on time, an edge now waits 1.5 s, and moves a 15th of its queries in each tick. In the second row, none of the 5,000 is late any more. That is on a paused clock, and the third row was not repeated.

**The new pace under load.** Neither the simulation's overloads nor the two reproductions of overload have an edge, so they pass, but cannot show whether it does harm. We put one edge with 4,000 queries before two serve nodes, each with a core of a busy machine, and let them run for only a share of the time. The old pace is `71b785f3`, and the new one is that with this change alone. Each figure is one run.

| the nodes' shares | load | slowest delivery, old | new | recovery, old | new |
|---|--:|--:|--:|--:|--:|
| 6% and all, for 25 s | 2 | 8.0 and 7.3 s | 6.2 and 4.0 s | at once | at once |
| 12% and 35%, for 40 s | 2 | 24 and 20 s | 17 and 20 s | 26 and 17 s | 12 and 19 s |
| 20% and 22%, for 40 s | 2 | 41 and 40 s | 41 and 43 s | 71 and 40 s | 40 and 50 s |
| 20% and 30%, for 25 s | 5 | 39 s | 35 s | 65 s | 50 s |
| 1% and all, for 20 s | 1 | 2.4 s | 1.4 s | at once | at once |
| 2% and 20%, for 25 s | 1 | 15 s | 16 s | 2.3 s | 3.0 s |

A load of 1 is 1,800 changed rows and 120 moves a second. So the new pace gains 2 to 3 s in the first row, **though one of its two runs still missed the 5 s.** In the rest, it differs from the old by no more than the runs differ from each other. With it no more than one node's share of the queries moved, and no run had a wrong state or a refetch.

**What it cannot see.**

- A node does not know the load balancer. If the only node that is on time gets no traffic from it, the late ones still fail their checks and close their connections, until they have caught up. We thought of letting only nodes with clients consent, but the last node of a rolling deployment has none. Such a node now [consents on trial](bugs/node-outside-the-balancer-empties-a-late-one.md).
- Lag is measured up to the socket. An edge whose own network is full seems to be on time.

## A slow leader that stayed

In seed 13012 of the campaign with zones, at `1b899c60`, the standby evicted a leader with a slow link only after 32 s, and changes were 37 s late. Seed 14012, at `202b8b06`, had 74 s. The logs suggest that large transactions held the frontier still for over 3 s, which resets the strikes. That was later [shown and fixed](bugs/slow-leader-stays-if-a-commit-takes-three-seconds.md).

**It is probably a regression.** On seeds 12012, 13012 and 14012, `9b766a89` was in time in six runs of six, and `202b8b06` in two of five. Seed 14012 cost 74 s in both runs of the later build, and under 9 s in all four of the earlier. We have not bisected it. The first suspect is `bc5cb7e7`, since the standby's patience is also the period over which it judges a leader.
