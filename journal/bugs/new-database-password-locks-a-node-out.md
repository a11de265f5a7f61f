# A node with a new database password gave a false reason

## How it showed

A model's test of changed credentials found it at `e2cbe868`. Its script is `restores/new-database-password-locks-a-node-out`.

In a cluster with no `--peer-secret`, the first node to get a new password never became healthy, and said that no ingest node led.

## Cause

Without that flag the peer secret is made from the database's URL. Announcements with another secret were logged, but never reached the health check.

## Fix

A failing node that hears such announcements now says so in its reason, with the fix.

## Cost

None. A node still has one peer secret, so changing it needs all nodes restarted together. A new password without `--peer-secret` has an expected failure in [`peers.rs`](../../crates/sharedview/tests/end_to_end/cluster/peers.rs).

## Test

`nodes_with_every_role_join_over_tls_and_one_with_another_secret_does_not` in `crates/sharedview/tests/end_to_end/cluster/peers.rs`.

## Second reading

Reading found no new fault. The script was not run again.
