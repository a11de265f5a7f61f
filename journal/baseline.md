# The baseline

**`af17b37`**, "Add the sharedview program", is the first commit that does the main job from start to finish. It is the first with a binary, and
under Kestrel's `smoke` profile that binary is exact: 1,525 clients and the real client follow a real Postgres, with no wrong state, gap, duplicate or refetch.
Later versions are measured against it.

It is one process and has no cluster, so it cannot carry `machine`: 150,000 sockets are more than a process may have here. It is compared at the most
clients that Kestrel puts on one process, under `machine`'s full rates of 25,000 commits/s and 100,000 deliveries/s.

```
git worktree add ../baseline af17b37 && (cd ../baseline && cargo build --release -p sharedview)
make bench PROFILE=machine ARGS='--clients 14000 --subscriptions 4000 --rows 3000000 --views 0.1 --seconds 30 \
    --engine ../baseline/target/release/sharedview'       # and again without --engine
```

[docs/performance.md](earlier-runs.md#against-the-baseline) has every run. In short, `56f640a` does the same work on 2.1–2.3 cores where the baseline takes
3.3–3.6, and their latencies cannot be told apart. The baseline was expected to struggle at this load, and it did not.

`2b732361` has since taken its place, and [two later builds were compared with that](kestrel-yardstick.md#two-comparisons-with-the-baseline).
