# A transaction cost its rows times a team's members

Two models' reviews at `abec9e5b`, of derived queries and of the limits, found this. `4bf6f264` had no lenses, and passed. [The decision](../large-teams.md) has the options, and the cost for screens.

The figures are single runs on a busy machine. Those before are the reviews', but for the edit.

| script | before | after |
|---|--:|--:|
| `limits/bulk-edit-makes-a-large-team-late`: 3,000 members, and 5,000 or 100,000 rows | 8.8 and 60 s of CPU | 0.4 and 1.6 s |
| `derived/backfill-of-an-unused-column-makes-counts-late` | 12 to 14 s late | 0.5 s |
| `derived/bulk-update-makes-small-filtered-lists-late` | 9 s late | 0.8 s |
| `derived/moving-a-project-makes-counts-late-if-the-shape-has-an-or` | 12 to 15 s late | 1.8 s |
| `derived/moving-a-project-takes-gigabytes-beyond-the-memory-limit` | 3.5 GiB | 186 MiB |
| `limits/join-copies-the-rows-for-each-member` | 4 to 5 GiB | 923 MiB, as its control |
| `derived/each-window-keeps-its-own-copy-of-its-rows` | 221 KiB for each user | 5 KiB |
| `derived/hot-row-of-another-query-causes-a-refetch` | a refetch | none |

The first script imported a rig that was missing, so a copy ran with a new one. That copy fails on `abec9e5b`.

## Causes and fixes

| cause | fix |
|---|---|
| Nothing bounded how many lenses hear of one row, or cross one gap. | The members of a large team get subscriptions of their own, beforehand. |
| A lens's pages and events at a gap were in no account. | A crossing takes a turn and a charge, or gives up. |
| A window over many groups copied all its rows. | It keeps the keys of its last rows. |
| A scope's hot rows were weighed against a lens's result. | A lens that is far behind goes on as a subscription, which is weighed by its own changes. |

## Tests

[`large_teams.rs`](../../crates/serve/tests/serve/large_teams.rs) has one or more for each cause, with five kinds of permission.

One case of `a_channel_refetches_once_hot_rows_have_made_it_later_than_we_promise` changed. A derived query whose row has cooled now gets all the versions, where it refetched. A new test requires the refetch while the row stays hot and the query loses ground.

## What is left

With 500 members and an `OR`, the move took 4.8 s on a busy machine, since each member's subscription decides each moved row. [An expected failure](../../crates/serve/tests/serve/large_teams.rs) shows the same for a large transaction under counts.
