# A count with a search is blank under repeated moves (open)

A second model's reading of [the fix for such counts](count-with-a-search-makes-leaving-a-team-late.md) found it, and that fix caused it. Its script, [`searches/count-with-a-search-is-blank-under-repeated-moves`](../../tests/known-issues/searches/count-with-a-search-is-blank-under-repeated-moves.mjs), is expected to fail.

With 150,000 of 500,000 tasks moving each second, the count showed 1 to 3 values in 30 moves. Before the fix it showed them all. It is right once the moves stop. Moves that are 4 s apart, or of 30,000 rows, do no harm.

An aggregate now refetches after 4 MiB of pages in one transaction, and here the next move begins before its first sync has ended. No small fix was found. The fix stays, since the old bug took only one ordinary join or leave.
