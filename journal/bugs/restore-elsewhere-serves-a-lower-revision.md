# After a restore at another address, a lower revision was served

Found by a second model's reading of [the fix for physical copies](physical-copy-brings-its-shapes-along.md), which caused it. Its script is `restore-elsewhere-serves-a-lower-revision`.

## How it showed

Containers had files with a `revision` and no `pool`. Their database was restored at another address, beside a new log. A container of revision 1 started first, and served its looser shape until a node with revision 2 started. At the same address it answered 503.

## Cause

The versions that Postgres had kept became hearsay, which contests only the files that it is related to. With no pool and no data directory, only their revisions relate two files.

## Fix

With no log, the leader also keeps each such version under a file id that no node has (`revision_alone`). Nobody can serve that, so a copy still brings no shapes into force, but it contests lower revisions as before.

## Cost

A new deployment on a physical copy refuses the differing shapes if neither its file nor the original's has a pool and its own revision is lower. A signal does not end that. It must add a `pool` or raise its revision, and its health check asks for the pool or a newer file.

## Test

`a_revision_with_no_pool_outlasts_the_log_and_the_databases_address`, in [`shape_origins.rs`](../../crates/sharedview/tests/protocol/shape_origins.rs).

## Second reading

An upgrade of Postgres and a dump [had the same hole](upgrade-or-dump-serves-a-lower-revision.md). The original's revision could also hide a copy's own deploys from each other, which that fix ends too.
