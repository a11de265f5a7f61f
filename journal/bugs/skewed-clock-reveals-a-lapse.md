# A skewed clock revealed part of a lapse

A model's review of the core at `a105ae6d` suspected it, and the last check of the promises showed it.

- **How it showed.** Postgres's clock was 30 s ahead of the token issuer's. A user who regained a claim was sent a row that had been written and deleted 10 s before they were let back in.
- **Cause.** [The rule for lapses](returning-member-is-sent-what-was-deleted-meanwhile.md) compared a token's times with commit times, so it missed as much of a lapse as the skew.
- **Fix.** The leader [reads Postgres's clock](../../crates/ingest/src/clock_watch.rs) each second, and remembers each setting against its own monotonic time. A node that meets a lapse asks for the earliest and the latest setting since it began, compares those with its own clock, and widens the lapse by the differences. It already had to ask the leader for the head. A token's times are trusted on the node's clock, as `exp` is.
- **Cost.** One small query a second. While the clocks differ by 2 s or more, more returning clients refetch.

| option | verdict |
|---|---|
| Use the times that come with the stream | Not built. A backlog or a paused leader looks like a slow clock, and would make returning clients refetch. |
| Measure only when a lapse is met | Not built. It misses a clock that was corrected before the user returned, which is the usual end of a skew. |
| End the lapse at a position, with no clock | Not built. Its beginning has no such position, since no request is made when a token expires. |

The settings are in the ingest process's memory, so a skew that was corrected before a restart or a failover was forgotten. The monitor now also compares the two clocks each second, and [the catalog](../../crates/model/src/skews.rs) keeps each skew with the time at which it ended. Clocks that agree write nothing.

[`skew.rs`](../../crates/sharedview/tests/protocol/attacks/skew.rs) tests a clock that is ahead, one that is behind, one that has been corrected, and one that only an earlier leader saw. What is left is an expected failure there.

## Why the rest stays

The rest has [since been fixed](unwatched-clock-reveals-a-lapse.md).

A clock can go wrong and be put right while no leader runs. Take two histories with one outage, in which a row comes and goes with the same commit times. In one the clock was right, and the user's token was valid then. In the other the clock was wrong, and the token had expired. The log and every reading of the clock are the same in both.

So a node either sends the row in both, or makes the client refetch in both. The second would close the leak, and is not built: every client with a lapse would refetch if its token ended or began during an outage. Commit times that lie outside the outage could betray a large skew, and the engine does not use them.
