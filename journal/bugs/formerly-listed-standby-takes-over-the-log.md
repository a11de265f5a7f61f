# A standby that had been taken out of the URL took production's log

A model found this in its second reading of [another fix](promoted-staging-standby-takes-over-the-log.md). Its script is `second-reading/formerly-listed-standby-takes-over-the-log`.

## How it showed

Production listed its primary and its standby. The operator took the standby out of the URL before promoting it for staging, as the manual says. Staging's node, with production's NATS and `--name`, took the log from a working leader, and production's clients had staging's rows.

## Cause

The log keeps the last twelve addresses of all its leaders, and any of them counted as shared.

## Fix

The log now keeps its last leader's addresses apart from the earlier ones. A server of the same database on a later timeline needs one of the last leader's. The new field is optional, and a log without it is divided at its next record.

## Cost

If each ingest node has its own address for the database, one that is restarted after a promotion may have to wait until another leads.

## Tests

`a_standby_that_was_taken_out_of_the_url_before_its_promotion_is_a_copy`, in `claims.rs` of `ingest`.
