# Reading ahead

Three quarters of a small tenant's first screen went to fills. Each is a query in Postgres, a marker in the log and several wake-ups of threads, and costs as much for five rows as for 64 KiB.

| option | why not |
|---|---|
| Copy every table at the start | A large database would wait, and most of it is never read. |
| Fill a user's other groups with the first | The store does not know which they are. |
| Gather fills for longer | It helps only when many users arrive together, and each then waits. |
| **[Fill a small arrangement whole](../crates/store/src/node/read_ahead.rs) once its single fills have cost as much** | Chosen. By that estimate of costs, it at most doubles the work. |

It begins after 16 fills, and stops at 32 MiB or 65,536 keys. Only a store with all shards does it, so a cluster's stores do not each read everything. A fill also lost two hops between threads.

In `sweep --scenario tenants --sizes 150000`, a small tenant's first screen went from 22 to 12 ms of CPU, and made 1.1 reads of Postgres. Those were single runs on a busy machine.

**The sweep flatters it.** With `--sizes 60000`, the desk's tables are small enough to be read whole, so the large tenants' first users make no read either. Here is that run beside `4bf6f264`'s, with [filters in place](filters-in-place.md) too. Each ran once, an hour apart, at a load of about 100 on 32 cores. The figures are the share of the old CPU time, and the bold ones miss their aims.

| | small tenants | large | many inboxes | aim |
|---|--:|--:|--:|--:|
| a first screen | **0.65** | **0.42** | **0.28** | 0.25 |
| a further query | **0.45** | 0.20 | **0.32** | 0.25 |
| a grant to all | **0.49** | 0.02 | **0.29** | 0.25 |
| a resume | **1.34** | **2.24** | **1.81** | 1 |

A delivery took **0.93**, where the aim is 0.5. The others' p99 beside the grants was 57 ms, and 338 ms in the old build. No answer was wrong.

**A wrong guess.** Holding all of a fill's small parts until its end saved a further hop, but two tests of bystanders showed that one slow group then delayed the others. Only the first part is held now, for at most 50 ms.

**Left to try.** A new connection to Postgres derives its SCRAM key again, which was 7 to 10% of a first screen. A table that is too large to read ahead gains nothing.
