# Work takes time in the simulation

On real servers a burst of 20 s left most of a node's subscriptions behind for minutes. No seed could show that, since a paused clock stands still while a task runs: any amount of work was free.

## How to charge

| way | verdict |
|---|---|
| Time each turn by the wall clock | A seed would no longer replay. |
| Count allocations | It needs no hooks, but lazy statics and the growth of hash tables differ between runs, and it needs unsafe code. Not built. |
| Sleep at the ports, before each read and write | It models latency and not a busy core: a thousand sleeps overlap. Not built. |
| Charge once for each slice of the driver | Where time stands still a slice is 256 turns, and on a slow core that is seconds. The real one ends after 2 ms. Not built. |
| Move the process's clock at each charge | **Chosen.** The first poll of `tokio::time::advance` moves a paused clock, so it can be called from synchronous code. The driver's own `elapsed() > SLICE_TIME` then works as in production. |

The engine's work reaches the simulation as a metric, `sharedview_engine_work_total`, so the roles have no test hook. Calls, rows, log bytes and writes to clients are charged at the simulated network.
The prices are rounded from measurements of `2b732361`, such as 16 µs for a delivery and 0.9 million rows a second for a scan. They were not fitted to the results below.

Every seed now pays them, on cores that are 1, 4 or 16 times slower than real, and a new fault slows one core by up to 2,048 times.

## The model

It is the real reproducer's application, with users, rates, memory and core speed all divided by 40: 100 users in 7 teams, on one serve node and two stores. Four virtual minutes take 20 to 30 s in a debug build.
Loads below are multiples of that reproducer's base, of 1,800 updates and 120 moves a second. Each row is one seed, unless it says otherwise.

| base | overload | as it is | with no bound on the buffer or the lease |
|---|---|---|---|
| 1 | 5 times for 20 s | recovers in 30 s | |
| 2.5 | 1.5 times for 60 s | collapses after 35 s of it | |
| 2.5 | 5 times for 20 s | median lag of 230 s after 240 s, and growing | settles at a lag of 4 to 5 s |
| 2 | 1.5 times for 100 s | median 110 ms | |
| 2 | 5 times for 20 s | median 93 s after 140 s | 45 clients stay up to 14 s late |
| **1.5** | 2 times for 100 s | median 110 ms | |
| **1.5** | 5 times for 20 s | 37 clients are 130 s late after 260 s. In two other seeds, 34 and 53 are late after 120 s. | recovers in 30 to 40 s |
| **1.5** | serve node 10 times slower for 20 s | recovers in 40 to 50 s (two seeds) | recovers in 10 s |
| **1.5** | the same for 40 s | 34 and 42 clients are late after 60 s | recovers in under 20 s |
| **1.5** | stores 1,000 times slower for 40 s, with a large buffer | 45 are late after 60 s, all dropped by the lease | recovers in 45 s |

The tests use a base of 1.5. It is the highest that was tried at which the unbounded node recovers, so the only difference between failing and passing is that late subscriptions are dropped to catching up.
That is the cause which was found on real servers. After the burst the node asks for 7,000 to 17,000 pages of catch-up, and the control for 100. The tests also assert the reason for the drops.

## What was learnt

- **The median hides it.** It returns to 110 ms while a third of the clients stay two minutes behind. I first took those for a fault in my measure of lag. The tests judge every client.
- **Removing the bounds is not the whole cure.** At a base of 2 the unbounded node has a second steady state, in which nearly half of its clients stay late with no catch-up at all. That was not traced. A guess is that moves wait behind small deliveries, which have eight times their share.
  A design with one lane should be tried at that load too.
- **The collapse needs no burst** near the limit. At 3.75 the node was current for 35 s, and then fell over.

## What it does not model

The stores pay for calls, rows and applied changes, but not for undoing history, compaction or fills. So the real collapse in which the stores take ten cores appears only as its end: moves that outlast a lease.
Sifting and routing a batch are priced by the log's bytes, since no budget counts them. A process has one core, which must change when a node has workers.

## The real session

The simulation had its own 70 lines in place of a channel's session. It now sends JSON frames to the real one, with `replica=full` so that old rows are still checked. That adds cursors, `cursor_handle`, heartbeats, framing and the encoding of messages to what a seed covers.
A transaction that reaches a channel in parts is now counted when a member gets two `changes` frames between checkpoints, since a client cannot see the node's updates.
