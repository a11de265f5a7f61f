# Decoding a batch could take thousands of times its size

## How it showed

`make fuzz` failed, because a damaged batch of under 4 KB took 5 MB. A crafted one of 33 KB took 456 MB. Both need a right checksum, so only a faulty or hostile peer could send one.

## Cause

serde reserves up to a megabyte for each list that claims to be long, and lists nest. Separately, LZ4 expands a list that repeats itself 255 times, and a change of three bytes takes 72 in memory.

## Fix

Every message is walked once without allocating, which proves its lengths, before it is decoded. A batch may have 65,536 transactions and changes, and one more for each byte of its encoding.
An ingester cuts a batch at a megabyte of memory, so it never writes more than about 30,000. Decoding stops at the first item that is malformed.

## Cost

A message's named fields are parsed twice. The packed lists, which have nearly all the bytes, are skipped in the first pass. A catalog that repeats itself can still expand more than LZ4 alone would make it.

## Tests

`repetitions` in the fuzz test of `sv-log`, and that test with the 2,000,000 inputs of `make fuzz`.

## Second reading

I looked for a real batch that the new bounds would refuse. Only the ingester's batcher makes one with changes, its size is not a setting, and it lists unchanged values in order.
The fuzz tests of the log, the store, the cluster and filters pass at the size of `make fuzz INPUTS=200000`.
