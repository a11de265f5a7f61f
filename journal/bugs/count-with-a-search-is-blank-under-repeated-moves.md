# A count with a search is blank under repeated moves

A second model's reading of [the fix for such counts](count-with-a-search-makes-leaving-a-team-late.md) found it, and that fix caused it.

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

## Fix

A narrowed count is now derived, and [is sent one sum for a large move](../large-tenants.md#a-scope-gets-a-gap-for-a-large-transaction), so it never refetches for one. The script passed in its one run, and was removed. `a_count_is_sent_one_sum_for_a_team_that_its_user_joins_or_leaves` in `sv-serve` takes its place.

A count with a subscription of its own still refetches as described here.
