# Balancing that does not feed itself

This changes the weights and the pace of [the takeover](takeover.md#balance).

## The problem

In [the fleet](fleet-on-the-new-path.md), 7,000 to 18,000 of 1.5 million conversations changed nodes each second with no fault. When a zone came back after 45 s, 107,000 a second moved, and the cluster never recovered. We had no trace of why each one moved, so the causes below come from reading the code, and a model then showed that the first four do cause moves.

| cause | what an edge or a worker does now |
|---|---|
| One sample of a node's load took a third of its weight, and one low sample gave some back. | It goes by a mean over 3 s, which must stay at 80% for 2 s. Weight comes back every 20 s, and only as much as would have kept the node under 60%. Only a node of the same zone counts as having room. |
| A node's reports wait behind its writes. So a starved edge took the nodes that it used for late, and the idle ones of other zones for fit. | Time in which a link's messages wait for the edge, or the edge's own tick is late, does not count against a node. |
| Conversations came back to a node 3 s after it was on time, however often it had been late. | That wait triples with each trouble, up to a minute. While a node of the zone may soon be back, those that have left it do not move on. |
| Any change in the set of fit nodes moved the standbys, which each load views. | A standby stays through 10 s of its node's trouble. |
| A worker began another 64 standbys every 250 ms however slow the stores were. A plain stream gave up its place before it began to catch up. | Moves and standbys have [a window](../crates/serve/src/arrivals/pace.rs). It is zero while the worker or its catch-ups are 0.5 s late, is halved at each tick while the moves are that slow, and takes 2.4 s to open fully. An event stream keeps its place until it has begun. |
| A late node's clients counted as takeovers, which nothing holds back. | Only those of a lost node do. |
| A node that had been cut off replayed the log for subscriptions that had no clients, and read their moves from the stores' history. | It ends them all once its backlog has lasted 200 ms. A node that is 10 s behind the furthest gets no new clients. |
| An edge that has just come back is empty, and so is on time. Late edges gave it their clients, whose resumes went to late serve nodes. | It consents only while most of its serve nodes have an open window. Since that makes it safe, an edge with many clients now sheds them at 2 s, and not at 5. |

An edge also scores only the nodes of one zone for a conversation, and takes a logarithm only if their weights differ. It looks at a waiting conversation again only when some node's rating changes. We have not measured what that saves of the 14%.

## What the model shows

[The model](../crates/http/src/link/placement/tests.rs) has one real `Placement`, nine nodes in three zones and 1,800 conversations. Its nodes take 300 offers a second however late they are, so it counts only the edge's part. For the first column we ran the same file against the code of `18539c38`.

| moves; new standbys | `18539c38` | `b4edfada` |
|---|--:|--:|
| Loads swing between 25% and 90%, for 120 s | 4,992; 16,337 | 0; 0 |
| Each node in turn is late for 1 s, for 60 s | 8,230; 8,582 | 0; 0 |
| The edge reads its links up to 5 s late | 3,888; 6,397 | 0; 0 |
| The edge is paused for 2.4 s | 4,120; 5,202 | 0; 0 |
| One node is late for 4 s in every 15, for 150 s | 7,808 | 1,517 |
| The zone is silent for 45 s | 1,800 | 1,800 |
| It is catching up, for 30 s | 0 | 0 |
| It is back, for 60 s | 4,083 | 1,800 |

The first row is 2.3% of the conversations each second, where the fleet had 0.5% to 1.2%. In the old build each second row of a test also counts some moves that the one before had set off. **The model does not reproduce the collapse,** since its moves cost nothing. [Three tests](../crates/serve/tests/serve/edges/pace.rs) cover the receiver's part with real workers, streams, long polls and channels. With reads of 2 s, 128 of about 500 moves began in 15 s, and with a worker that was 0.75 s late, none did. No change was measured alone.

## In the fleet

One run had this change together with those to the stores, so neither was measured alone. The zone's outage of 45 s no longer brought the cluster down. At its return 2,000 to 8,000 conversations a second moved, and the p99 of each 5 s was 0.9 to 2.7 s.

**Moves with no fault did not stop.** They were 2,500 to 17,000 a second, while three of 15 serve nodes lost 27% to 60% of their time to the host and were 1 to 3 s late off and on. Such a node was relieved only after 10 to 15 s. We think that it is seldom late for 2.7 s at a stretch. A worker takes a third of a core there with hardly any clients, so shedding a part does not cure the node.

**A rolling deployment made the p99 2 to 13 s.** Its waves overlapped, so up to four of a zone's five nodes were stopping at once. A handover took 8 s while the zone had room, and otherwise ran into its 30 s, after which the rest were taken over at once. A restarted node had 36,000 requests catching up, probably because an idle stream's mark is older than its new standby. A move that waited until the mark had passed the standby's start would need no catch-up. That is not built.

## What we did not choose

- **To start a returning node at the head of the log.** That would empty its row cache, which the log brings forward with no read at all. Its clients would then fill the cache from the stores, just when those are weakest. Only subscriptions make a replay read.
- **A fixed rate of moves for each edge.** It would be 144 times as high in the fleet as on one machine, and would not know of the stores.
- **To leave every conversation where it is.** A node that is added would get only new clients, and a subscription would keep its copies in other zones.

Our first version moved a late node's conversations three times: to their standby in another zone, to their own zone's second node, and home. That made 2,625 moves in the fifth row.

## What it costs

- A node that is late every few seconds gets no standbys, so the kill of another is slower for those conversations.
- A node with a third of its CPU loses weight after about 5 s, and not 2. Its clients still begin to leave once it has been late for 2.7 s.
- If the only other node is always over 0.5 s late, a slow node keeps its clients.
- A deployment waits for its takers, for 30 s at most. Whatever is left is then taken over at once.
- The simulation's workers are never busy, so it checks that moves are exact, and not that they are few.
