# Where a takeover waits

This follows [the takeover](takeover.md). **It does not reach its aim:** at half of Kestrel's `screens`, a serve node's kill still makes changes late by more than 2 s.

## The problem

With seven workers on each of two nodes, the slowest delivery at the kill took 3.5 s on one host and 7.6 s on a slower one. We did not know whether that was too much work, one full worker, or a few channels that waited for the stores.

## What the survivor did

A build that was not kept timed every ticket of the survivor's queue for 5 s, on the slower host, in one run.

| seconds after the kill | channels taken over for a change | ms of their work | their longest wait, ms | ms on idle channels | on resumes | on new queries' tickets |
|---|--:|--:|--:|--:|--:|--:|
| 0 to 1 | 3,938 | 2,229 | 812 | 370 | 816 | 590 |
| 1 to 2 | 3,543 | 2,176 | 1,588 | 538 | 821 | 622 |
| 2 to 3 | 3,681 | 2,118 | 2,342 | 91 | 666 | 593 |
| 3 to 4 | 2,969 | 1,809 | 3,064 | 391 | 595 | 624 |
| 4 to 5 | 2,352 | 1,578 | 3,690 | 424 | 473 | 652 |

**It is too much work.** Six of the seven workers never rested, and the takeover got two cores of their time. A typical channel took 520 µs, and the dearest hundredth took only 6% of the total. The typical one was current 133 ms after it began, and the slowest after 0.6 s. The seventh worker had a third as many channels as the others, and none of them waited over 77 ms.

A profile at a tenth of the size divides a channel's work roughly so:

| part | share |
|---|--:|
| Reading windows that a change has reached | 30% |
| Reading windows that have related rows, and watching those | 25% |
| Binding and metering the queries | 20% |
| The rest of admission, and crossing gaps | 25% |

## What changed

Neither change has been measured under load.

- **Idle channels wait while any lacks a change.** Their share should have been a seventeenth of the takeover's time, and was a sixth. We expect up to a sixth more of the others each second.
- **A channel that has lost access to rows has a queue of its own.** In three runs at half size the slowest revocation was about as late as the slowest delivery, so it was waiting in the takeover's backlog, and not for a timer. The standby sees that its scope has a gap, or a row that was moved out. We take the 999 ms at a third of the size to have had the same cause, but did not trace it.

## What we tried or weighed

| option | |
|---|---|
| Give a takeover three quarters of a busy round | It was run once. The same number of channels were taken over in each second, and their longest wait was 3.8 s. The other tasks' work has to be done all the same. |
| Keep new queries and resumes waiting | Not built. It would give the takeover two thirds more CPU time, and make every new query seconds late instead. |
| Remember in each worker when each related group last changed | It was built in `51dd2d94`, and reverted. A lens that resumes then need not ask the stores about its groups. The row cache gained the same record for all workers meanwhile. |
| Read a window with related rows only when a related table changes | Not built. It would save up to a quarter in Kestrel, whose related rows never change. Where they do, the first change would make every such window read at once, outside the queue. |
| Tell from a lens's guard that a change does not concern its channel | Not built. In `screens` nearly every change of a scope concerns some query. |
| More workers | With 15 for each node the kill took 5.5 s on the faster host, and the steady load 1.8 more cores. |

## What is left

To pass, the survivor must take over about twice as many channels a second. No one part is half of the cost. Either a standby keeps its windows, which doubles the steady cost of lenses, or a third node shares the takeover. The workers' standbys could also be spread more evenly.

A rolling restart without edges, and a restart of Postgres, admit every query again in the same way. Neither was run again. A node that takes a stopping node's sockets now withholds its consent while it is 0.5 s late, where it was 1 s, but the stopping node still closes what is left after 19 s.
