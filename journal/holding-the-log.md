# An overload that ends when its cause does

## The problem

A node took in the log as fast as it came. When the buffer was full, or a move had waited for a lease, it left its late subscriptions to catch up from the store, which costs more than live delivery. [The simulation](virtual-time.md) showed a third of the clients still behind minutes after a burst of 20 s.

## What was done

All of it is in `8793d15e`. The figures are virtual seconds from the end of the overload until nobody is 2 s late, to the next 5 s, with seed 0.

| | burst | slow serve node | slow stores |
|---|--:|--:|--:|
| before | over 60 | over 60 | over 60 |
| the log is held, leases stretch, and waiting batches are joined | 15 | 15 | over 60 |
| and the log is paced | 15 | 15 | 50 |

The three changes of the second row were not measured apart. In the last column nothing moved for about 20 s after the stores had their cores back, which was not traced, and five subscriptions still had to catch up after a failed read.

**The log is held** once half a buffer is left. The engine's own bounds are unchanged, and are now the last resort. A move takes no memory until it is read, and a backlog of the log can bring thousands of them first. So a node that is behind also counts each barrier at the average size of recent moves.

Holding the log delays everybody, so one locked table or costly filter must not cause it. Any backlog gets half a second. After that a quarter of the subscriptions must be behind, and events must keep coming at under 4,096 units of work each. Otherwise the log goes on, and the engine sheds as before.

**Leases last 16 times as long** while the node as a whole is late. Holding the log for a slow store was the other way, and was not built: changes that need no store would stop with it.
A test then showed that a lost read had been mended only by the lease. A live read is now asked again after a lease, and nobody is dropped.

**The log is paced** when clients' writes crowd out the engine. This is probably the second steady state that the earlier entry did not trace, though its load was not run again. The guess there was that moves wait behind small deliveries in the scheduler. Giving them equal shares was not enough.
In the run that still failed, the engine's work came to 17 s and 76,000 writes to prompt clients came to 49 s. The scheduler does not see the writes, and the driver got one slice for each round of them. Taking the log at most five times a second makes each write carry more.

**Tails hold three buffers while the node is late,** and take no pages of catch-up. By `61b814d6` the slow serve node collapsed again, with 13,934 pages of catch-up and no subscription dropped by the engine: clients had fallen off their tails.
The likely cause is that deciding had become cheaper, so the engine got further ahead of the writes. With both changes there are 100 pages, which are those of the start.

## One measure of lag

`lag.rs` replaces `overload.rs` and `stalls.rs`, which each had a list of frontiers and a sweep. A position's age counts from when the process first heard a later one broadcast.

| option | |
|---|---|
| The time since the log was last found empty, as before | A follower that waits for the saved log looks empty, and a long drain looks ever later while it gains. |
| Commit times | Not built. They compare two machines' clocks. |
| **The latest broadcast** | Chosen. |

Health no longer asks that the late outnumber the served, which had hidden a node with nearly half its clients minutes behind. From 2 s to 10 s of lag a node refuses a growing share of new first syncs, and never a resume.

## Order

While the node is late, a resume's work counts four times and a first sync's sixteen times. Strict priority was not built, since one costly live filter would then stop all resumes for good.
First syncs have one share between them, divided among their users. A lane for each user beside the live ones was the simpler way, but a thousand newcomers would each have had a turn before the next delivery.

## What is left

[The next entry](overloads-that-end.md) ends the first two of these.

**It can still fail.** At `b50163be`, 13 of 15 runs with seeds 0 to 4 recover in time. `slow-serve` with seed 3 and `slow-stores` with seed 2 do not, and are traced [below](#second-reading).

**On real servers it still collapses.** At `c392ba49`, 20 s of five times the commits made a node drop 3,937 of its 4,000 subscriptions for lack of memory, about 50 s after the burst. Four minutes after it, 87 of 100 clients were late, by 179 s at the median, and health said 200.
No answer was wrong. The rate of several workers has not been measured on idle cores.

Live delivery, cohorts and first syncs are still three schedules. A span that has waited is still sifted twice, a window that is dropped still loses its margin, and every resume reads the store. `scan_limit.rs`, `recent.rs` and `timeline.rs` keep their own lists of frontiers.

## Tests that changed

The three `known_issue_` tests of `overloads.rs` are ordinary tests, with their workloads and limits as they were.

None of the simulation's first 100 seeds cuts a lease any more, so the test that every rare path is taken failed. It now runs those and 200 more.

## Second reading

A model that had not written the code read it, and traced the failing runs.

- **Ticks starved the log.** In `slow-serve` with seed 3 every step outlasted a tick, and a tick goes first, so the log was not polled for about 6 s. Half the clients then got nothing for 20 s and fell off their tails, as happens when a node takes a silence for an outage and refuses them until it has caught up.
  The log now has a turn after each tick. With that alone, seeds 0 to 9 recover within 15 s and need no page of catch-up.
  Seed 3 is its test. A smaller one on a paused clock was dropped, since it passed without the fix too.
- **A moment's outage ended reads that had been slow.** Leases stretch on a late node, but a read's patience counted from its start. For moves and loads it now counts from the first failure. Windows' pages are as before.
  Of seeds 0 to 9 of `slow-stores`, 2 and 7 failed at first; 1, 2, 7 and 8 with the first fix alone; and 2 and 7 with both.
- **Those two still fail, and the scenario is at fault.** A process pays at once for all the work of a turn, at its speed of the moment. When the overload ends, the stores' clocks are 36 to 53 s ahead, so they stay stopped for most of the 60 s that recovery is given. That is also the pause in the first table.
  The scenario was left as it is. It should count from when the stores run again. Catching up is slow all the same: without the second fix, seed 2 took about 110 s from then.
- Seed 1074 of the faults already passed before these fixes, since other changes had altered its run. Why it was slow at `996a00cb` is not known.

It was a wrong guess that `Hearing::excuse` breaks a promise. `up-to-date` means exact rows at a position, and everything that the node has. A held log counts as busy, so health fails after 5 s of lag. A node that is cut off while it holds the log notices that later, by the length of the hold.

Not tried: a node that is already over 2.5 s behind holds the log for a quarter of its lag even if nothing is being delivered, so a locked table may add to the lag each time that it fills the buffer.
