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
