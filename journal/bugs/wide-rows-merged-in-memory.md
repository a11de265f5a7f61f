# A transaction of wide rows was merged in memory

## How it showed

An update of 80 rows with documents of 10 MB was held whole in the ingester's memory (`source/wide-transaction-is-merged-in-memory`).

## Cause

The merge of the external sort loaded the first entry of every run, and a row of over 8 MiB is a run of its own. A run's buffer also never shrank.

## Fix

A run loads only as far as its current key. The value is loaded when the entry is returned, and a buffer that grew for it is then given back.

## Cost

One more read and one more allocation for each entry that is wider than a read.

## Tests

`a_merge_holds_one_wide_entry_at_a_time` in `crates/sort/src/lib.rs`.

## Second reading

It survived a reading. Every run still holds its current key, so only wide keys could add up. A value that is cut short is an error, and not the end of its run.
