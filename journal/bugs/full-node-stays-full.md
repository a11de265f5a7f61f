# A node that had once filled its memory refused new queries for good (fixed)

The independent checker found this at `29d497b4`, on the day that `--memory` began to bound the whole process. It was never released.

With `--memory 64MiB`, one `UPDATE` of 200,000 rows took a single process from 147 to 412 MiB, and there it stayed. Every new query got a 503.

## Cause

Resident memory does not fall when the program frees it. With `MIMALLOC_PURGE_DELAY=0` the same run ended at 157 MiB, so the rest was the allocator's:

| part | size | why it stays |
|---|---|---|
| free slices | 80 MiB | The allocator returns them only when it next frees another. |
| the unused ends of its pages | 175 MiB | A page that is made of a used slice is resident as a whole. |

Also, a process at its limit charged whatever a query freed as "the rest", so clients that left made no room for others.

## Fix

- While the account is nearly full, the allocator is asked each second to return its free slices.
- Beyond the limit, what queries free is room for other queries, since those reuse it.
- Memory that nobody charges may take seven eighths of the limit, and no more.

Purging at once would cost a page fault for each page of each large buffer, always.

## Tests

`a_node_takes_new_queries_again_after_a_transaction_that_has_filled_its_memory` and `a_process_that_never_shrinks_takes_queries_in_place_of_those_that_end`.

## Later

The cap of seven eighths meant that [nothing uncharged could fill a node](memory-flag-bounded-little.md). It now holds only [while the process does not grow](../memory-of-a-process.md#what-nobody-charges).
