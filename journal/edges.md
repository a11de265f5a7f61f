# Edges

## The problem

A process may open 20,000 files on our machines, so 150,000 clients needed thirteen serve processes, and each repeated all the work that does not depend on the subscriber. A serve node's death also made all its clients reconnect.
[The plan](tail-and-feeds.md) was to cut the role at the tail. `934c7732` made the cut within a process, and `dc28ede5` added the role.

## Where the build left the plan

| the plan | what was built | why |
|---|---|---|
| The engine writes a stream of `Down` for each edge, with a bound in bytes. | An edge's session *reads tails*, as a channel does, whenever its connection has room. | There is no queue to bound, a slow edge gets larger messages by itself, and the engine knows nothing of edges. Within a process `Down` is the methods of `TailWriter`. |
| The serve node judges each handle. | Every link carries the log's commits and catalogs without rows, and the edge runs `admit` itself. | The protocols make about twenty synchronous calls on a node, for witnesses, snapshots, lineage and the head. With a mirror of those, `crates/http` did not change by a line, and a long poll costs no call. The price is about 20 bytes for each commit on each link. |
| An event crosses as its encoding. | It crosses as rows, with an outline of the plan. | A client that takes upserts needs a second encoding, and encoding is work that should leave the serve node. So an edge needs the collation's library for a window's sort keys. |
| One connection. | One for each of three priorities, through the existing calls between peers. | Those had authentication, TLS, pings, flow control and the carrying of charges. A page of rows cannot delay a change even in the kernel's buffers. |

**A lane is a plan.** It follows its writer's frontier unless it is held, so a batch costs nothing for idle plans. The least position of a plan's pending subscriptions takes a search, so above 512 of them the lane just stays where it was.
A lane is held whenever anybody's move is being read. A channel that needs a shape's exact position then asks for it, and a heartbeat does so once the lane is two ticks old.

**Nodes can be in different futures** after a restore. An edge merges their commits, and so must trust none that it has not checked. A node confirms the edge's position and witness as it would a client's, and is dropped when its commits or incarnations disagree.
Following one chosen node would have been simpler, but every change would then wait for the slower of two nodes.

## What we got wrong

- **All of a late node's subscriptions moved at once.** With two nodes that doubles the other's load, and relieves nothing, since subscriptions linger. We saw that by reading, not in a run. A node that still advances now loses 320 a second, and only one that is stuck loses all.
- **Subscriptions stayed on their nodes across an incarnation,** until each node reported it. A node on an old primary never would, and could have answered a first sync. The edge now takes all of them again. This too was found by reading.
- **A new client whose offset was not behind its subscription's lane was sent to the store,** although the tail was live. In one run of the rough mix, a dead edge's 6,331 clients took 7 s to be current elsewhere. Two more took 3.3 and 9.4 s. The one run after the fix took 2.7 s, which is still over the limit of 2 s, and its cold resume took 1,499 ms.
- **We meant to build TLS between nodes.** It was there already, and needed only a test with an edge.

## Replacing a lost serve node

Both ways are in `f76ded3b`. In a *cold resume* the next node subscribes, and reads one page of catch-up from the end of the edge's tail. With *warm spares* the edge has had that node keep the subscription live all along, without sending its events.

The load is Kestrel's rough mix from its producer: 4,000 subscriptions, 13,080 clients and 110,000 deliveries a second, on two serve nodes and two edges. It was measured for 10 s, on 14 cores of a machine whose other 18 were saturated. The build had no LTO. **Each column is one run,** and no answer was wrong in either.

| | cold resume | warm spares |
|---|--:|--:|
| the slowest delivery when a serve node is killed | 2,720 ms | 606 ms |
| clients that lost their connection | 0 | 0 |
| cores: serve nodes | 1.73 | 1.85 |
| cores: stores | 2.37 | 3.84 |
| cores: the whole engine | 8.14 | 9.52 |
| the last client of a killed edge is current elsewhere, before the fix above | 3.3 s | 9.4 s |

An earlier cold run took 1,769 ms, with 5.65 cores, so the noise is larger than the difference in cores. Spares are clearly faster. They stay off because each subscription is then evaluated twice, and we have not measured that where evaluation is most of the work.
A cold resume grows with the number of subscriptions, and is already near 2 s here, so a large cluster will probably need them. A spare that kept only its views would be cheaper, and needs the engine's help. `SV_WARM_SPARES=1` on the edges turns them on.

## Tests

A third of the simulation's seeds have two edges, which suffer every fault that other nodes do. Seeds 0 to 2,899 gave no wrong answer. Seed 1074, which has no edge, read a stream again too slowly.

| planted bug | caught by |
|---|---|
| `moved-tail-keeps-its-lane` | about one seed in 4 |
| `relayed-frontier-passes-a-tail` | one in 60 |
| `relayed-gap-unnoticed` | one in 250 |
| An edge admits a client to a subscription whose end a lagging node has yet to report. | none of 500 seeds, but a test in `serve/edges.rs` |
| An edge does not have its witness confirmed. | a test there. We ran no seeds. |
| An edge keeps a trusted node whose history has parted from its own. | none of 500 seeds, but a test there since the second reading |

Only the first three stay in the code, since the simulation must catch each that does.

With `SV_THROUGH_EDGE=1` the protocol's tests run through an edge. Of the 107 that we tried, 101 passed unchanged. Five read other roles' metrics from the edge, so the testbed now adds those in. One restarts its engine to empty the tails, and is skipped through an edge.

**The campaign has not passed with edges.** Its one round ran at low priority under a load average of 150. NATS itself timed out, the cluster never became healthy, and no fault was injected. The checker found no wrong state, but 227 clients did not recover, and an edge called itself healthy for 10 s without delivering.
That round showed a weakness: a stall of 0.75 s in either process ends a session, and all its subscriptions are taken again just when there is no time for it. A session should outlast a stall, and silence alone should move subscriptions.

## Second reading

A model that had written none of this read it. Each of these four has a test in `serve/edges.rs`.

- **An edge could join two futures.** It compared a node's commit with its own only if the node's stretch of the log had one up to the edge's position. A node that *lacked* the edge's last commit passed, and continued feeds that had been sent that commit. The two last commits are now compared at every update.
- **Rows could come from a future that had not been compared yet.** A page of a first sync waited for no update, and went out with the edge's witness. It now waits until its node's log has been applied as far as the page's position, which it nearly always has.
- **A client could ask for empty pages without a pause.** After a failover, the edge's tail can begin later than the new node's lane is held. The node took a client in between to be able to wait in the edge's tail. It now finds the subscription's exact position first.
- **Warm spares went cold a minute after a promotion,** since the edge kept those of the former incarnation. They had no test. `SV_WARM_SPARES=0` also turned them on, and the code's advice on when to use them contradicted this entry.

These guesses were wrong, by reading alone. Workers on threads cannot make a frontier pass unsent events, since one thread carries out all their effects before it publishes. A plan that several workers hold back is held at the least of their positions. A tail that changes lanes during a round of updates is either in that round, or behind its frontiers.

The protocol's tests of narrowed queries, growing windows, new streams' wait for the source and quotas passed unchanged through an edge, and now all run that way. Seeds 0 to 449 passed just before these fixes, and 0 to 599 after them.

The reader suspected one more, and a test then showed it. An edge that skips ahead to a new node has no commits for the stretch that it skipped, and passed on a slower node's changes from another future. It now drops a node that reports from within that stretch, which must confirm the edge's position again.
