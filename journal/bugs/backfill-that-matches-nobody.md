# A backfill that matches nobody makes scans late

## How it showed

The campaign's `backfill` inserts 100,000 rows of 400 bytes that no query wants, and deletes them again. In seeds 8102 and 30, clients of `priority > 8 AND id % 50 < $1 % 3 + 1` then got their next change up to 6.6 s late.
With `--seed 8102 --faults 2 --overlap 1 --only backfill --subscriptions 1000 --commits 1000` it was 9.2 s, and 297 clients were late.

## Cause

The log was sifted only by keys, and every row has a scan's key. So each node kept all 100,000 rows for the scans' plans until the commit, although the rows' priority is NULL and they could match nobody.
That is over `--buffer-bytes`. The scans were left to catch up, and read both transactions from the store, a page at a time. Copying the rows and dropping them again also took the engine's time from everybody else.

The same holds for a plan with a key, if the rows are in a group that somebody reads and fail another condition.

## Fix

Each plan has a `Screen`, which knows the values that its subscriptions give to the constants of each conjunct, if there are at most four. A change is not kept for the plan if its old row and its new row each fail a conjunct for all of them.
A false conjunct overrides an error in any other, so the filter would have given the same answer. A move needs only the changes at the two ends of a version that matches somebody, and both of those are kept.

The test is made while the log is read, which cannot be interrupted. It has at most eight small conjuncts and 2,048 steps for a row, and keeps a row that would need more.

With the fix, the same command's slowest delivery took 1.9 s, on ten cores that compilers were also using. Both figures are from the clients' record, which the checker did not judge. They leave out the first resume of a client that has been away since its first sync.

**What it does not cover.** Rows that fail only a conjunct with more than four different constants ([but for one](#a-constant-for-each-subscription)), a costly one or one with a subquery are still kept, and so are rows that do match.
If they exceed `--buffer-bytes`, their readers [catch up from the store](resumes-across-large-transactions.md). The `known_issue_` test in `screens.rs` shows the first of those.

## Cost

A change that is kept is tested once more for each plan, against the few conditions that the plan's subscriptions have in common. That was not measured apart.

## Tests

`screens.rs` in the engine's tests. `a_backfill_that_matches_nobody_leaves_everybody_live` fails without the fix.

## Second reading

It held. A false or NULL conjunct overrides an error in any other, so the screen rejects nothing that a catch-up would send or fail on. A change is kept if either of its rows passes, so a move knows both ends of every version that anybody can see.
A subscription goes live only between transactions, and so is in the screen for every change that it awaits.
The engine's random tests screened over 130,000 changes in 1,200 new seeds each, and the end-to-end ones over 500 in ten seeds each. All states were exact.

## A constant for each subscription

Eight clients of `assignee % 100 = $1` were too many for the screen, so 20,000 rows that matched none of them overflowed a small buffer.

If a conjunct compares an expression with a constant, by `=`, `IN` or an order, the screen now keeps all the values of that constant in a sorted map (`targets.rs`). A row's value is worked out once, and looked up or compared with the two ends.
The expression's own constants may still have only four variants. An order on text must be by bytes. `LIKE $1`, `<> $1` and an `OR` are screened as before.

**Cost.** An entry for each distinct value of such a constant, unless the log is already sifted by it.

**Tests.** `it_does_if_each_compares_an_expression_with_a_constant_of_its_own` fails without it. `a_row_is_kept_if_it_passes_for_any_subscription_while_they_come_and_go` checks that nothing is lost.

**Second reading.** The screen makes keys and compares values with the filter's own code, and lets through a row on which the expression fails. `what_many_clients_share_of_a_filter_gives_each_the_answers_of_postgres` checks five constants each for five types against Postgres, with NULLs, NaN, `-0` and several scales. Nothing broke.
