# Explain suggests an index that postgres refuses (open)

Found by a model's test of the operator's tools at `e2cbe868`. Its script, [`maintenance/explain-suggests-an-index-that-postgres-refuses`](../../tests/known-issues/maintenance/explain-suggests-an-index-that-postgres-refuses.mjs), is expected to fail. The cause comes from reading the code, and no fix has been tried.

- Harm: `explain` suggests `CREATE INDEX CONCURRENTLY`, which fails. Takes: a partitioned table. Promise: P98.
- Cause: crates/query/src/explain.rs:72 and 78. Fix: print `ON ONLY`, an index for each partition, and `ATTACH`. Repeated: 2 of 2.
