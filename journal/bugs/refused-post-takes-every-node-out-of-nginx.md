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
