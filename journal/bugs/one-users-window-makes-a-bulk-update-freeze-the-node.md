# One user's window made a bulk update freeze the node

## How it showed

A model's review of live delivery found it at `e2cbe868`. Its script is `live/one-users-window-makes-a-bulk-update-freeze-the-node`.

10,000 members of a project had the same window, and so did one user with 2,000 other projects. An update of 100,000 old tasks then made a client of another table wait 18 to 22 s.

## Cause

That user's view was large enough for a summary. From then on, each changed row visited every view that had its project, to ask whether that view had a summary too. No budget was charged for those visits.
Tallies had the same loop. Each plan also had a budget of its own, so nothing bounded the sum over many aggregates.

## Fix

`cached_holders` looks each group of a batch up once, among the group's holders or among the plan's cached views, whichever are fewer. Summaries and tallies both use it, and every visit is charged.
A batch now has one budget for the summaries and tallies of all plans, of which one plan's rows may use a quarter. A cache that the budget does not cover is dropped.

## Cost

If one batch keeps the caches of more than four plans fully busy, the later ones are dropped, tallies first. Their next first sync reads the store.

## Test

`crates/engine/tests/engine/cache_work.rs`. Before the fix, 1,000 rows and 300 members took 300,000 visits, and the work of tallies doubled with the number of plans.

## Second reading

A second model opened new aggregates and windows on a real node, for users with up to 3,000 projects, between updates of up to 15,000 rows. All matched Postgres. It did not check answers while the shared budget was exhausted.
Two links in a comment made the check for circles of imports fail, and were removed.
