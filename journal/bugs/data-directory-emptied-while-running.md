# A process whose data directory was emptied stalled for good

## How it showed

By hand. A single process went on delivering, with a warning, until about 128 MB of its log were unsaved. It then answered 503 until it was restarted.

## Cause

The directory of its saved log had gone, so it could not make the log's next file.

## Fix

The process exits within a second, and says why. It does not make the directory again, because its locks were deleted too, and a second process could be using the path. It is safe to start it on what is left.

A spill directory that is missing is made again. One that cannot be written stops the stream at the next large transaction. Health was then 503 within 8 s, with that reason, and the ingester kept trying, so we changed nothing there.

## Cost

The process is down until something restarts it, and its clients then refetch.

## Tests

`a_process_whose_log_is_deleted_under_it_exits_and_can_start_again` in `crates/sharedview/tests/protocol/data_directory.rs`.
