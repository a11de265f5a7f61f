# Going on through a promotion

**The problem.** Every promotion began an epoch, because the timeline's number was part of the source's identity. For 1.5 million clients that is over three minutes of first syncs.

[The proof of continuity](continuity.md) already copes with a restore that keeps the identity and the slot, and a promotion is no worse. So from Postgres 17 the number is left out of the identity, and the slot is a failover slot.
[The guide](../docs/postgres.md#promoting-a-standby) has the settings and the outcomes.

## What else had to change

- **A slot stopped being a lock.** It excludes a second leader only on its own server, and an old primary can go on running. So the saved log names one run of one server, and a leader on another changes that name by compare-and-swap
  before it does anything else. The name has the server's start time as well as its timeline, since two standbys can be promoted to the same number.
- **A client can be ahead of the fork while no node remembers serving it.** The broadcast limit is in an unlogged sequence, which a standby does not have. So the incarnation ends where the timeline's history file says, as it would at a crash.
- **A new incarnation's row can follow its first transaction in the WAL.** A standby with only the transaction would not know the incarnation, so the leader waits for the synchronized standbys before it broadcasts.
- **The first host to answer may be the old primary.** libpq's `target_session_attrs` would accept it. The engine asks every host five times a second, and takes the latest timeline.
- **A former primary keeps the slot that the engine made**, which stops Postgres from copying the present one to it. The leader drops it.
- **Without event triggers**, a standby can lack the record of the last checks of the catalog. So a migration that the first check on a new timeline finds [has no position](catalog-notices.md), and begins an epoch.

## The options

| | why, or why not |
|---|---|
| Failover slots, with `synchronized_standby_slots` | Chosen. Postgres then sends nothing that the standby lacks. The price is that a dead standby stops the stream, so the engine raises an alarm. It does not edit the setting. |
| Failover slots alone | It works with no change, and is free if the standby happened to have everything. The status does not call that free. |
| On 16, a twin slot on each standby that the engine advances | Not built. Nothing can hold the stream back there, so a lagging standby would still cost a refetch. |
| Decoding on the standby | Not built. Catalog events, watermarks and the broadcast limit are writes to the primary, while the slot that elects the leader would be elsewhere. |
| On 15, proving that the WAL before a new slot holds no commit | Not built. It would help only a switchover in which every writer is fenced until the slot exists. |

## Measurements

One round of the fault campaign on Postgres 18, as an owner without event triggers: a cluster at 2,375 commits/s with 3,441 clients, on a shared machine. There were no violations in 1,052,089 states.
[The verdict](results/faults/promotions-as-an-owner.txt) is kept. This is one promotion of each kind, and [the campaign's journal](faults.md) has the larger runs.

| the old primary | refetches | slowest delivery, ms |
|---|---|--:|
| stopped cleanly | none | 840 |
| crashed | none | 542 |
| frozen | none | 429 |
| went on accepting writes | none | 665 |
| crashed, with a standby that had been cut off | every client, as it must be | 425 |

`make faults ARGS='--only Promote --role owner'` repeats it. Undisturbed deliveries took 5 ms at the median while they waited for the standby on loopback. Across a network they take a round trip to the standby longer, which has not been measured.

## The resumes that follow a promotion

**The problem.** In one round of the campaign, 889 deliveries were late after a crash of the primary, and the slowest took 4.7 s. The target is 2 s. The ingester had led again within 0.3 s, and every answer was exact.
The time went on the clients' resumes. A promotion begins an incarnation, which ends every subscription, so all clients come back at once, and each serve node loads its views and windows again.

**We expected to find one slow step, and there is none.** That round had run beside a full-size Kestrel, which had a higher priority on the same 32 cores. The resumes are a burst of work, and they take as long as it takes to get the processor for it.
These rounds each had about 4,000 clients and 2,450 commits/s, on a shared machine. None had a wrong answer or a refetch. [Their verdicts](results/faults/resumes-after-a-promotion.txt) are kept.

| round | its share of the machine | promotions | the slowest delivery of each, s | verdict |
|---|---|--:|---|---|
| A | beside Kestrel, which had priority | 2 | 4.7 and 1.9 | Failed: 892 deliveries were late. |
| B, the same command | it had priority, at a load average of about 150 | 2 | 1.2 and 1.4 | Failed: 70 were late, and 7 health checks failed. All that the verdict shows came 18 s or more after the last promotion, when our script had lowered the cluster's priority too early. |
| C | it had priority | 8 | 0.8 to 1.7 | Failed: two windows in channels were late after a later wave of reconnects. We have not explained that. |
| D | it had priority, but only 8 cores for Postgres, NATS, the nodes and the clients | 3 | 1.4, 2.1 and 1.6 | Passed. The campaign excuses the time in which there was no primary. |
| E | it had no priority, at a load average of 64 to 130 | 1 | 94 | Failed. Deliveries were late before the promotion, and the cluster had not recovered a minute after it. One serve node called itself healthy for 10 s while it delivered nothing. |

Round B's crash was traced with the clients' record, the nodes' metrics and `perf`:

| seconds after the crash | |
|---|---|
| 0 to 0.55 | The standby is promoted, an ingester leads, and the new incarnation reaches the serve nodes. |
| 0.55 to 0.7 | Most clients send their requests. A serve node gets about 1,450 requests for pages of catch-up in all, and answers them in about 450 cohorts. |
| 0.7 to 1.2 | The nodes load their views and the views' history, and read their windows. Half of the event streams have their headers at about 1.0 s, and nine in ten by 1.2 s. |

In the two seconds from the crash, the stores answered seven times as many reads as in the two before, and the stores and serve nodes together used 7.4 s of processor time instead of 5.0 s.
The profile is flat: its largest entry is the allocator, at 6%.

| option | why it was not built |
|---|---|
| Give an open stream its new handle in a comment, as after a change of access paths | Electric's client ignores comments. That is harmless for access paths, where either handle resumes. Here it would come back with the old incarnation and an offset past that incarnation's end, which is exactly how a client of a lost history looks. It would have to refetch. |
| End the responses, but keep the subscriptions, views and windows | It has [since been built](bugs/resumes-after-a-promotion.md). It would save the stores' reads, though not the requests. But a subscription's handle, its cached collations and its reads all rely on its ending with the incarnation, so each needs a new argument and a planted bug. It could save at most 0.5 s of round B's 1.2 s. |

**So the 2 s holds only for a cluster with processor time to spare**, and was measured only at this size. A cluster that is already behind may not recover while the load lasts, as round E shows.
