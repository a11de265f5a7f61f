# A clock that nobody watched revealed a lapse (fixed)

This was what [an earlier fix](skewed-clock-reveals-a-lapse.md#why-the-rest-stays) left open, with an argument that was no proof.

## How it showed

Postgres's clock went wrong and was put right while no ingest node led. A row came and went meanwhile, when a user's token had expired. Its commits were dated outside the lapse, so the user was sent the row when they returned.

Reading found a second case. The clock was ahead, under a leader's eyes, and was corrected before the token expired. The client's offset then seemed to be from after the lapse, so the node checked none of the changes that followed it.

## Fix

The walsender dates each message, and sends several a second. If two of those times are over 5 s apart, in either direction, or if a session has just begun, the leader [marks the commits](../../crates/postgres/src/unwatched.rs) from there to the present end of the WAL as *unwatched*. The catalog keeps 64 such runs of positions, each with the leader's own time at its end. An unwatched commit counts as within every lapse that began before that time, and never as after one. One rule so covers an outage, a paused leader and a clock that is wrong for a moment.

The end of a lapse now allows for every skew ahead that the epoch has had. A node also reads the skews only after it has passed the source's head, where it used to read them before.

| option | verdict |
|---|---|
| Refetch after any lapse that overlaps a change of leader | Not built. Every device that slept through a deploy would download everything again. |
| Count the length of an outage as a skew | Not built. The widened lapse would hold the offset of nearly every client, which then refetches although nothing changed. |
| Distrust each commit whose time differs from that of its arrival | Not built. A backlog would change the catalog at every batch, and a clock that is ahead by the length of an outage would pass. |
| Commit the run to Postgres's log, as a skew is | Not built. A node could cross a lapse between a pause and that commit. |
| **Carry it in the next transaction's catalog** | This was chosen. It only makes nodes refuse more, so two leaders need not agree on its place. |

## Cost

Each new session costs one query and one new catalog. A client refetches needlessly if its lapse overlaps an outage, and one of its rows changed twice in the rest of that outage.

The manual's tolerance of 5 s still applies. We also assume that a wrong clock lasts from a commit until Postgres sends it, or is seen to jump.

## Tests

`nor_one_that_is_wrong_only_while_nobody_leads` replaces the expected failure in [`skew.rs`](../../crates/sharedview/tests/protocol/attacks/skew.rs), and tries both directions. `nor_one_that_was_ahead_before_the_lapse` has the second case.
