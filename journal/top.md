# Who costs what, and who waits

## The problem

A review of `4bf6f264` as a support desk's data layer could not answer three questions of the person on call: which query is expensive, which user sent it, and why one client is late. Metrics were by named shape, and 16 of the desk's 25 queries used one shape. They covered 6 to 12% of a search's CPU. One agent's search took 39 CPU-seconds, and nothing named the agent.

## The design

`sharedview top` asks every node to keep [a ledger](../crates/serve/src/ledger.rs) for a few seconds. Code that works for somebody enters a subject, which is a user, a query or both. The thread's CPU time and its reads of the store go to the innermost subject, which takes what it lacks from the outer one. The hooks are around a conversation's task, a request, a channel's query that is opening or catching up, a lens, a read, and each of the engine's turns.

These options were weighed by reasoning. Only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| When to count | Only while somebody asks. Otherwise a hook is one relaxed load. | Counting always would explain the past too, but it adds two readings of a clock to every delivery. |
| What to count | The thread's CPU time, which takes a system call. | Elapsed time blames whoever was preempted, on the very machines that one asks about. Fuel omits planning and encoding. |
| The bound | A thread's list forgets its cheaper half at 4,096 entries. | A full list that refuses newcomers would miss a costly user who came late. |
| A query's key | Its [label](../crates/serve/src/label.rs), made once for each text by the parser's own lexer. | The text's digest. A text keeps the constants that a client wrote in its filter, so it would show search terms, and make a line for each. |
| Users' names | The side with the sockets keeps each name beside the user's quotas, and the command asks it for the ten that it prints. | A name in every warrant costs every link. Names that are noted only while measuring would miss a search that began earlier. |
| A user's waits | The user's tasks are [woken for nothing](../crates/http/src/link/probe.rs), and the parts that they wait in write notes. | A state that each wait records costs every wait. An order to the task is not read by one that is blocked or queued. |

Some things are kept all the time: a name for each user, a few words for each conversation and each subscription, and a subscription's reference to its text.

## What it does not do

- The stores do not measure their CPU. A read's elapsed time stands in for that, and counts only once the read has ended. A serve node cannot tell a wait for the store from the store's wait for Postgres.
- The engine works for a plan at a time, so only its first syncs count for a user. Texts that share a plan are charged under one of their labels.
- A channel's new query waits in a task of its own, which is not woken. So it is `opening` even while it is queued.
- Users are told apart by 32 bits. Among 1.5 million, about one in 3,000 shares a number with another.
- The cost of measuring has not been measured under load. It is two system calls and two locks of the thread's own list for each subject that is entered.
