# The engine stayed with an old primary

## How it showed

The documents admitted that behind one host name the engine stays for good with an old primary that goes on streaming. It also stayed with the second of two standbys that were promoted to one timeline, although
it says that it follows the first in the URL (`failover/two-standbys-promoted-to-one-timeline`). Health was 200 in both cases.

## Cause

A leader chose its server only when it connected, and left it only for a later timeline on another listed host.

## Fix

Every 5 s the leader opens a new connection to its address, and ends its session if that reaches another server. It also leaves for a primary of its own timeline that comes earlier in the URL.

**Clients keep the old primary's state until a 409 reaches them, and no fix exists for that.** A client's rows change only when it receives a message. It received those rows while they were committed on the primary, before
anything could know that a standby without them would be promoted. The only way not to deliver such commits is to wait until the standbys have them, which is what `synchronized_standby_slots` does, and the engine honours it.

## Cost

One short connection to Postgres every 5 s.

## Tests

`end_to_end`: `an_old_primary_that_goes_on_streaming_is_left_when_its_address_has_moved` and `of_two_primaries_on_one_timeline_the_first_in_the_url_is_followed`.

## Second reading

It survived a reading. A failed connection does not end the session, and two addresses of one server are not taken for two primaries. The argument that no fix exists holds: nothing but a message can change a client's rows.
