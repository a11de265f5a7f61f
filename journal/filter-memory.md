# A user's share of memory for filters

## The problem

A node refuses every new query once all constants take half of `--view-bytes`. A user was limited only in the number of their queries, and one query can have 12 MB of constants.

One user asked a node with `--view-bytes 256MiB` for first syncs with different filters, one after another. Then a second user asked for one row.

| the first user's filters | served before | the second user | served now | the second user |
|---|---|---|---|---|
| `id = $1` | all 1,000 | 200 | all 1,000 | 200 |
| `id = ANY($1)`, with 12,000 items | 83 | 503 | 3 | 200 |
| a list of 1,500 items, used 20 times | 46 | 503 | 1 | 200 |
| `string_to_array($1, 'x')`, with 12,000 items | 80 | 503 | none: a 400 | 200 |

With the plain lists the process grew by 55 MiB before, and by 9 MiB now.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Lower the number of queries | No number is both safe for long lists and enough for a dozen tabs. |
| Charge the planned constants | It is exact. But an edge knows the user and does not plan, and a thousand queries can be planned before the first is charged. |
| Charge the bytes of the text | The last two rows above show text that grows when it is planned. |
| **Estimate from the text, and have the planner refuse what far exceeds the estimate** | The charge comes first, on any node, and is a bound. |

The estimate counts commas, and counts a parameter at each use. It charged a plain list 3.8 MB where the engine counted 1.6 MB, since it cannot know whether a list will also become keys.
The planner allows twice the estimate and 8 KiB. So short filters that are made to use all of that can take ten times their charge, which is under a third of `--view-bytes` on a node of 256 MiB or more. The first version forgot the lists in an aggregate's `FILTER`, which are in the plan.

A query is charged once however many tabs have it open, and until a minute after the last closes, since its subscription lingers. One that has been admitted is never refused later. Tickets are not charged, since a proxy wrote their filters.
