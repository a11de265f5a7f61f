# One user's subqueries can fill a node's views

A model that had not written [filters by related rows](../related-filters.md) found it by reading.

A client's subquery gets views that hold the columns which it tests, and each choice of columns has views of its own. With 10,000 related rows of 1 KB, that is 12 MB for each filter. Its user is charged a flat 128 KiB, and may have 512 such filters by default.

With `--view-bytes 256MiB`, 21 open filters filled the node, and another user's new query got a 503. By extrapolation the default of 2 GiB takes about 170. No answer was wrong.

A larger flat charge only moves the number of rows at which this happens.

## The fix

[The engine](../../crates/engine/src/view_quota.rs) adds up the views that a user's filters reach, before it takes each page of a load for another. It refuses that load if they have over a quarter of the room that is left.

| option | why not |
|---|---|
| Add a filter's views to `filter_bytes_per_user` once it has opened | A user can open 512 before the first has loaded. Ten labels of one join table would also count its view ten times. |
| A fixed share, such as the 64 MiB of that limit | A tenant with half a million labels would get one such filter on an empty node, and 32 users could still fill it. |
| **A quarter of what is free, apart from the filter that is opening** | Chosen. One user gets a fifth of an empty node, and each further one less. |

Views that the log enlarges after they have loaded are not stopped by this. They count at the user's next load. A view also holds rows that the shape hides by a parameter, so the refusal can show that a user's groups have hundreds of megabytes of those.
