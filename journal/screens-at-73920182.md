# Screens at `73920182`, beside `4bf6f264`

This build has the row cache and plans that are made once for each text. [Lenses](lenses.md) are off, and edges are of the old kind.

Each run was `tools/benchmarks/kestrel/measure target/release/sharedview screens/N`, with seed 1, for 30 s, on a 32-core EPYC VM that ran nothing else. Both builds had the same generator, and their runs of a tenth took turns. No run was void, and none had a wrong answer.

| | a tenth, `4bf6f264` | a tenth | a twentieth | a fiftieth |
|---|--:|--:|--:|--:|
| runs | 2 | 2 | 1 | 1 |
| clients | 15,000 | 15,000 | 7,500 | 3,000 |
| engine cores | 9.9–10.0 | 9.4–9.6 | 5.4 | 2.5 |
| p99 of all changes, ms | 500–502 | 414–545 | 245 | 18 |
| p99 of the worst period, ms | 1,229–1,802 | 827–844 | 545 | 71 |
| an edge's failover, s | 5.3–6.1 | 4.9–5.3 | 2.5 | 0.7 |
| p50 of a first sync, ms | 81–84 | **311–313** | 268 | 266 |
| gates missed | 8 | 7–8 | 6 | 1 |

The one gate that a fiftieth missed is `broadcast`, which had no figure in any of these runs.

**That did not repeat.** On another such VM, two runs of a fiftieth at `37c8f38f` took 2.7 and 3.0 cores. Their p99 was 23 and 30 ms, but 128 and 168 ms in the worst period, and they missed `first_rows` too. The engine differs only by one fix to the row cache.

## First syncs have become slower

Their median is about 265 ms at any size, so it is a wait and not work. It was already there at `4dd97d13`, before plans were shared. The cause has not been found.

The first suspect is the check that a new user's stream does not begin on an old primary. Kestrel's tokens have no `iat`, so each is new to the node and pays for that check. The second is the row cache, whose first read of a group fetches all of it.

A reader waits up to 250 ms for another's fill, which looked like the answer. With 25 ms, in turn with those two runs, the median fell only from 313–315 to 264–266 ms, and `first_rows` got worse. So that wait is not the main cause, and it stays.

[The cause was found later.](row-cache-review.md#the-slow-first-syncs)
