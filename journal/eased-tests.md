# Tests that were eased, read again

An independent list names tests that were deleted, renamed or eased, as K109 to K125. A model that had changed none of them read each commit beside today's test. It also read the latest changes to the campaign's judge, and nine scripts that drove the old package.

## The list

| item | what changed | verdict | what was done |
|---|---|---|---|
| K109, `727f10b4` | Three failing scripts of `pglite-sync` were deleted. | Less strict | Nothing. They have been back in `tests/known-issues/operations` since `35134523`. |
| K110, `44c5656e` | Four expected failures were renamed `risk_`. | They ran, but nothing required the README to list them. | They are `known_issue_` again. |
| K111, `e75fea96` | Thirteen expected failures went with the old package. | Less strict for one, which is in Electric's client and is still open | **Restored** in `clients/typescript/test/electric-subsets.test.ts`, with a control. Like the old one, it has a stand-in for a node. |
| K112, `bc5cb7e7`, `0658d017` | Two expected failures became passing tests. | As strict: the same workloads and 5 s, and the engine changed. | Nothing. The two delays under real load stay open **with no test**, since one would race a clock at full load. |
| K113, `191d6374` | A cut-off read must cost its deposit, and not its exact bytes. | As strict as can be: no node that can be reached knows those bytes. A read that is not cut off must still cost exactly its own. | Nothing |
| K114, `36d29eea` | A timed script became a test of the engine. | Less strict: 5,000 projects for 50,000, far fewer edits, and a clock of its own. But it also checks the rows, and counts the reads. | **Not restored.** The script allows 4 s under 5,000 commits a second, and would be flaky on busy cores. |
| K115, `df6bb214`, `3b0e37d4`, `36d848b5` | Tests went with refused tables, and with two builds in one cluster. | The product was narrowed, and the tests followed. The two crashes have passing tests, and the expected failure for a partition is back. The manual says to stop every node for an upgrade. | Nothing |
| K116, `bc094aa2` | A slow spell ends on time. | As strict, with the longer scenario, which runs the two seeds that had failed. | Nothing |
| K117, `801ff8c5` | The smallest pages were raised. | It was less strict. | Nothing. `6cd3d27d` gave them back to the engine's random test. The simulation keeps the larger ones, since it has a limit of time. |
| K118, `488713e9`, `19a7c853` | A second join is allowed. | Less strict | **Not restored**, since it failed in five runs of nine. `known_issue_so_does_one_about_a_unique_index_that_is_the_key` forces what is probably that race. |
| K119, `01e94ddd` | The 5% of a comparison is measured with 20,000 rows, for 3,000. | Less strict | **Not restored.** A refetch costs about 7 KB at any size, so 3,000 rows cannot meet it. The manual promises no share, so it is no expected failure either. |
| K120, `49576a44` | 40 statements for 32 | As strict, with exactly 1,000 groups, and exactly 32 statements for a lone client. | Nothing. 32 for two clients was flaky. |
| K121, `95c637dd` | A window of 10 for 50 | Less strict: nothing counted the rows of a window that opens in several pages. | **Restored** as a test of its own. It may make requests, since only one page comes on the channel. |
| K121, `a1589519` | A benchmark was deleted. | As strict: it was ignored, and can be run by hand. | Nothing |
| K121, `20f3c99a` | 300 seeds for 100 | Stricter for violations. A rare path has more seeds in which to be taken. | Nothing |
| K121, `f41f38f7` | CI hunts bugs that take 3 seeds, for 10. | Less strict, by 23 planted bugs | **Restored.** All are caught. The whole test now takes 124 s of one core. |
| K121, `63551426` | 120 s of quiet for 60, at half the allowance | The store was changed, to save up half as many writes a second for twice as long, and the test was scaled to match. Only a fill after a crash is at stake. | Nothing. We tried 60 s, which fails, as that design says it must. |
| K122, `36524595` | The demo's check skips states with a pending write or a search, and scrolls 65 screens. | The old demo had neither kind of state. The client's tests judge guesses, but only two states of a search are checked. The scrolling is less strict. | **Not restored.** It takes Chromium and a million tasks, and we could not have run it in time. |
| K123, `8432bd7d`, `12a5bd11` | Random tests excused more lateness. | As strict. `78d6acef` undid the first, and the second's excuses hold only in seeds that shrink the limit concerned. | Nothing |
| K124, `9ffd6c21`, `931e014c` | A unique index is a key, and writers stay paused. | As strict. The first judges rows where it had expected a refusal, and the second changes no rule. | Nothing |
| K125, `64f9a647`, `fac4b703` | Independent checkers time only commits that change a result, and excuse a `TRUNCATE`'s refetch from when its `COMMIT` is sent. | Both follow the promises. Only their records were read, and [an earlier reading's doubt](promises.md) about a crash just after the `TRUNCATE` stands. | Nothing. CI does not run them. |

## The campaign's judge

| rule | verdict | what was done |
|---|---|---|
| A session of subsets is dated from the previous 409. | As strict. It holds only until the stream is first heard, and the reason and the count must still fit. | Nothing |
| `retention` counts from the last `up-to-date`. | Less strict. A client that was catching up was excused even after it had passed all that was lost. | It counts from its last transaction, if that is later. |
| A 400 is tested in the history of its moment. | As strict, and stricter after a history's end. | Nothing |
| Transactions before a channel's new handle are not compared. | Slightly less strict, for one checkpoint at each new handle. Their rows are still judged, and the simulation requires one of the two orders. | A new seal alone no longer counts as a new handle. |
| Signed clients are not compared for `Unrepeatable`. | Less strict, for a quarter of the clients | Handles are compared without their seals. |

The four short rounds then raised no `Unrepeatable` and no `NeedlessRefetch`. **Seed 3 failed with one `FalseHealth`,** on four cores that it shared with another round and a build. A probe's first sync took over 10 s as all the clients arrived. It passed when it was run again, and that rule was not changed.

## The nine scripts

The tests are in `clients/typescript/test`, unless they are in Rust.

| script | tested with today's client by | what was done |
|---|---|---|
| `aborted-stream-silences-checkpoints-for-ever` | "a query that is closed holds nothing up, although its request never ends" | Nothing |
| `channel-never-passes-a-large-row-on-a-slow-link` | "a frame that takes longer than a heartbeat arrives" | Nothing |
| `channel-over-its-limit-stalls-every-shape` | "one query too many is refused alone" | It now also requires the others to reach a later commit. |
| `checkpoint-announced-before-sse-stream-has-it` | Only the simulation had a slow listener. | **Added** "a listener that never ends keeps no query behind" |
| `checkpoint-announced-while-a-shape-is-left-behind` | That new test has three of its four cases: a slow listener, a later query and an equal one. | **Added** the fourth, a refused token |
| `checkpoint-goes-back-on-a-lagging-node` | "a resume names the last checkpoint and its history", with the node's half in `no_checkpoint_is_before_the_cursor_although_no_shape_resumes_from_it` | Nothing |
| `huge-transaction-is-dropped-silently-by-the-package` | "a transaction that no string can hold arrives whole", with 600 MB over a POST | Nothing. No test sends as much over a WebSocket. |
| `new-token-is-served-the-old-users-changes` | "… is shown none of the former's changes, with no call of refresh", and `live/access.test.ts` | Nothing |
| `subset-stays-ahead-of-later-checkpoints` | The client has no subsets, but a first sync can be ahead too. | **Added** "rows that were read ahead of the channel are in no checkpoint until it has come that far" |

The three new stories are in `checkpoints.test.ts`. They passed at once, so they found no bug.
