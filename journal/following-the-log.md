# What following the log costs a serve node

## The problem

At [`c11c7339`](time-at-c11c7339.md) a commit cost 439 µs at 6,250 a second, although nine in ten concerned nobody. The full size ran 33 workers on 16 cores, and each followed the whole log.

**Method.** The load was a tenth of Kestrel's screens with all 25,000 commits a second, so that a commit costs what it does at full size:

```sh
kestrel run --profile machine --mix screens --subscriptions 4000 --clients 15000 --rows 3000000 --views 0.1 \
    --commits-per-second 25000 --concerned 0.01 --serve-nodes 2 --edges 3 --client-cores 8 --producer kestrel-producer
```

The figures are thousandths of a core, from 6 s of `perf record` in **one run of each build**. The 32-core VM had a load average of 100 or more, which makes all of them too high, and makes its latencies meaningless. Every run that was not interrupted passed the gate `exact`. No other application was measured.

## Keys are made once for the node

A worker made each key of each change anew for its sieves, views, own rows, empty groups, directories and watches. The row cache then made them once more. Making them was half of sifting, and much of the rest was probably waiting for rows that another core had decoded.

| option | |
|---|---|
| Whichever worker needs a list of keys first makes it | Not built. All wake at once, so either all make it or they wait for one. |
| **The node makes a flat list for each arrangement in the catalog** | Chosen, as [`KeyedBatch`](../crates/model/src/keyed_batch.rs). A list that is missing is made on demand, so no worker has to say what it wants. |
| The node has one table from a key to the workers that want it | Not built. It could save the 20 that lookups still cost a worker. But a worker's keys change at its own position, which the node has already passed. |
| A worker is not woken for a batch that does not concern it | Not built. A tenth of these commits change a view that every worker has, so nearly every batch concerns all. Everything that waits for a position would also have to wake the worker. |

| | `40393311`, 12 workers | with shared keys, 8 workers |
|---|--:|--:|
| `Writer::apply`, for each worker | 65 | 33 |
| of that, sifting | 37 | 11 |
| decoding, keys and the row cache, for each node | 112 | 116 |
| the driver, for all workers | 1,945 | 1,247 |

A late worker now joins batches by listing them, where it used to copy their changes.

## The source's pace

NATS, the ingester, the stores and each worker pay for each batch. The pause was 160 ns for each commit a second, so a quarter of the full rate had four times as many batches as the full rate. It now reaches the same 4 ms at 5,000 commits a second. That adds 1.5 ms to a typical change at 6,250 a second, and changes nothing at 1,000 or at 25,000.

This was not measured alone. In a quiet run of `9e18d8ca`, which has much else, the stores, NATS and the producer took 92 µs for a commit at half the rate, where they had taken 186 µs at a quarter.

## How many workers

With `--workers 2` and `--workers 8` the same load took 1,900 and 3,390 on the workers of both nodes. So **a further worker costs about 110**, in a run that waited more for cores than the first:

| for each further worker | |
|---|--:|
| Locating, reading and routing moves that other workers handle too | 23 |
| Looking up keys, and applying changes to its own copy of the large views | 21 |
| Candidates, routes and decisions for rows that other workers also have | 23 |
| Summaries of the large teams | 4 |
| Sleeping and waking | 8 |
| Ticks, publishing and the rest of the driver | 31 |

We had expected sifting to be nearly all of it. What is left is mostly real work that is repeated, because colleagues are spread over the workers.

| rule for starting another | |
|---|---|
| `n` workers are full at `4,000 n²` queries (`40393311`) | A node had 10 at a quarter of screens, and 16 at full size. |
| At `3,000 n³` queries (`21e8bfca`) | A quarter passed every gate. At half a node had 6, each was 50% busy, and the survivor of a kill was 22 s late. |
| At `4,000 n²` subscriptions, with ten narrowed queries as one (`6d6cd777`) | It gives a node of plain subscriptions enough. It was replaced before it was run. |
| From the third on, another when each has 12,000 of those (`61ab7fb1`) | At half the survivor was 16 s late, while nearly 3 of the engine's 16 cores were idle. |
| **Another when they have 12,000 on average** (`a5608a83`) | Chosen then, and [since replaced](how-many-workers.md). |

