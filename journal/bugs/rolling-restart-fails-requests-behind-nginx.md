# A rolling restart failed requests behind nginx

Found by a model's review of the engine's assumptions at `e2cbe868`. Its script is `assumptions/rolling-restart-fails-requests-behind-nginx`.

## How it showed

The second of two nodes was stopped a second after the first was healthy again. Every request got a 502 for about 8 s.

## Cause

nginx has no health check, and by default shuns a node for 10 s after one failed connection.

## Fix

The manual and the tested configuration give each server `max_fails=0`. While a machine drops packets, its share of new connections now waits for the connect timeout of 1 s before going to another node. Nothing else was tried.

## Test

`nginx_uses_a_node_as_soon_as_it_is_back`, in [`proxies.rs`](../../crates/sharedview/tests/protocol/proxies.rs).
