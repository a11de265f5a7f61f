# The store could open more files than were reserved for it

## How it showed

It was found by reading. A large store keeps 2,048 files open, but clients could take all descriptors except 1,024. The store would then have failed to open a file, and closed its disk.

## Cause

The two limits were set apart from each other.

## Fix

One function divides the descriptors. The store gets a sixteenth of those that are not reserved, up to 2,048, and keeps no more open.

## Cost

A node with a store takes that many fewer clients. Under a limit of less than 33,792 files, a large store reopens files more often.

## Tests

The tests in `crates/sharedview/src/process.rs`, and `no_more_files_are_kept_open_than_were_allowed` in `crates/store/src/disk/directory.rs`.
