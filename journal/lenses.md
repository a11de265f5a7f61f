# Lenses: narrowed queries without a subscription

[The new path](new-path.md) says why a narrowed query is derived from its scope, and why each feed pulls. This entry has the decisions inside [the lens](../crates/lens/src/lib.rs) and [its use](../crates/serve/src/narrowing.rs).

## A loss, and then a small gain

Lenses are exact, but their first measurement was a loss, and they were off by default from `ff8fa430` until `a417de2c`. `4dd97d13` had them on, with the row cache. It ran a tenth of screens on three serve nodes with no edges, three times in turn with `4bf6f264`, on a 32-core EPYC VM that ran nothing else:

```sh
kestrel run --profile machine --mix screens --subscriptions 4000 --clients 15000 --rows 3000000 \
    --commits-per-second 2500 --views 0.1 --serve-nodes 3 --client-cores 8 --seed 1 --seconds 30
```

| range of three runs | `4bf6f264` | `4dd97d13` |
|---|--:|--:|
| wrong answers | 0 | 0 |
| engine cores | 5.35–5.78 | 5.10–5.63 |
| memory, as the gate counts it | 5.80–5.87 | 4.21–4.38 |
| p50 of a change, ms | 5.6–6.1 | 4.6–4.8 |
| p99 of all changes, ms | 537–754 | **6,455–7,700** |
| failover, s | 5.8–6.2 | **14.4–15.8** |
| p50 of a first sync, ms | 43–47 | **272–293** |
| gathering, s | 18–19 | **28** |

The expectation was a large saving of CPU, and there was none. The run kills a serve node, so 5,000 clients resume at once, and no figure separates that from the steady load.

The first guesses were the scheduler's quarter of a thread, refills that queue behind resumes, and checkpoints that wait for the slowest lens. Lenses were turned off before any was tested.

**The likely cause was planning.** A subscription is found by its name, but a lens is planned at every admission, so 60,000 resumed queries were each planned again. `73920182` adds plans that are made once for each text. The same command then gave these, in one run each under `perf record`:

| `73920182` | lenses off | lenses on |
|---|--:|--:|
| engine cores | 5.44 | 4.70 |
| memory | 5.86 | 4.24 |
| p99 of the worst period, ms | 1,466 | 909 |
| failover, s | 5.4 | 3.2 |
| first rows of a view, p99 in s | 2.7 | 1.7 |

That is a gain, but far from the goal of a quarter of the cost. The profile is flat: allocation is 2.6% of all samples, deflate 1.9%, and nothing else is over 1%.

Lenses became the default when the thin edges and the whole workers were joined to them, and the flag was deleted. `Config::derives_narrowed_queries` stays for tests, which could not otherwise reach the engine's own way with small data. Three in four of the simulation's nodes derive, so both ways are compared with the recorded streams.

## The same stream both ways

A lens gives the pages and events of the query's own subscription, in the same order and under the same handle. So a client can move between a node that derives its query and one that does not, and a lens can give up between any two transactions.

That costs one thing. A stream is ordered by the groups of the query's *own* access path, which may not be the scope's. `Home` in `fit.rs` has the three cases in which the group can be told, and any other gives up. A new order for derived queries would have been simpler, but every saved cursor of a first sync would have named another place.

## What a window keeps

| option | bytes for a window of 50 | a change inside it |
|---|--:|---|
| Only the fence, as the engine's windows do | about 100 | reads the window, to learn which row is last |
| Whole rows | about 10,000 | no read |
| **The rows' order columns and keys, packed** | about 1,500 | no read, unless a row leaves a full window |

The sizes are estimates for Kestrel's tasks. A reader that needs deleted rows whole, as with `replica=full`, keeps whole rows. The memory is charged to the account, and a window that is refused its charge reads again when a row next passes its filter.

## When a query gets a subscription of its own

`sharedview_narrowed_queries_total` has each reason.

| reason | why |
|---|---|
| `time` | A filter with `now()` changes its answer when no row changes. |
| `subquery` | [So does one with a subquery](related-filters.md), which needs views of its own. |
| `scan` | The scope would hear of every change to the table. |
| `own_key` | The client's filter has a selective key, and the scope is absent or crowded. One task's comments would otherwise start a scope of all that the user may see. |
| `popular` | Eight clients of a scope with over 256 have the same query. One subscription then costs less than their lenses. |
| `many_groups` | The scope has over 4,096 groups, a quarter of one turn's work. The engine's summaries and tallies serve such users better than a merge of their groups. The node remembers the scope for 20 minutes. |
| `many_rows` | An aggregate, or a result that must be sorted in memory, needs over eight pages. |
| `row_failed`, `scope_failed` | Only the engine knows whether the client must refetch or is refused. |
| `other_paths` | The order of the stream cannot be told, as above. |

The numbers 8, 256 and 4,096 are guesses, and no other values were measured.

## What went wrong

- **A row came twice in a window.** A row that is in several of the scope's groups comes once for each, and the lens removed equal neighbours. After a column is added, two copies of one version can differ in that column. Seed 145 of the simulation's `screens` found it, as the only failure of the first 150. Copies are now compared by their order columns, which include the key.
- **A first sync's page ended after eight reads,** however few rows had passed. A protocol test that expected one response showed it. Hidden rows count among those reads, so the cut would have told a user how many there are. A page now ends only when it is full.
- **A lens crossed every transaction of over one page,** which can cost sixteen times as much as reading it. It now reads four pages first. This and a bound on the work of one step came from reading that test, and were a wrong guess at its failure.
- **Each lens of a resumed channel caught its scope up separately.** Their requests reach the driver together, so equal ones now share one answer.

Two planted bugs, `lens-*`, show that the simulation sees a lens's mistakes. A third took away the check for a migration in `narrow_now`. It survived 300 seeds of `screens`, because a channel makes the same check just before it reads, and only another thread could end the query in between. `a_derived_query_that_a_catalog_has_ended_is_sent_nothing_more` tests the rule, and not that second check.

## Not done

- A lens's user pays for what the source reads during a metered request, but not for what later refills and moves make it read. Those are groups of the scope. The lens first took the scope's count of them, and so paid for other users' syncs.
- Every lens of a scope tests each of its changes. Nothing indexes lenses by their keys, so a crowded scope with many different filters costs their product.
- A scope still works out a very large move, though its lenses cross it with two reads.
- A scope reads every queryable column, so wide ones are not omitted from the log.
- `explain` does not say whether a query is derived.
