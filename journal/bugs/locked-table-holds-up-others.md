# A locked table held up users who need nothing from Postgres

## How it showed

While one user's move waited for the lock, other users of the plan got no change, not even a revocation (`late/locked-table-holds-up-other-users`, `late/locked-table-uses-up-the-moves`).

## Cause

A plan's subscriptions share three things in live delivery (`engine/src/live/mod.rs`):

- Its changed views are hydrated in log order, so every later change waited behind a view that could not load.
- It may have 128 moves under way, and one user's could take them all.
- The moves and the loads of one batch share reads, and a read fails as a whole.

## Fix

The serve role tells the engine when a read has failed on a lock. `engine/src/live/stalls.rs` has the rest.

- A move or a load that meets a lock is divided into 32, and those again, until only those who need the table are in it. One read in every 4 s or more queues for the lock in Postgres for 2 s, so while a lock is known a move is also divided after 0.3 s.
- A cohort of catch-ups that meets a lock is divided likewise (`engine/src/catch_up.rs`). Those that meet it alone gather again in cohorts that are not divided, and that have 128 pages of their own for each priority.
- No load is divided while 256 parts of loads are under way. A cohort that is waiting for somebody else's load then takes its own views out of it, and reads them itself. If that meets the lock too, the cohort is divided and its load ends, so the reads stay bounded.
- A store node remembers for 12 s that a table was locked, or until it next gets rows of it. Meanwhile a move or a resume that has waited 250 ms for a fill of that table is told of the lock, and the fill goes on. So the read that queues in Postgres holds no cohort together.
- Moves that wait for a lock do not count among the 128. A plan may have 64 of them, and the readers of any more catch up.
- If views have been loading for six ticks, for whatever reason, and somebody who does not read them is waiting, their readers catch up and the others go on. At most two spans are ahead of a change, so a bystander waits at most 1.2 s.

We did not give each span a hydration of its own. A subscription that waits for one view must have all later changes sifted and located again, and a catch-up does exactly that already.

## Cost

Those who need the locked table may get their rows by catching up, which takes more reads. Each such client is read for once by itself before it waits with the others, and again after each refusal. While a table is locked, catch-up can take twice its usual memory.

## Slow reads

In a cluster, the read that queues in Postgres can be the first that its store node makes of the locked table. That node does not know of the lock, so a cohort was divided only when the read had failed, after 2 s.

Now a cohort is also looked at for each 0.4 s that it has waited for rows (`engine/src/catch_up/stalls.rs`). That covers a slow fill with no lock too. The store may just be busy, and a wave of resumes must not lose its shared reads, so this division is more careful:

- Members who need nothing from the read go on as one cohort. Those who need the same groups stay together. So if all need the same, nothing happens.
- Those who need different groups become up to 16 cohorts, and those again. That is done only while it leaves a quarter of their priority's pages free, and only if the parts would not read over twice as many groups, plus 1,024.
- A cohort is not divided until the read has taken twice as long as the reading of its changes, which the parts must repeat.
- A slow load of views that several wait for is divided into 32, while the node has under 64 reads under way, and no read of changes has lately taken 0.2 s. A tick later, the members whose views have come go on together.

Each step takes 0.4 to 0.5 s. One is enough for 16 members, and three for a thousand. The cost is that a divided cohort begins its page again, and that its parts no longer share their reads of the changes.

## What remains

Each part that is stuck holds its pages. So if over about 20 members of a large cohort each need different locked rows, those who need other moved rows can still wait for the read to fail. So they can on a node whose pages or reads are already taken, or whose store is slow with changes too.
To close the gap, the source would have to tell the store that a fill is queueing, which needs a new kind of `FillPart`.

## Tests

`crates/engine/tests/engine/bystanders.rs`, and `every_state_is_right_if_reads_meet_locked_tables` in `random.rs`. Both scripts pass.
In the store's `bystanders.rs`, `a_reader_is_told_of_the_lock_for_which_its_fill_queues_and_the_fill_goes_on`.
`slow_reads.rs` in the engine's tests. In 1,200 new seeds of each random test, 634 cohorts were divided for a slow read, and all states were exact.
Expected to fail: `known_issue_a_resume_waits_if_hundreds_of_its_cohort_each_need_other_locked_rows`.

## Second reading

- **Broken and mended:** loads were divided without a bound. One user who joined 2,000 unread teams left 2,000 reads, each trying the locked table four times a second.
- **Added:** the division of cohorts. Nobody else has read it.
- **Held:** 3,300 seeds of a variant of the random test, with 30 or more subscriptions of one plan, and locks in half of the seeds. All states were exact.
- **Only read:** `go_on_without` together with `to_hydrate`, a division in the middle of a scan, and that dropping the older half always frees something.

## Third reading

- **Broken and mended:** a window reads through a page of its own, so its cohort was never divided or set apart. Windows that resumed on a locked table took all 128 pages, and every other resume of that priority on the node waited.
  Their cohorts are now divided too, and a window that is then tried again may have to read its margin again. The test is `windows_that_wait_for_a_lock_leave_pages_for_others`. Nobody else has read this.
- **Broken, and mended later:** once 256 parts were under way, a cohort's load was not divided, so a member that needed no locked row waited with the rest.
- The narrowed expected failure shows what the README says, and its former case is part of an ordinary test.

## Fourth reading

The division of windows' cohorts was only read, and held. An ended cohort stays among a page's waiters, but waking or failing it does nothing, and the cohorts that replace it join that page or begin another.

## Fifth reading

A resume's taking its views out of a stuck load held. Such a load has had no page, so no row is loaded twice. With no room for any parts, 1,200 new seeds of the random test with locks moved over 500 views, and all states were exact.
The store's memory of a lock was only read. For 12 s after a lock has gone, a fill that takes over 250 ms to send its first part is reported as locked, and is asked for again.

## Reading of the slow reads

- **Broken and mended:** a load was begun again in parts even if the store was slow with everything. With 0.45 s for each read, 900 resumes took 3.05 s and 188 reads, where they had taken 1.8 s and 6.
  Now no load is divided just after a slow read of changes, and they take 1.8 s and 6 again. The test is `nor_is_a_load_begun_again_in_parts_if_every_read_is_slow`.
- **A cost that remains:** if changes are quick and rows are slow, those 900 make up to 236 reads. That takes no longer if the rows are being filled, since a fill goes on without its reader.
  If each read of rows takes 0.45 s however small it is, and however often it was asked for, they take 3.1 s in place of 1.4 s. All these figures are from a simulated store.
- **Held:** 2,000 seeds of a variant of the random test, with up to 140 clients of one query, slow rows, windows, locks and ended subscriptions. They had 15,000 divisions, and all states were exact.
  Each part has fewer subscriptions or groups than its whole, so dividing always ends. Each new test fails without the fix, or without the limit that it guards.
- **Only read:** channels, whose shapes catch up like any other.
- **A second reader of that mend** found a cost: one slow read of changes, by any client of any query, stops the division of every load on the node. A bystander then waits for the locked read to fail, as it did before loads were divided.
  Now only a slow read of the load's own plan does (`a_resume_does_not_wait_for_locked_views_because_another_plan_s_changes_are_slow`). Quick reads cannot vouch for the store, since it answers most reads of changes from memory. The mend only skips a division, so it cannot make an answer wrong.
