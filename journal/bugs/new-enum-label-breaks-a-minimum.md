# A new label of an enum broke a live minimum

## How it showed

A model's test of aggregates at `e2cbe868` found it. Its script is `totals/new-enum-label-breaks-a-minimum`. After `ALTER TYPE … ADD VALUE … BEFORE`, a client that was written from the protocol's page had `min(severity)` as `medium` where Postgres had `high`. Our own client refetched, by a rule that only windows document.

## Cause

An enum's sort key is its label's rank. The handle left the labels out, so one stream had keys from before and after the ranks moved.

## Fix

The handle of an aggregate includes the labels of each enum that it groups by, or takes a `min` or `max` of. Any client then gets a 409.

Keys made of `enumsortorder` would spare that refetch. But the catalog lacks those numbers, and Postgres renumbers them when it runs out of room, so the 409 would be needed anyway.

The test showed that an aggregate which only compares an enum with a constant refetched without need, since the constant's rank was in its handle. That is now left out.

## Cost

Those aggregates refetch at each new label, as they already did in our client. They and the aggregates that compare enums by order refetch once at the upgrade.

## Tests

`a_new_label_makes_only_the_aggregates_that_send_its_rank_refetch` in the protocol tests.

## Second reading

Another model kept sixteen aggregates open in the old client and the new, through an upgrade from `e2cbe868`, two new labels of an enum and a restart of Postgres. One label was added while the engine was down. Each then had Postgres's values and order, or was rightly refused for its time zone.
