# One message on a link for each batch

## The problem

At [`7badca7b`](time-at-7badca7b.md) Kestrel's standard mix took 6.2 cores, against 5.8 in `4bf6f264`, and the rough mix 8.8 against 7.3. The serve nodes took twice what they had. We suspected that every worker looks at every commit, although nine in ten concern nobody.

**The changes here are small, and do not close that gap.** The number of workers is what decides it.

## Where a serve node's time went

These are percentages of both serve nodes, from 8 s of `perf record` in one run each of `18539c38`. The load had a quarter of the clients and all 25,000 commits a second. The machine's load average was over 100.

```sh
tools/benchmarks/kestrel/measure ENGINE standard --subscriptions 10000 --clients 37500 --rows 7500000 --concerned 0.025 \
    --serve-nodes 2 --edges 3 --client-cores 8
```

| | standard, 0.93 core | rough, 1.37 cores |
|---|--:|--:|
| looking up the keys of all commits in the sieves | 4.3 | 4.7 |
| the rest of following the log on the workers: views, summaries, candidates, routing and locating moves | 13 | 23 |
| deciding, moved rows, tails and ticks | 12 | 18 |
| once for the node: decoding, keys and the row cache | 17 | 12 |
| clients' tasks and relays | 19 | 19 |
| links, in both directions | 14 | 7 |
| sleeping, waking and the runtime | 14 | 6 |

**The suspicion was wrong.** Commits that concern nobody cost a twentieth of a serve node. A further worker costs about 0.14 core in the rough mix, and that is spread over work on rows and views that really concern it, and that other workers repeat. On an edge `send` was 53%, and long polls were most of another 22%.

## What was done

| change | why |
|---|---|
| [A link waits until every worker has dealt with a batch,](../crates/serve/src/bursts.rs) or for 1 to 2 ms. | It used to send its first write alone, and the rest after its pause of 2 ms. |
| A proxy's long polls keep [their stream](../crates/http/src/electric/polls.rs) when their consent is renewed. | A handle's term is prolonged every 30 s, and each time the edge dropped the stream and opened another. An idle client did that at every second poll. The edge now signs the longer term itself, but only if no user is named and nothing has lapsed. |
| The codec does not hash a crowd's text again for each client, a relay fetches its clients' lines together, a chunk is framed in a spare buffer, and the check of spelling decodes only names. | Each was about 1% of its process. |

The end of a burst is the last reference to an object that travels with the batch. A worker drops its reference after one slice of work and one turn for the clients that it has woken. So nothing waits for a storm, and the simulation runs the same code.

They were measured only together, with the rough mix, 15,000 clients, 25,000 commits a second and three workers on each node. Each line is 10 s of one run, in this order:

| build | serve nodes' cores; sleeps a second | edges' cores; sleeps a second | load average |
|---|--:|--:|--:|
| `18539c38` | 1.40; 3,974 | 0.50; 1,374 | 107 |
| with these changes | 1.38; 3,559 | 0.50; 1,093 | 98 |
| the same, with 8 ms between a node's batches | 1.33; 3,326 | 0.47; 1,090 | 118 |
| `18539c38` | 1.46; 4,240 | 0.51; 1,365 | 158 |
| with these changes | 1.56; 4,106 | 0.48; 1,276 | 146 |

The edges slept 7% and 20% less often. **The difference in CPU is within the noise.** Threads that wait for cores gather their batches anyway, so a quiet machine should show more, and we have no such run of these changes alone.

## What lost, or was not built

- **A pace for the node,** which is `62fc8990` again. Doubling the time between batches saved 3% of the serve nodes and 6% of the edges in the one run above, and adds 2 ms to every change. It stays out.
- **A filter in front of each worker's sieves.** A hash table's control bytes are already a filter of one byte for each key, so another would miss the cache as often. One filter for the whole node would save at most 3% of it, and must follow keys that each worker changes at its own position.
- **Not waking a worker for a batch that does not concern it.** At this rate a batch has a hundred commits, and nearly every one of those batches concerns every worker.
- **One message for each crowd, and checkpoints made by the edge.** [The earlier reasons](cheap-writes.md#what-we-chose-not-to-build) still hold. A relay's loop and the codec are together 7% of a serve node.

## What is left

- **Queries with no user could be placed by their plan.** A worker would then keep the large views, summaries and moves of one or two plans, where it now has those of all. That is the repeated work in the table's second row.
- **3.5 cores are out of reach over loopback,** as [before](cheap-writes.md#the-problem).
- **The standard mix's first syncs** were not looked into. By reading, one on unread data waits for three fills in turn.
