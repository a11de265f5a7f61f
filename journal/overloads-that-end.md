# Why a node that held the log still collapsed

## The problem

[Holding the log](holding-the-log.md) passed the simulation, and failed on real servers. A serve node on one core has 4,000 subscriptions, and five times the commits for 20 s. It took its backlog in order for 50 s, then dropped 3,937 subscriptions, and was 179 s late four minutes after the burst.

A collapse takes two things. The node gives up holding the log, and those that it then drops catch up more slowly than live delivery would have served them. We found two causes of each.

## Why it gave up

- **Postgres analysed the table.** A burst of writes makes it do that within a minute. The stores took the new statistics for a migration, and refused rows to a node that had not heard of them. That node could not hear of them until it had the rows. They now compare columns without their statistics (`492cf9dd`).
  The simulated overloads have no new statistics, which is why they passed.
- **A starved engine looked like a stuck one.** A second without a delivery was meant to reveal a locked table or a costly filter. In `slow-serve` with seed 1 the engine spent that second on reading moves. The wait now lasts up to eight times as long, unless the engine has been idle for half a second or has done a million units of work.
  A locked table leaves it idle, and a costly filter counts as work, so neither holds the log for longer than before.

After giving up, the node also gave the log nine tenths of its time, and overflowed even once its reads were answered again. It now goes on delivering whatever it can (`50d771bc`).

## Why catching up was slow

- **A dropped subscription went live at its first page,** and each new change was worked out for a client that was minutes behind. It now stays out until it is near (`49274b55`).
- **A cohort had four pages for any number of members.** In seed 1 a page covered 0.7 s of the log, and cost each of 93 members a request and a write. A cohort whose members have had more pages than four now takes as many, up to 16.

The figures are virtual seconds from the end of the overload until nobody is 2 s late, where 60 are allowed. The first row has the three commits above, which were not measured apart.

| | `slow-serve`, seed 1 | its pages of catch-up | stores slow for 100 s, seed 0 |
|---|--:|--:|--:|
| before | 68 | 14,078 | 60 |
| **only 16 pages** | 16 | 1,949 | 43 |
| only 64 pages | 16 | 1,882 | 41 |
| **only the longer wait** | 7 | 100 | not run |
| both | 7 | 100 | 43 |

A page is taken in and routed without a pause, so one of 16 MiB can hold up live changes for four times as long as before.

## Results

| simulation | seeds | recovers in |
|---|--:|--:|
| `burst` | 0 to 9 | 3 to 5 s |
| `slow-serve` | 0 to 29 | 5 to 9 s |
| `slow-stores` | 0 to 9 | 6 to 7 s |
| the same for 100 s | 0 to 9 | 22 to 43 s |

The run on real servers now drops nobody. Changes were at most 25 s late, the node failed its health check meanwhile, and everybody was current 70 s after the burst. None of 238,938 states was wrong. That is one run.

Kestrel's `--overload` ran once in each form: `machine`, the standard mix, the log producer, 7 cores for the engine, seed 801 and no LTO. The first had none of the changes above, and the second had the three commits. No answer was wrong, and nobody refetched.

| p99, ms | before | in the worst 5 s | 5 to 10 s after | 30 to 50 s after | first syncs then | cores then |
|---|--:|--:|--:|--:|--:|--:|
| `commits` | 83 to 92 | 2,097 | 97 | 75 | 162 | 5.4 |
| `cores` | 80 to 102 | 6,586 | 102 | 72 | 153 | 5.6 |

Both pass the first limits. **Both miss the raised ones,** which are 50 ms, 50 ms and 3.5 cores. The p99 and the cores missed them before the overload too. In the second run the load generator was also too slow for the raised limits.

**One user's first syncs do not starve the others'.** While one token kept 180 of them open over 100,000 rows each, other users' took 7 ms at the median and 14 at most, against 5 and 11 alone. Their rows had been read before.

## The scenario was wrong twice

**It did not end when it said.** A simulated process paid for a whole turn at its slow speed, so the stores stayed stopped for up to 57.5 s of the 60 that recovery is given. `bc094aa2` ends the slow spell on time, and adds a test that is slow for 100 s.
A model that had not written it ran both forms with seeds 0 to 9, before the last two fixes. The old form took 67 and 72 s with seeds 3 and 7, which is 10 and 16 s from when the stores ran again. `slow-serve` differed by a second at most, but for seed 1, which failed in both.
We kept the change. The limit and the load are the same, and the new test's outage is longer than any of those runs had.

**It had stopped testing anything.** Once serve nodes kept [hot groups](hot-groups.md), no move of the scenario read a store. In nine seeds of ten nobody was late even after the stores had all but stopped. The scenarios now have no hot groups, and fail unless the slow nodes have made most clients late (`aa53181b`).

## Edges

The same reader went through [spares](spares.md), and found no gap or duplicate. A test now promotes spares that are behind the edge and ahead of it. These each have a test that failed:

- A node that held the log for 1.2 s counted as stuck, and all its subscriptions went cold to another node, even if that was overloaded too. That now happens only if another node is fit, and never to one that says it is overloaded.
- A node that joined overloaded ones was ahead of them. After a second the edges skipped to it, which ended the others' sessions and gave it every subscription. They now wait up to a minute, during which the new node is of no use.
- A spare that could not be made was tried every second for ever: 98 reads in 100 s. The pause now doubles.
- A node that was stopping waited 2 s for spares that nobody released.

## Second reading

A model that had written none of it read `49274b55`, `50d771bc`, `663109a9`, `556e7783` and `5f11836d`, and found no fault. These guesses were wrong:

- *A dropped subscription is never live again.* Its last page clears the mark, and a client that finds no tail asks for one more.
- *The log stays held for a delivery that has ended.* Every step of the driver reviews that while the buffer is full.
- *Spares back off while no node is fit, and then come a minute late.* Those sweeps are not counted.

It judged `aa53181b` to be as strict as the scenarios at `c0b884c6`, where no node had hot groups, and stricter by its new check. But no overload then ran with hot groups, which a node has by default. The burst and the slow serve node now run both ways.

## What is left

A real migration while a node is far behind still makes the stores refuse it rows. The node then takes in the log as far as the migration, and may drop most subscriptions. That was found by reading, and has no test.
