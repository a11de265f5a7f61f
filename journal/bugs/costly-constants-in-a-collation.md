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

## What is open

`ORDER BY` refuses only a text with 2 KiB of symbols in a row. Shorter runs pass, and one comparison of two such texts can still take over a second, uncounted, on the engine's thread (`known_issue_…` in `costly_orders.rs`).
A lower bound for each text was considered and not made. A transaction's rows are sorted with thousands of comparisons, so a bound that made that safe would refuse a text with some thirty emoji in a row. It would also change which keys are reserved, on which the
store and the serve role of two builds must agree. The fix is to sort outside the engine's lock, or to count comparisons and pause between them.
