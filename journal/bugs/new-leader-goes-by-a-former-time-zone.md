# A new leader went by a former time zone

A model's review of the operator's tools at `37179653` found this. Its script is `upkeep/new-leader-goes-by-a-former-time-zone`.

## How it showed

`ALTER DATABASE … RESET timezone` put a database back in Sydney's time while a node stood by. Once that node led, it answered filters that depend on the zone in UTC.

## Cause

A session keeps the default zone with which it began. The monitor reconnected only if it had itself seen the setting go, but its connection was as old as the standby. The first join trusted a pooled connection in the same way.

## Fix

Both now ask the connection where its default came from. If that is a setting which has gone, they ask a new connection. Nothing is remembered between checks.

## Cost

One more small query at each of the monitor's checks.

## Tests

`a_connection_that_began_under_a_former_zone_is_not_believed`, in `handovers.rs` of `postgres`, has the takeover and the join.

## Second reading

A second model read the change, and found no new fault in it.
