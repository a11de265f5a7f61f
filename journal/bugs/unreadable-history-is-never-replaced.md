# A file that gave EIO was never replaced

## How it showed

A client that needed a file with a bad sector got neither its changes nor a 409, and each of its attempts took the store out of service (`store/unreadable-history-is-never-replaced`).

## Cause

The store took every error of the device for a passing one, and opened the same files again.

## Fix

A read of the history or of the rows that fails with `EIO`, `EBADMSG` or `EUCLEAN` is an error of its own kind, which no longer ends the process at its start. If such reads still fail 10 s after the first, the node
empties its disk and rebuilds it, as for a wrong checksum. It forgets a failure after ten minutes without another.

## Cost

A disk whose reads fail for over 10 s but that would have recovered is rebuilt. Clients refetch if neither a peer nor the saved log has their history.

## Tests

The two tests of unreadable history in `crates/store/tests/store/failing_disks.rs`.

## Second reading

Only read. The cost is a little higher than is said above: two short failures between 10 s and ten minutes apart also empty the disk. That can cost a refetch, but gives no wrong answer.
