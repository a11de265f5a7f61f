# One user's subqueries can fill a node's views (open)

[The script](../../tests/known-issues/related/one-users-subqueries-fill-the-nodes-views.mjs) shows it. A model that had not written [filters by related rows](../related-filters.md) found it by reading.

A client's subquery gets views that hold the columns which it tests, and each choice of columns has views of its own. With 10,000 related rows of 1 KB, that is 12 MB for each filter. Its user is charged a flat 128 KiB, and may have 512 such filters by default.

With `--view-bytes 256MiB`, 21 open filters filled the node, and another user's new query got a 503. By extrapolation the default of 2 GiB takes about 170. No answer was wrong.

A larger flat charge only moves the number of rows at which this happens. The fix is to charge the user for the views' real size, which the engine does not yet count by subscription.
