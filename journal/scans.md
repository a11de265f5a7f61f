# Seeing and refusing scans

## The problem

A filter with no access path is answered exactly, by reading its whole table. Of 86 filters from open-source applications, 12 did that, and a running
engine gave no sign of it but slowness. Only `explain` said so, in one line among many.

## What to show as the cost

| option | |
|---|---|
| The engine's own units of work | Not built. They exist already, but they are estimates, and mean nothing to an operator. |
| Rows read | Not built. It misses the filter's price, and live delivery reads none. |
| **The time of the engine's turns** | Chosen. Each turn is for one plan, so the driver reads the clock around the turns of plans that scan, and the engine still has no clock. The engine has one core, so the share says directly how near the node is to its limit. |

With 600 `LIKE` scans saturating a node, the figure was 0.98 s a second.
The time is by table and not by plan, since clients can make any number of plans. Routing a batch is not a turn, and is left out. So is the store's time.

## What to refuse

| option | |
|---|---|
| All scans | It would rule out syncing a small table whole, which most applications do. |
| Scans of tables over some number of rows | Not built. The engine's figure is an estimate that is refreshed now and then. A shape that had worked for months would get a 400 on the day that its table grew, and a 400 stops a client for good. |
| **All scans, except of tables that the operator names** | Chosen. It fails in development and not in production, and every node decides alike. |

The check comes after planning and before any arrangement begins, so a refused shape costs the source no read. It looks at the constants too: `WHERE false` is planned
as a scan with no key, reads nothing, and is allowed.

A guard such as `owner = $1 OR EXISTS (the user is an admin)` reads the whole table for admins only. It is not counted as a scan, and is not refused.
