# Evicted rows stayed on disk

## How it showed

While clients read one group after another, the store's directory grew by nearly every byte that was read from Postgres: 784 MiB for 30 MiB of rows (`store/evicted-rows-stay-on-disk`).

## Cause

Each new group had the highest keys so far. The LSM tree prefers to move a table down whole if it overlaps nothing there, and it always had such a table. So it never merged the deletions into the rows.

## Fix

The numbers of new spaces come from 64 lanes in turn, so new rows lie among the old ones and compaction has to merge them. The script's directory now stays at about 200 MiB.

A full compaction from time to time was the other choice. It stops all other compaction while it runs, which would stall the log on a large store, and it needs room for a second copy of the rows.

## Cost

The rows of a fill are now rewritten as they move down the tree's levels, so fills cause more writes in the background. The format is the same.

## Tests

`the_rows_of_dropped_spaces_leave_a_real_disk` in `crates/store/src/replica/space.rs`.

## Second reading

The test fails with one lane. It passed nine times of nine with three copies on one busy core. Reading found no two spaces that can get one number.
