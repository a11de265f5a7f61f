# What earned its place on the rough mix

**The problem.** Two mechanisms exist only for speed, and each is some hundreds of lines that a reader has to understand: [hot groups](hot-groups.md), which are a serve node's
own copies of the groups that it reads most, and the [steering of the replication stream's TCP window](walsender.md#one-window-for-every-distance), which adds 3 to 5 ms
at high rates. Both were justified on the standard mix and the old evaluator. Each had to show a gain on [the rough mix](design/kestrel.md#the-rough-mix), or go.

**How it was measured.** Four runs of `machine --mix rough --seconds 60` with `084c7a5`, on an otherwise idle 32-vCPU AMD EPYC guest. Steering shows in the walsender's figures and hot
groups in those of the store and serve nodes, so the two were varied in the same runs, and each setting has two. Hot groups were switched off with their flag, and steering with a one-line patch that
left the socket's rests in place. All four runs were exact.

| | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| steering | on | **off** | on | **off** |
| hot groups | on | **off** | **off** | on |
| TLS to Postgres | no | no | yes | yes |
| seed | 673652610 | 850495661 | 20152433 | 187948545 |
| seconds that vCPUs waited for the host | 3 | 5 | 4 | 15 |
| the walsender's cores | 0.54 | 0.92 | 0.75 | 0.99 |
| the walsender's part of the latency, p99 ms | 6 | 422 | 21 | 1,286 |
| commit to receipt, p50 ms | 18 | 22 | 16 | 475 |
| p99 of the worst 10 s (limit 250) | 274 | 1,163 | 287 | 12,911 |
| store cores | 3.12 | 2.90 | 3.01 | 1.95 |
| serve cores | 6.26 | 6.00 | 6.16 | 5.10 |
| serve memory, MiB | 2,609 | 2,418 | 2,445 | 2,699 |
| all clients synced at the start, s | 33 | 34 | 32 | 33 |
| first sync, p50 / p99 ms | 11 / 197 | 10 / 1,417 | 10 / 204 | 9 / 15,008 |
| failover, last client current, ms | 1,933 | 1,966 | 2,056 | 5,407 |
| groups read from a copy | 390,514 | 0 | 0 | 386,809 |

**Steering stays.** Without it the walsender is at the limit of its one core, and the run fails `latency` and `first_sync` by a wide margin. With TLS it fails `storm` and `failover` too. We had thought
that the 3 to 5 ms might be a price paid for nothing on a fast machine. In fact the median was lower with steering than without.

Run 4 also shows that the engine multiplies a slow source's lag: the walsender's 1.3 s became 9 s at the clients. Our guess is that a move of an unread group waits for a fill, each fill waits for its
watermark to come through the same slow stream, and fills take turns. Its low CPU figures are those of an engine that was waiting, and say nothing about hot groups.

**Hot groups went.** Compare runs 1 and 3. The copies answered 390,000 reads of groups, yet the store used no less CPU, and first syncs, the failover and the start took the same time. They cost each of the 12
serve nodes about 15 MiB. Presumably most of the store's work on this mix is fills and moves of groups that nobody reads twice. Their 540 lines were also a second implementation of the store's contract, which had to agree
with the first on every page, migration and restore. They are in `084c7a5`.

**What we gave up.** [The case that they were built for](hot-groups.md) is a team whose own rows are many: there they took the busiest store node from 2.8 s of CPU to 1.0 s for 2,000 first syncs of 2,000 rows.
That cost is back. It is about 1 ms a sync, and no gate comes near it. The `fleet` profile, whose giant team has ten times the subscribers, has not been run without them.
