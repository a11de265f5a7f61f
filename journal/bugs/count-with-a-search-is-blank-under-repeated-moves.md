# A count with a search is blank under repeated moves (open)

A second model's reading of [the fix for such counts](count-with-a-search-makes-leaving-a-team-late.md) found it, and that fix caused it. Its script, [`searches/count-with-a-search-is-blank-under-repeated-moves`](../../tests/known-issues/searches/count-with-a-search-is-blank-under-repeated-moves.mjs), is expected to fail.

With 150,000 of 500,000 tasks moving each second, the count showed 1 to 3 values in 30 moves. Before the fix it showed them all. It is right once the moves stop. Moves that are 4 s apart, or of 30,000 rows, do no harm.

An aggregate now refetches after 4 MiB of pages in one transaction, and here the next move begins before its first sync has ended. The fix stays, since the old bug took only one ordinary join or leave.

## An attempt that failed

We built a rule that spares a count once it has met such a move while it was loading. It might then be behind for 5 s before it joined its channel, and for 1.5 s afterwards, which leaves the channel's other queries their 2 s. It was run on debug builds only, on a busy machine.

| moves | values shown without the rule | with it |
|---|---|---|
| 150,000 rows, 1.7 s apart | 11 of 15 | 1 of 15 |
| 150,000 rows, 1 s apart | not run | 0 of 30 |
| 60,000 rows, 1 s apart | 15 of 15 | 15 of 15 |

So it was taken back. The likely reason is that catching up on one such move takes about as long as a first sync, so the count spends its 5 s and then refetches anyway. A release build of `e2cbe868`, which always catches up, showed all 30 values, but took 1.2 to 1.4 s over a single move. It has no room to make up for a first sync. A fix seems to need a cheaper catch-up of large moves.
