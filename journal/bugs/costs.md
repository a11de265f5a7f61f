# What the fixes cost in speed

This compares `6a90f99`, which is before the fixes, with a build that has nearly all of them. [An earlier comparison](README.md#what-the-fixes-cost) covers the first half of the fixes.
The machine was a VM with 32 AMD EPYC cores that ran nothing else, on a host with other tenants. Each build ran three times, in turn with the other, with no warm-up and with its own Kestrel. Every run is here, in order.

## The standard mix

No cost could be measured. One run of `129652f` failed the `latency` gate, and the other five runs passed all twelve gates.

```sh
cargo build --release --locked -p sharedview -p kestrel -p kestrel-producer
cargo bench --locked -q -p sv-serve --bench subscriptions -- quick > inside.json
kestrel run --profile machine --mix standard --seed 7 --seconds 30 --rows 15000000 --inside inside.json
```

| gate | figure | limit | `6a90f99` | `129652f` |
|---|---|--:|---|---|
| `exact` | flaws or refetches | 0 | 0, 0, 0 | 0, 0, 0 |
| `latency` | p99 of the worst 10 s, ms | 250 | 216, 148, 207 | 136, **745**, 123 |
| | slowest delivery, ms | 2,000 | 602, 356, 442 | 387, 1,335, 309 |
| `storm` | slowest last client, ms | 2,000 | 578, 352, 350 | 387, 872, 295 |
| `source` | queries for a storm on unread groups | 10 | 1, 1, 1 | 1, 1, 1 |
| | queries for a storm on resident groups | 0 | 0, 0, 0 | 0, 0, 0 |
| | most reads of one group | 2 | 1, 1, 1 | 1, 1, 1 |
| `first_sync` | p99, ms | 1,000 | 161, 141, 250 | 147, 807, 118 |
| `failover` | last client current elsewhere, ms | 5,000 | 1,868, 1,712, 1,950 | 1,671, 2,007, 1,720 |
| `memory` | peak, GiB | 12 | 3.29, 3.37, 3.29 | 3.26, 3.45, 3.23 |
| | a further subscription, bytes (measured once) | 2,048 | 1,912 | 1,920 |
| | an idle connection, bytes | 20,480 | 2,621, 2,359, 2,359 | 2,534, 2,272, 2,447 |
| `stalled` | change in memory, % | 10 | 2.26, 2.30, 2.59 | 1.92, 2.49, 1.45 |
| `resume` | refetches among 1,500 clients | 0 | 0, 0, 0 | 0, 0, 0 |
| `unsubscribe` | ratio (measured once) | 2 | 1.00 | 1.08 |
| `cores` | all roles and NATS | 13 | 6.27, 5.64, 5.88 | 6.13, 6.11, 5.95 |
| `load` | writers behind schedule, ms | 1,000 | 85, 61, 43 | 54, 51, 67 |
| | seconds that the VM waited for its host | | 15, 5, 20 | 16, 31, 1 |

The run that failed is the one in which the VM waited longest for its host, and `6a90f99` failed the same gate in all three runs of the earlier comparison, on a busier host. That suggests the host as the cause, but three runs cannot rule out a rare stall in the engine.

We had suspected two costs, and neither showed under this load:

- **Failover.** On a busy machine, 4,000 subscriptions and 10,000 clients had taken 5.2 and 6.1 s against 2.6 to 4.3 s, perhaps because resumes load their views at a lower priority since `f666770`. Here the medians are 1.9 s before and 1.7 s after. These runs say nothing of a machine that has no cores to spare.
- **Reads of Postgres.** Since `98348c1`, a group that a move needs while a first sync is reading it can be read twice. No group was.
