# A channel's loops never stop for one wait

## The problem

A model's review of the design at `abec9e5b` found four bugs with one shape: a loop awaited one thing inside a branch, and all else that it drove stood still.

| loop | what it awaited | what stood still | bug |
|---|---|---|---|
| a worker's `Session` | room in the socket | its queries' reads, with the turns that they held | [a blocked channel kept its turns](bugs/blocked-channel-keeps-its-turns.md) |
| the socket's `Reception` | a token's check, or a serve node | changes and heartbeats | [a channel froze](bugs/channel-freezes-for-a-token-or-a-node.md) |

The first had been met three times before, and each time one wait was given a task of its own: a first page, a long filter's planning, and the pause between slices. Lenses then added reads that had none.

## The worker: options

1. **A fourth task, around each read of the store.** Not built. It leaves the user's turns at the source, the memory for pages and every future turn to be found one by one.
2. **A task for each admission and catch-up.** Not built. It is general, but a lens that reads for a live change would pay for a task and a second wake-up, and the work would leave its channel's ticket in the queue of arrivals.
3. **Poll the futures while blocked, and keep their results aside.** This was the first plan. But a result would then be taken long after it was made. If the source had been restored in between, the channel would check its history against the old progress, and then take a chunk of the abandoned one.
4. **Poll the slots while blocked, exactly as when not.** Chosen, as `Channel::during`. A result enters its slot at once, after the same check of the history and under the same ticket. The slot has one chunk, and reads no further. Only a shape's end is put off, since that is a frame.

A wait that is ready at once polls no slot, so a delivery does no more than before.

The tasks for first pages and for long filters are gone. The one in `give_way` stays, since Electric's responses use it too. So do those that let a read outlive a client that has hung up, which have another reason.

One thing that the task of a first page had done went unnoticed at first. A ticket takes a step of the queue at every poll, and a channel polls all its slots at every wake-up. So 32 openings would each have taken a step whenever any of them moved. An opening now has a waker of its own. We found this by reading, and did not measure it.

**Electric's responses needed no change.** We read each of their writes. An event stream drops its read before it writes, and a body is suspended only between reads. A page's memory is taken back from a client that does not read, and a leap's has a deadline.

## The socket's side

`Reception::run` awaits only in its `select!`. A frame that has to wait, and the search for a node, are each a boxed future that exists only meanwhile. No further frame is read, so frames keep their order.

Two things had been true only because the loop stood still:

- **A check that waits can hold what others wait for,** such as a place among a user's requests. The loop is a stream, and its transport does not poll it while the socket is full. So this is the one place where a wait does get a task.
- **The edge reviews a channel's shapes when the definitions change.** That review used to queue behind the check. Now it can run before the shape is in the record, so a check that has waited asks for another. Without that, a withdrawn shape would have been opened.

## What it cost

One process had 4,000 channels of one user, and sent each 100 changes. These are three alternating runs of debug builds, on three cores of a busy machine. The builds also differed by a few commits on planning.

| | before | after |
|---|---|---|
| memory for an idle channel, in KiB | 7.66, 7.45, 7.48 | 7.58, 7.50, 7.47 |
| user CPU for a delivery, in µs | 4.4, 5.2, 5.6 | 4.9, 4.4, 5.7 |

Neither differs by more than the noise. Kestrel was not run. Each shape that is authorised costs two more allocations. A blocked client may now hold a chunk for each query where it held a pending read.

## The simulation

Its clients had always read at once. The users' sockets now fill at random during the faults. Half of those seeds end with each user asking for 120 queries and reading nothing, after which idle workers must be using no turn at the store. The planted bug `blocked-channel-keeps-its-turns` fails one seed in eight, of 120.
We did not make the credit smaller for the simulation, since that would be a setting that only tests use.

## What is left

- A blocked channel that has been moved for relief or balance keeps its places in that queue until it is current or is disconnected.
- A blocked channel keeps the memory of a leap that it has not sent.
- An event stream gets no comment while it waits for the store inside a transaction.
