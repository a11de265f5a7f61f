# An older engine's rows were shown in place of a count

A second model's reading of [the room that was made in the client's bundle](client-outgrew-20-kb.md) found this. Its script is `old-engine-ignores-a-grouping`.

## How it showed

With the engine of `2b732361`, from which the changelog still describes an upgrade, a query for `count(*)` was `live` with the shape's plain rows. The client of `e2cbe868` refuses it.

## Cause

That engine ignores the parameters that it does not know. The client's check for this had been deleted, with its tests, to save bytes.

## Fix

The check and both tests are back.

## Cost

It takes 50 bytes of the bundle, of which 19 were saved elsewhere.

## Test

In `clients/typescript/test/network.test.ts`: "a query is refused if the engine has ignored its grouping or its relations" and "a query that an engine was too old for is tried again".
