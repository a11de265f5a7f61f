# Long ticket stops all of a clients queries (open)

Found by a model's test of the clients and connectors at `e2cbe868`. Its script, [`clients/long-ticket-stops-all-of-a-clients-queries`](../../tests/known-issues/clients/long-ticket-stops-all-of-a-clients-queries.mjs), is expected to fail. The cause comes from reading the code, and no fix has been tried.

- Harm: all of a client's queries stay `behind`, with no error (watched 30 s).
- Takes: a proxy's query that grows past about 54 KB (1,500 uuids), under the documented 64 KiB. Seen once without a script: under Node a ticket for 300 uuids overflows the 16 KB of headers, and the query never loads.
- Promise: B4, D39, D41.
- Cause: `Ticket::issue` (crates/http/src/access/tickets.rs) has the whole query in base64, which exceeds the 72 KiB frame. `Core.#reject` fails only joining queries at a 413.
- Suggested fix: refuse to issue such a ticket (400), and have the client fail just the query whose entry cannot fit a frame.
