# A second reading of `postgres`, `jetstream` and `http`

**The problem.** The simulation replaces Postgres, NATS and the HTTP layer, and nearly every bug so far was in one of those three. So someone who had written none of them
read them line by line at `6afde86`, SQL included, and tried each suspicion against real servers: Postgres 15 and 18, NATS 2.15, nginx and curl. The changes that
were made to those crates in the meantime were then read in the same way.

The pattern of what was found: the code was careful about what Postgres does to the engine, and much less so about **what else is connected to the same things**, such as
another publication, a proxy with its default settings, or an operator's tools.

## What was wrong

Each has a test that failed before its fix, except where the table says otherwise.

| | what happened | now |
|---|---|---|
| wrong answer | nginx speaks HTTP/1.0 to its upstream by default, and HTTP/1.0 has no chunks. The engine was killed during a page, and nginx **cached 723 KB of it as a complete 200** and served it again. | Until such a body is complete the socket has `SO_LINGER` 0, so even `kill -9` resets the connection. nginx then aborts and keeps nothing. |
| wrong answer | A login trigger that sets the time zone outranks the startup message. Rows were printed in that zone, and a filter on a `timestamptz` found no row. | Every setting is set again after login. That came with [the work on health](health.md). |
| wrong rows | A fill by two columns had a key that is out of range for its type. The code assumed that Postgres casts every key before it finds a row, and tried again without that key. With stale statistics it casts them row by row, and the fill gave **4,006 rows for 2,999**, from two snapshots. My first attempt had fresh statistics, and I had crossed this off. | Keys are typed arrays, which are checked as the query is parsed, and a fill that has sent a row never starts again. |
| harm | Another publication had a column list on a table. The first client to ask for the table made the engine set `REPLICA IDENTITY FULL`, and **every `UPDATE` and `DELETE` of the application then failed**. On Postgres 18 a stored generated column and any ordinary publication did the same. | The table is refused, and `doctor` no longer advises that identity for it. If the conflict comes later, the table leaves and gets its default identity back. |
| harm | After a new epoch, tables stay in the publication but are not followed, so the triggers ignored them. On Postgres 18, adding a generated column then made updates fail. | The triggers protect every table in the publication. |
| harm | A publication `FOR ALL TABLES` takes in the engine's own tables, and a Postgres subscriber stopped at the first row of one. | **Only a warning**, from `doctor` and in the log. See below. |
| harm | A statement that the engine gave up went on running in Postgres, with its lock, and each retry could add another. | `client_connection_check_interval` is set. |
| stall | A label was deleted from `pg_enum` while a row had it, and the row was then updated. The walsender failed on that change for ever. | A slot that fails three times at one place is replaced. The test also deletes a WAL file that the slot needs. |
| stall | The host of Postgres vanished while the slot was being created, and came back. The engine was still waiting after 70 s. | TCP keepalive. It was healthy 2 s after the host's return. This was run by hand in network namespaces, and the test only checks the option. |
| stall | An address that drops packets used up the whole time for connecting, so a host's other addresses were never tried. This was found by reading, and the test is of the new code. | Addresses are tried 250 ms apart. |
| stall | `n_distinct = 1e30` on one column made the table's description fail. Clients were told that the table does not exist. By the code, the monitor's check of that table would also have ended every session. | The estimate is capped, a table that cannot be checked leaves by itself, and only an unspellable name counts as a missing table. |
| stall | On HTTP/2 a row was handed over whole, and the lease ran until the client had all of it. A client that read 3 MB/s was reset 9 MB into a row of 20 MB, with a lease of 3 s. | Rows are handed over 96 KiB at a time. |
| stall | The log's stream was edited: `discard: new` with a limit, `no_ack`, another subject, or `interest` retention. Nothing could be saved, or epochs began in a loop, 26 of them in half a minute. | The leader puts those settings back. |
| refusal | `HEAD` over HTTP/2 had a body, which is a protocol error. That includes `/v1/health`. | It has none. |
| refusal | `postgres://user:password@/db?host=/socket`, which Cloud SQL documents, and a password with `#` or `?`, were refused though libpq accepts them. | The URL is split as libpq does it. |

### The changes made in the meantime

- **A table that is never free could not be read.** So that a locked table would delay nobody else, reads had been given a `lock_timeout` of 2 ms. Two workers that take
  `LOCK TABLE` in turn for 20 ms then starve every read, since the next is always queued: a first sync that had taken 44 ms got a 503. A longer timeout for all
  would bring the delay back. Now one read at a time, among all tables, may wait for 2 s, and a table that it waits for in vain gets that turn ever more rarely.
