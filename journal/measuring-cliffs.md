# Measuring what Kestrel did not see

**The problem.** `6afde86` passed every gate with 1.5 million clients, and was a minute late for 5,000 when a shared view was busy. Kestrel's load is one point: small transactions and quiet views. Before the
evaluator was replaced we needed measures that fail on the old one, and that treat any build alike. There are two: [the sweep](../tools/benchmarks/sweep/README.md), and [the rough mix](design/kestrel.md#the-rough-mix).

## The sweep

**Outside the process, not inside.** A benchmark that calls the serve role would have been quicker to run and less noisy. But it would have had to be rewritten with the engine, so old and new could not
have been compared, and it would have left out the walsender and the fills, which are most of the time at large sizes.

**One oracle.** We could have written a small model of the sweep's own. Instead its data goes through Postgres's log like any other write, and Kestrel's oracle replays that from an empty database. So the truth is what
Postgres committed and not what the benchmark meant to write. The oracle also says when a client has everything, which counting messages cannot do after a refetch. When we made the clients
drop about one delete in a hundred, it reported each as a gap.

**Wrong guesses.**

- *That one query would do.* With `assignee_id = $1 AND` the subquery, the old engine's first sync takes 3 ms of CPU and a large transaction of unseen rows costs it 0.14 s. With the subquery alone they take
  118 ms and 8.6 s. Had we swept only the first, two of the six known cliffs would have been missing. So most scenarios run both.
- *That a bare reader is a lower bound.* At 100,000 rows the engine's bystander often has a commit **before** the bare reader does, since the engine's [narrow window](walsender.md) makes its walsender faster. The target
  against the bare reader is therefore a little easier than it sounds.
- *That a value could leave the view as soon as it had entered.* A batch would then net the two out, and measure nothing. Values stay for half a second.

## The rough mix

**What scales.** Counts of subscriptions scale with the profile. Scaled the same way, the two large transactions would be 200 projects and 500 tasks in `machine`, and the first is under the old engine's limit of 256.
`machine` reads the whole log and has whole views, so we kept them at full size, which is the harder reading.

**The standard mix must not move.** The rough mix's projects come after all others, and its choices take no random numbers unless it is switched on. A test holds the standard mix to a digest that was computed before the change.

**Two faults in the measure itself.** Postgres's answers to the final 100 queries took a minute, because skewed statistics made it scan `tasks` for each; scans are now disabled for that check. And the `source` gate, which parses
the statement log, took a key of two columns for two keys, and reported one group read 55 times. It now treats a tuple, a range or an element as one group.

**A busy machine says nothing about latency.** One build on one small rough load had a p99 of 2,400 ms at a load average of 57, and 254 ms at 41. Only CPU, counts and exactness were taken from such runs.

**What it found in the new engine.** Both mixes are weakest in the 100-task storm, and in the two seconds after a serve node is killed, when 13,000 clients reconnect and resume beside live delivery. And batching in proportion to load first made the standard
mix 15% dearer than `6afde86`, with no better median than at twice the interval. [The results](earlier-runs.md#145ac9e) have the runs before and after those were worked on. The rough mix still misses `latency`, and the sweep [three targets](results/sweep.md#results).

**Not built:** the `maintenance`, `windows` and `channels` parts, and a gate for whether cost levels off over half an hour.
