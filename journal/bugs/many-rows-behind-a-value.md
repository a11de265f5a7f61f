# Many rows behind one value froze the node

## How it showed

`engine/subquery-with-a-range-freezes-the-node`. The first sync of `id IN (SELECT project_id FROM tasks WHERE org_id = 2 AND due < …)`, with 100,000 tasks in one project, kept every other client waiting for over 6 seconds.

## Cause

A view keeps an entry for each kind of row behind a value, and under a range nearly every row is a kind of its own. The entries were a list. Loading a row, changing one, trimming a delta and asking whether a delta was a flip each walked all of it.

## Fix

A value with several kinds keeps them in a hash map, with their total (`views/supports.rs`). Each delta names its kind, so it is trimmed and tested for a flip by one lookup. Questions about the value as a whole are answered from the total. A transaction that changes many rows behind a value names the value's group once.

A probe still tests the kinds until one passes the subscription's filter. That is one pass, and it is charged as work.

## Cost

Eight bytes for each delta, and a small hash table for each value with several kinds.

## Tests

`views::supports::tests::loading_changing_and_trimming_one_kind_does_not_visit_the_others` counts comparisons. The engine's `random` tests check the answers.

## Second reading

The total was read against loading, extending, and trimming that stops halfway through a transaction, and nothing was found. The engine's `random` tests passed 1,500 seeds each, and the simulation 600.
