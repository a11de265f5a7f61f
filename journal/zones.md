# Zones, and a far region

**The problem.** Shards were placed by node ids alone. With six store nodes in three zones, each zone had both copies of about 17 shards. A shape reads many shards, so when one zone was lost, most clients that had been away got 503s for 30 s and then refetched.

**How we measured.** Every node was a process on one machine, in a release build without LTO, behind HAProxy. Other work kept the cores 60 to 100% busy. 200 to 400 clients followed event streams under 100 to 200 commits and 3 to 5 moves a second, and every state was compared with a model. Each figure is one run, and none had a wrong state. The scripts are not in this repository.

## Placement

Rendezvous hashing still ranks the nodes for each shard. The owners are the best node of each zone, then the second best of each, and so on (`d46c91af`). No other design was built.

- A node with no zone counts as a zone by itself. If all such nodes were one zone, the first to be given a name would own every shard.
- The greatest `--copies` that any store node announces holds, so nodes agree during a rolling change.

| a zone of three, with the leader | refetches | those who were away are current after | slowest delivery |
|---|--:|--:|--:|
| killed | 0 of 100 | 0.09 s | 0.7 s |
| frozen | 0 of 100 | 1.2 s | 4.7 s |

**We suspected that changing the flags could drop history,** since a node lets a shard go once it thinks the owners complete. It cannot: the store first compares its history with each of theirs. Six stores that `2b732361` had written were opened with zones, and then restarted in turn with other zones, and with 3, 1 and 2 copies. After each step 50 clients woke from before the upgrade, far beyond the saved log, and none refetched. A quarter of the simulation's seeds now draw both flags at every start.

## A far region

A proxy gave one zone a round trip of 80 ms. It had one store node and one serve node, with `--copies 3`. Times are medians in ms. Most moves were of rows that nobody had read.

| | no store there | a store there | and no asking beyond the source |
|---|--:|--:|--:|
| far: a change | | 43 | 45 |
| far: a first sync of resident rows | 253 | 15 | 38 |
| far: a move | 205 | 320 | 220 |
| far: a first sync of unread rows | | 173 | 177 |
| **home: a move** | | **195** | **21** |
| **home: a first sync of unread rows** | | **101** | **31** |

The first column is from `2b732361`. In the last run, a first sync of resident rows took 37 ms at home too. One of 50,000 rows sent nothing across.

**The wrong guess was that a far store costs only its own region.** Before a store reads a group from Postgres, it [asks the other copies](claims.md), and waited for the far one. So each node now notes every peer's quickest answer, and does not ask a peer that is 15 ms further away than the leading ingester. The far store still asks those at home, so Postgres was read for as many groups as before (162 and 198, against 162 and 199).

- **A flag for regions** would need no measuring, but it is one more thing to get wrong. Not built.
- **Nobody asks across the link.** We ran this by mistake, with a proxy that did not delay calls to the leader. Postgres was read for over twice as many groups, since both regions had the same users.

Two more faults came out of the same runs and the reading:

- A serve node with no copy in its zone read from the far store as readily as from the others, and took about a minute and a half over 300 first syncs. Health checks now go to the stores in turn, and a far copy is read last. Only a test checks that.
- A connection between nodes takes up to four round trips, and had 0.6 s for all of them. So it could never be made across 150 ms or more. Each step now has that long.

**What is left.** A far store pays two round trips for unread rows, where one would do. Each far node takes the log across by itself, unless the region has a NATS leaf node. Timeouts are still fixed, and would fail near a round trip of 0.5 s.

### Second reading

A model that had not written it found no wrong answer. It guessed that one slow answer would mark a near store as far for good, but only the quickest counts, and background copies and health checks go on measuring.

It did note a price. A store that lacks rows reads Postgres even if the far copy has them, so that first sync or move waited while Postgres was down. A test confirmed it. The store now asks the far copies once the read has failed, or has brought nothing for 0.5 s, and the read goes on meanwhile. Asking both at once would have sent a question across for every fill.

## Status

`sharedview status` had no line for a dead node. Every node now keeps an entry in a stream until it stops cleanly (`7821c959`). In the first rehearsal of a lost zone, the command said only that it could not connect: it tried one NATS server of the three. It now tries each.
