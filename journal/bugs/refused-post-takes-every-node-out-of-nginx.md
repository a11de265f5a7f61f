# A refused POST took every node out of nginx

Found by a model's review of the engine's assumptions at `e2cbe868`. Its script is `assumptions/refused-post-takes-every-node-out-of-nginx`.

## How it showed

One to three POSTs of 900 KB with no credentials made nginx answer 502 to everybody for 10 s.

## Cause

A node that answered before it had read the body closed the socket with input unread, which resets the connection. nginx counted that as the node's failure, and carried the POST on to the next node.

## Fix

Every close of an HTTP/1 connection discards its input until the client has closed too, for at most 5 s. The shipped configuration also has `max_fails=0`, so no request can make nginx shun a node. A connection can now hold its descriptor 5 s longer.

The first attempt read through the connection's usual transport, which charged the discarded bytes to the anonymous caller, and so still reset the connection after 256 KiB.

## Test

`a_request_that_is_refused_before_its_body_is_read_does_not_reset_the_connection`, in [`anonymous.rs`](../../crates/sharedview/tests/protocol/attacks/anonymous.rs).

## Second reading

Another model sent 900 KB to seven routes in six ways each. Plain and chunked bodies, and those with a bad token, all got their answer with no reset. A connection is still reset if it passes the anonymous caller's 256 KiB first, as with 270 KB of headers, or with a 60 KB header on `POST /v1/channel`. So is a WebSocket that sends garbage. That was left, so `max_fails=0` is needed as well as the fix. Huge headers have an expected failure in [`anonymous.rs`](../../crates/sharedview/tests/protocol/attacks/anonymous.rs).

The test above fails against `e2cbe868`, and `nginx_uses_a_node_as_soon_as_it_is_back` fails without `max_fails=0`.

The change to `a_connection_that_has_not_authenticated_holds_at_most_256_kib` is accepted. Its bound, its requests and its 60 open connections are the same. It no longer counts what a burst leaves in the allocator. On overloaded cores its turns took 5.3 s, so the first few requests may have stopped waiting for their key, but it measured 177 KiB there against 178 alone.
