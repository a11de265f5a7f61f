# A `SERIALIZABLE` migration just before a promotion makes every client refetch (open)

It gives no wrong answer.

## How it showed

In one run, a promotion under `SERIALIZABLE` migrations made every client refetch. That run was not traced. The cause below has the same effect every time, and is the only one that a reading found.

## Cause

Of two such migrations that overlap, the second [may not read the engine's tables](triggers-make-commands-fail.md). Its table leaves, but nobody has looked for an earlier migration that no trigger announced.
So the next check finds a changed table, cannot tell which command changed it, and puts it in doubt. Usually the table then also leaves just after the last commit that was passed on, which harms no other table.

The first check on a new timeline has no such position, since the standby may lack the old primary's last checks. So it ends the history (`place_departures` in `doubts.sql`).
That takes a migration which commits after the last check that the standby received, and before the engine's first look at the new primary.

## Fix

There is none. Three were thought through, and none was built.

| way | why not |
|---|---|
| Trust the departure that the trigger announced. | An unannounced migration before it would be missed, and clients would get wrong rows in between. |
| Make the table leave where the saved log ends. | The old leader may have broadcast more, so two nodes would have different logs. |
| Make it leave at the promotion. | The new leader would pass on the commits before that unchecked. |

A cure would make each check reach the standbys before the stream goes on, which would delay every client at each migration.

## Tests

In `unchecked.rs`, `known_issue_overlapping_serializable_migrations_just_before_a_promotion_end_the_history` is expected to fail. `overlapping_serializable_migrations_cost_only_their_tables` is the same without the promotion.
