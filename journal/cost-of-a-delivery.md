# What a delivery to a channel costs its worker

A delivery cost a serve node 63 µs [at `c11c7339`](time-at-c11c7339.md), and the aim was 20. This entry is about the part that runs in the channel's task, from the scope's tail to the bytes on the link. It fell by three tenths. **The aim is missed.**

## How it was measured

Each figure is one run of `tools/benchmarks/kestrel/measure … screens/10 --engine-argument=--workers=2`, with 10 s of `perf record` on the serve nodes. The builds had frame pointers and no link-time optimization. The machine's 32 cores had a load average of about 100, and a miss of the cache seemed to take about 350 ns. The driver's samples, which no change touched, differed by 3% between the first two columns.

The figures are the samples in channels' tasks, less admissions, orders and first pages, divided by the deliveries. So they include heartbeats, and the reads of resumed windows.

| µs for each delivery | `40393311` | with `9e18d8ca` alone | `4181637f`, with other work |
|---|--:|--:|--:|
| guards, filters and windows' steps | 23 | 16 | 15 |
| steps that read: windows and related rows | 16 | 8.5 | 8 |
| messages, frames and the link's queue | 12 | 10 | 10 |
| waking the task, and the checkpoint | 11 | 10 | 10 |
| **all** | **63** | **45** | **43** |
| windows' reads in a whole run with default workers | 47,156 | 24,923 | |

The first three changes below landed together, so the rows are all that separates them. On an idle machine, half of the full size then took 45 µs for the serve node's whole share of a delivery. That run had other gains too.

## A window steps in place

A step unpacked all the rows that a window knew, parsed about a dozen of them to find its places, and packed them all again.

| option | |
|---|---|
| One buffer in the window's order, with a move of memory for each step | Not built. It still touches 40 lines of the cache. |
| The order's columns as text, with an abbreviated key beside each row | Not built. It takes 64 bytes a row, where 48 had been enough. |
| **Each sort key as bytes, in entries that are reused, and a list of their starts** | Chosen. A row takes about 36 bytes, and a step parses only the changed row. A collated key has no bytes, so its row keeps the columns. |

A step works on a copy of the list, which is the *draft*. So one that turns out to need a read has changed nothing, and a window with related rows no longer has to be shared in order to be put back.

## A margin of keys

Nearly every row that left a full window made it read the next one, from all the scope's groups. In screens a write changes a task's status, so that happened for about one delivery in ten.

| option | |
|---|---|
| A margin of whole rows, as windows over many groups have | In a list of the newest rows, the margin is made of rows that were pushed out, so all 58 must be whole. That is 12 KB. |
| A read of only the group that has the next row | It keeps the boxed future, and the step that is taken twice. |
| **Eight more keys, and a row that comes back is looked up in the row cache** | Chosen. `RowCache::look_up` is a plain call. A window that misses twice in a row keeps its margin whole, so a group that is too large for the cache does not cost a read for each change. |

A window that has only keys cannot name the edge after its fence. When its margin runs out it reads all its rows, where it once read one. About 380 reads a second remain at a tenth. By the rate of resumes, over half of them are a resumed window's first. If the change that causes such a read puts a row at the head of a full window, that window now remembers all its rows at once, and is spared a second read. That was not timed.

## A resting query stays where it is

A query that a change concerned was moved from its rest to the slots, read the scope's tail again, and was moved back with a new guard. It now takes the events in its rest, and wakes only to read or to wait for a turn. The rest holds the unsent events, as a slot does. That needed no second copy of a slot's states, which had been [the objection](resting-lenses.md#delivery) to one slot for each scope.

Frames are encoded as they are made, in a few buffers that each thread reuses, and a framer is boxed only if it must outlast its update. **The guess was that this would halve the third row, and it took a sixth.** The allocations had not been the cost. The messages themselves are.

## A channel sleeps through changes that it does not want

The plan began with testing guards in the tail's writer, on the guess that most of a scope's events pass none. In screens that is wrong by construction: nearly everybody has a list of their newest tasks, so every event is a delivery. It is true of a scope that a whole organization shares, in which one change woke every channel.

A channel whose queries all rest, and all have a guard, now leaves the guards with the scope. The writer takes it past each delivery that passes none, so it needs no tail for those. A sleeper is identified by the tail's count of changes, so any other change, such as an alert or an ending, wakes it with no code of its own.

A throwaway test gave one scope 1,000 channels of six windows, with `assignee = $1`, and made changes that each concerned one channel. It ran in a debug build with no sockets, three times each way in turn. A change took 1,161, 1,288 and 1,266 µs of the thread's time without sleep, and 228, 369 and 215 with it. The writer still visits every sleeper, so the cost is smaller but has the same order. An index of the guards by their values would remove that.

## What gained nothing, or was not built

- **Fewer misses of the cache.** `4181637f` keeps a window's limit in its lens, fetches a window's entries together with their list, and spares each order a visit to all twelve slots. Together those are within the noise. Obvious misses were only a quarter of the samples, and the rest is spread over hundreds of lines.
- **Fetching ahead for all the channels that a batch wakes** could hide part of that quarter. It needs either unsafe code or a lock around each channel's state.
- **The fence in the guard** would spare a window the changes beyond its end. By estimate that is 0.7 of the four or five queries that a change reaches, and under 2 µs.
- **Deflate at level 1** would take about 22 µs less for a page of 35 KB, and send [1.6 KB more](storms.md). At a cloud's prices those bytes cost far more than that time. First pages stay at level 2, which is 60 to 70 µs of an opening.
- **Writes cut from one large buffer** would save an allocation that another thread frees. One stalled client would then keep the whole buffer.

## What is left

- A change reaches four or five of a screen's queries, by estimate, and each has its own filter, step and frame. Messages and copies are shared within a worker, so placing a team on one worker should save most of the encoding.
- A resumed window is read at its first change, and one with related rows at once. That is half of a takeover.
- Every change to a scope is still decided and put in its tail, even if all its channels sleep. A query over HTTP is still woken for each.
- A slot is 48 bytes smaller, and a window that moves takes about as much as it did. The rest of a query's 1,400 bytes was not changed here.
