# The types accepted a misspelt relation

A model's review of the client's adapters at `e2cbe868` found this. Its script is `apps/types-accept-a-misspelt-relation`.

## How it showed

`include: { assignee: true, coments: true }` compiled, and got a 400. So did any relation of a shape that has none, and an unknown parameter beside the known ones.

## Cause

TypeScript looks for no unknown properties in a value whose type it infers.

## Fix

`query` and the hooks take `Checked<Name, Options>`, in which an unknown relation, at any depth, or an unknown parameter has the type `never`.

## Cost

A generic function that passes its options on must take `Checked<Name, Options>` too.

## Test

`clients/typescript/test/types/app.ts`.
