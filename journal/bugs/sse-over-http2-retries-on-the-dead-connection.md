# Server-sent events over HTTP/2 were resumed on the dead connection

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/sse-over-http2-retries-on-the-dead-connection`.

## How it showed

Chromium followed a channel by POST over TLS, and its connection died in silence. The next change came after 21 to 22 s, against 5 s over HTTP/1.1.

## Cause

Aborting the POST resets one stream, and Chromium reuses the connection until it gives that up itself.

## Fix

A node sends GOAWAY once it has answered a browser's channel. The channel goes on, and the next request opens another connection.

A page cannot ask for one. Chromium has a second pool for requests without credentials, but to alternate would change which cookies are sent.

## Cost and limits

Over POST, each change to a browser's queries now takes a new connection. A proxy that speaks HTTP/2 to the node also has one for each such channel.

If a proxy ends TLS, the browser's connection is the proxy's, and its silent death still takes as long. WebSockets, which the client tries first, do not have the problem.

## Test

`crates/sharedview/tests/protocol/channels.rs`: `a_browser_cannot_send_a_resume_on_the_connection_that_has_its_channel`.
