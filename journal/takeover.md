# Taking over many channels at once

This replaces the standby of [the thin edges](thin-edges.md), and the paces at which an edge moved conversations.

## The problem

A standby held every query's warrant and a bound lens. So each opening crossed two links and was planned on two nodes, and each query took memory twice. At a takeover the lens was thrown away, and the query was planned again.

All of a lost node's channels also began at once. A worker's tasks run in order, so each step of a bystander's change waited behind all of them.

## What a standby holds

These are estimates for 75,000 channels of twelve queries, with 25 µs to admit a query.

| option | each opening costs it | memory | CPU at a takeover | |
|---|--:|--:|--:|---|
| An admitted session that sends nothing | 45 µs | 1.6 GB | 8 s | Not built. It is the fastest, but needs a second way to start a feed, and costs 4% of the cores for ever. |
| The queries as bytes | 20 µs | 0.4 GB | 23 s | Not built. It saves only the crossing, which the edges and the node's other threads do in parallel anyway. |
| **Only the subscriptions that the channel reads** | nothing | nothing | 23 s, less the idle channels' share | Chosen. |

The edge's record has the queries already. A worker says of each shape whether it derived it, and the edge then has the standby keep its scope, once. Any other shape is kept as it is. A rule on the edge, such as "the scope, if two queries share it", would have made scopes live that scan a table and that nobody reads.

## The receiver sets the pace

An edge makes an *offer* of a few bytes, and sends the queries only when the worker answers. A deployment, a new node, a slow one and a lost one differ only in whether the old conversation goes on meanwhile, and in how urgent the offer is. The edge's two rates of moves and its count of standbys that were warming are gone.

- **A channel whose subscriptions have no change after its mark waits** until the worker has nothing else to do, or until a change comes or its client sends a frame.
- **It is sent no checkpoint meanwhile,** only the edge's heartbeats. A checkpoint would need a proof that no member has a change, through migrations, related rows and `now()`. Without one, a wrong guess only delays a change.
- **Every channel then waits for a turn,** whether it comes from an edge's offer or from a client. A round of the worker's tasks admits 128 queries. That needs no clock: an idle worker's rounds follow each other at once, and a busy one's changes wait for a few milliseconds at each step.

The scheduler of narrowed queries was the first idea for those turns. But a user's first work in a round is free there, and every channel has another user. A lock that is held across a yield, as in `give_way`, admits only one in a round, which starves the queue when rounds are long.

## New queries

A new query waits for a turn too, and counts as four that resume. Under a lasting overload a plain queue opens as many as ever, but none in time. So one that has waited 500 ms joins the work that is in no hurry, and the newer ones pass it. In a test with a paused clock and three times the worker's rate, over 85% of that rate opened within a second. A query that the node would have refused for its load, because it is late or has no memory for the page, asks again after a second. Requests over HTTP are still refused.

The turns bound only the work that an admission does at once. What it leaves to the engine or to the store is not bounded here, and the engine still cannot cancel a request.

## Balance

| between | rule | what lost, and why |
|---|---|---|
| Serve nodes behind edges | Weighted rendezvous hashing. Every 2 s an edge takes a third of the weight from a node whose workers are 80% busy, or late, while another is 25 points lower. It gives a tenth back below 50%. | A weight that each node sets for itself would be the same on all edges. But all nodes are full during a cold start, and would recover at different times, which moves clients for nothing. |
| Nodes that have sockets | A node that has just started asks the others for shares of their connections, until they have at most an eighth more. One that is stopping gives up a share each time another consents. | Evening out all the time would close connections for ever behind a load balancer that is uneven on purpose. |
| Workers | A newcomer goes to the emptiest. | Not built: moving a user. Behind an edge it would be an offer to a standby on the same node. One process keeps no record to resume from. |

The thresholds are guesses, and only tests with a paused clock have tried them.

**When all nodes are overloaded, each is silent at times.** An edge used to end all of such a node's conversations, and Kestrel's screens at full size then spent its time on admitting 78,000 queries a second. A node that still has its link is now left at once only for one that is fit. Otherwise its conversations are offered, and stay until they are taken.

