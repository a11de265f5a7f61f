# After a canary, a rollback by restarts still ended in 503s

A model's review of the operator's tools at `a105ae6d` found this. Its script is `runbooks/rollback-after-a-canary-is-still-refused`.

## How it shows

It shows as [before](rollback-after-a-canary-is-refused.md), if the earlier file had itself replaced another. Every node answers 503 for the differing shapes, and passes its health check. A signal ends that, but a second try of the deploy, by restarts, then ends in 503s on every node too.

## Cause

The log has the earlier file as a version of its own. The node that goes back joins that version, and logs more hearsay against the file that it left. No later version is logged that would settle either entry.

## Fix

A node that starts by joining a version overrules any earlier hearsay for the very file that it has just left, as a signal would. It logs the version again with its own date. That version does not list the file, so no two sets of nodes are joined. The nodes that still have the file refuse the shapes that differ until they follow.

## Test

`restarts_go_back_and_forth_between_a_canarys_file_and_one_that_had_replaced_another`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs). It has the second try too.

## Second reading

Another model read the fix and found no leak. Its script and 16 others about deploys passed, and two runs of a fuzzer of deploys saw no replaced file served.

A second model read the rule that takes hearsay back, and found nothing.
