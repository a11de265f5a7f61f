# What the real clients taught us

`tests/clients/ecosystem.mjs` runs four libraries against a cluster. All figures are from a machine with a load average of about 100 on 32 cores.

## A write inside a first sync

**The problem.** TanStack DB keeps an optimistic row until `awaitTxId` sees the write's transaction id. A write that committed before the first sync's
position arrives as a plain row, with no id, so the wait times out and the app is told that a saved write failed. It happens on any refetch, and when a
write races a collection's start. Electric answers with the Postgres snapshot of its first sync. Ours are read from the store at a position, and have none.

| option | built | |
|---|---|---|
| Send nothing | yes | The test's first `awaitTxId` timed out after 60 s. |
| Say that every id up to the highest seen is included | yes | It confirmed a transaction that was still open, because a later one had overtaken it. |
| **The same, less the last 128 ids that the log skipped** | yes | 113 of 113 confirmed in each run, and none early. |
| Ask Postgres for a snapshot | no | Every first sync would wait on the source and on the log reaching it. First syncs of held rows need neither today. |
| Carry the monitor's snapshot to every node | no | It would never confirm early, and is the right next step. It needs a new message through ingest and the cluster, and a fresh snapshot at each join. |
| List recent ids in `txids` | no | Never early, but 128 ids are 5 ms of a table at 25,000 commits/s, and a write from before the table joined is in no log. |

The first two were one-line changes to the third, made to see the test fail, and were not committed.

A skipped id may be running, rolled back, or a write to a table that nobody follows, and the log never says which. Keeping them all is unbounded, so
the oldest are taken to have ended. That is a guess, and the only one in the protocol: it can make an optimistic row flicker, but it never touches the rows.
The list costs at most 1.7 KB in a first sync. Ids skipped by the time that a table joined are dropped, because a join waits for the table's writers. Without that
the very first write to a table, the commonest case in development, would time out.

Ids are 32 bits, as in `txids`. A collection that stays open while they wrap around confirms everything at once, until it next starts.

## `onError` is wrong for PGlite

We expected `onError: () => ({})` to carry every library through a response that is cut short, and had documented it so. `pglite-sync` never caught up.
It brings client 1.0.14, which retries from `-1` with no `must-refetch`, and it ignores rows without an `lsn` once it has seen a position.

The engine could begin every first sync with `must-refetch`, but PGlite answers that by emptying its table, local rows included. So the fix is in the app: a
`fetchClient` that reads the body first turns the cut into an ordinary failed request.

We also expected it to swap its rows in one step on a refetch, as the others do. It commits an empty table first. The test allows that one state, at that one moment.

## Behind nginx

With `proxy_cache_lock`, 185 to 264 of about 3,400 requests from 30 clients reached the engine, in seven runs. Each client met exactly one 409, for
the one `TRUNCATE`. The price is time: the first passing runs took 22 s behind nginx and 13 s behind HAProxy, though only the former had the 30 clients. nginx
wakes a waiting request on a 500 ms timer, not when the answer comes.

## Electric's own tests

These are the suites in Electric's repository that talk to a server, at commit `dc07a1e6c` (client 1.5.26), unmodified. They ran against one
process on Postgres 18, with `--insecure --allow-shape-deletion --page-bytes 8000 --cache-max-age 1s`, and nginx 1.22 as the cache. They are not
part of this repository or of `make test`. The figures are from two full runs on a busy machine, and both are given where they differ.

| suite | tests | passed |
|---|--:|--:|
| `client.test.ts` | 113 | 70, 66 |
| `integration.test.ts` | 35 | 25, 24 |
| `cache.test.ts` | 6 | 3, 4 |
| `react-hooks` (`useShape`) | 14 | 14 |
| `experimental` (`MultiShapeStream`) | 18 | 17 |

Every failure in either run has one of these causes:

| tests | cause |
|--:|---|
| 39 | They ask for a subset snapshot. |
| 6 | Their shared code waits for a change by opening a new stream and counting the history that it replays. They pass when the commits happen to share a batch, and all did with `--batch-interval 400ms`. |
| 6 | They expect a first sync to take two requests, or ask for the offset `0_0`. |
| 3 | They expect Electric's cache lifetimes. |
| 2 | They expect Postgres's wording for a syntax error. |
| 2 | They expect an array of a domain to stay strings. |
| 2 | They wait 500 ms for a retry that the client delays by up to 1 s. |
| 1 | It expects a 35 KB transaction to be split. |
| 1 | It expects rows in the order of their insertion. |
| 1 | It starts listening after its insert, and can miss the delivery. It passes when it listens first. |

## Measuring delivery

An event does not carry its commit time, and adding it would cost 8 bytes on every candidate and touch. A serve node instead keeps one commit time
for each millisecond of log, and looks it up for about 1,000 hand-overs a second. The stride comes from the second before, so a sudden storm is
sampled in full once. A catch-up is not counted, since its age says how long the client was away. That also hides subscriptions that were forced to pull, so
read `sharedview_pulls_forced_total` beside it.
