# Field reports at `4bf6f264`

A model read public reports about scale, operations and real networks, and wrote a script for each fault that this engine might share. The scripts are not in the repository. Each of the first nine failed in 2 of 2 runs, with its control passing. Causes come from reading the code. None gives a wrong row. The worst come first.

## Reads of many partitions

- **Harm to the database.** With 1,461 partitions and default settings, 1.7% of the application's inserts into an unsynced table fail with `out of shared memory`. `doctor` and `explain` say nothing. The script passed with `max_locks_per_transaction = 512` (one run).
- **Cause:** a read that cannot prune locks every partition and index, and `Pool` runs up to eight at once. The server has one table of locks.
- **Right:** the engine waits or refuses, and the application never fails.
- **Fix:** count the locks that a read needs, and admit reads of every priority against one budget, such as half of that table. Waiting requests already share a read, so little is lost. Have `doctor` print the setting that is needed.

## A large commit and short connections

- **Hang.** If a commit takes longer to download than a connection lasts, the client stays `behind` and downloads its start again and again: 12 MB in two minutes, where a new client needs about 2 MB. A trial with a real limit of 30 s, at 40 KB/s, ended alike.
- **Cause:** only a checkpoint moves the cursor, `Core.#disconnect` drops what was kept aside, and nothing counts links that made no progress.
- **Right:** any link that can carry a first sync can carry any change.
- **Fix:** resume inside a transaction. Or, after two links that brought changes and no newer checkpoint, refetch those queries in pages. Pages should shrink when they keep being cut.

## A proxy that buffers

- **Hang.** Behind a proxy that refuses WebSockets and buffers responses, no row is ever shown, although first syncs and long polls pass. The error says only "could not open". docs/operations.md promises bursts.
- **Cause:** both transports need a response that streams.
- **Right:** the client works wherever plain requests do, if more slowly.
- **Fix:** a third transport, a POST that the node ends after its first checkpoint with news, or after a heartbeat. Use it wherever a response cannot be read before its end.

## Small first syncs behind large ones

- **Stall.** Five rows take 12 s in place of 9 ms, against "only the clients that need them wait". The script limits each Postgres connection to 10 MB/s. Without that, 2.4 million rows cost 1.9 s on idle cores, and on busy ones 27 to 30 s, with 503s (one run each).
- **Cause:** an indexed read keeps one of three connections, however long it takes. `take_readers` merges small requests with large ones, and `End` comes only after the whole read. The store's eight turns are as blind to size.
- **Right:** a small read never waits for others' large ones, at any priority.
- **Fix:** read first with a cap on rows for each key. Finish the keys that fit, and send the others to a lane for long reads.

## A dead zone

- **Stall.** After 70 s in which connections carry nothing, the query loads 81 s after the network is back.
- **Cause:** `ask` doubles `patience` without limit, and `Connection.#open` doubles its own wait up to 96 s. Both take silence for a slow link.
- **Right:** the client is current within seconds of the network's return.
- **Fix:** while an attempt has had no byte, start a fresh one beside it every few seconds, or probe cheaply. Reset every wait on `online` and `visibilitychange`.

## A gateway's brief 403

- **Lasting needless refusal.** A firewall's rate limit answers 403 for 3 s, and the query never asks again. A gateway's 400, 421, 425 and 499 did the same (one run). By reading, a new token cures only the 403.
- **Cause:** `Core.#takeRefusal` takes a first page's 4xx for the engine's verdict.
- **Right:** a refusal that is not the engine's is retried, as it is for writes.
- **Fix:** mark the engine's own refusals with a header, and retry all others for queries that go straight to the engine. Keep any rows that are shown meanwhile.

## Unrelated DDL

- **Cost to the application.** Beside 800 synced tables, a command on a temporary table takes 18 to 22 ms of CPU, against 1 ms. Beside 2,400, on busy cores, an `ALTER` took 90 ms, and publishing those tables took 337 s (one run).
- **Cause:** `on_start` looks at every synced table before each command.
- **Right:** a command costs in proportion to what it touches.
- **Fix:** skip that look unless the catalog was written unannounced, or look only at the command's tables. Otherwise state the cost.
- **Lead:** with 20,000 new tables and no `ANALYZE` of the catalog yet, some commands took up to 5 s, and others' changes were up to 7 s late (two runs). Stale statistics are the likely cause.

## A certificate with only a common name

- **Refusal of an ordinary thing.** `psql` connects with `verify-full`, and the engine does not, although the docs promise libpq's meaning.
- **Cause:** `Verifier` leaves names and chains to webpki, which is stricter.
- **Right:** what libpq accepts is accepted, and nothing more.
- **Fix:** fall back on the common name as libpq does. Test a matrix of certificates, TLS versions and modes against `psql`, and document what still differs.

## An incomplete URL class

- **Misleading refusal.** With React Native 0.79's own classes, `createClient` blames a correct `url`. With 0.89's it works. Neither ran on a device.
- **Fix:** parse and build URLs without those classes, or name the polyfill.

## A support desk's queries

A model wrote a support desk from the manual. The desk has a Drizzle schema, 3.6 million rows and JWT permissions by inbox. **13 queries are served as written, and 12 need a workaround.** All matched Postgres, at first and after six rounds of writes and membership changes (two runs at full size, one at a tenth). "As written" means one shape per table, narrowed by the client.

As written: 1 my inboxes; 2 open counts; 5 the list with contact, company, assignee, tags and last message; 6 assigned to me; 7 unassigned; 13 SLA due within the hour; 14 header; 15 thread; 16 a contact's history; 18 mentions; 19 contact search; 23 mean response time; 25 the customer's widget.

| query | what is refused | workaround |
|---|---|---|
| 3 Unread counts | Correlated `read_at >= last_message_at` | A table and two triggers |
| 4 Count per tag | A client's subquery | A shape of its own |
| 8 Messages per row | An aggregate in `include` | Download them all |
| 9 Filter by tag | A client's subquery | A shape of its own |
| 10 Sort by customer | Order by a related row | A copied column and two triggers |
| 11 Sort by `coalesce` | Order by an expression | A generated column |
| 12 A user's saved view | A client's subquery | A proxy with the secret, and permissions written twice |
| 17 Presence and typing | An unlogged table | A commit for each heartbeat |
| 20 Full-text search | `@@` | A stored array of stems; no ranking or phrases; 4 and 22 s to first rows |
| 21 Busiest agents | Ordering groups | Sort in the client |
| 22 Volume per local day | A named time zone | Add up UTC hours |
| 24 Median response | Percentiles | Download a count of each value |

## Narrow windows under a move

One commit gives 50 agents an inbox of 25,000 conversations. Each has three narrow windows, such as one contact's conversations.

| | until all have it | engine CPU | joins timed |
|---|--:|--:|--:|
| Same filters without order or limit (control) | 0.14–0.25 s | 0.07–0.13 s | 6 |
| **Windows** | **3.0–25 s** | **10.6–13.1 s** | 6 |
| Windows, 100 agents | 5.5–11 s | 21–33 s | 3 |
| Windows, with `lookup_columns` | 0.17–0.22 s | 0.13–0.29 s | 3 |

**Adding `LIMIT` costs over a hundred times the CPU, and the work is per agent, not shared.** The desk's real screen took 3.3–8.2 s (five joins, single process and cluster), and 0.7–0.8 s with `lookup_columns` (three). The known issue "a window with a rare filter reads again after a very large move" is probably the cause, and understates it.

The cores were shared, so trust the CPU times more than the elapsed ones. A fix would filter the group once when a filter proves rare, and share one read of the move among the windows.
