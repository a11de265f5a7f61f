# The fault campaign: counts, and what it found

[Guarantees](../docs/guarantees.md) says what is done and what is checked. Everything here ran on one shared 32-core
machine at a load average of 80 to 160, on builds from `0f788ad` to `f851202`. That is good for shaking out races and
poor for judging speed.

## Counts

543 faults in rounds that were judged, with 3.9 million transactions and 24 million states: **no wrong state, gap,
duplicate or needless refetch.** Three rounds broke a limit on time. The target is 500 faults at full load with no
violation, on one build, and that has not been reached: there are 160, on several.

| load | seeds | faults | outcome |
|---|---|--:|---|
| 2,000 subscriptions, 2,200 commits/s | 1, 2, 11, 20, 21, and 10 on a later build | 160 | clean |
| 2,000 subscriptions, 1,647 commits/s | 3 | 20 | clean, but the writers fell behind. They now have 48 connections, not 16. |
| 2,000 subscriptions, 1,936 commits/s | 10 | 4 | `NoRecovery` |
| 2,000 subscriptions, 2,097 commits/s | 30 | 40 | one `Late` |
| 100 to 200 subscriptions, 230 to 350 commits/s | 1, 100, 101, 200, 400 to 402, and 201 on a later build | 220 | clean |
| 150 subscriptions, with 1 KiB pages, 128 KiB of buffer, 400 KiB of held rows and a 2 s lease | 300, 301 | 60 | clean |
| 150 subscriptions | 201 | 39 | `NoRecovery` |

Undisturbed deliveries in the clean full rounds had a p99 of 53 to 644 ms. The random test of the single process ran 60
seeds in its first form, and 36 with tight limits, split transactions and kills, at about 29,000 states a seed. All were exact.

## Found in the engine

1. **Catching up has little headroom. Open.** Seed 10 killed every node and NATS server for 12 s. An ingester led 11 s
   after NATS had started. Clients then received 9,000 to 15,000 changes a second, against about 10,000 coming in, and after
   60 s only 77% were current. The same seed on `f851202` recovered in 31 s, but that is another run and not a fix: seed 30
   needed 56 s after a kill of 0.3 s, 17 s of it before an ingester led. How much of this is the starved machine is not known.
2. **A resume can take over 2 s. Open.** In seed 30, a client that came back after 80 s had its changes 2.07 s later. Its
   query has an `OR`, and the cluster had just recovered from the kill above.
3. **Two store nodes took 27 s and 37 s to enter a new epoch. Open, cause unknown.** Seed 201, after a failover that
   overlapped the loss of a NATS server and a reset of routes. The third took 0.2 s, and the cluster had not recovered after
   60 s. It did not recur with that seed on `f851202`, nor in 48 more faults on the slot, the source, NATS and the store.
4. **A million-row transaction took 656 MiB**, more than its own 430 MB. After the store's history moved into segments
   (`c42a90a`) the same test took 268 MiB, and three million rows also stayed under 400 MiB.

## Found in the tests

- **SIGTERM was awaited while other faults held** (seed 102, and by its symptoms 22). Once the node had already been killed
  by another fault, and a store node with the only copy of a shard is meant to wait. Now the signal is sent with the
  other faults, and the node has the same 60 s from their healing. It must also exit with success, which was not checked before.
- **Promotion was not idempotent** (seed 31). The replay cancelled the statement that had asked for it, and every retry
  then failed because the replica had been promoted.
- Those three rounds ended before they were judged, and are not counted.
- A test expected a first sync by a new column to finish while a commit was streamed but not yet visible. It cannot: that
  arrangement's history begins after the commit. The test now lets it wait, and still judges its rows.

## Decisions

**Proxies and a preloaded library, not namespaces and mounts.** They need no root, so the same campaign runs in `make test`
for anybody. The price is that loss is modelled as delay, and that a partition is by link and not by pair of hosts.

**Episodes, with calm between them.** With faults back to back, every delay has an excuse and the 2 s is never tested.
So up to four faults overlap, all are healed, recovery is measured, and 3 s of calm follow in which any client that was
left behind is late. It costs about 6 s a fault.
