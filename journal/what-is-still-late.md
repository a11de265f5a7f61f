# What is still late, and why

Most known issues of lateness were listed before the engine and the store were redesigned, and we guessed that many had gone with their mechanisms. **None had.** The Rust tests are marked `should_panic`, so CI would have said so. Only the timed scripts can pass unnoticed, so we ran those, with `75edb5d1` built without LTO, on cores of their own.

| script | 8 cores | 4 cores |
|---|---|---|
| `large-transaction-delays-everybody` | fails: 3.2 s for an edit and 4.6 s for a move, behind 2.5 million rows | |
| `recovery-after-a-pause` | fails: 8.3 s, of which Postgres needs 2.1 s to decode the backlog | |
| `storm-of-different-windows` | passes | fails: 2.8 s, with 2.7 cores idle |
| `resumes-across-large-transactions` | passes | passes |

The last keeps its entry, since its test that counts work still fails. We did not run `many-scans-fall-behind`.

**Promotions are now in time if there is CPU to spare.** Seed 9102 of the campaign once had changes 5.9 s late. With 8 promotions in place of 17, on ten cores, it had no violation among 4,312 clients, and the slowest change took 1.2 s. Seed 9101, with all 17 and on shared cores, had none among 4,906, and its slowest took 1.35 s. The entry stays, because every client still has to resume.

## Why each remains

| issues | cause | what a fix needs |
|---|---|---|
| Transactions of millions of rows, subqueries behind a backfill, recovery from a pause | The log is one ordered stream, and a move's fill is usable only once its watermark has come through it. | Faster decoding and applying of a backlog. |
| Thousands of scans, a scan's resume, a backfill that only a costly condition rejects | A filter with no key is tested against every change. | An index for arbitrary filters. Refusing resumes [made it worse](bugs/many-scans-fall-behind.md). |
| Huge subqueries, `NOT IN` on several columns, long arrays, over ten keys, a tiny buffer | Each falls back to a general path that is exact, and reads more. | A mechanism for each case. |
| Values of 100 KB, or of tens of megabytes | The history has a value twice for each update, and each client reads it again. | A new format for the store. |
| Thousands of replaced windows, a window's long absence | A window is worked out by itself, for each transaction. | A resume that skips states, which the protocol forbids, or more workers. |
| A lock on a row type | [The walsender takes the lock](bugs/lock-on-a-row-type.md), and there is one walsender. | Refusing such columns, which a released build accepts. |
| A resume beside hundreds that need locked rows | Each stuck part of a cohort holds pages. | [Word from the source](bugs/locked-table-holds-up-others.md#what-remains) that a fill is queueing. |
| A command on 2,000 tables, a concurrent detach | Changes wait until the check has shown them to be right. | A change to the code that notices migrations, where a mistake gives wrong rows. |
| Few free slots | Without a grant or a slot, a role cannot make Postgres write a restart point. | Nothing that the engine can do. |

The issues of overload, edges, screens and failover have their own entries. Rolling restarts on busy cores were not run again.

**A related catch-up still works out a large transaction for each page.** A page is a thirty-second of `--buffer-bytes`, 4 MiB by default, so a transaction that gives one client 40 MiB is worked out ten times. A page that grew with the transaction would bound that, but a stalled client would then pin all of it. Keeping the events between requests needs another bounded cache. We built neither.

## Why few promises can be won back

One known issue breaks [a promise](promises.md), however rare it is, so a promise returns only with its last issue. Only D23 had a single issue with a small fix: [deleting a table's shapes](bugs/deleting-a-table-refetches-others.md). [Planned reconnects](bugs/planned-reconnect-looks-like-a-failure.md) were one of three for D90, and D63 needed only to be measured again.

| promises | what keeps them broken |
|---|---|
| B2, D2, D21, D33, D61, D62, D79 | Electric's client under `--electric-subsets` |
| B3, B5, D60 | A restore with RAM, which [no server can detect](bugs/restore-with-memory.md) for Electric's event streams |
| D36, D56, D67, D69, D96 | Choices of design |
| D9, D42, D51, D52, D53, D55, D83 | The code that notices migrations, or values that Postgres cannot stream |
| D43, D46, D49 | Postgres: few free slots, and the lock on a row type |
| B7, D89 | A NATS replica that keeps records which the others lost |
| B4, B13, D29, D45, D47, D48, D81, D90 | The costs above, long texts without sort keys, and overload |
