# Often updated related row holds up the node (open)

Found by a model's test of the core at `e2cbe868`. Its script, [`core/often-updated-related-row-holds-up-the-node`](../../tests/known-issues/core/often-updated-related-row-holds-up-the-node.mjs), is expected to fail. The cause comes from reading the code, and no fix has been tried.

- Harm: one client's resume had not ended after 60 s (37 and 60 s of CPU), and a bystander was 3.9 and 9.6 s late. As two queries it takes 1 to 2 s. Live, 1,000 updates a second of one related row made its only client 5 s late (seen once).
- Takes: plain use. One related row (a project's counter) is updated 80,000 times during an absence.
- Promises: B4, D49.
- Cause: `row_at` (crates/engine/src/related/lookup.rs) scans all versions of the row, and charges nothing to the turn.
- Suggested fix: as for 1. A related row has one version at a time, so a list ordered by position will do.
- Repeated: 2 of 2.
