# Sse over http2 retries on the dead connection (open)

Found by a model's test of the clients and connectors at `e2cbe868`. Its script, [`clients/sse-over-http2-retries-on-the-dead-connection`](../../tests/known-issues/clients/sse-over-http2-retries-on-the-dead-connection.mjs), is expected to fail. The cause comes from reading the code, and no fix has been tried.

- Harm: late. 21 to 22 s after a silent death, against 5 s over HTTP/1.1.
- Takes: SSE in Chromium with TLS, and a connection that dies silently.
- Promise: D38 (10 s), P35.
- Cause: aborting the POST resets one stream, and Chromium reuses the dead connection until it gives that up itself.
- Suggested fix: after silence, force another connection (Chromium pools by credentials mode, so alternating `credentials` may do, with CORS), or have the node send GOAWAY once a channel's POST has opened.
