# Deep plans with small pages never caught up

## How it showed

Seed 1 of the end-to-end test `deep`, which has pages of 200 bytes, sometimes ended with `NoRecovery` on a busy machine. With three copies of it on each core, 4 of 6 did.

## Cause

Every page of a catch-up walks all the views that its clients reach, lists the groups that their values name, and finds the moves of its transactions. None of that depends on the size of the page.
A page of 200 bytes then kept about ten rows. So a backlog cost its rows times the size of the subqueries: the failing runs had asked for 30,000 pages, and were not done.

## Fix

A page of catch-up has at least 64 bytes of room for each value in the views that it walks, up to 1 MiB. What it delivers is then in proportion to what it costs to begin.

With three copies on each core, none of 12 runs ended with `NoRecovery`.

## Cost

If `--page-bytes` is under its default, a page of missed changes can be larger than that under a large subquery. The default is not affected.

## Tests

`backlogs.rs` in the engine's tests counts the groups that are read for each event. It was 28 under 50 projects and 202 under 400.
