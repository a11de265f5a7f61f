# Nested relations fell behind an import

## How it showed

A model's review of the related rows found it at `e2cbe868`. Its script is `related/nested-relations-fall-behind-an-import`.

A list had the newest 50 issues, their comments and the comments' reactions. After 8,000 commits of one row, the last arrived 18 s late, after 4,450 reads of Postgres one after another.

## Cause

A follower that lacks a view looks at its next 128 transactions, so that one read brings all that they need. It worked each out against its present references. So it never met the changes to a group whose parent had yet to enter, and found what those needed one at a time.

## Fix

It now [takes those transactions on trial](../../crates/engine/src/related/follower/look_ahead.rs), with the changes and flips of the groups that they gain, and then undoes them. Each read brings one more level for all of them.

We rejected a copy of the references, since that takes time in proportion to the whole result for each read.

## Cost

A follower still takes about 128 transactions for each round trip and level. A window with relations still goes through every transaction that it has missed.

## Test

`an_import_under_nested_relations_takes_few_reads` in the engine's `related_work.rs`. An import of 1,000 issues took 2,937 reads, and now takes under 333, as does a resume across it. In the script the last commit is now 12 ms late.

## Second reading

A second model found no fault. The test's resume takes 2,844 reads, and fails, if a catch-up makes no trial.
