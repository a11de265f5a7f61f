# Analyze in an open transaction keeps every leader out (open)

Found by a model's test of the operator's tools at `e2cbe868`. Its script, [`maintenance/analyze-in-an-open-transaction-keeps-every-leader-out`](../../tests/known-issues/maintenance/analyze-in-an-open-transaction-keeps-every-leader-out.mjs), is expected to fail. The cause comes from reading the code, and no fix has been tried.

- Harm: every client stalls, and the node is unhealthy, until the application's transaction ends.
- Takes: a job that runs a bare `ANALYZE` inside a long transaction, and a restart of the engine. By reading, any new session of the leader will do.
- Promise: D43, D45, B4. X54 admits that locks can delay the engine, but is marked BRIEF.
- Cause: `begin_checks` (sql/catalog_check.sql) locks `lives` in SHARE ROW EXCLUSIVE mode, and `restart_record` (sql/incarnations.sql) in SHARE mode. Both conflict with SHARE UPDATE EXCLUSIVE. So, by reading, do the joins' SHARE locks on `settings` and `key_joins`.
- Suggested fix: use row locks, or lock an object that ANALYZE and VACUUM skip, such as a view of no table.
- Repeated: 2 of 2 (15, 18).
