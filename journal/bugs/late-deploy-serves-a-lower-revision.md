# A late deploy served a lower revision

Found by a model's review of the admitted limits at `e2cbe868`. Its script is `admitted/late-deploy-serves-a-lower-revision`.

## How it showed

With empty data directories, a node with revision 1 was healthy beside one with revision 2, and served the looser rule.

## Cause

Revisions were compared only between files that one node had seen replace each other.

## Fix

Every file with a `revision` or a `pool` is logged. In a pool, a running node with the lower revision takes the higher. [Any other](rollback-to-a-lower-revision-keeps-the-higher.md) refuses the shapes that differ. [The design](../shapes-in-force.md) has what this costs, and what failed.

## Test

`a_lower_revision_is_not_served_where_no_directory_is_kept`, in [`shape_deploys.rs`](../../crates/sharedview/tests/protocol/shape_deploys.rs).

## A file with no revision

That fix left a late deploy free to bring back a looser shape if the files had no revision, or the same one. A cluster now refuses such a change, at a signal and at a start.

- **Requiring `revision` and `pool` in every cluster's file** was the first plan. It would have stopped every first deployment for a rule that matters only at the second.
- **Comparing only with the file in force** misses the commonest case. A container with an empty directory knows no earlier file, so its changed file looks like a first one. So a cluster logs its first file too, and an unrelated file with no pool, the same revision and a shape of the same name is a *rival*. The node refuses the shapes that differ, and fails its health check. If two rivals are logged at once, the later contests the earlier.

A node that restarts with a file that has been replaced stays healthy, as before. Two files for different nodes that share a shape's name now need a `pool`. A signal with the file in force no longer withdraws a change that is on its way, since that has a higher revision.

A single process keeps its rule. The file that its operator last gave it is the only instruction there is, and a restart with an earlier one is the documented rollback. A file that adds a `pool` is the first of that pool, so a node can still go back from it to a file that other nodes may have.

The test is `a_changed_file_in_a_cluster_must_raise_its_revision`, in the same file. The clusters' other tests, and the fault campaign, now give their changed files revisions.

## Two cases that were left

A model's review of the known issues at `abec9e5b` named them, and both showed on the real programs. They have no script.

- **A single process with no revision and no directory** served an earlier, looser file again. Its first file was not logged, so nothing knew that it had been replaced. It is logged now, and such a process's new file replaces those with the same revision that share a shape's name. A start with one of those refuses the differing shapes until `SIGHUP`. The cost is that a rollback there takes that signal, or an edit.
- **A pool that came after the first revision** stopped no late deploy, as [that entry](first-file-returns-after-one-with-a-pool.md) says, since nodes that are running must not be stopped by another's pool. But a node that *starts* with no directory and no pool is a different case. It now refuses the shapes that differ in a pool which was there before it, and has a higher revision. If that pool is really for other nodes, this file needs a pool too, as the manual already asks.

A single process that keeps its directory and has no revision still goes back at a restart. That is the documented rollback, and nothing tells it from a late deploy. The tests are `a_single_process_with_no_revision_and_no_directory_goes_back_only_at_a_signal` and `a_late_deploy_does_not_bring_back_the_revision_before_the_pool`.
