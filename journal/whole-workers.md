# Workers that are whole engines

## The problem

One thread drove all of a node's subscriptions. [Up to four workers](workers-on-threads.md) decided rows side by side, but in lockstep with that thread, which also took in the log, routed every row, entered every subscription and filled the tails. At three times a fifth of Kestrel's screens it was 92% busy. A storm held up everybody, and one worker cost 16% less CPU than four.

## What was built

A worker is now a whole `Serve`: an engine, its driver, its tails and its position, on a thread with a single-threaded runtime. A conversation runs on its user's worker, so its session, its lenses and its engine meet no contended lock. In the simulation and in most tests the workers are tasks of one runtime, and each seed draws one, two or four.

| once for the node | for each worker |
|---|---|
| Following and decoding the log, and the row cache | Views, plans and their templates |
| Witnesses, and the judge of named shapes | The ids of the commits that it has seen, which must match its position |
| Requests for the source's head and snapshots, collations, and column leases | Whether it hears the log, and its lag |
| The limits, the gauges, and the memory for pages and large rows | Its turns at the store, so that one's storm takes none of another's |

### Sharing the log

| option | |
|---|---|
| Each worker follows the log by itself | Not built. Broadcasts are decoded once anyway. But the row cache could not be told first, and two followers can be given different histories, so they could share no witness. |
| Whichever worker is free polls the one follower | Not built. It saves a hop between threads, but the others would block while it decodes and fills the row cache. |
| **A task fills one queue, and each worker has a cursor** | Chosen. |

The queue holds `--buffer-bytes`. When the slowest worker's next batch must go:

| option | |
|---|---|
| The queue waits | All workers would wait for one. |
| The worker starts afresh | A transaction that is larger than the buffer would end every subscription of a worker that is only a little slower than the rest. |
| **The worker replays the saved log** | Chosen. It starts afresh only if the log no longer has the batch, or if the source's incarnation has changed meanwhile, since the shared witnesses may then be of another history. |

### What being behind the node can break

Four things were true of a node, and are not of one worker. Each was found by reading, and the first three have a guard.

- **The judge of named shapes is ahead of a late worker,** which could then plan a new definition against the catalog from before its migration, and give a 400. A worker waits for the judge's position before it subscribes to a named shape.
- **Another worker may know of a promotion.** The node confirms the primary once for all users. So `pass_source` fails on a worker that is not in the node's newest incarnation.
- **A column lease** holds only from the position of its confirmation, which it now records.
- **The ages of offsets** are noted from whichever worker is asked. An offset from a late worker can therefore be refused early, by as much as that worker's lag, as between two nodes.

### Placement

A table maps each user's hash to a worker for as long as they have a conversation, and for one or two sweeps longer. A newcomer goes to the emptiest worker. Another is started when each of `n` workers has `4000 n` subscriptions, or is busy for half of its time. So 40,000 subscriptions have four workers, and 150,000 have seven.

The design had 25,000 for each, since it took a worker to cost 0.12 core. At a tenth of that, a smaller node gains more from dividing its storms. CPU alone would not do, because users who are placed while the log is quiet are not moved when it gets busy. Neither number was tuned on Kestrel. A worker is never stopped, and a cold start can saturate each new one, and so start more than the steady load needs.

### Limits

At each tick a worker is told what the others take of each limit, and may have the rest. So one worker can have all of `--view-bytes`, and equal shares would have refused a view that used to fit. Caches and buffers also have a floor of an equal share, or the first worker to fill one would keep it.

- All workers can pass a limit together, by what they add in one tick.
- A storm's rows are in hand once for each worker, within one `--buffer-bytes`. So a storm that just fitted may now send some clients to catch up.
- A view that several workers need is copied. If the copies do not fit, a worker that is refused, and has less than half of another's views, takes nobody for five minutes. Its users' next conversations go to the others. An open channel stays, and its query is refused until it reconnects.

### The rounds of the scheduler

A task begins a round at each tick, and again whenever the runtime has come round and somebody still waits. It gives one turn, and one more for each millisecond that the last round took, up to a tick. A turn is taken to last 0.25 ms, and is not measured. In a test with a paused clock, queued work gets 20 to 35% of a busy worker, and all of an idle one.

## Figures

All are from a 32-core Xeon VM whose load average was 60 to 190, at the lowest priority. Other processes emptied the caches all the time, and **no elapsed time means anything here**. So capacity is the load divided by the CPU time of the busiest worker's thread. That leaves out the thread that follows the log, and the sockets.

`cargo bench -p sv-serve --bench workers` has 32,000 users with two nested subqueries. Its clients only count their events.

### Following the log

| | cores for each worker |
|---|--:|
| An idle log | 0.003–0.005 |
| 25,000 commits a second that concern nobody, in 80 batches | 0.012–0.019 |

That is 0.5 to 0.8 µs a commit, for one plan and rows of three integers. Nothing was optimized, since the 0.12 core of the design was not the engine's. It was what remained of a whole process's 0.22 core, which had links to edges. In a profile of `4bf6f264` under Kestrel with no edge, at 25,000 commits and about 1,500 deliveries a second, the process took 0.165 core. The kernel had 29% of that, `sv_engine`'s own symbols 11%, and `sv_serve`'s 4%.

### From two workers to eight

The load is fixed, and a delivery is one event for one client. Each batch has 312 commits, of which 62 change a task and one moves a project. There were three runs.

