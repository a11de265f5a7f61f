# Latest related row never catches up after an outage (open)

Found by a model's test of the core at `e2cbe868`. Its script, [`core/latest-related-row-never-catches-up-after-an-outage`](../../tests/known-issues/core/latest-related-row-never-catches-up-after-an-outage.mjs), is expected to fail. The cause comes from reading the code, and no fix has been tried.

- Harm: hang. After an outage of 40 s, ten clients were 101 s behind 60 s later, so the slowest had not moved at all. One core was busy, and health said 200. All their other queries wait too. Control (`id ASC`): current in 1.3 and 1.8 s. "Never" is by reading; it was watched for 60 s.
- Takes: defaults and one ordinary fault. `include: { messages: { orderBy: "id DESC", limit: 1 } }`, as in the manual, and 300 inserts a second under one parent. One client's resume over 30,000 inserts had not ended after 50 s either.
- Promises: D48, B4.
- Cause: `Sorted` (crates/engine/src/related/groups.rs) has places up to the frontier, and `first_rows` steps over every row of the follower's future, twice for each transaction. Unlike related/relation-with-a-rare-match…, no filter is involved, so testing only the deltas' rows will not cure it.
- Suggested fix: keep each reference's present first rows or its fence, and apply the deltas to that; or have `Sorted` follow the follower's position.
- Repeated: 2 of 2.
