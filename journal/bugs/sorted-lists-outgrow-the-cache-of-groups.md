# Sorted lists outgrew the cache of groups

## How it showed

A model's review of live delivery found it at `e2cbe868`. Its script is `live/sorted-lists-outgrow-the-cache-of-groups`.

With lists in four orders, the cache took 200 MiB under `--hot-group-bytes 64MiB`.

## Cause

A cached group charged the meter for each of its orders and columns of hashes, but never asked for room.

## Fix

The meter knows its limit. From fifteen sixteenths of that, a group makes no new order, and the store answers the read. Hashes are then made for one read, and not kept.

## Cost

While the cache is full, a read in a new order goes to the store.

## Test

`the_orders_and_hashes_of_a_full_cache_stay_within_its_limit` in `crates/serve/src/hot_groups/image.rs`.

## Second reading

A second model read the change, and found no new fault in it.

## Since then

[The row cache](../row-cache.md) has replaced that code, and reserves each order in the process's account. The test is now `the_account_is_within_a_tenth_of_the_memory_in_use` in `crates/rows/tests/memory.rs`.
