# Sleepers: those who come back must not delay those who stayed

**The problem.** With 1.5 million clients the slowest delivery took 2.16 s, and with 750,000 under faults 7.1 s. Both were in a run's last second. That is when the 1% of clients that
left at its start come back together, each three minutes behind.

[Resumes already had a lane of their own](fleet.md#resumes-held-up-live-clients), so we first looked elsewhere. But a client counted as resuming only if its offset was from before its
*subscription* began on the node. Most sleepers come back to a subscription that others have kept alive. So they passed for live clients that had been cut loose, and:

1. their reads, of minutes of history, took the store's eight turns for moves, and the connection that moves use;
2. they held their subscription's one turn to catch up, which a live client needs whenever it is cut loose;
3. under a big view, each copied and sorted all its flips, 13,500 in three minutes, without giving up its thread.

All three were found by reading. A test in `crates/serve/tests/serve/resumes.rs` shows the first, and passes only without the second.

## Who is live?

| rule | why not |
|---|---|
| The connection has been up to date once | A long poll is a new connection each time. |
| The subscription's tail once held its offset | After a cut the tail forgets early, and a storm evicts it. Long polls would then queue behind the very wave that they must be kept from. |
| **Its offset is from the last lease, 30 s** | Chosen. A connected client is given an offset every 20 s, and anything older needs views extended, which is the dear part. |

Only the last was built. It picks the lane and the turn, and a third connection to each store keeps resumes' pages from queueing before moves. Whether a client waits out an
outage of the store still goes by the old rule, or a long outage would turn every live client into an impatient one. Flips that cannot reach a subscription's own rows are now dropped before they are sorted.

**A pull is now a task.** It had run inside its client's response, so a client that stopped reading at the wrong moment kept its turn for a lease, and a heartbeat made it begin again. That
took a loop out of the SSE code.

## Numbers

**One machine did not show the problem, and so shows no gain.** This is an eighth of the fleet with the producer, for 120 s, on an otherwise idle machine. The generator was changed to give the big
views the whole fleet's 75 flips a second, and to put 4% of clients to sleep, so that each store saw as many as in the fleet. Old and new alternated, and all six runs were exact.

| | `0c95f7f` | `4bd1608` |
|---|--:|--:|
| slowest delivery as the sleepers return, ms | 272, 253, 243 | 239, 229, 249 |
| p99 of the worst 10 s | 102, 111, 84 | 78, 98, 91 |
| p99 of the run | 40, 41, 39 | 39, 50, 42 |
| cores of serve nodes and stores | 7.4, 7.3, 7.0 | 7.3, 8.6, 7.7 |

The new build's runs waited longer for their host, 23 to 81 s against 5 to 39. Half the machine's cores were idle in all of them, which we take to be why nothing queued.

On separate machines, which are busier, 750,000 clients' slowest delivery at that moment took **0.4 s** on `3de53b8`. That is one run, against the two above at other sizes and on other machines.
[The fleet's later runs](results/fleet.md) have the rest.

## A resume that grew with the square of its absence

At five times the fault campaign's rate (seed 5004), sleepers were up to 3.3 s late, some with only a few hundred changes to get. A subscription such as `assignee_id = $1 AND project_id IN (…)`
read the *project's* group for each move that it had missed, and the store rolled that back through all the history since. It had its own rows in hand already, and now rolls those forwards.
In a test with 50 missed moves that is 7 reads for 56.

**It did not make that seed pass on a starved machine.** Run side by side at a load average of 60 to 77, the old code had 2 deliveries late and the new 4, by up to 0.7 s, and even live clients' p99 was near 1 s.
A resume still costs a block of history for each change to its groups. [The campaign](faults.md) has that seed's other runs.

## A spike that was the generator's

With Postgres, the last second of every run had a p99 of 540 to 680 ms, before and after this change, and we blamed the sleepers for that too. Runs with the producer had none.
Kestrel's 250 writers each hung up after their last write, and the slowest write of every such run took about 400 ms. They now stay connected until the run is over. In the next three runs
of the new engine that second's p99 was 221 ms or less, and the slowest write took 60 to 184 ms. That is a change in the measuring, and no gain of the engine's.
