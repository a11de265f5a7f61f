# The clients of a popular query are served last (fixed, but a promotion can still be late)

## How it showed

After each promotion in seeds 9101 and 9102 of the campaign, hundreds of clients were late, and nearly all had the one query that half of the clients have. Few of them had anything to catch up on.

## Cause

We timed each piece of the engines' work by plan and by kind. At the campaign's load, on ten cores, each serve node's engine has little time to spare even in the calm.
A promotion adds a backlog: about a second of commits, which the writers make up for, and the resumes of clients who come to a node that lacks their subscription. That is about a hundred requests for each node, of dozens of plans.

The scheduler gave each plan's queue the same share. So the plan with a thousand subscriptions got a thirtieth of the engine, as did each plan that had one. Its queue was the longest, and it finished only when the whole backlog had gone.
A step that overdraws its turn made that worse, since the queue then waits until all the others have had as much. Cohorts that needed under a millisecond of work took 4 s.

## Fix

A plan's share is the square root of the number of its subscriptions, up to 16. The shares within a plan are as they were, and a task that has been postponed for its cost gets no more than before.
A queue that was empty still has the next turn, so an ordinary change of a small plan waits no longer than it did.

One build was run with and without the new shares, one run after the other, with `--seed 9101 --faults 4 --overlap 1 --handovers 0 --only Promote --without Behind`. It had ten cores, which compilers were also using.
The figures are from the clients' record, which the checker did not judge. They leave out the first resume of a client that has been away since its first sync.

| | clients with a change over 2 s | slowest |
|---|--:|--:|
| equal shares | 1,435 | 3.3 s |
| shares by subscriptions | 0 | 2.0 s |

The whole of seed 9101 was then run and judged: 17 promotions and 5.5 million states. It **failed with 3 `Late`**, where `a36fd77` had 538 on eight cores. All three are of [clients that had been away](resume-after-minutes-away.md).
Steady clients still took up to 1.9 s, up to half of which passes before the new primary's first batch arrives. [The runs](../results/faults/896fb5a.txt) are kept.

**What is left.** Seed 9102 was not judged, but its record has 805 late clients on ten cores that were 83% busy, where `6a90f99` had 2,056 `Late`. Most were 2 to 3 s late, after three of its 17 promotions. Its first ten promotions were in time.
No share can help an engine that has more work than time. About half of that time goes on sifting and routing the log for some fifty plans, in which no one function has a tenth.

## Cost

While a large plan has a storm or a wave of first syncs, a small plan's own long work, such as a large move or a page of catch-up, gets as little as a seventeenth of the engine, where it got half.

## Tests

`shares.rs` in the engine's tests counts turns. Beside twenty busy plans of one subscription each, a plan of 256 took 481 turns without the fix, where it needs 29 alone.

## Second reading

Only read, and it held. Virtual time advances with every turn, so nothing starves. Idle subscriptions count too, so whoever makes 256 of one query has the largest share.

For what is left, `known_issue_a_promotion_makes_a_client_resume_though_its_node_is_up` in the serve role's `incarnations.rs` is expected to fail. Its client is sent back for a handle, comes to another node, and costs five reads of the store.
No test shows an engine that has too little time for those resumes, since that depends on the machine.
