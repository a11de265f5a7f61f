# Owner of a table with policies cannot be dropped (open)

Found by a model's test of the operator's tools at `e2cbe868`. Its script, [`maintenance/owner-of-a-table-with-policies-cannot-be-dropped`](../../tests/known-issues/maintenance/owner-of-a-table-with-policies-cannot-be-dropped.mjs), is expected to fail. The cause comes from reading the code, and no fix has been tried.

- Harm: `DROP ROLE` of a table's former owner fails. Takes: row-level security, and an engine with the owner's rights. Promise: P73.
- Cause: `isolate_reads` gives the owner a temporary function, which a pooled session keeps. Fix: drop those, or close idle connections, when a table's owner changes or it leaves. Repeated: 2 of 2.
