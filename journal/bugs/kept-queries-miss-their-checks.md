# Kept queries missed their checks

A model that wrote none of the client read its cache at `1a88be36`, and tried its doubts in the client's test model. It found no lost or doubled write, no row of another user, and no kept row that passed for exact. It found four faults in the checks that remove revoked rows. The release has no cache, and so none of them.

| fault | cause | fix |
|---|---|---|
| With 31 kept queries and visits of 5 s, the oldest kept a revoked row through twenty visits. | Each visit began again with the most recently used. | The one that has waited longest goes first. |
| A tab that slept for 30 minutes made no check. | Its absence was counted from when it woke. | A minute with no news counts as an absence. |
| If the user changed during a check, the query and its values were kept for the next user, without the former's rows. | Closing it kept it, like any other. | A checked query is kept again only by a user who has it. |

Each has a test in [`cache.test.ts`](../../clients/typescript/test/cache.test.ts) that fails without its fix. Nobody else has read the fixes.

## What is left

**A user whose every query is refused keeps the rows.** Checks run only while the client is `live`, and it never is. The same file has this as an expected failure.

A fix exists, and is not built. The client could check while it is refused too, but it must then tell a user who has lost access from one whose token has only expired, who should keep their rows.

The reader also suspected that a crash between saving a kept query and the open ones could show a guess twice. Two attempts did not reproduce that.
