# nginx served uncacheable answers one by one

Found by a model's review of the engine's assumptions at `e2cbe868`. Its script is `assumptions/nginx-serves-uncacheable-answers-one-by-one`.

## How it showed

Behind the shipped configuration, 200 clients of a public shape learned of a `TRUNCATE` up to 30 s late. A catch-up took as long.

## Cause

With `proxy_cache_lock`, nginx lets one more request through for each answer that it may not keep.

## Fix

Only long polls wait for more than a second. Of a long poll's 409 or 503, nginx keeps the bare status for a second, which sends each waiting request on to a node. `X-Accel-Expires` on the 409 was weighed, but no cache may keep that answer's handle.

## Test

`nginx_lets_a_crowd_through_together_if_its_answer_cannot_be_kept` and `nginx_keeps_a_long_poll_only_if_it_is_public`, in `crates/sharedview/tests/protocol/proxies.rs`.

## Cost

A crowd's catch-up takes up to 1.5 s. Equal pages that take over a second to read are no longer collapsed by nginx. The first long poll that gets a 409 is made twice, and so is counted twice. Operators must copy the new configuration.

## Second reading

A second model read the configuration against each `cache-control` that a node sends, and found no private answer that it keeps.