| thousands a second | two workers | eight | ratio |
|---|--:|--:|--:|
| Openings, in all three layouts | 6.6–11.2 | 38–44 | 3.6–6.2 |
| Deliveries, with each team of 8 on one worker | 407, 305, 339 | 1,140, 992, 1,286 | 2.8, 3.3, 3.8 |
| Deliveries, with teams of 64 spread over the workers | 879, 624, 936 | 2,178, 1,994, 1,935 | 2.5, 3.2, 2.1 |
| Deliveries, with teams of 8 spread over the workers | 334, 297, 281 | 625, 535, 522 | **1.9, 1.8, 1.9** |

The later runs' figures for two workers were taken while the machine was busier, which flatters most of their ratios. Go by the first: **openings gain 3.6 to 4.0 times, and deliveries miss the aim of three.**

Every worker sifts every change. It also makes a candidate and routes it, and locates a move, if any of its users is concerned. With one member of a team on each worker, none of that is shared, and a delivery costs 12 µs in place of 6. In a profile of that case, routing had 22% of a worker, sifting 9%, locating 9% and candidates 7%, mostly in waits for memory. The clients here cost almost nothing, whereas real ones also frame each delivery, and that divides evenly. With 20 µs more for each, the worst row would gain about 3.2 times. That is an estimate. Placing colleagues on one worker, by the key that will place them on nodes, gives the second row.

### A storm

A team of 1,000 on one worker gains and loses 1,000 rows, ten times. A bystander on each worker has a change every 2 ms.

| a bystander's median delay, in two runs | calm | in the storm |
|---|--:|--:|
| On the team's worker | 0.17, 0.35 ms | 3.5, 5.6 ms |
| On another | 0.16, 0.34 ms | 0.15, 0.24 ms |

The p99 was 4 to 12 ms even when calm, and 260 ms once on the team's worker, so it shows only the machine. A test freezes one worker's thread, and another delivers 200 commits meanwhile.

### What the deletion gained

An engine has one worker, one scheduler and one table of reads. `WorkerId`, the pool, `work_together`, and the copying and broadcasting of bundles are gone. A task still leaves requests for the writer, since it holds references into the views while it runs.

`benches/steps.rs` always had one worker, so it shows only the cost of the indirection. These are millions of instructions in `Engine::step`, by callgrind.

| | before | after |
|---|--:|--:|
| Rows: first syncs | 803 | 783 |
| Rows: changes | 219 | 213 |
| Rows: moves | 526 | 526 |
| Rows: catch-ups | 767 | 763 |
| Windows: changes | 846 | 838 |
| Related rows: a task is added | 11,739 | 11,495 |
| 20,000 unwanted changes | 38.9 | 38.0 |

Its 24 phases range from 10% less, in two that do almost nothing, to 3% more. Most gain 1 to 3%. This was measured before pages got their own lane. `engine` lost about 430 lines, and `serve` gained about 700, with their unit tests.

The 16% that four workers in lockstep cost was not measured again.

## What went wrong

- **One lane for moves and for windows' pages.** They had been in two schedulers. Merged, a neighbour's move waited until all 200 windows of a storm were served, which `a_storm_does_not_hold_up_another_team` caught. Pages now have their own lane.
- **The queue first read only 2 MiB ahead.** A late worker then took its backlog in small parts, and a paced one could have taken only 10 MB a second. It now reads half a buffer ahead.
- **The hop through the queue gave the driver two slices in one round of the runtime,** since a batch woke it while it was yielding, or just after it had finished. It now yields whenever it has woken a client, and takes its waker back from the log first.

## What was checked

The workers were joined to [the thin edges](thin-edges.md) first, so a conversation from an edge or from the node's own sockets runs on its user's worker.

- The tests of `serve` pass. Those of `engine` passed before the edges, the row cache and the templates were added.
- The simulation passed 200 seeds of `streams`, 60 of `screens`, 100 of `faults`, 40 of `users`, and one each of `burst` and `slow-serve`. A build shortly before passed 300, 100 and 300 of the first three.
- Two short runs of Kestrel, with a debug build, Postgres and one edge, had no wrong state or change. They were the standard mix with 7,000 clients, and the screens with 3,000, which started seven workers. Both were void for want of CPU. **In the second, three deliveries were never made and one client never became current.** The run ended while some clients were behind, which may be all, but that was not established.
- The whole of the protocol's tests ran once, on the earlier build, and four failed. Two of those race a clock, and passed on the last build. A third runs one of the two through an edge, and was not run again. The fourth wants `sharedview_narrowed_queries_total` on the status page, where nothing registers it until a lens is used.
- Of 19 end-to-end tests, **`locked_tables_do_not_delay_the_others` failed,** at its deadline of 10 s. The machine's load average was 100, and [the cause](bugs/locked-joins-filled-the-pools-queue.md) was not in the workers. The others, and the campaign of faults, were not run.

## What is left

- **Measure on a quiet machine,** by the clock, with sockets, and beside the lockstep workers. Kestrel's gates have not been run. Look first at the storm gate, since a node with under 4,000 subscriptions now delivers a storm on one thread, and at memory, since each worker has the large views.
- **The clients of one subscription share a worker** if they are placed by one hash.
- **Renewals** of arrangements and of columns are still sent by each worker: one call for each tick that has a new plan, and eight in a retention.
- **Workers are never stopped, and nobody is moved** off one that has become busy.
- **The simulation seldom makes a worker replay the log,** since all of a node's share one virtual core. It happened in 7 of 700 seeds. Tests on real threads cover it. The campaign of faults has too few subscriptions to start a second worker.
- A late worker joins batches by copying their changes, which counts references to rows that other workers also hold. That was 4% of the profile above.
