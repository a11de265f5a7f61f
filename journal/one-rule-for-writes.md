# A saved write goes only by the API's own word

## The problem

At `abec9e5b` each kind of failure had its own rule. Twelve 4xx answers refused a write, and so did ten denials in 30 s, any error of the classes 22 and 23, and an age of 89 days. Every other error was retried for ever, with "500" as its reason. So a passing fault threw writes away, and a lasting one blocked a user in silence. Each threshold had been the fix for the one bug, and caused the other. A model's review showed eleven cases.

No threshold can be right, since a late grant and a forbidden write look alike for as long as the grant is late. So nothing is given up for having lasted. Time decides only when the app is told.

## What refuses a write

| option | why not, or why |
|---|---|
| Only a `Refusal` | A duplicate name, or a comment on a deleted issue, would block its user in every app. |
| Whatever Postgres would reject again | That was the old rule. It cannot know about the next migration. |
| **A `Refusal`, or a constraint's verdict on the write's own values** | It loses nothing that a deploy would have let in, unless the deploy loosens a constraint. |

`writes/verdicts.ts` has the rule. Unique keys, foreign keys, checks and exclusions refuse without more ado. We tried to require that the key in the error is among the write's arguments, and dropped that on paper: a key on the user's id or on `lower(email)` never is. Three cases do need a look at the arguments: a `NOT NULL` column, a value that a type cannot take, and a duplicate that came from a sequence. Our first test for the last took any argument that equalled the key for the key, and a test with `size = 1000` beside `id = 1000` showed that. The statement must now name the column too.

A policy and a plain `RAISE` were the hard choices. Both are often the app's real answer, and both are also what a migration's first half or a maintenance switch gives. They hold the write. A hold can be cancelled, and a refusal cannot be taken back.

## How the reason reaches the client

The documented route answers 500 with no body when `applyWrite` rejects, and gateways replace bodies. So `applyWrite` puts the reason in the writer's row, under `refusals.failing`, which every client of that user already follows. It writes only when the reason changes. A return value for the app to pass on would have needed every route changed.

The reason is Postgres's message, or the first line of the handler's error. That shows users more than a bare 500 did. A wrapper's own message, which may have SQL and values, is still kept back.

A write is listed once it has failed twice, over 10 s. That is longer than the 6 s in which a client finds that it is offline, so going offline lists nothing.

## Organizations

[Asking the engine](held-writes.md) could not cover claims that only the API reads, so `organizationClaims` is required, and the request, its cache, the rule for proxies and the list of what `4bf6f264` left out are deleted. The engine keeps `GET /v1/shapes` for released clients.

An optional claim may be misspelt. Refusing a claim that the token lacks would break personal workspaces, and comparing spellings finds `orgId` but not `tenant`. So until some token on the device has had the claim, every other claim counts. The first version counted `role` too, and an older script's control, in which a member becomes an admin, was held. Claims that OpenID Connect and OAuth define are now left out. A service's own rotating claim still holds the writes of a user who has never had an organization, unless the token has `"org_id": null`.

A token with no `sub` was told apart by the engine's claims. Now `author` or `user` must do that, or its writes are held as `unknown` after the token changes.

## No old write over a newer one

The review proposed deleting the `overtaking` rows, and holding all writes while the store is unreadable. On a full disk that sends nothing in an app with no screen for held writes, and a release would have the same need for a record. So the rows stay, and are settled as writes are: by an answer and by the row.

For an API that ignores `madeAt`, we weighed waiting until live, which stops saved writes whenever the engine is down, and a header by which the API says that it checks, which the documented route cannot send. The request now fails closed. Its `after` is one that no row can have reached, and the true one is in `afterIfChecked`, which only an API that checks will read. A client sends that form while it is not live, or within 8 s of waking, unless the write is its own and under 5 s old. With an earlier API such a write waits until the client is live, and that API logs an error for each try.

The wait for an unreadable store went from 20 s to 5 s and six failures. A store that is blocked takes 3 s to fail, so it still gets about 20 s.

## What the random test found

We added lasting faults to `delivery.test.ts`: a firewall, a failing handler, false 200s, an earlier API, and an app that releases or cancels. Of six runs of 60 seeds, four stopped at a failure. Behind them were [three older bugs](bugs/client-without-its-store-gives-up-saved-writes.md) that the short runs had never reached.

## What is left

- A false 200 for a commit that the engine has shown and a failover then undoes loses the write. Both proofs are then false. Taking an HTML page for no answer would narrow that, and would break an API that answers with one. Its test is expected to fail.
- An `overtaking` row names no device, since the device cannot read its name. So the user's other devices also hold what they had pending at that moment.
- A tab that can neither read the store nor hear other tabs does not learn of their cancellations.
