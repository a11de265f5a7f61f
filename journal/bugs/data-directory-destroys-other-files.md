# A data directory's other files were emptied or deleted

## How it showed

`operations/data-directory-destroys-other-files`. With `--data-dir .` in a project, the engine emptied `lock` and `log/<number>.log`, and deleted `store/rows` and `store/history`.

## Cause

The engine took any directory for its own.

## Fix

A node marks its directory with an empty file, `sharedview-data-dir`, before it writes anything else. It refuses a directory that has no mark and is not empty. `lost+found`, `.gitignore` and a few such names do not count.
A directory of an earlier build is known by its store's format file, or by an empty lock beside a log segment or a node's id, and is marked. The log also takes only files with a segment's full name of twenty digits.

## Cost

None. Earlier builds ignore the mark.

## Tests

`crates/sharedview/tests/protocol/data_directory.rs`.

## Second reading

The directories that `6a90f99` leaves for a single process and for each role of a cluster are all taken. The fix had broken two things, which are mended and tested.
`compose.yaml` wrote the doctor's SQL into the engine's volume, which the engine would then have refused. And an ingester whose directory was emptied while it ran wrote `addresses` again, and then refused to start.
A third reader read those two mends, and found nothing to try.
