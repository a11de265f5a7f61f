# The cache showed a row that the device had seen leave

A model that tried the demo as a new user found it at `abec9e5b`. It has no script.

## How it showed

The user opened a task, closed it, left its team, and went offline 5 s later. The task still opened with its comments, also after a reload.

## Cause

A kept query changed only at a check, and a connected client made one every hour.

## Fix and cost

The row is hidden at once, and all kept queries are checked. [The decision](../when-rows-go.md#a-row-that-has-left) has the options and the load. The keys of kept rows stay in memory. A row that only left a filter is missing from kept queries until their check, and so offline if the network goes first.

## Tests

`cache.test.ts` has five that begin with "a row that". Its seeded runs fail if a tab shows a row that it has seen leave, and a planted fault proves that they do.
