# A burst of wide rows made its readers catch up from the store

## How it showed

`faults run --seed 7301 --faults 12 --only Store,Disk --any-load --subscriptions 300 --commits 300 --handovers 0` gave six to nine late clients, of up to 7 s, while a store was rebuilding its disk.
The disk had nothing to do with it. The late clients read a range of `articles`, and the workload's burst of twelve updates of that whole table falls in that episode. No read of the store was slow.

## Cause

Each update is 5 MB of the log, but every plan was charged for the rows that it had in hand, which came to about 85 MB. The driver heard the log for up to 20 ms and then delivered for 2 ms, and wide rows take almost no time to hear.
So a second update arrived before the first was delivered, and the node passed `--buffer-bytes`. `sharedview_pulls_forced_total` showed 32 subscriptions with `out_of_memory`. They read the burst from the store, a page at a time.

## Fix

The driver stops hearing the log once it has filled an eighth of the buffer in one go. It then works until it has nothing left to do, or for 16 slices.

With the same command no subscription ran out of memory, and no reader of `articles` was late. The round still failed, on a machine with three times as much work as cores: three windows that resumed after 20 to 80 s were 3.3 to 4 s late.
Slow resumes are in the README's known issues.

Each plan also had its own copy of every changed row, and its own encoding of it in the tails. Now the plans share them (`Router::candidates`). Those that reach the row by the same key and send the same columns have the very same candidate.
Any other has a candidate of its own, of about 300 bytes, which points to the first one's rows, and to its encoding if the columns are the same. The node counts each thing once, for as long as any plan holds it (`engine/src/meter.rs`).
The batches that plans keep while views load are counted once too.

Bundling a large transaction's rows by key was then the engine's largest cost, since the sort compared rows that lie all over memory. It now sorts the keys, and finds each key's rows in order already.

## What remains

