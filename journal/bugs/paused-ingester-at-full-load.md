# A paused ingester costs over 5 s at the full load (open)

It gave no wrong answer and no refetch.

## How it showed

With an ingester paused, a change may take 5 s. In Kestrel at its full size, 25,000 commits a second, the slowest took 5.7 s, and 99% took under 3.8 s.
That was at `a2b0756`, on Postgres 18 as a superuser. It had 16 cores, which is half of what it asks for, and they were 74% busy at the median and 100% at the peak. At half the size the slowest took 3.6 s, and at a fifth 3.5 s.

## Cause

The nodes' logs were not kept. These times come from the median and the slowest delivery of each second's commits, and are counted from the pause.

| | half the size | the full size |
|---|--:|--:|
| The first changes arrive. The standby has waited 2.5 to 3 s, ended the walsender and started its own. | 2.9 s | 3.7 s |
| The median delivery has caught up with what was committed meanwhile. | 3.4 s | 4.8 s |
| The last clients get all their changes, at one moment, whenever those were committed. | 3.6 s | 5.7 s |

So the standby's wait takes over half of the 5 s, and each later step grows with the load and with how busy the cores are. The second step is about 120,000 commits in 1.1 s.

The last step fits clients whose moves must read Postgres, though that was not traced. [A fill is usable only once its watermark has come through the log](recovery-after-a-pause.md), behind the whole backlog, and the store must apply that backlog too.
No long sleep was found on their path. A failed read is tried again within 250 ms, and a call to the old leader ends once it is silent and another leads.

## Fix

It is fixed in part. The standby counted each poll as 100 ms of silence, though a poll also asks Postgres. So its wait grew just when the cores were busy. It now counts the time that a poll took, up to 200 ms (`stand_by` in `election.rs`).
The bound keeps a standby that was itself paused from blaming the leader. These are the waits in 20 runs with a paused clock:

| Postgres answers a poll in | before, s | now, s |
|---|--:|--:|
| no time | 2.4 to 3.1 | 2.4 to 3.0 |
| 30 ms | 3.2 to 4.0 | 2.4 to 3.1 |
| 90 ms | 4.8 to 5.9 | 2.5 to 3.2 |

Polls of 30 ms would account for the first line of the earlier table. They were not measured, and the run at the full size has not been repeated.

## Cost

A leader still has 2.5 to 3 s. On busy cores it used to get more by accident, so one that stalls for longer than that is now evicted there too.

## What is open

The wait can be 3 s, and the later steps took over 2 s. A shorter wait would evict a leader that stalls for 2 s on cores this busy. Its random half second keeps two standbys from evicting each other's walsender.
That could go if an eviction named the walsender that it means to end, which was not built.

## Tests

In `election.rs` of ingest's tests, `a_busy_database_does_not_stretch_the_wait_for_a_paused_leader` fails without the fix, and `a_few_polls_that_outlast_the_standbys_patience_evict_nobody` guards the bound.

The run is too large for CI. The `known_issue_…` there adds that run's time for the later steps to the real election, and takes 5.3 s. So it shows that the wait leaves too little, and would not notice a faster backlog.

## Second reading

It was only read. The counted silence is never more than the time that has passed, so no leader is evicted before its 2.5 s. A standby needs at least 13 polls in a row without a keepalive.

## A shorter random wait

An eviction now names its walsender, so the random part of the wait is 0.1 s, where it was 0.5. No leader is evicted before 2.5 s, as before. The test that took 5.3 s now passes its limit of 5, and is no longer an expected failure. The run at full size has still not been repeated.

Waiting 2 s would gain more, but would evict leaders that only stall. It was not built.

### Two standbys could evict each other

A review asked whether the shorter random wait lets two standbys duel. They could, but the length of that wait was not the cause. An eviction named the walsender of the standby's last poll, while the silence had been counted against the one before.
So a standby that missed the winner's first keepalives ended the winner's stream. That is likely when the leader's machine takes a NATS server with it. It cost one more takeover, and no wrong answer.

The count now starts again whenever the slot has another walsender. The tests could not show the duel, because their eviction took 0.6 s, which is longer than either random wait. `standbys_that_cannot_hear_each_other_yet_do_not_evict_each_other` evicts at once, and loses every broadcast for about 4 s:

| | rounds with a second takeover, of 40 |
|---|--:|
| A random wait of up to 0.5 s | 40 |
| Up to 0.1 s | 39 |
| That, with silence counted for each walsender | 0 |

Standbys that stay deaf to each other for longer than 2.5 s still take turns, with a wait that doubles each time.

With the fix, we paused the leader of three real ingesters 20 times, at 640 commits a second. Exactly 20 walsenders were ended, two of them by both standbys at once. No change took over 5 s, and 802,866 states had no violation.
