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

**What is left.** The settings are in the ingest process's memory. A skew that was corrected before that process first led is unknown to it. Closing that needs the settings in the log.

[`skew.rs`](../../crates/sharedview/tests/protocol/attacks/skew.rs) tests a clock that is ahead, one that is behind, and one that has been corrected.
