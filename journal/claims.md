# Claims: one read of the source for two copies

## The problem

In [the fleet's runs with faults](results/fleet.md) some group was read from the source three times, where Kestrel allows two. The guess was a slow start or a lost offer after a restart. But
14 faults of the stores here, with every fill logged, had two groups read again in all, and each had been on its way from the source at the moment of the kill. That cannot be helped.

The fleet's own results held the answer: **runs with no fault at all read 0.2 to 0.6% of their groups twice**, and 3% with Postgres. A fault then only had to add the third.

Under load a hedge wins, one serve node then asks that store last, and the others do not. So both copies are asked for the same group. A store asked its peer before going to the source, but:

1. if it had other groups to read, it read those that its peer was reading too, to save a wait;
2. it said that it was reading a group only after it had borrowed the others of that flight;
3. two inquiries could cross, and both be told no.

## Options

A cold start shows it on one machine. One run each, at a load average of 17 to 43, of about 32,000 groups:

```sh
kestrel run --profile machine --commits-per-second 2000 --clients 30000 --subscriptions 15000 --rows 6000000 --views 0.2 \
    --store-nodes 3 --serve-nodes 8 --cold-start --seconds 6 --real-clients 0 --no-gzip --seed 1
```

| | groups read twice | queries |
|---|--:|--:|
| before, `8e71d21` | 659, of which 282 for the first reason | 4,285 |
| Leave out what a peer is reading, and claim the rest as soon as it has answered | 52 | 4,446 |
| The same, but claim before asking: `2cdb059` | **0** | 4,960 |

Of two nodes that ask at once, at least one now sees the other's claim. Both may, and then each waits for a time drawn from the other's id. A flight does not wait for a group that it left out: it lands, and only that
group's readers ask again. The price is more, smaller queries. Letting only a shard's first owner read the source was not built, since a first owner that is stuck would then stop the other copy too.

A claim can outlive its use, as when its node is cut off from the log and waits for a watermark. A move used to wait 30 s for that, and now waits 1 s.

## A paused store

One delivery took 1,982 ms while a store was paused, against a limit of 2,000. That run left no trace, so this is an inference from others. A read fails over after 0.75 s. The other copy then asks the paused one
whether it holds the group, for 0.5 s, and after its fill offers it the group, for 0.5 s more of a lane. A move can need two such reads in a row. Logs showed inquiries that went on after
the roster had found the node silent. They now end at that moment, which is at most about 1.2 s after the pause, however many follow one another.

In four pauses before and four after, at 3,000 commits/s with three stores, the slowest deliveries were 70, 95, 471 and 1,130 ms, and then 116, 134, 545 and 569 ms (`4c470f9`, at a load average of 60 to 80).
That is too few to show a gain. At 25,000 commits/s two pauses cost 0.5 and 1.2 s at a load average of 20 to 40, and 3.6 and 7.1 s at 60 to 75, when the machine had no CPU to spare.

## What is left

A group is read again if it was being read when its node failed, if its holder takes over 0.5 s to answer, or if both holders are away. The storm on held groups that cost 2 queries, 5 s into a partition, was not reproduced: Kestrel has no such fault on one machine.
