# `--memory` bounded little, and one user could end a node (fixed)

Four reviews by models found this at `abec9e5b`: of limits, of permissions, of the operator's work, and of faults that are reported in public.

## How it showed

| script | at `abec9e5b` | now |
|---|---|---|
| `guards/one-users-lists-with-related-rows-end-the-node` | One user's 900 lists with `include` ended a node with `--memory 1GiB`, at its cap of 3 GiB. | 277 MiB. That user gets 503s. |
| `limits/memory-flag-does-not-bound-plain-queries` | 300,000 queries took 774 MiB where 384 are allowed, and none was refused. | 161 MiB, and refusals from 40,500 queries on. |
| `limits/single-process-stays-full-of-its-stores-caches` | 615 to 852 MiB, and every new query was refused, with no warning. | 325 MiB, and all 200 opened. |
| `oncall/memory-flag-does-not-bound-a-single-process` | 160 windows took 583 to 715 MiB. | 252 MiB. |
| `public/single-process-outgrows-its-memory-limit` | 660 MiB where 448 are allowed. | It passes. |

The default in a container of under 1 GiB was also more than the container had.

## Cause

The store's caches had no account. Plain queries and related rows charged nothing. What nobody charged counted for at most seven eighths of the limit, so it could never fill the node.

## Fix

Every role has one account, from which the bounds of its caches follow. Queries, connections and related rows are charged, and one user's related rows have a share. A process that is too large takes queries only while it does not grow. [The decision's entry](../memory-of-a-process.md) has the options, what failed, and the costs.

## Tests

- [`attacks/memory.rs`](../../crates/sharedview/tests/protocol/attacks/memory.rs) fills a real process in six ways under a cap, and compares its account with its size.
- `one_users_lists_take_only_a_share_of_the_memory_and_of_the_reads`, in the engine.
- In `serve`: `recent_changes_make_way_for_queries`, `one_users_derived_lists_take_only_a_share_of_the_account` and `full_nodes_behind_an_edge_keep_their_clients_and_refuse_new_ones_of_the_same_query`.
- `keys_and_rows_are_charged_and_make_way_for_other_work`, in the store.
- `queries_that_charge_next_to_nothing_are_stopped_by_their_real_size_until_they_leave`, and the tests of the defaults in `sizes.rs`.
