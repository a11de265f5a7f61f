# Stores that do not give way

## The problem

When a zone of three went silent for 45 s, [the fleet](fleet-on-the-new-path.md#the-faults-of-run-3) never recovered. The stores' logs and counters of that run show five ways in which they made it worse.

| what happened | what they do now |
|---|---|
| After 5 s the four that were left each gained 60 to 70 shards. They copied up to 60,000 changes a second, and then thousands of groups. | A shard that has owners in two zones waits ten times `--peer-patience` for its others. That holds for a node that is leaving too, so a rolling restart copies nothing. |
| A store in the silent zone heard only its neighbour, and took all 256 shards. It then replayed the log for all of them. | A store that hears neither the log nor most stores keeps the shards that it has. |
| A store that was replaying went on copying its peers' groups, at its own old position. | It copies none until it has caught up. |
| A store that had lost a hedge ranked after one that was still replaying. | A complete copy ranks first for as long as it is heard. |
| Up to 46 reads and 78 fills ran at once on 4 cores, each with the same share as the thread that applies the log. | [A schedule](../crates/store/src/node/schedule.rs) gives the cores by priority. |

The first two are in the logs. The others are from reading the code, and we do not know how much each contributed.

## The schedule

| option | |
|---|---|
| Smaller fixed counts for each priority | One tenant's sorts would hold up the others' on an idle node. Not built. |
| Threads of a lower priority in the kernel | It would preempt, but such a thread can hold the writer's lock, and would starve beside other processes. Not built. |
| Earliest deadline first | Under lasting overload a move would wait nearly as long as an opening. Not built. |
| **One job for each lane, and the free cores to the most urgent** | Chosen. A node with 4 cores runs at most 20 jobs, and usually about as many as it has busy lanes. |

A node counts as overloaded while a short read has lately waited over 25 ms. Copying then takes four steps a second, and hedged reads are refused. The budget for hedges was already a tenth of the reads, but those are the slowest tenth.

## Reads that nobody waits for

Closing a call cancels its read. But a read with a tab kept its call open, so that its user is [charged for its fills](deposits.md), and the store answered it in full. Such a read no longer held its reader's turn, so nothing bounded their number. The reader now withdraws it in a second call.

Closing the call until the store says that a fill has begun would need no second call. But a user who left within that round trip would read the source for nothing.

The cluster tests' model of a store charged only when its read ended. Like the real store, it now charges for a fill whose read was cancelled. No assertion changed.

## Results

The fleet's next run had these changes, the serve nodes' new pace of moves and more machines, so it does not show what any one gained. It had 1.5 million standard clients. These are single runs.

| a store in a zone that stayed | `f9a0a4f6` | with these changes |
|---|--:|--:|
| cores before the outage | 1.0 | 0.9 to 1.4 |
| during it | 1.9 to 2.5 | 1.4 to 2.0 |
| afterwards | 2.7, which was all it could get, until the end | 1.2 to 2.0 |
| shards gained | 63 to 72 | 0 |

The outage did not saturate the stores, so **the schedule has only its unit tests** to show what it does under overload. A rolling deployment later in that run, whose waves overlapped, took the six stores to 21 cores with 30,000 pages of catch-up a second. The cluster did not collapse, but its p99 was 2 to 13 s, and we have not looked at where the stores' time went. No shard moved in it.

## What is left

- **A returning store still took 37 s to catch up,** against 39 s. It used under a core, so we suspect the replay from NATS, which all its zone's nodes ask for at once.
- One returning store asked for up to 68 more shards for a second, probably because it heard some of its peers before the others.
- With the default of two copies, a silent node's shards are still copied after 5 s, since only one copy is left.
- A node that starts after an absent one has been forgotten does not know that it is expected. If it is a store, it takes some of that node's shards.
