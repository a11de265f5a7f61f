# A parser that failed once nested rows under the wrong parent

A model's test of the clients and connectors at `e2cbe868` found this. Its script is `clients/failed-parser-nests-rows-under-the-wrong-parent`.

## How it showed

A parser threw for one related row, in a transaction that also moved a parent. After the value was corrected, the live list had one row twice.

## Cause

Patching a list uses up the former one. The query kept that if a later list threw, and so applied the patch again at each read.

## Fix

The query gives up its lists before it reads, and lists everything afresh after a failure.

## Cost and limits

None.

## Tests

They are in `clients/typescript/test`. `parsing.test.ts`.
