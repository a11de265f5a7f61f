# A store that started on a full disk never made room

## How it showed

The node tried to open its disk every second for ever, although it had old history to give up (`store/restart-on-full-disk-never-makes-room`).

## Cause

Only the end of a running session removed history, and opening a session begins with a write.

## Fix

If an opening is what first finds the disk full, the node reads its saved record and removes the oldest quarter of the history, without writing anything.

## Cost

Each start on a full disk gives up a quarter of the history that is over ten minutes old.

## Tests

`a_node_that_starts_on_a_full_disk_gives_up_its_oldest_history_once` in `crates/store/tests/store/failing_disks.rs`.

## Second reading

Only read. The history that is given up raises the floor at the next opening, as after a session's end, so its clients are told to refetch. Nothing was found.
