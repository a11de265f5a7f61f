# A serve node under steady load

## The problem

On the rough mix at full size the engine took 5.7 cores, where the gate is 5, and the two serve nodes took 1.6 of them. On a busy host a node's driver was 70 to 90% busy, so it also set the latency.

## How it was measured

The host's speed swings by a third, so no two runs compare. But each serve node keeps [spares](spares.md) of the other's subscriptions, and so does the same work, as do the two stores. Kestrel was given a script as its engine, which starts
every second node of a role with another build. Two nodes of one build then differed by 1% (serve) and 3% (store). All runs had the log producer as their source, builds without LTO, and a machine whose other cores were all busy. Shares are from `perf`, with about 6,000 samples.

A node follows 25,000 commits and makes 35,000 deliveries a second, in 1.26 cores. Following the log alone takes [0.05 core](cpu.md), and a delivery with no socket [1.5 µs](workers-on-threads.md), which makes about 0.1 core together.
Relaying to the edges takes another quarter of the 1.26. The profile of the rest is flat, and the instructions that we looked at wait for memory.

## What was changed

One run of 180 s at full size, with `f2c10568` on one node and these changes on the other. **Together they took the node from 1.26 to 1.19 cores.** They were not run one at a time, so each has its own part of the profile.

| change | % of the node before | after |
|---|--:|--:|
| `ccc726a5`: a turn's tails are read in a tight loop first, so that the misses overlap. With that, deliveries are listed in runs. | 7.5 | 4.8 |
| `f77d16fc`: lag is measured on a sample while nobody can be stalled, and the sample is no longer copied for each update to an edge | 2.9 | under 1 |
| `b551a1a6`, posting: subscriptions are looked up in a pass of their own, a key needs four windows *for each worker* to get an index, and only collated bundles are copied | 5.1 | 2.6 |
| the same commit, routing: views are fetched ahead, and sorted in place of hashed | 4.8 | 6.3 |
| `533fd894`: the log is not followed for a hot group that has been read once | 4.0 | 3.9 |

The fourth row includes the windows that the third no longer indexes, so fetching views ahead has shown no gain here. Nor has the last row: nearly every group is read twice while the clients connect.

## A run became later the longer it lasted

Runs of 30 s had hidden this. The p99 of each 5 s was 56 to 241 ms in the first minute, and 227 to 946 ms in the last half. After the failover one storm took 7.5 s. Memory went from 10.8 GiB at 30 s to 12.6, of which 1.5 were the log producer's.

**Resumes.** Kestrel's absences lengthen as a run goes on. An assignee who resumes under the view of 50,000 projects has about a hundred rows to trace, and each page first copied all its flips, up to 32,768, in one step.
That was 6% of the node after 70 s. Since `83dbb01d` a cohort looks its rows up in the view, which it holds anyway. Live moves and windows still copy, as their view may stand for others.

**Hot groups** kept 20 minutes of changes, and grew by 2 MB a second towards their bound of 1 GiB. Since `2481c71b` a group goes once the changes since its last read outweigh its rows and 32 KiB. This was not measured on the screens mix.

Both were compared in one run of 180 s at a fifth of the size, on cores that were far too busy for its latencies to mean anything. Our time limit ended its check of the answers. **So it has not been shown that the late p99 has gone.**

| in the last minute | before | after |
|---|--:|--:|
| copying flips, % of the node | 5.6 | none |
| cores | 0.69 | 0.64 |
| memory at the end, MiB | 912 | 799 |

Still done in one step: adding a long history to a view, in `Views::extend`.

## The dear first seconds

For the first 13 to 16 s of a measured run the serve nodes took 0.65 core more, and their profile had the planning of SQL. The edges were still making spares, four at a time, for the clients that had connected before the run.
A node had 60,000 subscriptions at second 5, and 70,000 at second 25. Its heap was also still growing: the two nodes had up to 62,000 page faults a second, against 4,000 later.

## Not done, or without gain

| option | |
|---|---|
| A spare decides nothing, and its clients catch up at a failover | Not built. All the work for single subscriptions is a third of a node, so this saves a sixth at most. A gap of 0.2 s would need about 3,000 catch-ups, and a silent machine nearly one for each subscription. |
| A spare keeps its routed rows undecided | Not built. Routing, moves and windows would remain, so it saves an estimated 8%, and the rows would fill the buffer of live delivery. |
| Fetch a turn's pending deliveries ahead | Built and dropped. Of the benchmark's six cases, one was faster and four were slower. |
| Keep only the projects of an assignee's rows | Not built. The rows take 20 KB a subscription, 405 MB on each node, within a bound of 1 GiB. Without them a flip would again wait for the store, and read a hundred rows for one. |
| Delete twins, quiet views, quotas or skimming | [Each has a workload that needs it](summaries.md#what-went-and-what-did-not). They were not timed again. |

**A wrong guess:** that `MIMALLOC_ALLOW_THP` would show what huge pages gain. Nothing changed, not even the memory. Kestrel is built with the same allocator, which turns huge pages off for the process, and its nodes inherit that.

## Second reading

A model that had not written them read these changes, and [the workers' own tails](workers-on-threads.md). It found no wrong answer. Sampling the lag could [hide a stalled opening](screens.md#openings-lanes-and-narrowed-windows), and one change wasted reads:

**A group that is too large to keep has no image, so it was let go after 32 KiB of changes.** The node then forgot that it was too large, and the next window fetched a megabyte to learn that again. A failed fill now weighs as much as it cost.

Races between threads were only reasoned about.

| wrong guess | |
|---|---|
| A worker's delivery overtakes the start of its tail, or a new incarnation's handle. | It stops filling at the first start or end, and a catalog is published before any worker runs. |
| Workers' runs are trimmed out of order, and leave a hole. | A tail always forgets its own oldest delivery, whichever run is trimmed. |
| Workers that share a bundle sort it at the same time. | Only collated keys are sorted in place, and those bundles are still copied. |
| A resume traces its rows in a view that has been trimmed. | A cohort whose holds have expired begins again. |
| A reader in the past raises a group's first key, and hides a later row. | A key is kept only if the group has not changed since the read's position, and it names that last change. |
| Reading only some of a cached group's blocks misses a change. | The whole list of changes is still applied. |