## How many workers

A worker cost 0.155 core at 6,250 commits a second, whatever it served. A cold start fills every worker, so `a417de2c` started 37 for the standard mix, which two can carry. Now all must have been half busy for 2 s before the second starts, and three times as long before each further one, up to a minute. A plain average over 10 s, in `25ac564a`, still started one every 7 s.

Narrowed queries now count beside subscriptions, since the log may be quiet while the users are placed. So do those that a standby stands for. Otherwise a node that has just been added, and has only standbys, would put all its users on two workers. `n` workers are full at `4,000 n²`.

That number is set by the takeover, and not by the steady load. At a quarter of screens, 28 workers took a kill in 2.7 s. With 16, and before a query was planned only once, it took 22 s, since the survivor's eight were then full. Few workers were the wrong guess.

## What else a kill costs

- **A channel with a joining shape was closed.** The client had a page or a part of a catch-up, which no other worker can go on from. With thousands of openings a second, some channel always has. Now only the joining shapes end, with a 503, and the client adds them again. A channel that has a part of a member's transaction is still closed.
- **Waiting channels fell silent.** The edge began to count the silence anew at the handover, so a client could hear nothing for 9 s, and gave up at 6.
- **Nearly every channel looked urgent.** An idle channel's mark is up to 4 s old, and its scope has changes since then that no query wanted. The standby now looks for changes after the position in the lost node's last report but one. That only orders the work, and the channel still goes on from its mark.

## What it gained, and the miss

These are single runs of Kestrel's screens on a quiet 32-core VM, with 16 cores for the engine. Each is the slowest delivery at the kill of one of two serve nodes, where 2 s is allowed. Other parts changed between the commits, so no row is the gain of one change.

| commit | share of full size | workers | seconds | |
|---|--:|--:|--:|---|
| `bae90d8f` | a quarter | 28 | 2.7 | Standbys have every query. The engine takes 14.0 cores. |
| `f4f1414f` | a quarter | 16 | 22 | They have only scopes, and each query is planned three times. The host was noisy. |
| `71c5cd49` | a quarter | 14 | 2.2 | Each is planned once. The engine takes 9.1 cores. |
| `b6604a1b`, with the gaps for large moves | half | 12 | 26 | The survivor needs 8.1 cores for the steady load alone. |
| `4bf83f8d` | a quarter | 19 | 2.05 | With all of this entry. No client lost its connection, and an edge's kill took 1.6 s. The worst 10 s had a p99 of 352 ms, where 100 is allowed. |

**75,000 channels cannot be taken over in 2 s.** A query cost 75 µs to take over, and not the 25 of the estimate, so the full size would need 34 cores for those 2 s. A third of the node's time then goes on reading windows, which a lens does when a row first passes its filter, or at once if it has related rows. Planning and its meter take 9%, and decoding the queries 10%.

Waiting for a change gains less than hoped, since a busy user's scope has about two a second.

## What is left

- **Fewer reads at a takeover.** An offer could carry each lens's guard, so that only a change which may pass makes it urgent. A position that the lost node had *proved* for all its channels would spare the windows the changes since their marks.
- **A related row's change does not make a channel urgent,** since the standby does not know the keys. It waits with the idle ones.
- **A standby does not fill the row cache.** Colleagues on its node have usually done so. In one profile of a takeover, calls to the stores were about 2% of the node's time. Rows that only one user sees would be read from the stores.
- **A standby is still a task,** with a timer that fires every 5 s.
- **Colleagues are not placed together.** No key that they share is known before a user's views have been read, and the shapes file cannot name a claim.
- **A move of a client's socket is break before make,** since the protocol has no frame that asks for another connection.
- **The ceiling on subscriptions and the shedding of HTTP's first syncs remain** beside the queue.
- **The simulation runs the offers and the queues, but has no sockets,** so it does not cover the shares of a node that starts or stops. Its workers are never busy, and nothing checks that any seed changes a weight.
- **The overloads of [`4bf6f264`](overload-at-4bf6f264.md) have not been repeated** on this build.
