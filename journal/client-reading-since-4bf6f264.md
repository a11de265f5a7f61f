# A reading of the client's fixes since `4bf6f264`

A model that wrote none of them read each diff in `clients` and `crates/http/src/stream`, up to "Say what a client with no JWT and no user loses". It tried its doubts on a debug engine, Postgres 18, Chromium and PGlite, and in the client's model where a case needed a clock or a store that fails in part.

## What broke

| case | where it was shown | outcome |
|---|---|---|
| A second tab sends a write that passes saved ones | Chromium, with `indexedDB.open` made to fail | [fixed](bugs/write-passes-saved-ones-with-no-record.md) |
| The store can be read in part, or the device's clock is fast | the model | the same |
| A cookie changes under a pending write, live rows or saved rows | the model | [fixed](bugs/cookie-gives-writes-and-rows-to-the-next-user.md) |
| `GET /v1/shapes` keeps failing | Chromium | [fixed](bugs/held-write-has-no-way-out.md) |
| A write that is held as `user` is cancelled | the model | the same |
| A late part of a server's page stands beside newer rows | React, on a cluster | [fixed](bugs/server-rendered-page-shows-rows-that-may-be-wrong.md) |
| Only the API goes by the claim that names an organization | the model | [open, with a proof](bugs/claim-that-only-the-api-reads-misfiles-a-write.md) |

Four programs that follow the earlier documents had no upgrade step, or a wrong one. Each now has its step.

- `SECURITY.md` said to expose `/v1/shapes/`, which leaves out `/v1/shapes`.
- A `user` of `"42/acme"` or `"ada@acme"` contains its `sub`, and its writes are held all the same. That is right, since 42 may be an organization's number and `ada@acme` somebody else's address.
- A phone with a full disk holds a laptop's offline write as `overtaken`. An app that never reads `writes.held` would never send it. The row cannot name a device that can store nothing.
- An API that ignores `madeAt` can apply an overtaken write.

## What held

- **What `4bf6f264` saved.** Its client's pending writes went once and in order under a renewed Supabase token, a new session hash and a `user` that is an address. They were held under another organization. Its rows showed offline, and resumed on the upgraded engine with no first sync. Its PGlite database opened with the app's own values. After a rollback, that client sent the new one's write.
- **The new client on the old engine** held a write under a changed claim, said why, and sent it once the engine was upgraded.
- **PGlite's own values** outlasted a closed query and a restart, and were not given to another user who had the same row.
- **The rule** named no hidden column, constant or subquery in 15 requests, with aggregates, relations and `queryable_columns`. An order by a hidden column is refused with the file. With 38 spellings of claims and conditions, such as a `uuid` in capitals or `007`, no guessed row vanished.
- **The rule's cost** was 5 µs for `owner = $1` and 29 µs for a filter with two subqueries, in a loop of 20,000. A whole first sync of one row took 560 to 590 µs and 930 to 1,000 µs of the engine's CPU. Both figures are from a debug build on four shared cores. It is not cached, since that would save 1 to 3%.
- **Hidden queries** caused no error and no change of status, under `--refuse-scans` or with a key that the engine cannot parse.
- **With these fixes,** the 49 scripts that were run from `writes`, `apps`, `reported`, `reread` and `admitted` passed, as did the checker of writes under faults, in four runs of 60 s with three seeds.

## Limits that are no wrong answer

- A proxied shape, a condition with a constant, and a searched list after a reload leave a guess waiting for the engine. The rows are still those of a commit.
- An undo shows a row that left its named shape and was then deleted. That is its guess, which the confirmation withdraws. To tell of the deletion would reveal a hidden row.
- An app's own `JSON.stringify` rounds a long fraction, as its API's `JSON.parse` does. The manual says so.
- A tab holds another tab's write while its own token is older and differs in any claim that OpenID Connect does not define. `4bf6f264` left out names such as `request_id`. The wait ends with that tab's next token.

## The tests that the fixes changed

None hides a fault. Each of these was read beside its earlier form.

- The tests of `locals.ts` and five of handlers did what is now refused. Their replacements assert the refusal, and that nothing was applied. One no longer rolls back after two shared transactions have committed, which no handler can now do.
- The React test of a torn page asserted the bug. `opened()` is only a condition to wait for, and another test counts the hidden queries. Transcript 2 gained the rule.
- A locked store must now hold a write for 18 s, where it was 60 s. That is the fix for a full disk, and further tests cover what follows.
- The tests that gained `author` or `user` follow the upgrade steps, and a new one covers an app that does not. The two mutants that were aimed anew are still caught for their own reasons.

## A wrong guess

The first form of the refusal of nameless writes also dropped the writes of nobody. The mutant "nobody's write is saved" then went unnoticed, so the refusal was narrowed, and the mutant left as it was.

## Not tried

Firefox, Safari, SQLite on a phone, PGlite in a browser, and a real gateway that adds tokens by a cookie. Joins by a `Date` and the refusal after `COMMIT` were only read, and their tests run.