- **Two databases on one server, with a table of the same name.** Each table had been given a role that reads it, named after the table. Roles belong to the whole server, so the
  second database's engine found the first's role, took it for tampering, and answered 503 for good. The name now depends on who installed the engine too.
- **`ALTER ROLE blue SET role = engine`**, which is how two logins take turns while a password is rotated. The right to read was given to the login, and not to the role that it works as.
- **`REASSIGN OWNED`**, the first step of the usual recipe for dropping a role, gave the reading function to its heir. A table owner's code then ran as a superuser again, for as long as
  the pooled connection lived. The function now checks whom it runs as. My first test of this passed, because a session works out an index's predicate only once.

## Choices

**HTTP/1.0.** Buffering the body to give it a length would be exact through any proxy, but a transaction's response has no bound. Refusing HTTP/1.0 would turn away
nginx's default. A reset costs two system calls. A TCP proxy that turns a reset into a clean close still hides it, which `docs/protocol.md` says.

**Putting the replica identity back** changes a table that is not ours, and we do not record whether it was we who set `FULL`. But it happens only when the table could
otherwise not be updated at all, and the session gets a warning.

**Which errors mean a stuck slot.** The old rule listed the errors that were known to be permanent, and each new one was an endless stall. The list is now of those
that are known to pass: lost connections, timeouts, locks, signals, and a lack of memory or disk. A wrong verdict costs a refetch, and never an answer.

**`FOR ALL TABLES`** is not refused. Debezium makes such a publication by default, the engine cannot tell which kind of reader one has, and a refusal would have no way past it.
The warning comes too late for someone who starts the engine without running `doctor`, though their subscriber goes on once it has the tables.

## Suspicions that proved wrong

- Oids above 2³¹, an LSN above 2⁵⁵, and transaction ids that wrapped around during writes and migrations (Postgres 15).
- Seventeen settings on the database, among them `array_nulls`, `quote_all_identifiers`, `plpgsql.extra_errors`, `idle_session_timeout`, `exit_on_error` and `debug_parallel_query`.
- A prepared transaction that is open across a renamed enum label. I expected it to leave the old label in the walsender's cache.
- Gzip of a value of 13 MB. Offsets of 2⁶³ and 2⁶⁴ − 1, and Electric's own, with every kind of handle.
- The log's stream deleted, purged, without its last message, with a stranger's message on top, without direct gets, with purges denied, and under a smaller `max_payload`. Each cost at most one refetch.
- Twelve slow clients whose pages were dropped and read again 82 times, under writes and moves. All ended with Postgres's rows.
- Twenty-one ways to restore into a running engine's database, or to do something to every table in it, ours included. Each ended with the right rows.
- About 7,000 random transactions on Postgres 15 to 18 that mixed writes with migrations, in savepoints, `DO` blocks and prepared transactions, at every isolation level, with other transactions open
  and the engine killed in between. Fourteen shapes were compared with Postgres as it went, and none differed. That compared only the latest state.

## Left alone

- A sealed stream cannot be unsealed. The log says why nothing is saved, and the cure is to delete the stream.
- An age limit, or a limit on the number of messages, is left on the stream. It can cost refetches, but it may be someone's policy.
- NATS credentials and the listener's certificate are read once, so rotating them takes a rolling restart.
- A transaction that Postgres has no disk to decode is retried for ever, since a new slot is the wrong cure for a disk that can be grown. (That has [since been fixed](bugs/restart-during-a-backfill-fills-postgress-disk-for-ever.md).)
- A response that takes longer than its token's whole lifetime is cut off each time. That takes a very large transaction, a slow client and short tokens together.
- A role can set `sharedview.departed` in its own transaction, and so, by the code, hide from the gate a migration whose trigger it made fail. It must own the table, and can harm only that table's clients. (That has [since been fixed](bugs/roles-mislead-the-triggers.md).)
- `pg_restore --data-only --disable-triggers` of a dump that includes the engine's schema reports a duplicate key there. `-N sharedview` avoids it.
- A table with exactly 1,600 columns, which is Postgres's limit, can no longer be synced. It was a 503 for good, and is now refused with the reason. A fill needs one column more than the table has, and a function's result has the same limit.
- If the engine's role cannot give tables their own readers, and has no `USAGE` on an enum's schema, a fill by that enum fails. Health names the missing right.
- An event trigger of the application's that forbids all DDL would stop reads, which make a temporary function. That is from the code.
