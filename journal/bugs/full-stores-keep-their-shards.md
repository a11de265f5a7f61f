# A store with a full disk kept its shards

## How it showed

With one full store, a client whose offset had expired got 503s and never its 409. With two, a third of all groups could not be read although a healthy node was idle (`store/full-stores-keep-their-shards`).

## Cause

The node went on announcing itself and its shards, so it stayed their owner and was waited for without end.

## Fix

A store whose disk has failed follows the timetable of a node that is down. After 5 s it announces that it is leaving, so that its shards are copied elsewhere. After `--peer-patience` it announces that it has none, so that
nobody waits for its history. It is told to discard nothing meanwhile, and announces what it has once its disk works.

A disk that opens and then fills again would begin its 5 s afresh each time. So a node also announces that it is leaving from its third failure on, until its disk has worked for 30 s.

## Cost

A disk that is full for over 5 s, or three times in a row, causes its shards to be copied. After `--peer-patience`, clients whose history only that disk has refetch. The announcement has no new field.

## Tests

`failed_disks.rs` in `crates/cluster/tests/cluster`.

## Second reading

Only read. It found the disk that keeps filling, which has since been fixed. No way to a wrong answer was found.
