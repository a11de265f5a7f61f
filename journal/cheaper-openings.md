# Three attempts at cheaper openings

## The problem

Kestrel's screens open 7,500 queries a second, and [each had cost 977 µs](time-at-7badca7b.md) against a goal of 250. **The goal is missed, and an opening costs nearly what it did.** The two largest changes lost, and the third is too small to show in a whole run.

Every figure is from a 32-core VM with a load average of 100 to 300, in builds with frame pointers and no LTO. Each is from one run unless it says otherwise.

## Where an opening goes

This is `screens/10 --phases` at `18539c38`, with five times the usual navigation, which is 3,780 openings a second. An opening took 828 µs, of which NATS and the log producer had 68. The shares are of the other processes' samples in that phase, with their idle work.

| | % |
|---|--:|
| workers: reading the rows, of which counts are 6 | 21 |
| deflate | 7 |
| finding the template and the scope | 4 |
| encoding the rows and the page's schema | 4 |
| the channel, the queue, closing the former query, and the driver | 16 |
| the serve nodes' other threads | 10 |
| edges: parsing, authorising and recording the query | 5.5 |
| the rest of the connection's task, with TLS | 4.7 |
| links and system calls | 13 |
| stores, which is nearly all [fills](misses.md) | 14 |

The allocator had 8.8% of all those samples, and no caller had more than 0.3 of that. No function of ours had 1% by itself.

Several leads were wrong:

- *An opening has many writes.* The page and its checkpoint are already one write, and the order that closes the former query goes with the next that opens one. The only spare wake-up was the edge's, which is described below.
- *Authorising once for a channel would save much.* Checking the token is 0.4%. The rest depends on the URL, which differs for each query, and handles fix the hashes of it.
- *Closing a query is dear.* It is 1.0% on the worker and 0.6% on the edge.

## Warm blocks in front of mimalloc: lost

mimalloc hands out every free block of a page before it reuses one, so a short-lived value is nearly always put in memory that is not in the cache. `eefd8288` gave each thread a stack of the 31 blocks of each size that it had freed last. `5e698790` reverted it.

Two runs on this machine differ by 20%, so a temporary switch turned the stacks on and off every 173 ms in all processes of one run. That was 48 s of `screens/20`, with twice the navigation.

| samples | off | on | ratio |
|---|--:|--:|--:|
| workers | 43,697 | 42,683 | 0.977 |
| edges | 22,638 | 22,242 | 0.983 |
| stores' runtime threads | 15,046 | 14,585 | 0.969 |
| the serve nodes' other threads | 14,940 | 14,988 | 1.003 |
| the edges' `sendto`, as a measure of the work done | 5,951 | 6,025 | 1.012 |

**The guess was 6 to 10%, and it gained 2 to 3%.** Most of mimalloc's own samples went, but much of that time only moved: `memmove` took 17% more. That is not worth unsafe code under every allocation. A first version linked the free blocks through their own bytes, and stalled on those that had been freed cold. Its run switched every 370 ms, and was too uneven to show anything.

## A deflater of our own: lost

zlib clears 128 KiB for each text, copies the text to a window, and indexes most of its bytes. `e3a12087` had a table of 8 KiB, skipped what it had matched, and made one Huffman code for each 48 KiB. `d322fae8` reverted it.

These are the best of 15 rounds over synthetic pages, with warm caches. A second run gave 1.8 to 1.9 times in place of 2.1 to 2.7.

| µs; bytes | text | zlib-rs, level 1 | level 2, which we use | ours |
|---|--:|--:|--:|--:|
| 10 rows | 3,597 | 13; 1,178 | 32; 903 | 14; 889 |
| 50 rows | 17,972 | 76; 4,668 | 100; 3,506 | 37; 3,463 |
| 50 rows with UUIDs and prose | 27,631 | 144; 9,655 | 169; 7,312 | 81; 7,393 |
| 150 rows | 53,951 | 211; 12,957 | 295; 9,761 | 122; 9,863 |

In `screens/20`, compression took about half as long beside the encoding of pages. That is under 1.5% of the engine, which does not pay for a second compressor beside the library's.

**It also made Kestrel's clients wrong.** Each block ended with the marker of a flush, and the next block still referred to the text before it. That is valid deflate, and both zlib-rs and C's zlib inflate it. But the engine's blocks had never referred to one another, and Kestrel's reader begins afresh at each marker. So every first sync of over 48 KiB failed there. The deflater's own tests inflated each text whole, and the runs that profiled it were stopped before their verdicts. It was on the main branch for six minutes. A change to the bytes on the wire needs a run that reaches `exact`.

## A first page that wakes no task: kept

A link writes changes straight to an idle socket. But a page comes with a note that its query has joined, so the link woke the connection's task to take the note and write the page.

| option | |
|---|---|
| The worker says which notes can wait. | It does not know what the edge's standby keeps, and the client may just have closed the scope's last other query. |
| The edge records a query as kept when it is added. | It would have to undo that if the query gets a subscription of its own. |
| **The link keeps the note, and the task takes it when it next runs.** | Chosen, in `8d76fd8a`. The task allows that only while the standby has the scope of every query that has yet to join. |

A handover runs in that task, so it always has the notes first. Writes by connections' own tasks fell to a fifth, beside the encoding of pages. By the first profile that saves about 2% of an opening. **It was not timed alone.**

The simulation's channels lend the link no connection, so it never reaches this code, nor any other direct write to a channel. One test of takeovers now does, and so do Kestrel's kills.

`d212ae92` has three smaller changes, none of which was measured. A thread reuses its inflater for clients' frames, an aggregate builds a row's inputs on the stack, and a sort key is not copied before it is written.

## The support desk

These are two pairs in turn of `sweep --scenario tenants --quick`. The later build is the main branch just after the deflater's revert, so it has others' changes too. No answer was wrong, and **no gain shows.**

| µs of CPU, for small tenants | `18539c38` | afterwards |
|---|--:|--:|
| a first screen | 10,180; 9,667 | 10,022; 8,306 |
| a further query | 767; 912 | 1,042; 894 |

## What is left

- Fills are the largest single cause, at about a quarter of an opening with the serve nodes' calls, NATS and the producer. [Half of them are for related rows](misses.md).
- A link hashes, copies and remembers every page in case another client is sent the same bytes, which cannot happen. That is about 1% of an opening.
- A profile this flat is what profile-guided optimisation is for. It was not tried, since a profile from Kestrel would tune the build to it.
- An edge's 27 KB for a connection is unchanged. By the sizes of the types, packing each query's record would save 1 to 3 KB of that.
