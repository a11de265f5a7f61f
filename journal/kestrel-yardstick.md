# A load generator that measures the engine

**The problem.** With 24,000 clients, one engine had a p99 of 105 ms under two of Kestrel's workers, and 33 ms under five. A worker spent 160 µs on each client of a storm, where the engine spent 37. Nothing in the report showed it.
None of the gains below is the engine's: all of these runs are of `2b732361`.

## What each change gained by itself

A profile of a worker showed JSON scanning and inflating, and otherwise the cost of waking up. These runs have two workers, the engine and the log producer on six cores of a busy AMD VM. Each variant ran three times, in turn. The last three rows switch one change off, with a patch that was not kept. Times are in ms.

```
kestrel run --profile machine --producer … --rows 1000000 --subscriptions 6000 --clients 24000 \
    --commits-per-second 5000 --views 0.2 --seconds 20 --seed 1 --workers 2
```

| generator | storm of 100 tasks | its own part | p99 | p99 of the worst 10 s |
|---|--:|--:|--:|--:|
| the old one | 143, 167, 146 | | 76, 239, 116 | 177, 281, 231 |
| `e6afc32b` | 40, 52, 44 | 5, 18, 10 | 26, 34, 28 | 29, 39, 39 |
| parsing for each client | 132, 92, 98 | 80, 51, 64 | 32, 32, 39 | 46, 44, 49 |
| inflating for each client | 108, 70, 106 | 54, 35, 65 | 40, 30, 34 | 48, 36, 41 |
| reconnecting without turns | 77, 73, 83 | 17, 22, 35 | 173, 77, 184 | 322, 164, 270 |

- **Parsing and inflating once.** The engine compresses a large transaction once for all its clients, so a worker keeps its latest results by their input. The key is the bytes themselves, and each client still has its own checksum and digests, so nothing less is checked.
  The four bytes of a flush can also occur inside a block, about once in 4 GB. So a piece counts as whole only if the inflater accepts a last block after it.
- **Turns.** The clients of a killed node now connect one for each poll of the sockets. **This, and not the storm, was most of the p99,** which we had guessed wrongly: their reconnections held up the bystanders on the same thread.
  The last row's storms are slower too, though turns play no part in them. That shows how noisy these runs are.
- At first, new clients took turns too. They then queued behind a failover for 180 ms, so only clients that lost a connection do.

The workers' CPU did not change, at 0.3 core. It is about 16 µs for an ordinary delivery, mostly waking up and missing the cache. We did not measure a bare `recv` beside it, or try another allocator or event loop.

At full size with the log producer, on 32 idle cores, there was one run of 20 s for each generator. The storm fell from 272 to 103 ms, and the p99 of the worst 10 s from 102 to 55 ms. The engine's cores rose from 6.2 to 6.7. The new run had a secret, and 16 workers to wake in place of 11, and we did not separate those.

**With Postgres at full size, the p99 did not fall.** It is 206 to 247 ms in the worst 10 s, and 1,556 in a run that the host disturbed, where [earlier builds](earlier-runs.md) had 146 to 334. The generator's part is now known to be 16 to 22 ms. The engine and Postgres also have fewer cores than they had, as below.

## Where the clock stops

We could have stopped it at the kernel's time of arrival, or read the sockets on one thread and checked them on another. Either takes the generator out of the figure, but also lets a figure be better than any client could see, and a long poll must be parsed before the next request anyway. We built neither.
The clock stops where it did, and the kernel's time gives the generator's own delay beside it.

## Cores of their own

| mix and source | the clients' cores | own p99 of the worst 10 s (limit) | own delay in the failover (limit) |
|---|---|--:|--:|
| standard, producer | shared, 16 workers | 3.6 (10) | 64 (200) |
| standard, overloads with the engine on 7 cores | 25, with the producer | 1.5, 0.6 (10) | |
| standard, Postgres | 11 | 7 to 13 (10) | 182 to 268 (200) |
| `bench-rough`, Postgres | shared, 16 workers | 55, 29 (20) | 313, 179 (400) |
| rough, Postgres | 6 | 13 to 44 (20) | 512 to 598 (400) |

On shared cores beside Postgres, the median own delay was 1.4 to 2.5 ms, and on cores of their own it is 0.1 ms. We put that down to queueing behind 250 backends. So the clients now have cores of their own (`9f412436`, `7327d924`).

**That is not enough for the raised limits.** Ten of the twelve runs with Postgres were void under them, and none under the first limits. A failover costs a worker over 100 µs for each client, in closing a socket, a refused retry and a new connection, and 12,500 clients fail over at once.
The first row suggests that more workers would do, but 32 cores have no room for them beside this engine's rough mix. We did not try shared cores on the standard mix with Postgres. An engine that meets its budget of cores leaves room for a larger `--client-cores`.

## What a report had been hiding

- A client that left, or was never served, took its wait with it. It now records its position and the time, and the oracle finds each change that it was due. A run of the standard mix on a quiet host has a few hundred, about as many as should be in flight when clients leave.
- A first sync or a failover that never ended had no sample.
- A node that hung, with its backlog full, was taken for one that had been killed, and its clients were left out of `latency`. We found that by stopping both store nodes and a serve node for good, to see that such a run ends with a verdict. It did, with 1,620 clients that were never current.

`patience` leaves out the killed node's clients, since the rough mix allows them 2 s. It counts the sleepers' resumes.

## Quick runs

A copy of the loaded data takes 5 to 6 s to start from, where loading takes 35 to 130 s. It is named by a hash of the schema, the seed, the small tables and a sample of the tasks, so a change to the generator cannot find a stale one.

`make bench-rough` took 218 s with loading and 124 s without. Of the latter, 36 s went on reading the log and on Postgres's answers to a hundred queries, one after another. They now run together, which took 16 s in the larger rough runs. We have not timed the reproducer since.

No test was removed or loosened. Two were given the new fields and arguments.
