# Held writes

[One rule for writes](one-rule-for-writes.md) has since replaced the engine's list of claims, and changed how an unreadable store is passed.

## The problem

A saved write must not be applied in another organization than it was made in, and the API often takes that from the token. `e2cbe868` had a list of the claims that name an organization, and [misfiled writes](bugs/write-lands-in-another-company.md). `4bf6f264` had a list of those that do not, and [held writes for good](bugs/renewed-token-holds-saved-writes-for-good.md). To a client, `clinic` and `refreshTokenHash1` look alike, so no list can be right.

## Who says which claims count

| option | why not, or why |
|---|---|
| Every claim counts until the app declares its own | It never misfiles, but every app with a claim about sessions stops until it is changed. It is the rule wherever the engine cannot answer. |
| The engine names them in a channel's `opened` frame | That frame comes before any token, reaches only the tab that leads, and is outdated by a change of the shapes. |
| **The engine names them at `GET /v1/shapes`** | Any tab can ask, with its token, at the moment of need. The core of the client does not grow. |

Only the last was built. A device asks once and saves the answer, which decides offline whether a guess is shown. A write goes under a token with other claims only on an answer from the last 10 s, since a deploy may have added a claim. A write under unchanged claims costs no request.

The claims of `require` count too, since one may name a tenant. So a change of a required role holds a write, which the app can release. A list that has only grown or only shrunk holds nothing, unless the app has declared it or a shape points into it.

Tokens with no `sub` are one user's if they agree in all the claims that the engine names, since the shape of the writers goes by some of those.

The engine cannot know what an app's proxy goes by. Once a device has seen a proxied query, every claim but OpenID Connect's own counts until the app gives `organizationClaims`.

**What is left.** If the API files a write by a claim that no shape uses, and the app does not declare it, the write is misfiled. `4bf6f264` held it. That cannot be told from a claim about sessions, so it is an upgrade step.

Records of `4bf6f264` lack the claims that its lists left out. Taking those for absent would have held every such write as soon as a shape used `role`. So `left-out.ts` keeps the lists, only as a description of those records. New records have all claims, and are still of format 2.

A release lasts only for its page, and only for the token's present claims. Saving it would let a write go, much later, to an organization that its user no longer sees.

## A store that cannot be read

The store may have earlier writes, so a new one must wait, fail, or pass them. Waiting [lost it](bugs/full-disk-stops-every-write.md), and failing makes the app useless on a full disk. If it passes them, they must not be applied over it later, and the device cannot record that. So Postgres does: the client sends a refusal as the writer `overtaking-WRITER`, which any API stores, and which every client of that user is sent.

After a reload, the saved rows lack that row. Our first design had saved writes wait until the client was live. Two older tests failed, rightly: those writes must go while the engine is down. Now a client that is not live sends `madeAt`, and `applyWrite` looks for the row in the write's transaction. An API that ignores `madeAt` can still apply such a write late.

Our other wrong guess was that only a failing list can hide writes. If the list works and the reads fail, the writes were placed at once, and no row was sent. The test for `read` showed that.
