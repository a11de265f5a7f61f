# Resume over a renewed permission freezes the node (open)

Found by a model's test of the core at `e2cbe868`. Its script, [`core/resume-over-a-renewed-permission-freezes-the-node`](../../tests/known-issues/core/resume-over-a-renewed-permission-freezes-the-node.mjs), is expected to fail. The cause comes from reading the code, and no fix has been tried.

- Harm: the whole node stops. One returning client of 20 rows made a bystander wait 12, 29 and 19 s (16 to 22 s of CPU; control 0.1 s). In one of those runs /v1/health took 12 s. With 30,000 updates, /metrics did not answer in 30 s, and a window did the same (bystander 33 s).
- Takes: plain use. A subquery compares a column that is often written (`active_at > now() - …`, or `> '2020-01-01'`), and one row is updated 20,000 times while a client is away. A sliding `sessions.expires_at` should be the same. `--linger 1s` only shortens the absence.
- Promises: B4, D49, D81.
- Cause: `Probe::is_supported` (crates/engine/src/probe.rs) scans the kinds of all retained positions. `Locator::by_name` (moves.rs) calls it twice for each delta, and `Cohort::locate` (cohort.rs) does a page of deltas in one step, which it charges only afterwards.
- Suggested fix: index a value's kinds by the span in which they are present, and let locating end the page when its budget is spent.
- Same mistake (read): `has_two_rows`, `Lookup::contains` and `is_supported`, `tallies::filters::is_supported`.
- Repeated: 3 of 3 (one with SINCE set, without now()).
