# The store believed files that it had not written

## How it showed

A healthy node served old rows after one bit of the LSM tree's manifest was flipped (`store/flipped-bit-in-manifest-gives-old-rows`), or aborted at every start
(`store/flipped-bit-in-manifest-aborts-every-start`). With a table file from a backup its first syncs lacked rows (`store/foreign-table-file-loses-rows`), and with a history file from
a backup a resume skipped a commit (`store/foreign-history-file-is-believed`). A journal from another directory was believed too, if it had made as many writes, and a flipped bit in the sequence number of a journal's last write aborted every start.

## Cause

The tree writes checksums of its manifests and of its tables, and never compares them. Every other check held in any directory: the numbers of history files, which seed their checksums, and the
numbers of writes both began at the same value each time.

## Fix

- Before the tree is opened, `disk/verify.rs` compares each manifest with the checksum in `current`, and each table with the checksum in the manifest. It also looks for a sequence number in the journals on which the tree would panic. It holds the tree's lock meanwhile.
- Each opening of the disk draws a random number. The numbers of new history files go on from there, so a foreign file has the wrong name, or fails its checksums if it is renamed.
- The numbers of writes go on from there too. A journal that does not continue the tables fails to remove their last number, and that was already taken for damage.
- The `format` marker has a copy, since earlier builds could not read it with a checksum. If the copy names this build's format and the marker differs from it but has the same length, the marker is damaged.

A node that finds any of this empties its disk and rebuilds it, as for other damage.

## Cost

Each opening reads all of `rows/`, so a restart takes longer by the time that the disk needs for that: about 16 s for 8 GiB at 500 MB/s. The format is the same, and earlier builds can use the directory.
History files that an earlier build wrote keep their low numbers until retention removes them.

## Tests

`foreign_files.rs` in `crates/store/tests/store`.

## Second reading

A node under heavy writes was killed 95 times, some of them during its start, and never took its own disk for damaged. A power cut was not tried on a real disk. Nothing broke.
A flipped digit in the `format` marker read as another build's format, so the node refused to start. The marker's copy was added for that, and a directory gains it at its first opening.

## Third reading

Only read. A copy that is missing or torn after a power cut is written again at the next opening, and an earlier build ignores it.
