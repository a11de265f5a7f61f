# An old primary is served while the new one cannot be reached

A model's review of the known issues at `abec9e5b` found this. Its script is `outbox/unreachable-new-primary-leaves-the-old-one-served`. **It is narrowed, and not fixed.**

## How it showed

The URL listed a primary and its standby. The engine's link to the standby was cut, the standby was promoted, and the old primary ran on. A minute later the engine was healthy, and called the old primary's rows up to date. The manual said that no promotion gives a wrong answer, and the known issues gave a bound of 20 s.

## Cause

The leader left a primary only once it had reached a later one. [The lease of 20 s](cut-off-leader-serves-the-old-primary.md) is renewed by the saved log, which only a leader on the new primary would change.

## Proof that no rule tells the cases apart

Take two histories that are the same until the standby's machine loses its network.

1. In the first, the machine has lost its power.
2. In the second, it runs on, and is promoted. The application can reach it, and the engine and the old primary cannot.

No packet from that machine reaches the engine, the old primary or NATS in either. So all three are in the same state in both, at every later time, and the engine does the same in both. If it stops in the second, it stops whenever a standby dies. If it goes on in the first, it serves an old primary in the second. Waiting does not help, since both last for as long as one likes.

Only a third party can break the tie. That is a server which both sides reach, or whoever promotes the standby and stops the old primary.

## Options

| rule | outcome |
|---|---|
| End the session once a listed standby neither answers nor streams | That is just the state in which our two tests end, one with a stopped standby and one with a promoted one. So a standby's death would stop the engine. An operator who wants that has `synchronized_standby_slots`. |
| Take a refused connection for a death, and silence for a possible promotion | Not built. A machine with no power is silent, and a firewall can refuse. It is wrong both ways. |
| Stop once the old primary has had no writes for a while | Not built. An idle database would stop, and one stray writer hides a promotion. |
| Hold each commit until the listed standbys have it | Not built. It must give a dead standby up after some time, and then the proof applies. It would also make a lagging standby delay every client. |
| Ask the other standbys | Built. |

## What was done

A failover tool points the remaining standbys at the new primary. So while a listed host cannot be reached, the engine asks each listed standby for its timeline every 5 s, on a replication connection. `pg_stat_wal_receiver` would need another privilege. If one is on a later timeline than the primary, the session ends, and no session begins on that primary while this lasts.

The health check warns of each listed host that cannot be reached, and the manual no longer denies the bug.

### A standby of another system

A model's review of this fix found that it compared only timelines. Its script is `lapsecheck/leftover-standby-of-another-cluster-stops-the-engine`. After a major upgrade or a restore from a dump, the primary is on timeline 1 of a new system, and a standby that has yet to be rebuilt may be on a later timeline of the former one. As soon as a third host was stopped, the engine called its primary replaced, and served nothing. `abec9e5b` went on.

A standby now counts only if it has the primary's system identifier. Some providers refuse `pg_control_system()`, so the primary is asked on a replication connection too, but only while a standby seems to be ahead of it. Until it answers, the standby counts. The test is `a_later_timeline_of_another_system_replaces_no_primary`.

The same review accepted the proof as far as it goes: no rule both serves through a standby's death and leaves a replaced primary. The promises would allow stopping in both cases, so going on is a choice. It confirmed that an engine with `synchronized_standby_slots` answers 503 in the second history.

## Cost

One connection to each standby every 5 s from each ingester, while a host is down. A dead host stays a warning until it leaves the URL.

## What is left

The bug remains if no listed server that the engine can reach is on the new timeline, as with one standby, or one host name. There is no warning for one host name, since the engine then knows of no standby. Nor are standbys asked while every listed host answers, so one that follows an unlisted new primary goes unnoticed.

## Tests

They are in [`unreachable.rs`](../../crates/postgres/tests/source/unreachable.rs). The expected failure is `known_issue_an_old_primary_is_left_although_the_new_one_cannot_be_reached`.
