# Kestrel's rough mix is late (open)

## How it showed

```sh
kestrel run --profile machine --seed 29337380 --mix dependencies,batches,filters,windows,channels --seconds 40
```

At `6a90f99` this collapsed twice. On an idle machine it was once exact, but its slowest delivery took 5.9 s and its failover 22.7 s. [Six later runs](costs.md#the-rough-mix-no-run-finished) were stopped before their report.

## The runs

Each run had some cores of a VM with 32, whose other cores were full. Its files were on tmpfs, and `perf` sampled it. The builds were optimised without LTO. Runs 2 to 4 also had [an attempt at large transactions](large-transaction-delays-everybody.md) that was later taken out.
Postgres needs about four minutes for one GIN index of the full size, so the runs began from a copy of its loaded data.

| run | cores | clients | commits/s | exact | slowest delivery | slowest storm | failover | the cores were |
|--:|--:|--:|--:|---|--:|--:|--:|---|
| 1 | 20 | 163,500 | 25,000 | stopped while Postgres loaded | | | | |
| 2 | 20 | 163,500 | 25,000 | stopped before the oracle ended | p99 rose to 38 s | | | 62% busy, and compilers took the other 38% |
| 3 | 10 | 65,400 | 10,000 | yes | 4.4 s | 4.2 s | 18.1 s | 98% busy |
| 4 | 10 | 35,100 | 8,000 | yes | 2.2 s | 0.8 s | 4.9 s | 85% busy, and 99% in the failover |
| 5 | 20 | 163,500 | 25,000 | stopped before the oracle ended | p99 rose to 31 s | | | 97% busy |

Runs 3 and 4 had `--subscriptions 16000 --views 0.5 --rows 1000000`. Run 3 added `--clients 60000 --commits-per-second 10000 --seconds 30`, and run 4 `--clients 30000 --serve-nodes 6 --commits-per-second 8000 --concerned 0.06 --seconds 20`.
Run 5 has both fixes below. Run 4 has the first, and the lookup by key in place of the second. No run of the full size had cores to spare: in run 5 the engine took 10 to 11, Postgres 7, and the load generator 2.5.

## Causes

**A large team was read from Postgres twice,** and no other first sync had a connection for 10 s. That would make the first clients current later than at `6a90f99`. It came with one of our fixes, and [is mended](moves-wait-behind-others.md#a-large-team-was-read-twice).
In run 2, 556 clients were current after 12 s and after 17 s. Run 5 read the team once, and had 1,922 and 4,358. We did not run `6a90f99` beside it.

**Windows over the large team caught up slowly.** A window's move may read 82 rows for each of its transactions. A page of catch-up spans hundreds, so it reads every row of every project that came or went: 1,500 to 4,700 from each store node.
The store searched its tree for each of them. After the failover of run 3, that took up to seven cores for the last few clients, and they were current after 18 s where the p99 was 11 s.

**Too little processor time.** In run 2 every thread waited its turn. The store's one thread for the log ran about a third of the time, and applied 15,000 of the 27,000 changes a second. Moves waited for the store, the serve nodes' buffers filled within 10 s, and their clients had to catch up, which added to the store's work.
Nothing gives that thread priority over reads. In run 4, the only deliveries over 2 s were of the second in which the cores were 99% busy, and none took over 0.7 s before the failover.

**Not traced.** In run 5 the store stayed within about 2 s of the log, and its reads took 1 to 4 s on average. Yet the p99 grew by 0.6 s each second, and from the tenth second over 1,500 subscriptions of one node were more than 5 s late.
So something in live delivery loses ground when the store is slow, until the lease ends and those subscriptions catch up. The store then spent ten cores on ordered reads at old positions, half of that in their history.

**A slow store's delay is multiplied.** We then gave the engine alone a store that takes a fixed time for each read. While users join a team of 33,000 projects, its small moves [wait with the joins](joins-of-a-large-team.md#cost), and so do the edits behind them.
Reads of 0.9 s made a member's window 2.6 s late, and reads of 2 s made it 5.9 s late. Without joins it waited for one read. The delay grew for 8 s and then stayed level, so this may be a part of run 5, but does not explain it.

## Fix

The store now scans a group once if an ordered read wants a quarter of it or more. It scans at most twice the size of the page in all.

**Tried: the tree's own lookup by key,** in place of a scan of one key. `disks::damage_to_any_file_is_never_served` then failed once in 15 runs, and we did not keep its message. A lookup stops at the newest level that has the key, where a scan takes the highest sequence number. The two might differ after damage to a journal, so we took it out.

**A page of catch-up now skims its moves.** Nearly all of those rows are far beyond every fence. So each move first gets the quota of four transactions, and is cut there as any large move is. A cut beyond a window's margin changes nothing.
A cut inside it would make the window read its first rows again for each transaction: the smaller quota alone read 193,690 rows where 4,000 had moved. So such a window gives up, and has the page again with the whole quotas.
The rough mix has not been run since.

The `random` tests and the simulation have too few rows to reach that quota. So they were also run on a build that skimmed every move of a catch-up, with a quota of 1 or 6 rows.
All five `random` tests passed 800 fresh seeds, the two of windows 1,200 more, and the simulation 400. Those had about 66,000 cuts beyond a margin and 640,000 inside one. With the real quota, the simulation passed 300 more.

## Cost

An ordered read may scan four times the rows that it returns, and holds them until its page is made.
A window that gives up has its page of changes read twice, and its first rows too if it had no margin yet. It tries again apart from the rest of its cohort, and skims again on its next page.

## Tests

`groups_are_scanned_only_if_many_of_their_rows_are_wanted` and `a_resume_shares_the_fill_of_a_large_team_unless_it_wants_only_a_part`, in `crates/store/tests/store`.
In the engine's `long_absences.rs`, `a_window_that_catches_up_reads_few_rows_of_the_projects_that_came_beyond_it` read 4,164 rows before the skimming. The test after it fails if a window does not give up.

`known_issue_joins_of_a_large_team_multiply_a_slow_store_s_delay_for_its_windows`, in `moves.rs`, is expected to fail. It has the reads of 0.9 s, in simulated time.

No test shows the shortage of processor time, or the delay that keeps growing.

## A second reading of the skimming

Someone who did not write it found no wrong window, no message that differs from live delivery's, and no retry that does not end. Nothing was changed in the engine.

**Added:** `skimming.rs`, in the engine's tests. It reaches the real quota. Six windows resume together, also from inside a transaction, and each page must be just what was delivered live.
It fails if a window that skims ignores the cuts inside its margin. It passed 100 more seeds, in which windows finished 5,682 skimmed pages and gave up 4,031.

**Run:**

- The engine's five `random` tests passed 200 fresh seeds with quotas of 1 to 9 rows. The end-to-end `windows` and `random` tests passed with the real quota.
- Without skimming the former expected failure reads 4,164 rows, with its old ids and with its new. It passes with both. Without the retry, the test after it reads 193,690.
- The simulation catches the planted `window-cut-ignored` at seed 0.
- The reviewers' `window-resume-is-quadratic` and `resumed-windows-lose-ground` pass, on two cores of a busy machine. The second ran twice more on each of two builds. Its forty windows took 3.0 and 3.5 s at `41c6ea59`, and 3.3 and 3.4 s with skimming. One alone took 0.49 and 0.51 s, and then 0.61 and 0.65 s. That difference was not traced.

**Only read:** a retry never skims, so a request is tried again once at most for this reason. Any cut inside the margin causes it, also that of a large transaction, and so does any refusal.
Two builds were not run in one cluster. No format changed, and a transaction's messages depend only on the window before and after it.
