# A subset's constants could keep glibc comparing for seconds

## How it showed

It was found by timing comparisons against the steps that they are charged, and has no script.
In `en_US.UTF-8`, one comparison of two texts of 500 × U+20000 took 1.5 s and was charged a million steps. A filter has 32 million for each row, and runs on the engine's thread.
Planning `name > $1 AND name > $2 … ORDER BY name` with 240 KB of emoji took 4 s, and was charged nothing for the comparisons.

## Cause

glibc finds a character by walking a list, which can take 6 µs. The charge took every character to cost the same.
And the constants that a seek's edges come from were sorted outside any allowance.

## Fix

A collator says what it may take to find each character, and a comparison is charged by that.
Finding an edge, or putting a list in order, has an allowance of its own. A constant that is too costly is not used to seek, and the filter is tested on each row as always.

## Cost

In a glibc collation, `<` and `>` now fail on a text with about 500 common emoji in a row, 130 other characters from beyond U+FFFF in a row, or 100 KB of Thai. `=` and `ORDER BY` are as they were.
A page that starts after a text of over 14 KB, or after one with hundreds of symbols or Hangul in a row, is read from the start of the order.

## Tests

`costly_orders.rs` in `sv-query`.

## Second reading

It survived a reading. A constant that is passed over only widens an edge, under `AND` and `OR` alike, and a list with one such value falls back to its two edges.

## Sorting

`ORDER BY` refused only a text with 2 KiB of symbols in a row. Shorter runs passed, and one comparison of two texts with many of them took minutes, uncounted, on the engine's thread.
A lower bound would have refused a paragraph of Korean, or thirty emoji in a row. glibc's sort keys are no way out, since they disagree with its comparisons.

So the engine now compares such texts by itself, from the locale's tables in memory (`weights.rs` in `sv-collation`). It looks each character up once, in a trie, and reads a run backwards from the elements that it has kept.
glibc makes two slips in such a run, which is why its keys disagree, and Postgres's order has them too. Both are reproduced.
Short and ordinary texts still go to glibc. The tables are used only if they sort the sample and some runs as glibc does. If they do not, and in ICU, a text is refused if its runs add up to more than 4 million steps and 64 a byte.

Against glibc 2.36, 3.9 million random pairs of nearly equal texts in eleven locales gave no difference. The locales were `en_US`, `sv_SE`, `cs_CZ`, `de_DE`, `da_DK`, `hu_HU`, `fr_CA`, `th_TH`, `ko_KR`, `ja_JP` and `zh_CN`.
Two texts of 100 runs of 500 × U+20000 now take 10 to 20 ms, which is no more than English of that length. That was on a busy machine.

It costs about twice glibc's time for texts of over 256 bytes, a scan of shorter ones, and a few megabytes for each locale. It relies on a layout that glibc does not document. A build without it sorts the texts that ICU now refuses.

### Reading of the tables

A reader compared `weights.rs` with `strcoll_l` in 39 locales of glibc 2.36, and in 12 of each of 2.31, 2.41 and 2.43. The texts were every element of the locale with its neighbour, and 100,000 nearly equal pairs of contractions, marks,
ignored and unassigned characters. None of the 11 million pairs differed, so the order is also transitive across the length at which the engine takes over. The code shares no text or structure with glibc's.

Other releases had only the trial at the start, whose accents prove nothing in a locale that has no rule for them. So the tables are now read only from 2.31 to 2.43, and other releases refuse costly texts as ICU does. To widen that, repeat the comparison.
Ordinary long texts stay on this path, since finding out that one is ordinary would read all of it for each comparison.

A second reader checked the range. It is applied to what `gnu_get_libc_version` returns, which is the library that is running, whichever one the binary was linked against. The source must have that same release.
So a binary built for 2.17 reads the tables on 2.36, and a node on 2.28, as in RHEL 8, refuses such texts.

In ICU a text must average runs of over 60 marks to be refused, which no language has.

### Two builds

From `c850b071` on, a text that is refused for its runs has a reserved key, which comes before all others. Earlier builds give it its true place. Each page of an ordered read begins after the last row of the one before, and may come from another node.
So if an earlier store gave the first page and a later one the next, neither returned the row, and a window or a subset lacked it with no error. Other rows could be skipped too, if a page ended with such a row and the other build was asked for what follows it.
It was found by reading, and has no script.

**The fix.** Earlier builds of both kinds name no rule, so a read cannot keep to one. But all builds agree on every other row. A read that involves an earlier build therefore goes on as always, unless it meets a row with a reserved key. Two optional fields say when that is so, and each counts as set if it is absent.

- A page has `is_from_earlier_build`, and a merged page has it if any part does. The serve node does not take such a part if it has one of those rows, or begins after one. It asks another copy.
- A range has `is_cautious`. A store refuses a cautious read if its groups have one of those rows anywhere. An earlier serve node's reads are all cautious.
- After a page from an earlier build, the rest of a read is cautious, since that store may have left such a row for a later page. A subset's cursor carries this on. A window begins again, because it reads the reserved keys and its own stretch side by side.

None of this applies to a glibc whose tables the engine reads, where the builds agree.

**The cost** is only while two builds run, and only in the other collations. A window that meets an earlier store reads its first pages twice, and a store looks for reserved keys before each cautious page.
One text that is too costly to order can then hold up the windows and subsets that read its group, even those that do not admit it. That includes a text on which the two builds would have agreed.

Two earlier builds, one from each side of `c850b071`, still disagree with each other. No change to a later one can mend that, so [do not run them together](../../docs/operations.md#upgrading).

**The tests** are `two_builds.rs` in the engine, the cluster and the store. The engine's gives the first five pages of windows and subsets to each build in every combination. They imitate the earlier rule in one process.

Giving the text its true place again would have brought back the slow comparisons in the store, and disagreed with the builds since `c850b071`.

**Second reading.** Nothing gave a wrong answer. Real clusters ran `62997620` beside the fix, with old stores and a new serve node, the reverse, and a mix of both.
Under writes and moves, about 18,500 states of windows and 1,600 paged subsets in ICU agreed with Postgres. There was no refusal or refetch, and no change took over 70 ms.

With a costly text in a group, its windows waited and its subsets got a 503, as the cost above says. Windows of the same plan in another group went on, and so did a new serve node with only new stores.
A window that was waiting still waited 50 s after the text was deleted, since it reads at its old position. It caught up with no refetch as soon as the stores had the serve node's build.

The engine's test accepts a refusal where the earlier one wanted every row, but demands every row if no text is disputed. It did not try two builds with a filter that leaves the disputed row out, and now does.
A window begins again at most once, since its ranges stay cautious. That was only read. No real build from before `c850b071` was run.

The fixture of ordered reads is as strict as before. `random_range` makes the same draws and the same ranges, and `sorted` differs only for a row at which it used to panic.

## What was left

A comparison of two long texts that differ only in accents or case took about 0.1 s a megabyte, and was neither counted nor interrupted. [That has been fixed too](long-texts-hold-up-a-sort.md).