**Any root was the wrong guess.** It weighs a storm against a worker's cost, but a takeover needs spare time in proportion to the users, and Kestrel places them before there is any load to measure.

**Waiting until each is full was wrong too.** In a wave the newest worker is saturated, so most newcomers go to the others, which overflow while it fills. We found that by reading, and tried the rules on a small model of a wave at half of screens:

| start another when | weight of a worker's busy share in choosing it | workers | the fullest has | the wave takes |
|---|--:|--:|--:|--:|
| each is full | 2 | 6 | 27,000 | 130 s |
| they are full on average | 2 | 11 | 20,000 | 112 s |
| **they are full on average** | **1** | 11 | 16,000 | 136 s |
| they are full on average | 0.5 | 11 | 14,000 | 192 s |
| sooner, by half of the busy cores | 1 | 12 | 13,000 | 103 s |

The last would start up to twice as many on a machine that lacks cores.

A busy worker used to count as full even if it was only waiting for a core, so a machine that lacked cores started more. Now it must have had a core for three quarters of that time. `--workers` gives an exact number again, as it did in `4bf6f264`.

### From two workers to eight

**The aim of three times the load was not shown.** At the same load the busiest worker took 541 with two workers and 241 with eight, which is 2.2 times less. This load is unfavourable, since it has ten times the usual commits for each client. No run raised the load until either failed.

The number of workers did decide the kill. With two, the survivor was 26 s late. With eight it was 2.0 s late in one run, and 25 s in another, in which its threads waited twice as long for cores as they ran.

## A pace for the node

`62fc8990` had a busy node hand the log to its workers at most once in 2 ms for each core that they kept busy, up to 10 ms. A batch that came too soon went with the next. We estimated that it would save 0.3 to 0.5 core at half of screens, and add 2 ms to a change.

**It was reverted unmeasured.** Both tries ran the two builds side by side while the machine's load average was over 150. Workers that wait for cores join their batches anyway, and neither build kept up. It deserves a run on a quiet machine.

## Work that grew when a node was late

These come from the profile of a fleet that could not keep up, and none was measured alone afterwards.

- **A span that had waited for a view was routed twice,** which was 4.5% of a serve node. Only the rows that lead to the views that it waited for are routed again now.
- **`held_back` searched 512 entries of a storm's table after every slice** before it gave up, which was 2.8%. It now looks at the count first.
- **Tails filled `--buffer-bytes` within 10 s,** and sooner as the load grows. A client that was handed over then had to catch up. By default they may now have what a late node's always could, if that is a sixteenth of `--memory` at most. That costs a busy node 256 MiB.

One more came from our own profile. A client that resumed under a busy view asked of each delta since whether it was a flip. A delta now remembers the answer. Catch-ups fell from 163 to 23, though the second run had half the workers.

A worker's runtime also lost its driver for sockets, so that a yield is no system call. Parking then cost 3 and 7 for each worker in two runs, against 4 before, so we measured no gain.

## What is left

- **Colleagues on one worker.** [The earlier benchmark](whole-workers.md#from-two-workers-to-eight) halved a delivery's cost that way. It would remove much of the first and third rows above, but needs a user's home before they are placed, on the standby too.
- **Nobody is moved between workers, and none is stopped.** A worker that is added under load gets only newcomers.
- **Each worker has its own copy of the large views.** At about 45 MB each that is under a tenth of a node's memory.
- **A standby's scope costs the engine as much as any other.** Routing, deciding and the tail take about 3 µs for a subscription in the standard mix. A standby that skipped them would have to catch up during the takeover, which is when a node has no time.
- **Looking for barriers** is 3% of a node in the fleet, all of it waits for memory.
