# A standby that could never lead said that it was ready

## How it showed

A second process with its own data directory and a role without `REPLICATION` answered 202, so a deployment stopped the only working process (`failover/standby-that-cannot-lead-says-ready`).

## Cause

An ingester examined the database only once it had found the slot free.

## Fix

It makes the same examination on each new connection on which it finds the slot taken. An error makes it fail its health check with the reason. That holds for the standby ingesters of a cluster too.

## Cost

None.

## Tests

`end_to_end`: `a_process_that_could_not_lead_does_not_say_that_it_stands_by`.

## Second reading

It survived a reading. The examination is not repeated while the connection lasts, so a right that is revoked later shows only when the standby tries to lead.
