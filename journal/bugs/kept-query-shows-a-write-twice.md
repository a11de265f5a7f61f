# A kept query showed a write twice, or lost it for a moment

Models' reviews of writes and of devices found these at `abec9e5b`.

| script | how it showed | cause |
|---|---|---|
| `outbox/kept-query-shows-a-write-twice-after-a-kill` | After a kill, a count of 1 showed as 2 offline, in 15 of 15 tries. | A kept query was saved at once, and the rows of the writers 100 ms later. |
| `devices/offline-write-vanishes-from-a-cached-list` | A row that was added offline vanished as the network returned. | The guess went when the write was confirmed, although the kept rows were older. |

## Fix

In both, the guesses were chosen by another position than that of the rows. The suggested cure was to keep the writers' numbers with each kept query. That is not enough, since an answer takes each row from the newest query that has it, so no one set of numbers describes it.

- A kept query is written only after the open ones, so it is never ahead of the saved writers.
- While writes are pending, an answer is made from a copy of the open queries. Once one of them is confirmed, it stays on that copy, with that guess, until the engine answers or one of its rows leaves. This is what a server's page already did, so `guessedOn` is deleted.

## Cost

An app with writes flushes its store as it keeps a query, and a kill between the two writes loses that query from the cache. A loading `local` query copies the open rows at each change while writes are pending. A list that is opened only after the confirmation shows its rows as they were kept, without the write, until it is checked. So the kept queries are checked once more when the writes of an absence have been confirmed, within [the budget of checks](../when-rows-go.md#a-row-that-has-left).

## Tests

In `cache.test.ts`: "a kept query never shows a write twice, wherever the app is killed", "a confirmed write stays in a kept query", and "a write that was made offline".
