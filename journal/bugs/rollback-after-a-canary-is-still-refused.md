# After a canary, a rollback by restarts still ends in 503s (open)

A model's review of the operator's tools at `a105ae6d` found this. Its script is [`runbooks/rollback-after-a-canary-is-still-refused`](../../tests/known-issues/runbooks/rollback-after-a-canary-is-still-refused.mjs).

## How it shows

It shows as [before](rollback-after-a-canary-is-refused.md), if the earlier file had itself replaced another. Every node answers 503 for the differing shapes, and passes its health check. A signal ends that, but a second try of the deploy, by restarts, then ends in 503s on every node too.

## Cause

The log has the earlier file as a version of its own. The node that goes back joins that version, and logs more hearsay against the file that it left. No later version is logged that would settle either entry.

Open.
