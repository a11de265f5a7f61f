# A NATS server stays unhealthy after all three go back to old copies (open)

## How it showed

The reviewers' `check history 740105` puts the directories of all three NATS servers back to old copies. A minute later one of them still failed its own health check. That was seen at `a36fd77`, `a2b0756` and `1f25e5a`, though not in every run.
Every node of the engine was healthy, and no client had a wrong state.

## Cause

It is in the replication of NATS 2.15.3. That server keeps logging "Expected first catchup entry to be a snapshot and peerstate, will retry" for the log's stream, so its replica never catches up, and the log has two good copies. We did not trace it further.

## Fix

None was tried. The engine does not manage the NATS servers' replicas.

## Tests

None in this repository. It depends on timing inside NATS, and an expected failure that sometimes passes would fail CI.
