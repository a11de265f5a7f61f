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

## Later: one failing check, and a user who is refused everything

A model's review of devices at `abec9e5b` found a fifth fault. Its script is `devices/one-failing-kept-query-stops-all-checks`. A check that got a 500 waited for 30 s, and the next for 120 s more. Each visit began with the same query, so a revoked row outlasted three visits of 45 s.

A check now ends after three failures or two refusals. One that takes over a second goes on beside the next, up to three at once, and only one that has succeeded lengthens the pause. After a check that has failed or is slow, the next is chosen at random. Saving each attempt's time was rejected, since a kept query's times are in its owner's name, so that would rewrite its rows. Ending at the first failure was rejected too, since a 409 counts as one, and since only the first sync after a refused resume tells whether the refusal is final.

The case under "What is left" is fixed. Checks also run once any query has had [a verdict](../when-rows-go.md), which shows that the engine answers. The expected failure had the model's engine answer 401, which is what a changed key looks like. Its replacement has it answer 403, as the real one does for a user whom a shape excludes.

The cost is that `client.status` passes through `connecting` while such a client checks. The tests in `cache.test.ts` are "a kept query that fails holds up no other's check", the same for one that hangs, and "a user who is refused everything".

The suspicion about a guess was [right](kept-query-shows-a-write-twice.md).
