# Kestrel: checking 150,000 clients without slowing the run

All figures are single runs on a 32-core machine that other work kept at a load average of 60 to 150. Counts and sizes can be
trusted. Times are upper bounds.

## The problem

Every client's answers must be checked, and latency must count from the commit. But many connections commit at once, so
only Postgres's log knows the order and the commit times. And the clients of `machine` receive over 100 million rows, which
they cannot all keep.

## Where the truth comes from

| option | verdict |
|---|---|
| A timestamp in each row | Not built as the measure. It is the time at which the write was due, and a moved or deleted row carries none. It survives as the progress line. |
| A second walsender during the run | Not built. The engine's own took 0.46 core at 25,000 commits/s, and a second would say nothing about the lag of the first. |
| **A slot that is read after the run** | Chosen. It costs only WAL on disk during the run. Reading it took 3.4 s for 500,000 commits and under 51 s for 4.8 million. |

So clients note only a position and a time for each transaction, and are told the commit times afterwards. The
walsender's share comes from polling the engine's own `sent_lsn`.

## What a client keeps

A digest of its state cannot be kept up under the default `replica`, where an update lacks the old values. Asking for
`replica=full` would have measured a mode that few use. Instead a client digests its first sync, and then the messages
themselves with their positions; the oracle derives the same two digests from the log. One client in a hundred also keeps
rows. Eleven workers held 151,500 clients at 100,000 deliveries a second on 0.93 core in all.

The checks can fail. Nine ways of spoiling a stream are a test. An engine with a planted bug that lost **one** update in a
whole `smoke` run was caught: three clients of one subscription had "167 changes of 168".

## Counting the source's reads

The engine's counters are totals. They cannot tell a storm's reads from those of new clients, nor show that one group was read
three times. So the engine's role has `log_statement = all`, and Kestrel takes the keys from Postgres's log. In a
`machine` run that gave 19,392 queries, 113,058 groups and 4,523 second reads: each exactly what the engine had counted itself.

## Writers

Each connection waits for its own fsync, so their number bounds the rate. On the shared disk (fdatasync: 1.3 ms at the median,
8 ms at p99), asked for 25,000 commits/s:

| connections | achieved | latest write | Postgres, cores |
|--:|--:|--:|--:|
| 64 | 15,348 | 9.5 s | 1.8 |
| 256 | 24,998 | 0.35 s | 4.5 |

The default is now one for every 100 commits/s. Turning `fsync` off would have been easier, but it changes when the walsender
sees a commit. With its files in memory, 64 were enough, on 2.5 cores for Postgres and 0.5 for the writers.

## Wrong guesses

- **That 64 connections were plenty.** See above.
- **That a few quiet seconds at the end were enough for everyone.** After every process was killed, one real client was
  reported as missing a delivery. Its last position was at the kill, and the real client backs off for up to 32 s, while the
  run waited only for the light clients. Now it also waits, for the same 90 s at most, for real clients whose last attempt
  failed. A later run with a short tail had three such clients, and all came back exact. That this was the cause of the first
  report is inferred, not shown.
- **That `nice` would give a run the machine.** Linux shares CPU between sessions first. In the first whole `machine` run the
  engine's and the workers' threads ran for a tenth of the time and waited for a core for 70–90% of it, and latency grew to
  minutes on 3.6 engine cores. The report now shows the CPU of everything else as `others`.
