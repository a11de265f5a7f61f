# Fewer reads of the store

[A count of the row cache's misses](misses.md) and [the fleet](fleet-on-the-new-path.md) showed three kinds of read that a store need not get. Each now has a test that counts the store's reads. **Their gain under load was not measured.** Together they were exact in a run of `screens/10` with both kills.

## Changes that are not there

A worker is a little behind the cache's writer, so each fill also asked for the changes in between. Those were 23% of a healthy node's reads of the store, and all were empty.

The writer already looks at every key of a cached arrangement. It now notes the position in [a table of 4 MB](../crates/rows/src/traces.rs), by the key's hash. A group whose slot is older than the reader has had no change. So its fill needs no second read, and a read of changes leaves it out. At 75,000 keys a second, a slot is overwritten every 3.5 s, so this helps a reader who is under a second late, and does nothing for one who is a minute late.

Each slot also counts its cached groups. That replaces a locked lookup in the map for each key, which had been 4% of a serve node in the rough mix.

Keeping the last seconds of the log would be exact, but each miss would have to search it. That was not built. A view's table has no cached groups, so its empty reads of changes still reach the store.

## One move, many workers

The fleet's 70 workers made 4,600 reads a second for 250 commits that move rows. A node's workers now [share a move's read](../crates/rows/src/moves.rs), and its page for half a second.

Filling those groups into the cache would need no new code. But the node would then follow them for minutes, and nobody reads them again.

`a_move_of_the_engine_fills_only_a_few_groups_among_many` took an immediate second answer for proof of a fill. It now waits a second first.

## Ordered reads of a slow store

A process allowed 256 fills, and sent any further read to the store whole. [In the store's benchmark](late-readers.md#results) an ordered read of ten groups costs 17 times as much as one group's rows, and the next reader would make it again. Ordered reads may now begin 2,048 more fills.

This is a part of the change that [lost with paused stores](misses.md#what-was-tried). It applies only to ordered reads, and leaves the waits alone. We chose it by those costs, and did not repeat that experiment. The other 29% of such reads, which meet another reader's fill, still reach the store.

## Whether the cache levels off

A third of `screens` grew from 9.2 to 11.4 GiB in 180 s. By the code, two things in the cache grow at first, and both have a bound:

- **Changes** are kept for 5 minutes in a cache of over 1 GiB, and for 20 in a smaller one. Once they are a quarter of the cache, they are kept for 90 s. In the fleet's third run each cache grew by 1 MB a second from 740 MB, and had reached 910 to 960 when its node was restarted. We put that down to changes, which would stop it near 990.
- **Idle groups** leave a large cache after 5 minutes, or after 90 s if they had one visit.

So a large cache should be level after about five and a half minutes. **No run of `screens` was long enough to show it,** and nothing was changed.

## Not done

Related rows' first reads still go to the source one at a time. A store reads a small table ahead only if it has all the shards, which no store in the fleet has.
