# The cache of sort keys passed its bound, and emptied itself

## How it showed

In Kestrel's rough mix, 14 readers evicted at once, and left none of 512 MiB. Elsewhere, sixteen orders at once peaked at 2.3 GiB under that bound.

## Cause

Every reader that found the cache full made room, and each tightened the limits that they all share. A sweep held a lock that every ordered read needs. It did not count the runs that were being read, or what readers added meanwhile.
Each sort that was under way could take half the bound, and was counted only when it ended.

## Fix

One reader makes room at a time, and the others go on. A sweep locks one order at a time, and keeps all runs counted. The sorts that are under way share half the bound.

## Cost

When several very large groups are sorted at once, each keeps fewer keys, so a reader who pages far into one has it scanned again.

## Tests

The tests in `crates/store/src/replica/sorted_keys.rs`.
