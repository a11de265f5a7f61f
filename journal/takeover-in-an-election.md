# Taking over during JetStream's election

**The problem.** In the smallest cluster, the leading ingester's machine also has a NATS server. Losing it stalled everybody for 9.7 s. The standby had the slot at once, but could not learn where the saved log ended until JetStream had elected a leader.

**What has to wait.** A leader that is not lost already broadcasts through an election, under a lease of 20 s. That lease belongs to the epoch and to Postgres's server, and the slot decides who uses it. So only a change of epoch, incarnation or server needs the saved log.

**Chosen** (`c9101d1f`). Each standby reads the log's end twice a second, and the leader keeps the slot 0.8 s behind what it has saved. If JetStream does not answer in 150 ms, the standby streams from the end that it remembers, under the rest of the lease. It must still hear half of the nodes, or a standby that is cut off would take the slot from those who can use it. No other design was built.

## Results

There were three nodes with every role and three NATS servers, [measured as for zones](zones.md). Both leaders were lost together, three times in each way. Each figure is the slowest delivery, in seconds.

| | target | with the takeover | and `fastinter` in HAProxy |
|---|--:|--:|--:|
| killed | 2 | 0.7, 0.8, 1.0 | 0.8, 0.9, 0.8 |
| frozen | 5 | **5.2, 5.4, 5.5** | 4.1, 4.2, 4.3 |

The miss was the load balancer's. HAProxy paused for half a second between its three checks of a silent node.

The fault campaign agrees. Seed 9112, with 100 subscriptions and 400 commits a second on crowded cores, had 1.0 s for a killed machine, 4.2 s for a silent one, and 9.8 s for [a slow leader](slow-nodes.md).

## A second reading

A model that had not written the change asked three questions.

**Can it lose a committed change?** We found no way. The standby goes by memory only if the slot is at or before the remembered end, and it acknowledges nothing until it has read the saved log.

**Can two leaders publish different transactions?** They cut batches differently, as any two leaders do. We suspected the migrations that no trigger announces, since the new leader repeats more than before. But Postgres keeps where each was placed until the slot has passed it.

**Can it fork the saved log? Yes, in one unlikely case.** The standby proves Postgres's history against what it remembers and has heard. Suppose that it missed the last broadcasts, and Postgres was then restored with its RAM. It appended the new history after the saved end of the old one. Only a reader that had seen both would have noticed. A leader's first append now checks that it follows the saved log's last transaction.

Our first repair only made the leader step down, and the test still failed. The next leader is proved against the newest transaction that anybody broadcast, which by then was of the new history. So the mismatch ends the epoch.

**That repaired one direction of two,** as a third reader found. A former leader that had been cut off from NATS could come back after the restore, and append its unsaved end of the old history to its successor's. It had appended before, so nothing was checked. Every append is now checked unless the saved log ends where this writer left it. That reader also guessed that a promotion would have the same hole, but the saved log names its server, and refuses the former one.

## What the campaign found

Seed 9113 took 8.7, 8.9 and 7.6 s in three of its four losses. We first blamed its edges, since seed 9112 had none. But odd seeds have Postgres stream large transactions, and a new leader then often has to [start its stream again](streaming.md). Each attempt to lead began by reading the saved log, so the second attempt waited for the election. It now goes by memory too, unless the saved log has refused this leader.

The same losses then took 0.9, 1.2 and 5.1 s, on crowded cores. **So the seed still fails.** In the silent zone four deliveries were just over its limit of 5 s. Four more were late around the starved edge, and we have not traced those.

A leader that has led for over 10 s has no such memory. If its stream ends during an election, it waits, unless a standby takes over.