The candidates of 250,000 narrow rows take about 90 MB for the first key by which they are read, and 80 MB for each other. So with two keys they pass the default bound, and so they can in the tails, once they are encoded.
Moving the shared fields out of the candidate would only just fit a second key, and would cost every change another allocation, so we did not.
Such a transaction is now [given more room](#room-for-a-large-transaction).

## Cost

The log waits for up to 16 slices, which is about 32 ms of work, for each eighth of the buffer that it fills in one go.

## Tests

`a_backlog_of_the_log_is_delivered_live_though_all_of_it_would_not_fit_in_the_buffer` in `crates/serve/tests/serve/overload.rs`.
`plans_are_charged_once_for_the_rows_that_they_share` and `a_change_is_kept_and_encoded_once_for_all_plans_and_counts_until_the_last_has_it` in `crates/engine/tests/engine/bystanders.rs`.

## Second reading

Only read. A stalled reader cannot hold the log up, since the wait ends as soon as the engine has no work, and a busy engine pays off a slice in every pass.
But any work counts, so a node that is always busy hears about an eighth of the buffer, or one batch, for every 16 slices. With the default buffer that is some 500 MB a second as plans are charged.
A stream of wide rows that stays above that now delays all the node's clients, where the overflow used to drop only its own readers. A small `--buffer-bytes` lowers the rate in proportion.

## Third reading

The sharing of rows between plans held. `plans_that_share_a_change_are_each_sent_what_they_would_be_alone` compares 42 shapes on one node with each by itself, across filters, orders, columns and replica modes. It fails if the format leaves out the replica mode.
Ten new seeds of each random end-to-end test passed, which have column lists, old values and values that are stored out of line.

From reading only: a row that one plan delivers late is in its tail without a charge, once the first plan's delivery has been trimmed. The buffer counted it until then, so the excess is bounded by that.
A window's sort keys are not counted. The estimate of three times the row, which came back as told below, leaves room for them.

## The sharing broke the bound on memory

It also charged a row only its own size, where it had been three times that. The buffer then really filled with the wide rows of a large transaction, before it gave them up.
`large::a_million_rows_pass_in_bounded_memory_and_nobody_sees_half` took 417 to 484 MiB in seven runs of seven, and its limit is 400 MiB.

A row counts three times its size again, which leaves room for its message and its sort keys. It still counts once for all plans. The test then took 329 to 457 MiB in nine runs, mostly four at once on six cores. At `3c7e024` it took 316 to 366 MiB in four.
The cost is what it was before the sharing: those who read over 30 to 44 MB of one transaction's rows, or less if the rows are narrow, catch up from the store.
The test is `wide_rows_leave_room_in_the_buffer_for_their_messages`, in `crates/engine/tests/engine/long_arrays.rs`.

That was not enough. After it had given up a transaction's rows, a plan went on to keep the later ones, although no subscription was left to send them to. So the buffer was filled and emptied a dozen times, and the allocator gave the memory back only later.
A plan now keeps no more of a transaction once all its subscriptions have fallen behind in it. None can be live again before the commit, so this costs nothing. The test then took 270 to 293 MiB in eight runs, four at once.
The test is `the_rest_of_a_transaction_is_kept_only_if_somebody_is_still_live`, in `bystanders.rs`.

## A reading of those two changes

No subscription missed a row that was not kept. Only `Pipelines::hydrate` makes one live, and it waits for a commit. A plan that keeps nothing is shown every batch, so it sees that commit first. Views take in every part as before.

These ran with an assertion that no subscription of such a plan is live, and passed:

- 2,400 seeds of the new `every_state_is_right_if_most_transactions_overflow_the_buffer`, in the engine's `random.rs`. Half are of windows. Plans dropped 37,904 parts.
- 600 seeds of the simulation, with buffers of at most 8 KiB, batches of at most 1 KiB and larger transactions. Plans dropped 65,316 parts.

The new random test fails if a plan never keeps rows again, if it is not shown the commit, if it stops while somebody is live, or if a subscription goes live inside a transaction. The older random tests missed the third.
`whoever_comes_during_a_transaction_that_is_not_kept_has_all_of_it_and_of_the_next` is the story of a resume and a new subscription. Each change's own test fails without it.

The first fix holds. Twelve transactions in a row, each of up to 30 MB of rows of 10 KB, reached four plans with the default buffer and no read of the store. That was the driver on a paused clock. The campaign's command was not run again.

This is how much of one transaction's inserts stays live for one key, measured with a buffer of 4 MiB and scaled to the default:

| Value | A row counts once | A row counts three times |
|---|---|---|
| 10 bytes | 391,000 rows | 345,000 rows |
| 100 bytes | 310,000 rows | 204,000 rows, 23 MB |
| 200 bytes | 251,000 rows | 140,000 rows, 30 MB |
| 1 KB | 102 MB | 40 MB |
| 20 KB | 131 MB | 44 MB |

So a transaction within the limits of 250,000 rows and 50 MB can make its readers catch up even with one key. The README's known issue now says so.

## Room for a large transaction

No way of counting could keep that promise. With one key, 250,000 updates of 200 bytes really take 180 MB, and 280 MB in the tails once they are encoded. The tails dropped such a delivery in the slice that made it, before any client had seen it.
A larger default would have let the million rows, and every backlog, take that much more too.

So only a transaction that is promised in time gets more room (`engine/src/large_transactions.rs`). The engine counts each transaction's rows and bytes as its parts arrive.

- The largest has one row for each 512 bytes of the buffer, and rows of two fifths of its size. By default that is 262,144 rows and 51 MiB. An update counts as the longer of its two rows.
- It raises the bounds of live delivery and of the tails by seven buffers, until 10 s after its commit. A smaller one raises them in proportion, and several together by no more than seven.
- One of under a sixteenth of that size gets nothing, so a backlog of ordinary commits has the bound that it had.
- One that turns out to be larger loses its room with the part that shows it, and its readers catch up as before.

**Cost.** For those seconds a serve node can hold up to 1 GiB for live delivery and as much in the tails, by default, where it held 128 MiB in each. It does so only if the rows need it, or if other changes pile up meanwhile. The two mostly share their rows.
The million rows are kept for longer before they are given up, and their test took 286 to 345 MiB of its 400 in eleven runs, eight of them four at once.

With Postgres, three keys read an insert and then an update of 250,000 rows of 200 bytes. Before, every reader caught up, which took about 300 requests each time, and the process peaked at 500 MiB. Now none does, and it peaks at 675 MiB.
On four cores of a busy machine they took 1.9 to 2.4 s before in a release build, and 2.3 to 2.4 s now in a debug build. We have yet to time a release build on idle cores.

**What remains.** Memory must have some bound, and clients choose the number of keys. The room is enough for about ten keys or choices of columns. Two such transactions that are in hand at once share it.
Expected to fail: `known_issue_the_largest_transaction_outgrows_its_room_if_it_is_read_by_sixteen_keys`.

**Tests.** `large_transactions.rs` in the engine's tests, which has the former expected failure, and `the_largest_transaction_stays_in_the_tails_until_its_clients_have_read_it` in `crates/serve/tests/serve/overload.rs`.

**Second reading of the room.** Nothing broke. Each new test fails without the room, or without the limit that it guards.

- The million rows took 280 to 338 MiB in 21 runs, three or four at once on four busy cores, and 261 to 277 MiB in four without the room. The process has four worker threads on any larger machine too. With five or eight it took up to 357 MiB.
- A stream of large transactions keeps both bounds raised for as long as it lasts, and a larger transaction can use the room that an earlier one was given. Neither passes eight buffers. The limits and the guide to sizing now say what to plan for.
- From reading only: a stalled client keeps no room open, and holds at most 4,096 events of a tail.
