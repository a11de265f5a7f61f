# After a promotion, changes are late while everybody resumes (partly fixed)

## How it showed

Seeds 9101 and 9102 of the campaign had changes up to 7 s late after a promotion, with about 4,800 clients. [Their commands and verdicts](../results/faults/60f2f9a.txt) are kept.

## Cause

The late clients do not wait behind others: each waits for its own resume. A promotion begins an incarnation, which ended every subscription (`plan_ending`). That closed every plan, and with it the views and the margins of
windows. Each client was then planned again, had its views loaded and its window read, and caught up in a cohort at the priority of a resume. [No one step is slow](../promotions.md#the-resumes-that-follow-a-promotion),
and the delay follows the processor time that is free. In the test below, 60 clients that came back one after another cost 106 reads of the store.

## Fix

The engine keeps a plan if the new incarnation includes all that the node has applied. Its views and windows are then as right as the rows that its clients keep, and for the same reason.
A read that is under way names a position which both incarnations have, so its answer holds too.

Clients still need a new handle. So the serve role ends the part of each subscription that clients hold, and gives its tail to a new one (`Shared::hand_over`), before it carries out any effect of that batch.
An answer to a request of the former part is refused. A client that comes back to the same node finds its subscription live, and what it missed in the tail. Those 60 clients now cost no read.

A plan that relied on the source's report of a collation is kept too, but no client finds its subscriptions by name (`Entry::is_unproved`). The first to come back has its query planned again, with the new primary's reports.
Only if that gives the very same plan and constants is it handed the old subscription. Otherwise it gets a new one, and the old one ends when it has been idle for the usual time. Meanwhile it can do no harm:
a plan carries its own orders, and their identities are in the digests by which plans and views are shared, as they must be for two collations of one server.

**What is left.** Every client still reconnects, and one that comes to a node which lacks its subscription resumes as usual.
That cannot be avoided: Electric's client writes its own offsets, and takes a handle only from a response's headers. Most of the clients that were still late [waited for the scheduler](popular-query-is-served-last.md), which has been fixed since.

Both seeds were run with the fix at a smaller size, with everything on 4 cores of a machine whose load average was 90 to 200. Neither passed.
Both had `--overlap 1 --handovers 0 --only Promote --without Behind --any-load`.

| run | verdict |
|---|---|
| `--seed 9101 --faults 6 --subscriptions 1500 --commits 200` | The sixth promotion did not count as recovered within a minute, and the run was stopped before it had given the reason or judged the record. The record shows no client that was stuck. |
| `--seed 9102 --faults 4 --subscriptions 600 --commits 50` | No wrong answer and no refetch in 371,385 states, but 24 deliveries were late, by up to 5.9 s. The three that the verdict prints are of windows that order text. The slowest were of a few shapes of `articles`, just after a node had warned that one such was already 5 s late. |
| The same, with an earlier build | Its first promotion did not count as recovered within a minute. Other tests took the same cores for the last 17 s of that, so it is no measurement. |

## Cost

A subscription whose clients come back to another node stays live until it has been idle for the usual time, a minute, so for that long both nodes work for it. That was not measured.
A request that is under way at the promotion is refused only once the engine has answered it, and is then made again.

## Tests

- `serve`: the tests in `incarnations.rs`, two of which order text.
- `query`: `a_plan_knows_whether_it_relies_on_how_the_source_sorts`.
- `end_to_end`: `nodes_with_different_libraries_never_give_one_handle_different_answers` restarts Postgres with another library.
- The two seeds, which are too long for CI.

## Second reading

It found no wrong answer and no stall. By reading:

- The former `Shared` is left with an empty tail, so a feed that has just found it open is sent to catch up, which refuses it. A channel checks the incarnation under the node's lock.
- A fill goes on whether or not its readers give up, so cancelling a read never got anybody past a frozen primary. A retried read names the new incarnation.
- A store answers from a fill only once the log has passed it in the same incarnation. The list of empty groups is cleared, and a read that was under way cannot add to it.

3,000 seeds of the simulation passed, with 3,859 incarnations, among them promotions, restores and two primaries. Seed 9101 was run twice with the options above and six faults, on 8 shared cores of a machine whose load average was about 40.

| run | verdict |
|---|---|
| `--subscriptions 1500 --commits 200` | It failed before any promotion: the cold start did not recover within a minute, and the serve nodes reported overload. So this size is too much for such a machine, and the failure of the sixth promotion above is still unexplained. |
| `--subscriptions 300 --commits 30` | It passed. In six promotions of four kinds, 1,094 clients had no wrong answer and no refetch, and the slowest delivery took 1.6 s. |

## Third reading

The keeping of shapes that order text was read, and held. An order's identity is in the digests of plans and of views, a plan is accepted only under the catalog that it was made for, and a subscription that is not proved is found by no client.
A migration or a lossy failover ends the plan as before. No case was run with two real versions of a library. The former expected failure is an ordinary test with one more assertion.
