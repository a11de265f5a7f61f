# What a transaction of 5,000 rows costs its bystanders

**The problem.** In the rough mix, such a transaction [spent 100 to 150 ms in a serve node](crowds.md), and its second was among the worst.

**The profile.** The transaction reaches about 9,000 subscriptions. It took about 210 ms of a serve node's CPU, and no function had over 7% of that. But 80 ms were on one thread, which delivered nothing meanwhile: 31 to apply and sift the rows, 25 to route them and 12 to post them. Four threads could at best make that 20 ms.
Every later change to one of those subscriptions then waited for that subscription's turn, first in the engine and again on the edge.

## Sifting and routing on the workers' threads

A batch of 512 changes or more is now sifted in parts, and its plans are routed side by side.

One run of `cf8d779c` switched this every 10 s, over twelve such transactions on each of two nodes. It had the log producer, `machine`'s subscriptions, 52,000 clients and 2,500 commits a second, on eight cores of a busy machine, without LTO.

| ms until the transaction is posted | median | range |
|---|--:|--:|
| one thread | 38 | 28–51 |
| **four** | 26.5 | 20–47 |

We kept it. Its effect on the p99 was not measured. Views and summaries are still applied on one thread, and so are one plan's rows routed.

## Letting later changes overtake it

- **In the engine,** a subscription that waits among many is queued again when it is given a row that fewer have. Batches of very different sizes no longer share a queue.
- **On an edge,** a transaction's recipients count as a crowd even if each gets other rows. Crowds are ordered by their transactions, so the rest of an earlier one does not bury a later one.

The rough mix on `machine` from Postgres, [as before](crowds.md), on an idle VM, with `10d9faf5`. That build has no threads for routing. The order was neither, both, edge, neither, both, engine, neither, both. Every answer was right. Times are in ms.

| | neither | **both** | engine only | edge only |
|---|--:|--:|--:|--:|
| ordinary changes, p99 of the worst 10 s | 279, 190, 181 | 216, 151, 156 | 177 | 254 |
| their p99 in the second of the first such transaction | 208, 182, 217 | 173, 140, 202 | 201 | 223 |
| and of the next, at the very end of the measured run | 102, 216, 76 | 122, 70, 126 | 129 | 93 |
| their median | 24, 17, 19 | 19, 18, 18 | 19 | 19 |
| broadcasts, p99 of the worst 10 s | 367, 202, 266 | 346, 215, 249 | 264 | 326 |
| cores | 8.8, 7.6, 8.0 | 8.0, 7.7, 7.9 | 8.2 | 8.2 |

Together they lowered the worst p99 in all three pairs, so we kept both. **The evidence is weak.** The ranges overlap, neither gained alone, the third row shows no gain, and the first run is void, since its writers fell 1.35 s behind. The gates of 100 ms and 5 cores are still missed, and an edge's death still makes the worst second, at 234 to 376 ms.

An edge now inserts into the middle of its queue, under a lock. That is quadratic if two large crowds interleave, and we have not measured it.

**A wrong guess.** We expected the giant team's windows to be most of the work. All windows' stages took 18 ms.

## A group is still sometimes read three times

All eight runs had [the sharing of wide fills](bugs/moves-wait-behind-others.md), and two of them failed the `source` gate, with three reads. We did not trace those.

Three runs from the log producer, on starved cores, had 7, 2 and 4 reads of a group. We traced the last two. The producer makes all of a large team's rows before it sends any, so a move saw none after 250 ms, and read them again. The third and fourth reads that we looked at involved calls to the producer that broke, and moves on the other copy. That need not be what happens with Postgres, so we changed nothing.

## A subscription's memory

`cargo bench -p sv-serve --bench subscriptions -- quick` gave 2,066 bytes, against a limit of 2,048, and gives 2,000 since `af7708ed`. Listing scanned tables only for the subscriptions that have any saves 39 bytes, as the case without a view for each user shows. Boxing a view's holds saves the other 27.
