# Hostile use

The release binary was driven from outside, by someone who had written none of it, with throwaway scripts: Debian's
Postgres 15 and the test bed's 18, NATS 2.15, and Electric's client 1.5.28. The aim was to make each promise false.

## Bystanders

One client follows one row, which changes every 25 ms, while others do their worst. The figure is its slowest delivery. The
control is the same client on a second engine, on the same database at the same time, which nobody attacks. The large
table has 3 million rows. **The machine had up to three times more work than cores**, an engine often got about one
core, and each cell is a single run, except where there is a range. "Before" is `ecdb9d5`.

| the others | before | after | control |
|---|--:|--:|--:|
| 8 `LIKE` patterns of 5,000 letters, on texts of 20,000 | **112 s** | 25 ms, and they get a 400 | 8–68 ms |
| 4 subqueries that scan the large table | **9.6 s**, and none synced in 40 s | 220 ms, and they sync in 13 s | 31–36 ms |
| 3,000 different plans on one table, 5,000 commits/s | **9.4 s, and growing** | 61 ms | 21–26 ms |
| 2,000 keyless subscriptions, 10,000 commits/s, and the time after | **20 s**, in 1 GiB ¹ | 242 ms, in 345 MiB | 36–140 ms |
| 3,000 users join a team of 1,000 rows in one transaction | **842–887 ms** ² | 34–37 ms | 10–15 ms |
| A million rows move into one subscription | 13–32 ms | 12–21 ms | 11–32 ms |
| One user joins a team of 50,000 projects | 17–18 ms | 13–22 ms | 5–15 ms |
| A NULL enters a `NOT IN` under 3,000 subscriptions, and flips six times | 115 ms | 46 ms | 25–63 ms |
| 20 keyless scans of the large table. None finished in 40 s, and one alone takes 12–15 s | 241 ms | | 43 ms |
| 100 keys with no index in the source | 45 ms | 39 ms | 16–20 ms |
| 100 filters of 700 terms, 2,000 commits/s | | 74 ms | 21 ms |
| 3,000 arrangements of one table. All but 64 get a 400 | | 35 ms | 18 ms |
| 5,000 unknown tables, 5,000 unknown columns, 6,000 forged offsets and handles | 21 ms | | 16 ms |
| 8,000 requests that never finish | 23 ms | | 27 ms |
| 6,000 clients and 4,000 idle sockets on 2,048 descriptors | 35 ms | | 26 ms |
| **Missed:** 300 lists of 6,000 keys, 50 syncing at a time | 840 ms | 834 ms, in 900 MiB | 73–85 ms |
| **Missed:** one `UPDATE` of 300,000 rows | 1.6 s | 1.4 s | 326–445 ms |

¹ With the first four fixes below. ² These ran side by side with the next cell. On a busier machine they were 2.2 s and 230 ms.

Nothing panicked, and every node was healthy afterwards. The keyless subscriptions themselves had not all caught up 40 s after
the last write, since each must test every change. A hundred of the lists, when the engine had its four cores, cost
122 ms, so that miss is probably a lack of CPU. The large transaction is ahead of the bystander's in the log.

### What was wrong

- **Work is sliced between rows, but one `LIKE` on one row was quadratic.** A token holder can supply a pattern. It now has a
  limit of steps. Searching for literal runs would be exact for more patterns, but `_` would still need the limit.
- **A subquery with no key became the outer query's path**, so each page listed and sorted 3 million values under the lock.
  The planner now scans the outer table instead, if that is no larger. That left stalls of 1.2 s, from two hash tables
  doubling, which now grow in 256 parts. Slicing the listing was not built: it would end the stalls for any outer table, but
  each page would still list everything.
- **Every change was tried on every plan of its table.** Plans whose keys are constants are now found by those keys. Plans
  that go through a subquery, and scans, are still tried one by one.
- **Yielding is not giving way.** With 3,000 responses each yielding after 64 KiB, every hop of a bystander's change waited for
  all of them. Now 16 are in the runtime's queue at a time, which cost the storm 3%.
- **One queue held all slow work.** A bystander that was preempted once counted as costly, and then waited behind 2,000 scans.
  That is read from the code, not traced. Plans now take turns, and the catch-ups of scans have 16 places of their own,
  where they had taken all 256.

## A resume that never arrived

One process was killed 60 times in 40 s. Meanwhile a few hundred transactions a second each flipped a membership and updated
a dozen of 200 rows. The client then advanced about 30 KB of log every 4 s, with 10 MB to go, because the store undid all later
history for each move. A page now reads a moved group once and rolls it forwards, and the client was current 4 s after the last write, or 10 s in a second run.
The cost is still quadratic, but in pages and not in moves.

The first version gave wrong rows, on a page that goes on inside a transaction and so lacks some of its changes. The
test above passed with it. The simulation failed on its first seed.

## Two databases on one NATS

With the default name, the two ingesters took the log from each other for ever, with a new epoch each time, while both nodes
called themselves healthy. The name cannot come from the database, since most nodes have no credentials for it. Now an ingester
that finds another database's log listens for a second, and exits if someone is writing it. The first version of that still
served the other database's rows during that second, so the other roles now wait for it. With a `--name` each, both engines work.

## Smaller things

- At `--log debug`, the NATS client logged its URL with the password when it could not connect. It is no longer given the password there.
- A first sync straight after a commit lacked it 80 times in 80, and straight after a table was dropped and made again it showed the old table 40 times in 80.
  Both are exact states a few milliseconds old, and the change or a 409 follows. Asking Postgres for its position first would close that, at the price of
  a wait in every first sync. It is documented, and not built.
- A flood of unknown tables gets mostly 503s, and shares its queue with tables that are really joining.

## What held

- Three nodes with default roles, on one NATS server and on three, started before NATS and Postgres. Killing each node, the one
  NATS server that they were told of, and then everything, caused no refetch. With two of the three nodes dead, clients
  waited out `--peer-patience` and refetched.
- NATS with a password, a token, a `.creds` file, and a `max_payload` of 64 KiB.
- An owner that is no superuser, an ICU database, quotes, spaces and slashes in names, composite keys of text and uuid, and
  values of 20 MB. A primary key of 70,000 bytes gets a 400.
- A table dropped and made again 100 times, and swapped by renaming 20 times, under a live client. 400 tables. Two idle minutes.
- `kill -9` 25 times during the first start, and 6 times inside a transaction of 200,000 rows.
- Unsigned, expired and mistyped tokens, parameters and paths in other spellings, another user's handle and offset, and 20,000
  damaged cursors gave nobody another's row. No secret was in a trace log.
- The README's client code, `doctor`, `serve` and `make demo`.
