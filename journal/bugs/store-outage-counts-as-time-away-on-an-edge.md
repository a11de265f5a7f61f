# Store outage counts as time away on an edge (open)

Found by a model's test of the core at `e2cbe868`. Its script, [`core/store-outage-counts-as-time-away-on-an-edge`](../../tests/known-issues/core/store-outage-counts-as-time-away-on-an-edge.mjs), is expected to fail. The cause comes from reading the code, and no fix has been tried.

- Harm: needless refetch. After 20 s away and 25 s of waiting for the stores, an edge answers 409 `too_far_behind`. A serve node resumes the same client.
- Takes: defaults, edges, an outage of the stores. By reading, a locked table does the same, and a window needs only twice its limit in changes.
- Promises: D10 ("outages do not count"), D9, N11.
- Cause: only `take_answer` (crates/serve/src/driver.rs:244) calls `recent.forget()` after a failed read. An edge has its own `RecentFrontiers`, which never hears of it (edge/mod.rs, `tick`).
- Suggested fix: say in each update that reads have failed, and have the edge forget too.
- Repeated: 2 of 2.
