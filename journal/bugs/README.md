# The bugs

This page has four lists: [the bugs of `abec9e5b`](#the-bugs-of-abec9e5b), [the bugs of `4bf6f264`](#the-bugs-of-4bf6f264), [the bugs of `e2cbe868`](#the-bugs-of-e2cbe868), and [those found earlier](#the-bugs-found-earlier).

# The bugs of `abec9e5b`

Models' reviews of `abec9e5b`, and of these fixes, found them. Each file names its scripts. A bug is fixed unless its line says otherwise.

## Taken up

- [Any new function delayed everybody beside many policies](any-new-function-delays-everybody-beside-many-policies.md)
- [Await txid confirms everything after a wraparound](await-txid-confirms-everything-after-a-wraparound.md): fixed for the full id, and open after a restore
- [A backdated token vouches for the time before it was issued](backdated-token-vouches-for-its-past.md)
- [One slow client stopped other users' moves](blocked-channel-keeps-its-turns.md)
- [The cache showed a row that the device had seen leave](cache-shows-a-row-that-has-left.md): fixed, but for the hourly check
- [A channel froze while a token was checked or a node was awaited](channel-freezes-for-a-token-or-a-node.md)
- [A claim that only the API reads misfiles a write](claim-that-only-the-api-reads-misfiles-a-write.md)
- [A client that had given up its store lost, sent or reordered saved writes](client-without-its-store-gives-up-saved-writes.md)
- [A comment hid a helper's change from an imported shape](comment-hides-a-helpers-change.md)
- [A leader that was cut off went on serving the old primary](cut-off-leader-serves-the-old-primary.md): open
- [A deferred trigger missed the local settings of a handler's transaction](deferred-trigger-misses-a-local-setting.md)
- [A dump without the engine's schema does not restore cleanly](dump-without-the-engines-schema-does-not-restore.md): open
- [Postgres's certificate was not judged as libpq judges it](expired-certificate-is-accepted.md)
- [A full disk stopped every write](full-disk-stops-every-write.md): fixed in part
- [The guard against `pg_upgrade` made a clean restore fail](guard-makes-a-clean-restore-fail.md)
- [A guess vanished from a list that excludes nothing](guess-vanishes-from-a-list-that-excludes-nothing.md)
- [A guessed time was NaN if times were numbers](guessed-time-is-nan-if-times-are-numbers.md)
- [A shape that was handed over opened under the next user's token](handed-over-shape-opens-under-the-next-token.md)
- [A handler's ROLLBACK undid another of its transactions, or hid its refusal](handlers-rollback-undoes-another-transaction.md): fixed in part
- [A function that was created again unchanged stalled imported shapes](harmless-deploy-stalls-imported-shapes.md)
- [Kept queries missed their checks](kept-queries-miss-their-checks.md)
- [A kept query showed a write twice, or lost it for a moment](kept-query-shows-a-write-twice.md)
- [A key below a shape's policies was ignored](key-below-policies-is-ignored.md)
- [A transaction cost its rows times a team's members](large-team-costs-members-times-rows.md)
- [A late deploy served a lower revision](late-deploy-serves-a-lower-revision.md): fixed in part
- [Starved writes, piled orders, and panics](leads-on-links-and-panics.md)
- [A lens paged in its scope's order, under a handle that named another (fixed)](lens-pages-in-another-order.md)
- [A lens read a row from each of its scope's groups (fixed)](lens-reads-a-row-twice.md)
- [A derived query waited for a move that it could not match (fixed for a live client)](lens-waits-for-a-move-it-cannot-match.md): fixed in part
- [A lockdown that was lifted revealed the meantime](lifted-lockdown-reveals-the-meantime.md): fixed in part
- [Long polls and event streams were silent for too long](live-requests-are-silent-for-too-long.md)
- [Raising the tickets' lifetime revealed a lapse](longer-ticket-lifetime-reveals-a-lapse.md)
- [`--memory` bounded little, and one user could end a node (fixed)](memory-flag-bounded-little.md): fixed in part
- [After a migration, `local` queries threw or showed values that never were](migration-breaks-local-queries.md)
- [A migration changed what a helper means, and left its text alone](migration-changes-what-a-helper-means.md)
- [A moved card was in no count beside a `max`](moved-card-is-in-no-count-beside-a-max.md)
- [A nested organization claim was silently ignored](nested-organization-claim-is-silently-ignored.md)
- [A new owner of a SECURITY DEFINER function went unnoticed](new-owner-of-a-definer-function.md)
- [An on-demand list depended on what other screens had loaded](on-demand-list-depends-on-other-screens.md)
- [An on-demand list that was filtered by a joined row was ready and empty](on-demand-list-filtered-by-a-join-is-empty.md): fixed, but for effects
- [An on-demand list with partners froze the app, or failed, if its rows were held](on-demand-list-freezes-or-fails-if-its-rows-are-held.md)
- [One failure stopped TanStack DB's other live queries and collections](one-failure-stops-other-tanstack-queries.md)
- [A transaction that was left open broke the SQLite store](open-transaction-breaks-the-sqlite-store.md)
- [An own value stopped the PGlite store, which then kept revoked rows](own-value-stops-the-pglite-store.md)
- [Page sizes show a hidden column's length](page-sizes-show-a-hidden-columns-length.md): narrowed
- [A passing fault threw away saved writes](passing-fault-throws-away-saved-writes.md)
- [A passing refusal erased the device's rows](passing-refusal-erases-rows.md)
- [A query with related rows could skip changes (fixed)](paused-follower-skips-changes.md): it now has a test
- [PGlite loses changes if it is told to retry a response that was cut short](pglite-after-a-cut-response.md): fixed under our guard
- [A refusal shows that hidden rows are large](refusal-shows-that-hidden-rows-are-large.md): open, with a design
- [Related rows came from a query with other `params`](related-rows-of-other-params.md)
- [A rename locked out a fresh import, or leaked through the old one](renames-miss-an-imported-shape.md)
- [A rendered page showed a write without the one before](rendered-page-shows-a-write-without-the-one-before.md)
- [A restored dump locked everybody out of imported shapes](restored-dump-locks-out-imported-shapes.md)
- [Restoring a dump from before the upgrade stopped the engine](restoring-a-dump-from-before-the-upgrade-stops-the-engine.md)
- [A REVOKE did not reach an imported shape](revoke-leaks-through-an-imported-shape.md)
- [A saved on-demand join never loaded after an offline reload](saved-join-never-loads-offline.md)
- [A dump of the schema, loaded on 18, made the application's updates fail](schema-dump-on-18-makes-the-applications-updates-fail.md)
- [After a handler's `COMMIT`, a setting had the former request's value](session-setting-becomes-the-former-requests.md)
- [Signing out left rows in PGlite and in SQLite](sign-out-leaves-rows-in-the-store.md)
- [A stranger's row failed a list, and showed that it exists](strangers-row-fails-a-list-and-shows-that-it-exists.md): narrowed
- [A migration that swaps names opens a hidden column](swapped-names-open-a-hidden-column.md): fixed in part
- [TanStack DB kept a guess in place of the real row](tanstack-keeps-a-guess-in-place-of-the-real-row.md)
- [Two copies of TanStack DB gave wrong rows as ready](two-copies-of-tanstack-db.md)
- [An old primary is served while the new one cannot be reached](unreachable-new-primary.md): narrowed, and its script still fails
- [A write was posted to another tab's `url`](write-is-posted-to-another-tabs-url.md): fixed in part
- [A write was sent with another tab's older role](write-is-sent-with-another-tabs-older-role.md): fixed in part
- [A write passed saved ones, and was then overwritten by them](write-passes-saved-ones-with-no-record.md)
- [A write without a grant blocked all later writes](write-without-a-grant-blocks-all-later-writes.md)
- [A wrong clock threw away a saved write](wrong-clock-throws-away-a-saved-write.md)
- [Windows filled a node that had room](windows-fill-a-node-that-has-room.md)
- [A wrong count outlasted the upgrade that was to end it](wrong-count-outlasts-the-upgrade.md)

## Not yet reached

These scripts failed at `abec9e5b`, and nobody has tried a fix. They have no expected failure in the repository yet.

- `guards/filters-that-start-at-now-fill-the-nodes-views`
- `guards/lookups-in-several-subqueries-are-charged-once`
- `guards/one-users-resumes-keep-other-tenants-from-resuming`
- `guards/one-users-searches-put-the-node-out-of-service`
- `guards/query-that-starts-at-now-reads-beyond-its-budget`
- `guards/refused-subquery-goes-on-stalling-other-tenants`
- `ledger/added-serve-node-with-less-room-strands-working-clients`
- `ledger/no-channel-resumes-through-the-balancer-while-nats-is-down`
- `ledger/query-with-a-new-token-is-blanked-while-postgres-is-down`
- `ledger/restarted-serve-node-without-shapes-forgets-the-ages-of-offsets`
- `ledger/user-is-never-sent-to-the-worker-that-has-the-view`
- `limits/node-refuses-queries-long-after-an-overload`
- `field/small-move-waits-for-other-users-large-ones`
- `adopter/changed-password-gives-no-warning`
- `adopter/manuals-haproxy-exposes-every-path`
- `adopter/manuals-nginx-stops-at-250-clients`
- `adopter/new-table-stalls-a-rolling-deploy`
- `adopter/node-without-keys-passes-its-health-check`
- `adopter/rollback-refuses-shapes-on-healthy-nodes`
- `adopter/wrong-peer-certificate-passes-the-first-restart`
- `oncall/first-sync-of-a-hashed-table-holds-up-other-tables`
- `oncall/reading-ahead-of-a-large-table-blocks-the-application`
- `oncall/refuse-scans-does-not-stop-reading-ahead`
- `adopter/edited-shape-blanks-screens-and-downloads-everything`
- `adopter/refused-query-stays-dead-after-a-rolling-fix`
- `devices/busy-client-polls-for-ever-after-one-silence`
- `devices/cached-query-expires-while-it-is-in-use`
- `devices/kept-window-downloads-its-whole-history`
- `devices/preload-keeps-nothing-after-a-change-of-claims`
- `devices/short-visits-use-up-the-clients-queries`
- `devices/slow-requests-restart-each-other-for-ever`
- `devices/slow-start-offline-shows-no-saved-rows`
- `devices/suspended-list-loads-for-ever-on-a-slow-link`
- `devices/tab-waits-ever-longer-for-a-paused-one`
- `public/android-socket-outlives-a-pause`
- `public/frozen-tab-stops-the-other-tabs-writes`
- `public/one-slow-read-hides-the-saved-rows`
- `public/phone-stays-paused-after-the-network-returns-in-the-background`
- `public/query-used-offline-expires-from-the-cache`
- `core/channels-name-ends-no-channel-on-another-node`

# The bugs of `4bf6f264`

- [Kept queries missed their checks](kept-queries-miss-their-checks.md)
- [An event stream behind an edge was handed over for ever](event-stream-is-handed-over-for-ever.md)
- [A poll that waited behind an edge got rows from after its token's end](poll-outlasts-its-token-behind-an-edge.md)
- [An aggregate that hot rows outran could lose a page](outrun-aggregate-loses-a-page.md)
- [A clock that nobody watched revealed a lapse](unwatched-clock-reveals-a-lapse.md)
- [An imported shape outlasted a policy that no trigger announced](policy-changes-with-no-trigger.md)
- [A backdated token vouches for the time before it was issued](backdated-token-vouches-for-its-past.md)
- [Narrow windows were late after a grant](narrow-windows-were-late-after-a-grant.md): `late/one-inbox-for-fifty-agents`
- [The client failed on bad networks](client-fails-on-bad-networks.md), and a certificate with only a common name was refused: six scripts in `field/`
- [A full disk stopped every write](full-disk-stops-every-write.md): `reread/full-disk-stops-every-write`
- [A renewed token held saved writes for good](renewed-token-holds-saved-writes-for-good.md): `reread/renewed-token-holds-saved-writes-for-good`
- [A write without a grant blocked all later writes](write-without-a-grant-blocks-all-later-writes.md): `reread/write-without-a-grant-blocks-all-later-writes`
- [A nested organization claim was silently ignored](nested-organization-claim-is-silently-ignored.md): `reread/nested-organization-claim-is-silently-ignored`
- [A failed erasure at sign-out was reported as done](failed-erasure-at-sign-out-is-reported-as-done.md): `reread/failed-erasure-at-sign-out-is-reported-as-done`
- [A former user's saved rows were shown behind a gateway](former-users-saved-rows-are-shown-behind-a-gateway.md)
- [A cookie gave writes and rows to the next user](cookie-gives-writes-and-rows-to-the-next-user.md)
- [A write passed saved ones, and was then overwritten by them](write-passes-saved-ones-with-no-record.md)
- [A held write had no way out](held-write-has-no-way-out.md)
- [A claim that only the API reads misfiles a write](claim-that-only-the-api-reads-misfiles-a-write.md), which was fixed later
- [Reads of many partitions made the application's writes fail](reads-of-many-partitions-make-the-applications-writes-fail.md): `field/reads-of-many-partitions-make-the-applications-writes-fail`
- [A wait to write the watermark was taken for a locked table](watermark-is-taken-for-a-locked-table.md)
- [A small first sync waited for large ones](small-first-sync-waits-for-large-ones.md): `field/small-first-sync-waits-for-other-tenants-large-ones`
- [The row cache had a change twice](row-cache-repeated-a-change.md), before it was released
- [A grant beside a migration hid a later one](grant-beside-a-migration-hid-a-later-one.md), and an idle session took its check to be late
- [Joins of locked tables delayed the others](locked-joins-filled-the-pools-queue.md)
- [A query with related rows could skip changes](paused-follower-skips-changes.md)
- [A label before another made an enum's aggregates refetch](middle-label-makes-groups-refetch.md)
- [A node that had once filled its memory refused new queries for good](full-node-stays-full.md), before it was released
- [A late worker said `up-to-date`](late-worker-said-up-to-date.md), before it was released
- [A shape that was dropped as it was withdrawn leaked later rows](dropped-shape-escapes-its-withdrawal.md), [an edge went back to an ended epoch](edge-goes-back-to-an-ended-epoch.md), and [a derived query waited a third as long for the store](lens-waits-a-third-as-long-for-the-store.md), all before they were released
- [A subscriber of a standby stopped at the upgrade](subscriber-of-a-standby-stops-at-the-upgrade.md): `reread/subscriber-of-a-standby-stops-at-the-upgrade`
- [One client of a proxy vouched for another](one-proxied-client-vouches-for-another.md), and [a handle from an earlier release had no term](old-handle-has-no-term.md)
- [A first file of shapes came back after one that had a pool](first-file-returns-after-one-with-a-pool.md)
- [A column list could deadlock, or make a table's updates fail](column-list-deadlocks-or-fails-updates.md)
- What was left of [a hand edit of the catalog](undone-catalog-edit-leaves-wrong-rows.md), of [`pg_upgrade` to 18](updates-fail-after-pg-upgrade-to-18.md#the-guard) and of [a copied subscriber](copied-subscriber-stops.md)

# The bugs of `e2cbe868`

Models' reviews of `e2cbe868` wrote 166 failing scripts, and [three more searches](../searches-of-e2cbe868.md) added the 26 in `core`, `clients` and `maintenance`. [Searches of the first fixes](../searches-of-37179653.md) added the 23 in `cluster`, `devices` and `upkeep`, and [searches of the next](../searches-of-ccd6d130.md) the 23 in `serving`, `browsers` and `deploys`. [The last searches](../searches-of-a105ae6d.md) added the 20 in `engine`, `pages` and `runbooks`. Of those 258, **249 are fixed and 9 are open.** [The last run of the scripts](#the-last-run-of-the-scripts) has what passed, [the last check](../promises-at-4a650dc1.md) the promises, and [these runs](costs-since-e2cbe868.md) the cost. Many fixes leave a narrower case open, which their files describe, and [the README](../../README.md#known-issues) lists.

## Fixed, with a script that now passes

- [A confirmed write was applied again months later](confirmed-write-is-applied-again-months-later.md): `admitted/confirmed-write-is-applied-again-months-later`
- [An event stream kept a row that a restore undid](event-stream-keeps-a-row-that-a-restore-undid.md): `admitted/event-stream-keeps-a-row-that-a-restore-undid`
- [A bare offset kept what a restore undid](bare-offset-keeps-what-a-restore-undid.md)
- [Filters ignored the database's time zone](filters-ignore-the-databases-time-zone.md): `admitted/filters-ignore-the-databases-time-zone`
- [The former organization stayed live if `token` was asynchronous](former-organization-stays-live-with-an-async-token.md): `admitted/former-organization-stays-live-with-an-async-token`
- [A large commit outlasted every token](large-commit-outlasts-every-token.md): `admitted/large-commit-outlasts-every-token`
- [A large restore gave clients a 400 for ever](large-restore-gives-a-permanent-400.md): `admitted/large-restore-gives-a-permanent-400`
- [A larger limit opened a window's past](larger-limit-opens-the-windows-past.md): `admitted/larger-limit-opens-the-windows-past`
- [A late deploy served a lower revision](late-deploy-serves-a-lower-revision.md): `admitted/late-deploy-serves-a-lower-revision`
- [A new member read the old primary](new-member-reads-the-old-primary.md): `admitted/new-member-reads-the-old-primary`
- [A node outside the load balancer emptied a late one](node-outside-the-balancer-empties-a-late-one.md): `admitted/node-outside-the-balancer-empties-a-late-one`
- [An on-demand filter missed rows because of how its value was written](on-demand-filter-by-iso-time-misses-rows.md): `admitted/on-demand-filter-by-iso-time-misses-rows`
- [One locked table hid a revocation from TanStack DB](one-locked-table-hides-a-revocation-from-tanstack.md): `admitted/one-locked-table-hides-a-revocation-from-tanstack`
- [A publisher's clock lifted an embargo](publishers-clock-lifts-an-embargo.md): `admitted/publishers-clock-lifts-an-embargo`
- [Refreshing a view made every time filter refetch](refreshing-a-view-refetches-every-time-filter.md): `admitted/refreshing-a-view-refetches-every-time-filter`
- [A canary that was removed left its shape in force](removed-canary-leaves-its-shape-in-force.md): `admitted/removed-canary-leaves-its-shape-in-force`
- [A restriction under another name was dropped](restriction-under-another-name-is-dropped.md): `admitted/restriction-under-another-name-is-dropped`
- [A returning member was sent what was deleted meanwhile](returning-member-is-sent-what-was-deleted-meanwhile.md): `admitted/returning-member-is-sent-what-was-deleted-meanwhile`
- [A rollback by a new deploy kept the leaking shape](rollback-by-redeploy-keeps-the-leaking-shape.md): `admitted/rollback-by-redeploy-keeps-the-leaking-shape`
- [A slow first sync restarted for ever](slow-first-sync-restarts-for-ever.md): `admitted/slow-first-sync-restarts-for-ever`
- [A standby's subscriber lost an old key while the standby was away](standbys-subscriber-loses-an-old-key.md): `admitted/standbys-subscriber-loses-an-old-key`
- [A stranger's row failed a list, and showed that it exists](strangers-row-fails-a-list-and-shows-that-it-exists.md): `admitted/strangers-row-fails-a-list-and-shows-that-it-exists`
- [A scalar subquery with two rows gave an empty result](subquery-with-two-rows-is-answered-as-empty.md): `admitted/subquery-with-two-rows-is-answered-as-empty`
- [A table's owner could read with the engine's rights](table-owner-reads-with-the-engines-rights.md): `admitted/table-owner-reads-with-the-engines-rights`
- [A wide table never loaded under Node](wide-table-never-loads-under-node.md): `admitted/wide-table-never-loads-under-node`
- [A write landed in another company](write-lands-in-another-company.md): `admitted/write-lands-in-another-company`
- [A guess emptied an on-demand collection](a-guess-empties-an-on-demand-collection.md): `apps/a-guess-empties-an-on-demand-collection`
- [An on-demand join showed half of a transaction](on-demand-join-shows-half-a-transaction.md): `apps/on-demand-join-shows-half-a-transaction`
- [An on-demand join used up the client's queries](on-demand-join-uses-up-the-clients-queries.md): `apps/on-demand-join-uses-up-the-clients-queries`
- [An on-demand list froze, and showed the former user's rows](on-demand-list-freezes-and-shows-the-former-users-rows.md): `apps/on-demand-list-freezes-and-shows-the-former-users-rows`
- [Open queries stayed dead after a deploy](open-queries-stay-dead-after-a-deploy.md): `apps/open-queries-stay-dead-after-a-deploy`
- [PGlite showed the former organization's rows after a reload](pglite-shows-the-former-organisation-after-a-reload.md): `apps/pglite-shows-the-former-organisation-after-a-reload`
- [PGlite stayed stale for good after a migration](pglite-stays-stale-for-good-after-a-migration.md): `apps/pglite-stays-stale-for-good-after-a-migration`
- [A server's rows came back for the next user](server-rendered-rows-come-back-for-the-next-user.md): `apps/server-rendered-rows-come-back-for-the-next-user`
- [TanStack DB kept a guess in place of the real row](tanstack-keeps-a-guess-in-place-of-the-real-row.md): `apps/tanstack-keeps-a-guess-in-place-of-the-real-row`
- [The types accepted a misspelt relation](types-accept-a-misspelt-relation.md): `apps/types-accept-a-misspelt-relation`
- [The types of aggregates ignored parsers](types-of-aggregates-ignore-parsers.md): `apps/types-of-aggregates-ignore-parsers`
- [A default on a column of a unique key made clients refetch](default-on-a-key-column-makes-clients-refetch.md): `assumptions/default-on-a-key-column-makes-clients-refetch`
- [nginx served uncacheable answers one by one](nginx-serves-uncacheable-answers-one-by-one.md): `assumptions/nginx-serves-uncacheable-answers-one-by-one`
- [A refused POST took every node out of nginx](refused-post-takes-every-node-out-of-nginx.md): `assumptions/refused-post-takes-every-node-out-of-nginx`
- [A rebuilt index changed a table's key for good](reindex-changes-the-key-for-good.md): `assumptions/reindex-changes-the-key-for-good`
- [A rolling restart failed requests behind nginx](rolling-restart-fails-requests-behind-nginx.md): `assumptions/rolling-restart-fails-requests-behind-nginx`
- [Syncing a table stopped the subscription that fed it](syncing-a-table-stops-its-subscription.md): `assumptions/syncing-a-table-stops-its-subscription`
- [Tokens with ES512 or `Ed25519` got a 401](valid-tokens-of-a-jwks-get-401.md): `assumptions/valid-tokens-of-a-jwks-get-401`
- [Waiting for a position took twelve seconds](waiting-for-a-position-takes-twelve-seconds.md): `assumptions/waiting-for-a-position-takes-twelve-seconds`
- [A guessed group was placed in byte order](guessed-group-is-placed-in-byte-order.md): `browsers/guessed-group-is-placed-in-byte-order`
- [A lazy part of a server-rendered page went back](lazy-part-of-a-server-rendered-page-goes-back.md): `browsers/lazy-part-of-a-server-rendered-page-goes-back`
- [A new tab fails with another tab's expired token](new-tab-fails-with-another-tabs-expired-token.md): `browsers/new-tab-fails-with-another-tabs-expired-token`
- [A pending write took a server-rendered page back](pending-write-takes-a-server-rendered-page-back.md): `browsers/pending-write-takes-a-server-rendered-page-back`
- [A query that a redirect denied gets the next user's rows](query-denied-by-a-redirect-gets-the-next-users-rows.md): `browsers/query-denied-by-a-redirect-gets-the-next-users-rows`
- [A start with `user` erases the saved rows although `token` waits](start-with-user-erases-saved-rows-though-token-waits.md): `browsers/start-with-user-erases-saved-rows-though-token-waits`
- [A tab is served by another tab's role](tab-is-served-by-another-tabs-role.md): `browsers/tab-is-served-by-another-tabs-role`
- [A tab with an expired token shuts out the others for good](tab-with-an-expired-token-shuts-out-the-others-for-good.md): `browsers/tab-with-an-expired-token-shuts-out-the-others-for-good`
- [An undone edit made a row vanish until it was confirmed](undone-edit-makes-a-row-vanish-until-it-is-confirmed.md): `browsers/undone-edit-makes-a-row-vanish-until-it-is-confirmed`
- [A write is applied as another issuer's user](write-is-applied-as-another-issuers-user.md): `browsers/write-is-applied-as-another-issuers-user`
- [A dead connection used up its user's quota](dead-connection-uses-up-the-users-quota.md): `channels/dead-connection-uses-up-the-users-quota`
- [The former organization's rows stayed while each token differed](former-organizations-rows-stay-while-tokens-differ.md): `channels/former-organizations-rows-stay-while-tokens-differ`
- [A large transaction never arrived over SSE](large-transaction-never-arrives-over-sse.md): `channels/large-transaction-never-arrives-over-sse`
- [One failed handshake ended queries for good](one-failed-handshake-ends-queries-for-good.md): `channels/one-failed-handshake-ends-queries-for-good`
- [A query through a proxy stayed live in the former organization](proxied-query-stays-live-in-the-former-organization.md): `channels/proxied-query-stays-live-in-the-former-organization`
- [A spent budget emptied open queries at a reconnect](spent-budget-empties-open-queries-at-a-reconnect.md): `channels/spent-budget-empties-open-queries-at-a-reconnect`
- [Stalled queries said that they were live](stalled-queries-say-that-they-are-live.md): `channels/stalled-queries-say-that-they-are-live`
- [Closing one tab froze the other's PGlite](closing-one-tab-freezes-the-others-pglite.md): `clients/closing-one-tab-freezes-the-others-pglite`
- [A parser that failed once nested rows under the wrong parent](failed-parser-nests-rows-under-the-wrong-parent.md): `clients/failed-parser-nests-rows-under-the-wrong-parent`
- [JSON in a claim applied a write as the next user](json-in-a-claim-applies-a-write-as-the-next-user.md): `clients/json-in-a-claim-applies-a-write-as-the-next-user`
- [JSON in a claim made all users one](json-in-a-claim-makes-all-users-one.md): `clients/json-in-a-claim-makes-all-users-one`
- [A later client never took over a busy PGlite](later-client-never-takes-over-a-busy-pglite.md): `clients/later-client-never-takes-over-a-busy-pglite`
- [A long ticket stopped all of a client's queries](long-ticket-stops-all-of-a-clients-queries.md): `clients/long-ticket-stops-all-of-a-clients-queries`
- [PGlite in a browser neither saved nor erased](pglite-in-a-browser-neither-saves-nor-erases.md): `clients/pglite-in-a-browser-neither-saves-nor-erases`
- [A page from a server went back in time](server-rendered-page-goes-back-in-time.md): `clients/server-rendered-page-goes-back-in-time`
- [A sign-out in the earlier of two tabs erased nothing](sign-out-in-the-earlier-tab-erases-nothing.md): `clients/sign-out-in-the-earlier-tab-erases-nothing`
- [Server-sent events over HTTP/2 were resumed on the dead connection](sse-over-http2-retries-on-the-dead-connection.md): `clients/sse-over-http2-retries-on-the-dead-connection`
- [A tab that took over without tickets dropped its rows](tab-that-takes-over-without-tickets-drops-its-rows.md): `clients/tab-that-takes-over-without-tickets-drops-its-rows`
- [A hash index let a client's time filters scan the table](hash-index-lets-a-client-scan-the-table.md): `clock/hash-index-lets-a-client-scan-the-table`
- [A key that changed only its text corrupted a relation with a limit](respelled-key-corrupts-a-limited-relation.md): `clock/respelled-key-corrupts-a-limited-relation`
- [Strangers' rows caused a refetch each second](strangers-rows-cause-a-refetch-each-second.md): `clock/strangers-rows-cause-a-refetch-each-second`
- [Adding users one by one froze the node](adding-users-one-by-one-freezes-the-node.md): `cluster/adding-users-one-by-one-freezes-the-node`
- [A crash applied a file that was overtaken](crash-applies-a-file-that-was-overtaken.md): `cluster/crash-applies-a-file-that-was-overtaken`
- [On a subscriber, a guest got rows from after her access had run out](expired-guest-gets-a-subscribers-later-rows.md): `cluster/expired-permission-admits-replicated-rows`
- [A new `max_offset_age` made current clients refetch](new-offset-age-makes-current-clients-refetch.md): `cluster/new-offset-age-makes-current-clients-refetch`
- [A rollback was undone by the change that it followed](rollback-is-undone-by-the-change-that-it-followed.md): `cluster/rollback-is-undone-by-the-change-that-it-followed`
- [An aggregate's groups ignored their collation](groups-ignore-the-collation.md): `core/groups-ignore-the-collation`
- [The latest related row never caught up after an outage](latest-related-row-never-catches-up-after-an-outage.md): `core/latest-related-row-never-catches-up-after-an-outage`
- [An often updated related row held up the node](often-updated-related-row-holds-up-the-node.md): `core/often-updated-related-row-holds-up-the-node`
- [A resume over a renewed permission froze the node](resume-over-a-renewed-permission-freezes-the-node.md): `core/resume-over-a-renewed-permission-freezes-the-node`
- [An edge counted a store's outage as a client's time away](store-outage-counts-as-time-away-on-an-edge.md): `core/store-outage-counts-as-time-away-on-an-edge`
- [Touching a project retested its tasks for every member](touching-a-project-retests-its-tasks-for-every-member.md): `core/touching-a-project-retests-its-tasks-for-every-member`
- [A bulk update under a popular count froze the node](bulk-update-under-a-popular-count-freezes-the-node.md): `crashes/bulk-update-under-a-popular-count-freezes-the-node`
- [One user's closed aggregates held up the log](closed-aggregates-of-one-user-hold-up-the-log.md): `crashes/closed-aggregates-of-one-user-hold-up-the-log`
- [One user's aggregates froze the node](one-users-aggregates-freeze-the-node.md): `crashes/one-users-aggregates-freeze-the-node`
- [Ordering related rows by text stopped the engine](ordering-related-rows-by-text-stops-the-engine.md): `crashes/ordering-related-rows-by-text-stops-the-engine`
- [Orders of related rows exhausted memory](orders-of-related-rows-exhaust-memory.md): `crashes/orders-of-related-rows-exhaust-memory`
- [A damaged record brings back a replaced file](damaged-record-brings-back-a-replaced-file.md): `deploys/damaged-record-brings-back-a-replaced-file`
- [An earlier change cancels a start that waits](earlier-change-cancels-a-waiting-start.md): `deploys/earlier-change-cancels-a-waiting-start`
- [A locked table holds up the tightening of another shape](locked-table-holds-up-a-tightening.md): `deploys/locked-table-holds-up-a-tightening`
- [A new container with a bad file says that it is ready](new-container-with-a-bad-file-says-that-it-is-ready.md): `deploys/new-container-with-a-bad-file-says-that-it-is-ready`
- [A file that was replaced after the start comes into force](replaced-file-of-the-start-comes-into-force.md): `deploys/replaced-file-of-the-start-comes-into-force`
- [After a canary, a restart with a new file leaves the other nodes loose](restart-after-a-canary-leaves-the-others-loose.md): `deploys/restart-after-a-canary-leaves-the-others-loose`
- [After a move, a restart with a new file leaves the other nodes loose](restart-after-a-move-leaves-the-others-loose.md): `deploys/restart-after-a-move-leaves-the-others-loose`
- [A rollback loses to the change before it](rollback-loses-to-the-change-before-it.md): `deploys/rollback-loses-to-the-change-before-it`
- [An upgraded node brings its shapes along](upgraded-node-brings-its-shapes-along.md): `deploys/upgraded-node-brings-its-shapes-along`
- [Open queries stayed dead after a deploy](open-queries-stay-dead-after-a-deploy.md): `devices/brief-404-ends-a-proxied-query-for-good`
- [A damaged store stopped all writes for good](damaged-store-stops-all-writes-for-good.md): `devices/damaged-store-stops-all-writes-for-good`
- [An on-demand list froze at an offline write](on-demand-list-freezes-at-an-offline-write.md): `devices/on-demand-list-freezes-at-an-offline-write`
- [An organization in a claim's key was ignored](organization-in-a-claims-key-is-ignored.md): `devices/organization-in-a-claims-key-is-ignored`
- [A refusal showed the server's SQL and parameters](refusal-shows-the-servers-sql-and-parameters.md): `devices/refusal-shows-the-servers-sql-and-parameters`
- [Saved rows were hidden after an app closed during writes](saved-rows-are-hidden-after-closing-during-writes.md): `devices/saved-rows-are-hidden-after-closing-during-writes`
- [A write was posted to another tab's `url`](write-is-posted-to-another-tabs-url.md): `devices/write-is-posted-to-another-tabs-url`
- [A write took an organization that its tab had not shown](write-takes-an-organization-that-its-tab-has-not-shown.md): `devices/write-takes-an-organization-that-its-tab-has-not-shown`
- [A wrong clock threw away a saved write](wrong-clock-throws-away-a-saved-write.md): `devices/wrong-clock-throws-away-a-saved-write`
- [A bad filter makes the engine query Postgres](bad-filter-makes-the-engine-query-postgres.md): `engine/bad-filter-makes-the-engine-query-postgres`
- [One user's leaps exhausted a node's memory](one-users-leaps-exhaust-memory.md): `engine/one-users-leaps-exhaust-memory`
- [Another shape's token vouched for a lapse](other-shapes-token-vouches-for-a-lapse.md): `engine/other-shapes-token-vouches-for-a-lapse`
- [A window that grew as Postgres returned was refetched](window-that-grows-as-postgres-returns-is-refetched.md): `engine/window-that-grows-as-postgres-returns-is-refetched`
- [A window that grew twice read its lapse](window-that-grows-twice-reads-its-lapse.md): `engine/window-that-grows-twice-reads-its-lapse`
- [An audit trigger stopped all reads of Postgres](audit-trigger-stops-all-reads-of-postgres.md): `history/audit-trigger-stops-all-reads-of-postgres`
- [An import outruns the store, and everybody refetches](import-outruns-the-store-and-everybody-refetches.md): `history/import-outruns-the-store-and-everybody-refetches`
- [A NATS replica that had kept lost records led, and the stores started afresh](nats-replica-keeps-lost-records-and-leads.md): `history/nats-replica-keeps-lost-records-and-leads`
- [A new default before a crash made everybody refetch](new-default-before-a-crash-makes-everybody-refetch.md): `history/new-default-before-a-crash-makes-everybody-refetch`
- [One rolled-back savepoint turns streaming off for good](one-rolled-back-savepoint-turns-streaming-off-for-good.md): `history/one-rolled-back-savepoint-turns-streaming-off-for-good`
- [A restart during a backfill fills Postgres's disk for ever](restart-during-a-backfill-fills-postgress-disk-for-ever.md): `history/restart-during-a-backfill-fills-postgress-disk-for-ever`
- [A restored subscriber passed the proof of continuity](restored-subscriber-passes-the-proof-of-continuity.md): `history/restored-subscriber-passes-the-proof-of-continuity`
- [An edit of the catalog that was undone left wrong rows](undone-catalog-edit-leaves-wrong-rows.md): `history/undone-catalog-edit-leaves-wrong-rows`
- [A witness missed a restore of a subscriber](witness-misses-a-restore-of-a-subscriber.md): `history/witness-misses-a-restore-of-a-subscriber`
- [Adding many users to a project froze the node](adding-many-users-to-a-project-freezes-the-node.md): `live/adding-many-users-to-a-project-freezes-the-node`
- [A scan that nobody had asked for blocked the application](hidden-scan-of-a-table-blocks-the-application.md): `live/hidden-scan-of-a-table-blocks-the-application`
- [Merging small teams into a large one froze the node](merging-small-teams-into-a-large-one-freezes-the-node.md): `live/merging-small-teams-into-a-large-one-freezes-the-node`
- [One user's window made a bulk update freeze the node](one-users-window-makes-a-bulk-update-freeze-the-node.md): `live/one-users-window-makes-a-bulk-update-freeze-the-node`
- [Sorted lists outgrew the cache of groups](sorted-lists-outgrow-the-cache-of-groups.md): `live/sorted-lists-outgrow-the-cache-of-groups`
- [An update of a row with many members froze the node](update-of-a-row-with-many-members-freezes-the-node.md): `live/update-of-a-row-with-many-members-freezes-the-node`
- [Analyze in an open transaction keeps every leader out](analyze-in-an-open-transaction-keeps-every-leader-out.md): `maintenance/analyze-in-an-open-transaction-keeps-every-leader-out`
- [`explain` suggested an index that Postgres refuses](explain-suggests-an-index-that-postgres-refuses.md): `maintenance/explain-suggests-an-index-that-postgres-refuses`
- [A table's first client killed a concurrent index build](first-sync-kills-a-concurrent-index-build.md): `maintenance/first-sync-kills-a-concurrent-index-build`
- [A table's first client made a parallel backup fail](first-sync-makes-a-parallel-backup-fail.md): `maintenance/first-sync-makes-a-parallel-backup-fail`
- [An index on a function made a table unreadable](index-with-a-function-makes-a-table-unreadable.md): `maintenance/index-with-a-function-makes-a-table-unreadable`
- [A new primary key ended queries that need the old one to be unique](new-primary-key-ends-queries-that-need-the-old-one-unique.md): `maintenance/new-primary-key-ends-queries-that-need-the-old-one-unique`
- [The former owner of a table with policies could not be dropped](owner-of-a-table-with-policies-cannot-be-dropped.md): `maintenance/owner-of-a-table-with-policies-cannot-be-dropped`
- [The doctor's SQL for a new role stopped the engine](doctors-sql-for-a-new-role-stops-the-engine.md): `operator/doctors-sql-for-a-new-role-stops-the-engine`
- [The engine locked itself out after a restore](engine-locks-itself-out-after-a-restore.md): `operator/engine-locks-itself-out-after-a-restore`
- [The engine never started on a former subscriber](engine-never-starts-on-the-former-subscriber.md): `operator/engine-never-starts-on-the-former-subscriber`
- [A standby that was promoted for staging took production's log](promoted-staging-standby-takes-over-the-log.md): `operator/promoted-staging-standby-takes-over-the-log`
- [A second process said that it was ready, and then exited](second-process-says-ready-and-then-exits.md): `operator/second-process-says-ready-and-then-exits`
- [`uninstall` failed with many partitions](uninstall-fails-with-many-partitions.md): `operator/uninstall-fails-with-many-partitions`
- [An upgrade by logical replication stalled](upgrade-by-logical-replication-stalls.md): `operator/upgrade-by-logical-replication-stalls`
- [An upgrade opened a table that was withheld](upgrade-opens-a-table-that-was-withheld.md): `operator/upgrade-opens-a-table-that-was-withheld`
- [A caught error of a callback blocked all later writes](caught-error-of-a-callback-blocks-all-writes.md): `pages/caught-error-of-a-callback-blocks-all-writes`
- [A guess brought back a deleted row, and a count was -1](guess-brings-back-a-deleted-row.md): `pages/guess-brings-back-a-deleted-row`
- [A handler's `release` confirmed another request's refused write](handlers-release-confirms-a-refused-write.md): `pages/handlers-release-confirms-a-refused-write`
- [A maintenance page ended a proxy's query for good](maintenance-page-ends-a-proxied-query-for-good.md): `pages/maintenance-page-ends-a-proxied-query-for-good`
- [A rejection that a library wrapped blocked all later writes](rejection-that-a-library-wraps-blocks-all-writes.md): `pages/rejection-that-a-library-wraps-blocks-all-writes`
- [A tab with a new role reloaded deleted rows](tab-with-a-new-role-reloads-deleted-rows.md): `pages/tab-with-a-new-role-reloads-deleted-rows`
- [An undone edit lost its related rows](undone-edit-loses-its-related-rows.md): `pages/undone-edit-loses-its-related-rows`
- [Changed limits reached only the node that was restarted](changed-limits-are-ignored-without-a-warning.md): `permissions/changed-limits-are-ignored-without-a-warning`
- [The check against policies passed shapes that differ](check-against-rls-passes-shapes-that-differ.md): `permissions/check-against-rls-passes-shapes-that-differ`
- [`shapes check` passed shapes that no client could get](check-passes-shapes-that-cannot-be-served.md): `permissions/check-passes-shapes-that-cannot-be-served`
- [An imported function ignored its OUT parameters](imported-function-ignores-its-out-parameters.md): `permissions/imported-function-ignores-its-out-parameters`
- [An imported function lost the type of a default](imported-function-loses-the-type-of-a-default.md): `permissions/imported-function-loses-the-type-of-a-default`
- [An imported function read another schema's table](imported-function-reads-another-schemas-table.md): `permissions/imported-function-reads-another-schemas-table`
- [An imported policy compared citext by case](imported-policy-compares-citext-by-case.md): `permissions/imported-policy-compares-citext-by-case`
- [An imported policy refused the users that it admits](imported-policy-refuses-the-users-that-it-admits.md): `permissions/imported-policy-refuses-the-users-that-it-admits`
- [An imported policy took an empty claim for a value](imported-policy-takes-an-empty-claim-for-a-value.md): `permissions/imported-policy-takes-an-empty-claim-for-a-value`
- [A new epoch brought back a looser shape](new-epoch-brings-back-a-looser-shape.md): `permissions/new-epoch-brings-back-a-looser-shape`
- [One failing filter got all of a user's filters refused](one-failing-filter-refuses-all-of-a-users-filters.md): `permissions/one-failing-filter-refuses-all-of-a-users-filters`
- [A restart with a bad file broke every node](restart-with-a-bad-file-breaks-every-node.md): `permissions/restart-with-a-bad-file-breaks-every-node`
- [A rotated key with no new id was not fetched](rotated-key-without-an-id-is-not-fetched.md): `permissions/rotated-key-without-an-id-is-not-fetched`
- [A subquery that compared a column with itself was served](subquery-that-compares-a-column-with-itself-is-served.md): `permissions/subquery-that-compares-a-column-with-itself-is-served`
- [Tightening an old shape missed its open streams](tightening-an-old-shape-misses-open-streams.md): `permissions/tightening-an-old-shape-misses-open-streams`
- [`why` failed on shapes that are served](why-fails-on-shapes-that-are-served.md): `permissions/why-fails-on-shapes-that-are-served`
- [An edge kept using a serve node that failed its check](edge-keeps-using-a-serve-node-that-fails-its-check.md): `record/edge-keeps-using-a-serve-node-that-fails-its-check`
- [One broken route between NATS servers stopped the cluster](one-broken-route-between-nats-servers-stops-the-cluster.md): `record/one-broken-route-between-nats-servers-stops-the-cluster`
- [Passing refusals made the client download its saved rows again](passing-refusals-make-the-client-drop-its-saved-rows.md): `record/passing-refusals-make-the-client-drop-its-saved-rows`
- [A removed member began a new stream, and got the rows](removed-member-begins-a-new-stream-and-gets-the-rows.md): `record/removed-member-begins-a-new-stream-and-gets-the-rows`
- [A serve node that lacked some shards stalled, and looked healthy](serve-node-that-lacks-some-shards-stalls-and-looks-healthy.md): `record/serve-node-that-lacks-some-shards-stalls-and-looks-healthy`
- [A leader that nobody could call stalled everybody](unreachable-leader-stalls-everybody-and-all-look-healthy.md): `record/unreachable-leader-stalls-everybody-and-all-look-healthy`
- [A window that grew after new statistics was refetched](window-that-grows-after-new-statistics-is-refetched.md): `record/window-that-grows-after-new-statistics-is-refetched`
- [Each change of permission looked up every related row](each-change-of-permission-looks-up-every-related-row.md): `related/each-change-of-permission-looks-up-every-related-row`
- [A locked table stopped lists that did not include it](locked-table-stops-lists-that-do-not-include-it.md): `related/locked-table-stops-lists-that-do-not-include-it`
- [Nested relations fell behind an import](nested-relations-fall-behind-an-import.md): `related/nested-relations-fall-behind-an-import`
- [A related shape's filter missed a key that had trailing spaces](related-filter-misses-a-padded-key.md): `related/related-filter-misses-a-padded-key`
- [A relation with a rare match was scanned for each change](relation-with-a-rare-match-is-scanned-for-each-change.md): `related/relation-with-a-rare-match-is-scanned-for-each-change`
- [A credentials file with trailing spaces was refused](credentials-with-trailing-spaces-are-refused.md): `reported/credentials-with-trailing-spaces-are-refused`
- [A failed guess showed half of a write](failed-guess-shows-half-of-a-write.md): `reported/failed-guess-shows-half-of-a-write`
- [A guess ignored that `citext` has no case](guess-ignores-that-citext-has-no-case.md): `reported/guess-ignores-that-citext-has-no-case`
- [A moved row vanished from a list in byte order](moved-row-vanishes-from-a-list-in-byte-order.md): `reported/moved-row-vanishes-from-a-list-in-byte-order`
- [A new `initial` made live queries `loading`](new-initial-makes-live-queries-loading.md): `reported/new-initial-makes-live-queries-loading`
- [A time with a capital M was taken for months](offset-age-with-a-capital-m-is-months.md): `reported/offset-age-with-a-capital-m-is-months`
- [An on-demand join of 1,500 rows failed](on-demand-join-of-1500-rows-fails.md): `reported/on-demand-join-of-1500-rows-fails`
- [The sum of an infinite interval was finite](sum-of-an-infinite-interval-is-finite.md): `reported/sum-of-an-infinite-interval-is-finite`
- [Changing the secret ended proxied queries](changing-the-secret-ends-proxied-queries.md): `restores/changing-the-secret-ends-proxied-queries`
- [`dev` ignored a file that was saved before its migration](dev-ignores-a-saved-file.md): `restores/dev-ignores-a-saved-file`
- [Going back to the previous release gave wrong aggregates](going-back-gives-wrong-aggregates.md): `restores/going-back-gives-wrong-aggregates`
- [Going back to the previous release stalled the client](going-back-stalls-our-client.md): `restores/going-back-stalls-our-client`
- [A node with a new database password gave a false reason](new-database-password-locks-a-node-out.md): `restores/new-database-password-locks-a-node-out`
- [A restored server that took a listed name was never seen](restored-server-behind-a-listed-name-is-never-seen.md): `restores/restored-server-behind-a-listed-name-is-never-seen`
- [Saved rows stayed hidden after a restore](saved-rows-stay-hidden-after-a-restore.md): `restores/saved-rows-stay-hidden-after-a-restore`
- [The refusal for a role's time zone named no role](refusal-for-a-roles-zone-names-no-role.md): `runbooks/check-against-rls-fails-if-a-writer-has-a-zone`
- [Clustering many tables stalled everybody](clustering-many-tables-stalls-everybody.md): `runbooks/clustering-many-tables-stalls-everybody`
- [`shapes check` and `explain` failed on a prepared subscriber](commands-fail-on-a-prepared-subscriber.md): `runbooks/commands-fail-on-a-prepared-subscriber`
- [A logical move changed a table's key for good](logical-move-changes-the-key-for-good.md): `runbooks/logical-move-changes-the-key-for-good`
- [A publisher's engine hid a migration from its subscriber's](publishers-engine-hides-a-subscribers-migration.md): `runbooks/publishers-engine-hides-a-subscribers-migration`
- [A role with a time zone for each tenant stopped the engine](roles-with-zones-stop-the-engine.md): `runbooks/roles-with-zones-stop-the-engine`
- [After a canary, a rollback by restarts still ended in 503s](rollback-after-a-canary-is-still-refused.md): `runbooks/rollback-after-a-canary-is-still-refused`
- [Refused requests made Postgres describe a table without limit](two-words-make-a-refusal-read-postgres.md): `runbooks/two-words-make-a-refusal-read-postgres`
- [A count with a search made leaving a team late](count-with-a-search-makes-leaving-a-team-late.md): `searches/count-with-a-search-makes-leaving-a-team-late`
- [Moving projects made filtered windows late](moving-projects-makes-filtered-windows-late.md): `searches/moving-projects-makes-filtered-windows-late`
- [A lock is taken for a lapse of access](lock-is-taken-for-a-lapse-of-access.md): `serving/lock-is-taken-for-a-lapse-of-access`
- [A long resume after a lapse never ends](long-resume-after-a-lapse-never-ends.md): `serving/long-resume-after-a-lapse-never-ends`
- [A long resume by POST starts again at each token](long-resume-by-post-starts-again-at-each-token.md): `serving/long-resume-by-post-starts-again-at-each-token`
- [A window that slept past its token cannot grow](window-that-slept-past-its-token-cannot-grow.md): `serving/window-that-slept-past-its-token-cannot-grow`
- [Dropped tables left roles and functions](dropped-tables-leave-roles-and-functions.md): `stress/dropped-tables-leave-roles-and-functions`
- [A slow leader stayed if a commit took 3 s to reach it](slow-leader-stays-if-a-commit-takes-three-seconds.md): `stress/slow-leader-stays-if-a-commit-takes-three-seconds`
- [A slow leader stayed if writes came in bursts](slow-leader-stays-if-writes-come-in-bursts.md): `stress/slow-leader-stays-if-writes-come-in-bursts`
- [A `citext` key was never served if the extension had its own schema](citext-in-its-own-schema-is-never-served.md): `totals/citext-in-its-own-schema-is-never-served`
- [Two keys that printed alike became one row](keys-that-print-alike-lose-a-row.md): `totals/keys-that-print-alike-lose-a-row`
- [A new label of an enum broke a live minimum](new-enum-label-breaks-a-minimum.md): `totals/new-enum-label-breaks-a-minimum`
- [One longer row ended a few filtered counts](one-longer-row-ends-a-few-filtered-counts.md): `totals/one-longer-row-ends-a-few-filtered-counts`
- [One user's `citext` got a shape refused for everybody](strangers-citext-refuses-everybodys-shape.md): `totals/strangers-citext-refuses-everybodys-shape`
- [A base backup made new streams connect to Postgres](base-backup-makes-new-streams-connect-to-postgres.md): `upkeep/base-backup-makes-new-streams-connect-to-postgres`
- [The check against policies failed on a key with a time](check-against-rls-fails-on-a-key-with-a-time.md): `upkeep/check-against-rls-fails-on-a-key-with-a-time`
- [On a subscriber, a guest got rows from after her access had run out](expired-guest-gets-a-subscribers-later-rows.md): `upkeep/expired-guest-gets-a-subscribers-later-rows`
- [A moved node brought its shapes along](moved-node-brings-its-shapes-along.md): `upkeep/moved-node-brings-its-shapes-along`
- [A new leader went by a former time zone](new-leader-goes-by-a-former-time-zone.md): `upkeep/new-leader-goes-by-a-former-time-zone`
- [A restored dump brought its shapes along](restored-dump-brings-its-shapes-along.md): `upkeep/restored-dump-brings-its-shapes-along`
- [A standby with a bad file said that it was ready](standby-with-a-bad-file-says-that-it-is-ready.md): `upkeep/standby-with-a-bad-file-says-that-it-is-ready`
- [A standby's old signal undid a later tightening](standbys-old-signal-undoes-a-later-tightening.md): `upkeep/standbys-old-signal-undoes-a-later-tightening`
- [A withdrawn file came into force later](withdrawn-file-comes-into-force-later.md): `upkeep/withdrawn-file-comes-into-force-later`
- [A cancelled write was applied later](cancelled-write-is-applied-later.md): `writes/cancelled-write-is-applied-later`
- [A damaged write was applied with other values](damaged-write-is-applied-with-other-values.md): `writes/damaged-write-is-applied-with-other-values`
- [A failover lost a write that Postgres had never acknowledged](failover-loses-a-write-that-postgres-never-acknowledged.md): `writes/failover-loses-a-write-that-postgres-never-acknowledged`
- [A guess was shown on top of its result](guess-is-shown-on-top-of-its-result.md): `writes/guess-is-shown-on-top-of-its-result`
- [The next user's rows were saved under the first user's name](next-users-rows-are-saved-under-the-first.md): `writes/next-users-rows-are-saved-under-the-first`
- [An older write overwrote a newer one](older-write-overwrites-a-newer-one.md): `writes/older-write-overwrites-a-newer-one`
- [One unreadable record lost all later writes](one-unreadable-record-loses-all-later-writes.md): `writes/one-unreadable-record-loses-all-later-writes`
- [A passing fault threw away saved writes](passing-fault-throws-away-saved-writes.md): `writes/passing-fault-throws-away-saved-writes`
- [A personal write was applied in an organization](personal-write-is-applied-in-an-organization.md): `writes/personal-write-is-applied-in-an-organization`
- [The PGlite store lost pending writes](pglite-store-loses-pending-writes.md): `writes/pglite-store-loses-pending-writes`
- [A refused write was half applied](refused-write-is-half-applied.md): `writes/refused-write-is-half-applied`
- [A rejected write blocked all later writes](rejected-write-blocks-all-later-writes.md): `writes/rejected-write-blocks-all-later-writes`
- [Saved rows were gone after a session had lapsed](saved-rows-are-gone-after-a-lapsed-session.md): `writes/saved-rows-are-gone-after-a-lapsed-session`
- [A saved write was erased at sign-in](saved-write-is-erased-at-sign-in.md): `writes/saved-write-is-erased-at-sign-in`
- [A deploy stranded saved writes](saved-writes-are-stranded-by-a-deploy.md): `writes/saved-writes-are-stranded-by-a-deploy`
- [Signing out erased another user's writes](sign-out-erases-another-users-writes.md): `writes/sign-out-erases-another-users-writes`
- [A sign-out left the rows of a tab in another organization](sign-out-leaves-rows-of-another-organization.md): `writes/sign-out-leaves-rows-of-another-organization`
- [A sign-out page erased writes that it had not read](sign-out-page-erases-writes-that-it-has-not-read.md): `writes/sign-out-page-erases-writes-that-it-has-not-read`
- [Tabs over HTTP applied writes out of order](tabs-over-http-apply-writes-out-of-order.md): `writes/tabs-over-http-apply-writes-out-of-order`
- [Each takeover from a frozen tab was slower than the last](takeover-from-a-frozen-tab-gets-slower.md): `writes/takeover-from-a-frozen-tab-gets-slower`
- [A write was applied as the next user](write-is-applied-as-the-next-user.md): `writes/write-is-applied-as-the-next-user`
- [A write was repeated when its handler took a role](write-is-repeated-when-the-handler-takes-a-role.md): `writes/write-is-repeated-when-the-handler-takes-a-role`
- [A departed tab's write overwrote later edits](write-of-a-departed-tab-overwrites-later-edits.md): `writes/write-of-a-departed-tab-overwrites-later-edits`
- [Writes stopped for good after a brief migration](writes-stop-for-good-after-a-brief-migration.md): `writes/writes-stop-for-good-after-a-brief-migration`

## Older known issues that had no script

- [An unsigned handle read its query's past](unsigned-handle-reads-its-querys-past.md): K20
- [A node beyond its capacity fell behind for ever](node-beyond-its-capacity-falls-behind-for-ever.md): K41, not tried at full size
- [A node whose clients were late passed its check](late-node-passes-its-check.md): K42 and K85, in part
- [A PGlite that hung as it loaded stopped the client](hung-pglite-stops-the-client.md): K48, in part

## Found while fixing those, or by their second readers

Each is fixed unless its file says otherwise. Many were caused by the first fix. Their scripts are not in the repository, which has a test in place of each.

- [The advice for a truncated date was refused too](advice-for-a-truncated-date-is-refused.md)
- [Signed tokens that can be read in two ways passed](ambiguous-tokens-pass.md)
- [Another database at the same address took a log that had no leader](another-database-at-the-same-address-takes-the-log.md)
- [A transaction of the app's stalled a load of PGlite](app-transaction-stalls-a-load-of-pglite.md)
- [A filter on an array of a domain missed an item that Postgres rounds](array-of-a-domain-misses-a-rounded-item.md)
- [An async `user` showed one user's pending writes to the next](async-user-shows-writes-to-the-next-user.md)
- [A bad file with the first revision stopped the other nodes](bad-first-revision-stops-the-other-nodes.md)
- [A local bulk job stalled all the clients of a subscriber](bulk-job-stalls-a-subscribers-clients.md)
- [A busy table never joined under a short `deadlock_timeout`](busy-table-never-joins-under-a-short-deadlock-timeout.md)
- [The campaign excused too much, and had no permissions](campaign-excuses-too-much-and-has-no-permissions.md)
- [A cancellation after a rollback lost a write that had no copy](cancel-after-a-rollback-passes-an-uncopied-write.md)
- [A card that was moved during a search was in no column](card-moved-during-a-search-is-in-no-column.md)
- [A check of the token spent a refresh token twice](check-of-the-token-spends-a-refresh-token-twice.md)
- [The client outgrew 20 KB](client-outgrew-20-kb.md)
- [A client stayed shut out of PGlite](client-stays-shut-out-of-pglite.md)
- [A cluster on new disks did not follow a restored dump](cluster-does-not-follow-a-restored-dump.md)
- [A subscriber that began from a full copy stopped for ever](copied-subscriber-stops.md)
- [A count by an enum ignored a guess that emptied its only group](count-by-an-enum-ignores-a-guess.md)
- [A count with a search is blank under repeated moves](count-with-a-search-is-blank-under-repeated-moves.md)
- [An on-demand filter by a Date lacked rows](date-filter-misses-microseconds.md)
- [An on-demand join by a Date lacked partners](date-join-misses-microseconds.md)
- [A deferred trigger missed the local settings of a handler's transaction](deferred-trigger-misses-a-local-setting.md)
- [A column of the demo ended at 1,000 cards](demo-column-ends-at-a-thousand-cards.md)
- [The demo erased what was typed straight after Enter](demo-erases-what-is-typed-after-enter.md)
- [The demo hid the failures of its API](demo-hides-failures-of-its-api.md)
- [The demo lost an edited title](demo-loses-an-edited-title.md)
- [Drops in the demo did nothing once a gap was used up](demo-runs-out-of-ranks.md)
- [The demo showed no tasks after a reload while offline](demo-shows-nothing-after-an-offline-reload.md)
- [A denied query came back with the next user's rows](denied-query-comes-back-with-the-next-users-rows.md)
- [At an upgrade, the doctor listed admitted tables among the withheld ones](doctor-calls-admitted-tables-withheld-at-an-upgrade.md)
- [The doctor opened a withheld table once the engine's schema was dropped](doctor-forgets-what-was-withheld-with-the-schema.md)
- [After the publication was lost, the doctor's SQL left every synced table refused](doctor-leaves-synced-tables-out-after-a-lost-publication.md)
- [A grant on a dropped column made a role's time zone count](dropped-column-makes-a-writer.md)
- [An early write sent live queries back to loading](early-write-sends-queries-back-to-loading.md)
- [An effect that joins hears rows that Postgres never had](effect-that-joins-misses-exits.md)
- [An emptied store confirmed a write that was never applied](emptied-store-confirms-a-write-that-was-never-applied.md)
- [The engine's own time zone hid the server's](engines-own-zone-hides-the-servers.md)
- [A failover in a replicated import stopped `now()` for good](failover-in-a-replicated-import-stops-now-for-good.md)
- [A standby that had been taken out of the URL took production's log](formerly-listed-standby-takes-over-the-log.md)
- [Repeats of a write could fill the API's pool](frozen-api-fills-the-pool.md)
- [The promotion of a standby with no free connection went unnoticed](full-standbys-promotion-goes-unnoticed.md)
- [A guess ignored its named shape's own filter and order](guess-ignores-its-named-shapes-filter-and-order.md)
- [A guess shifted a local time](guess-shifts-a-local-time.md)
- [A handler's own COMMIT ended the write's transaction](handlers-commit-ends-the-writes-transaction.md)
- [A handler's error was misjudged](handlers-error-is-misjudged.md)
- [A handler's ROLLBACK undid another of its transactions, or hid its refusal](handlers-rollback-undoes-another-transaction.md)
- [A held checkpoint confirmed the former organization's rows](held-checkpoint-confirms-the-former-organization.md)
- [A handler that hung kept out its write's cancellation](hung-handler-keeps-out-a-cancellation.md)
- [An idle serve node took the busy ones out of the load balancer](idle-node-fails-the-busy-ones.md)
- [The orders of idle private followers had new queries refused](idle-private-orders-refuse-new-queries.md)
- [The import guessed the server's time zone](import-guesses-the-servers-time-zone.md)
- [Outside UTC, `import-rls` left out a function whose time has an offset](import-rls-leaves-out-a-time-with-an-offset.md)
- [An imported function changed a collation](imported-function-changes-a-collation.md)
- [An imported function lost a collation that ignores case](imported-function-loses-a-collation-that-ignores-case.md)
- [An imported policy gave every tenant's rows to a token with none](imported-policy-opens-every-tenant-to-a-token-with-none.md)
- [An imported policy printed `json` as `jsonb`](imported-policy-prints-json-as-jsonb.md)
- [A first sync lacked rows if an index's function could mean two others](index-function-resolves-to-a-namesake.md)
- [Rebuilding a key's index during an outage makes its table's clients refetch](index-work-in-an-outage-refetches.md)
- [The judges raised false alarms](judge-of-the-campaign-raises-false-alarms.md)
- [Kestrel ended without a verdict](kestrel-ends-without-a-verdict.md)
- [A key moved at the upgrade, or when its primary key became a unique constraint](key-moves-at-the-upgrade-or-when-its-primary-key-goes.md)
- [A kill during a large import makes everybody refetch (open)](kills-during-an-import.md)
- [Large numbers in JSON are rounded](large-numbers-in-json-are-rounded.md)
- [A label at the end of an enum made its groups refetch](last-label-makes-groups-refetch.md)
- [A first `CLUSTER` hid a load with the key's index off](load-and-first-cluster.md)
- [A seventeenth pool made the cluster forget the first](many-files-in-one-cluster.md)
- [A mark for `CLUSTER` that is taken back costs a refetch (open)](mark-for-cluster-that-is-taken-back-costs-a-refetch.md)
- [A subscriber lost the shapes in force, or stopped at their next change](move-by-logical-replication-loses-the-shapes.md)
- [A new node vouched for one that nobody could call](new-node-vouches-for-an-unreachable-one.md)
- [A new session deleted the app's own columns in PGlite](new-session-deletes-own-columns.md)
- [A node that moves with a new file no longer followed its fellows](node-that-moves-with-a-new-file-leaves-its-fellows.md)
- [An older engine's rows were shown in place of a count](old-engine-ignores-a-grouping.md)
- [A tab of the earlier build overtakes a new tab's writes](old-tab-overtakes-a-new-tabs-write.md)
- [One locked table hides a revocation from PGlite](one-locked-table-hides-a-revocation-from-pglite.md)
- [One odd text ended a count by text](one-odd-text-ends-a-count-by-text.md)
- [One lost connection ended a query whose proxy redirects](one-reset-ends-a-query-behind-a-redirect.md)
- [Ordinary on-demand filters were refused](ordinary-on-demand-filters-are-refused.md)
- [An organization beside a counter was never noticed](organization-beside-a-counter-is-never-noticed.md)
- [An outage began an incarnation for each replicated commit](outage-begins-an-incarnation-for-each-replicated-commit.md)
- [An application's `project_id` got a 400](own-parameter-is-taken-for-a-synonym.md)
- [Page sizes show a hidden column's length](page-sizes-show-a-hidden-columns-length.md)
- [Saved rows were shown before anything said whose they were](pglite-answers-with-saved-rows-before-the-token.md)
- [A PGlite store of `e2cbe868` was trusted once](pglite-store-of-e2cbe868-is-trusted-once.md)
- [A tightened policy leaked through an imported shape](tightened-policy-leaks-through-an-imported-shape.md)
- [A physical copy brought its shapes along](physical-copy-brings-its-shapes-along.md)
- [A client that polls without `live` was sent net changes long after its first sync](poller-is-sent-net-changes-long-after-its-first-sync.md)
- [A row that was pushed out of a window lost its later guess](pushed-out-row-loses-its-guess.md)
- [React showed a ready and empty list](react-shows-a-ready-and-empty-list.md)
- [A ready join lacked its partners](ready-join-lacks-its-partners.md)
- [In a large catalog, a plain `REINDEX` made clients refetch](rebuild-in-a-large-catalog-makes-clients-refetch.md)
- [A browser could not read why it must refetch](refetch-reason-is-hidden-from-browsers.md)
- [A count by an enum went back between two confirmations](refilled-group-of-an-enum-flickers.md)
- [An effect was not told that its join had been refused](refused-join-tells-no-effect.md)
- [An outbox of format 1 waited for a token with no issuer](released-outbox-is-not-delivered.md)
- [A write of `e2cbe868` went with any token that is no JWT](released-write-goes-with-any-opaque-token.md)
- [A renewed opaque token erased the saved rows in an outage](renewed-token-erases-saved-rows-in-an-outage.md)
- [After a restore at another address, a lower revision was served](restore-elsewhere-serves-a-lower-revision.md)
- [A returning user's new stream of subsets was told to refetch](returning-users-first-subset-refetches.md)
- [After a canary, a rollback by restarts ended in 503s](rollback-after-a-canary-is-refused.md)
- [A rollback to a lower revision kept serving the higher](rollback-to-a-lower-revision-keeps-the-higher.md)
- [A handler's second run got the arguments that its first had changed](second-run-gets-changed-arguments.md)
- [A second tab on PGlite lost saved writes](second-tab-on-pglite-loses-saved-writes.md)
- [A server's rows outlasted a change of `user`](server-rendered-rows-outlast-a-change-of-user.md)
- [A handler's SET LOCAL outlasted its own COMMIT](set-local-outlasts-a-handlers-commit.md)
- [A page from a server showed rows that might be wrong](server-rendered-page-shows-rows-that-may-be-wrong.md)
- [SIGHUP killed a node that takes no clients](sighup-kills-a-node-that-takes-no-clients.md)
- [`SIGHUP` killed a node with no shapes](sighup-kills-a-node-with-no-shapes.md)
- [A sign-out shut the next client out of PGlite](sign-out-shuts-the-next-client-out-of-pglite.md)
- [A skewed clock revealed part of a lapse](skewed-clock-reveals-a-lapse.md)
- [A first sync of busy rows may never end if its pages outlast its tokens](slow-first-sync-lapses-for-ever.md)
- [A slow query froze a server-rendered page](slow-query-freezes-a-server-rendered-page.md)
- [A slow refetch ended every effect](slow-refetch-ends-effects.md)
- [A node that was cut off undid a later tightening](slow-start-undoes-a-later-tightening.md)
- [Queries were live while the stream from Postgres fell behind](slow-stream-from-postgres-is-called-live.md)
- [A slow subset failed the round of restores](slow-subset-fails-the-round-of-restores.md)
- [A staging cluster of three nodes took production's log](staging-cluster-takes-over-the-log.md)
- [A standby brought back the file of its start](standby-brings-back-the-file-of-its-start.md)
- [A stopping store node counts a dead node's copy](stopping-store-counts-a-dead-copy.md)
- [A subquery that combined a column with itself was served](subquery-that-combines-a-column-with-itself-is-served.md)
- [A subscriber's outage was missed after a crash or a failover](subscribers-outage-is-missed-after-a-crash-or-a-failover.md)
- [A subscriber's slot waited for the whole backlog of an outage](subscribers-slot-waits-for-the-whole-backlog.md)
- [A migration that swaps names opens a hidden column](swapped-names-open-a-hidden-column.md)
- [A tab showed the rows that its leader had brought back from another organization](switch-and-back-shows-another-tab-other-rows.md)
- [A tab showed the rows of another tab's organization](tabs-of-one-user-share-another-organizations-rows.md)
- [Two tabs that could not save kept each other trying](tabs-spin-while-the-store-is-full.md)
- [Tabs kept two connections after their claims agreed again](tabs-stay-apart-once-their-claims-agree.md)
- [TanStack DB was ready and empty before it failed](tanstack-is-ready-and-empty-before-it-fails.md)
- [The test of a new child raced the monitor](test-of-a-new-child-raced-the-monitor.md)
- [A text in a handler's statement was taken for a local setting](text-is-taken-for-a-local-setting.md)
- [A client's time filter read beyond its budget](time-filter-reads-beyond-its-budget.md), and [hundreds exhausted memory](one-users-time-filters-exhaust-memory.md)
- [A time filter scanned its table despite `--refuse-scans`](time-filter-scans-despite-refuse-scans.md)
- [A token with a time in it kept a slow query from loading](token-with-a-time-in-it-starves-a-slow-query.md)
- [Two expired tokens ended a long first sync](two-expiries-end-a-first-sync.md)
- [Two late offers make a signed client refetch](two-late-offers-make-a-signed-client-refetch.md)
- [A standby kept leaving the only NATS server that was up](two-nats-servers-lost.md)
- [A write that a failover undid was overtaken in another organization](undone-write-is-overtaken-in-another-organization.md)
- [An undo lost its row if nothing had read the query](unread-undo-loses-its-row.md)
- [The upgrade of a busy subscriber's cluster made everybody refetch](upgrade-of-a-subscriber-ends-the-epoch.md)
- [After a major upgrade or a restored dump, a lower revision was served](upgrade-or-dump-serves-a-lower-revision.md)
- [The upgrade stopped a subscriber to all tables](upgrade-stops-a-subscriber.md)
- [A file in force with a capital M stopped an upgrade](upgrade-with-months-in-force-serves-no-shape.md)
- [A waiting list kept Node.js alive after its client had closed](waiting-list-keeps-node-alive.md)
- [A write that was made during a switch took the new organization](write-during-a-switch-takes-the-new-organization.md)
- [A write hid another organization's saved rows](write-hides-another-organizations-saved-rows.md)
- [A write was applied on another server](write-is-applied-on-another-server.md)
- [A write was sent with another tab's older role](write-is-sent-with-another-tabs-older-role.md)
- [A wrong `author` blocked all later writes](wrong-author-blocks-writes-for-good.md)

## Tried, and only eased or without success

- [`clock/rows-that-came-due-make-a-resume-slow`](../../tests/known-issues/clock/rows-that-came-due-make-a-resume-slow.mjs) ([notes](rows-that-came-due-make-a-resume-slow.md)). It passed once, narrowly.
- [`related/hidden-related-rows-put-the-node-out-of-service`](../../tests/known-issues/related/hidden-related-rows-put-the-node-out-of-service.mjs) ([notes](hidden-related-rows-put-the-node-out-of-service.md))
- [`operator/dump-without-the-engines-schema-does-not-restore`](../../tests/known-issues/operator/dump-without-the-engines-schema-does-not-restore.mjs) ([notes](dump-without-the-engines-schema-does-not-restore.md))
- [`clients/await-txid-confirms-everything-after-a-wraparound`](../../tests/known-issues/clients/await-txid-confirms-everything-after-a-wraparound.mjs) ([notes](await-txid-confirms-everything-after-a-wraparound.md)). A build that passes it breaks plain use.
- [`clients/await-txid-confirms-unwritten-rows-after-a-restore`](../../tests/known-issues/clients/await-txid-confirms-unwritten-rows-after-a-restore.mjs) ([notes](await-txid-confirms-unwritten-rows-after-a-restore.md)). A build that passes it breaks plain use.
- `operator/updates-fail-after-pg-upgrade-to-18` ([notes](updates-fail-after-pg-upgrade-to-18.md)). It was tried by hand, and not in the engine.
- [`assumptions/generated-column-makes-the-applications-updates-fail`](../../tests/known-issues/assumptions/generated-column-makes-the-applications-updates-fail.mjs) ([notes](generated-column-makes-the-applications-updates-fail.md)). It was tried by hand, and not in the engine.
- [`searches/count-with-a-search-is-blank-under-repeated-moves`](count-with-a-search-is-blank-under-repeated-moves.md). A fix made it worse. It has been fixed since for derived counts.
- The order of groups in a missing collation, a stale `user`, a proxy without tickets, K30 to K32, and the rest of K25: fixes were built, and did more harm than the bugs.

## Weighed, with no fix built

- [`admitted/refusal-shows-that-hidden-rows-are-large`](../../tests/known-issues/admitted/refusal-shows-that-hidden-rows-are-large.mjs) ([notes](refusal-shows-that-hidden-rows-are-large.md))
- The three bugs of [`pglite-sync`](pglite-after-a-cut-response.md), whose scripts are back in `operations`. No server can mend them.
- K1 to K3, K10, K14, K15 and K28, in what is left of them; the writes that `e2cbe868` saved with no checksum or under an opaque token; long fractions; PGlite behind a lock; and a late deploy with no `revision`. Their files argue that no right fix exists.
- A guess that follows its named shape's filter needs an addition to the protocol, which was not tried.

## Checked as a sceptic at `4bf6f264`

Fourteen known issues were said to have no fix, or to be no wrong answer. Each file has the argument, and what the check found.

- **No fix exists:** [`pglite-sync`](pglite-after-a-cut-response.md#proof-that-no-fix-exists), [`awaitTxId`](await-txid-confirms-everything-after-a-wraparound.md#proof-that-no-fix-exists), [a lossy promotion](cut-off-leader-serves-the-old-primary.md#proof-that-no-fix-exists), and [a dump without our schema](dump-without-the-engines-schema-does-not-restore.md#proof-that-no-fix-exists).
- **A fix could remove the signal, but timing would still tell the same:** [page sizes](page-sizes-show-a-hidden-columns-length.md#proof-that-no-fix-closes-the-leak), [a 400 for large hidden rows](refusal-shows-that-hidden-rows-are-large.md#proof-that-no-fix-closes-the-leak), and [a 400 for a value that only Postgres can read](strangers-row-fails-a-list-and-shows-that-it-exists.md#proof-that-no-fix-closes-the-leak). The last was said to be no leak, and is one.
- **Limits, which the manual states:** [a scalar subquery](subquery-with-two-rows-is-answered-as-empty.md#why-that-is-no-wrong-answer), [a connection's zone](filters-ignore-the-databases-time-zone.md#why-a-connections-zone-gives-no-wrong-answer), [the order of groups](groups-ignore-the-collation.md#why-the-order-of-code-points-is-no-wrong-answer), [a late `up-to-date`](slow-stream-from-postgres-is-called-live.md#why-a-late-up-to-date-is-no-wrong-answer), and [swapped names](swapped-names-open-a-hidden-column.md#why-it-is-no-leak).
- **Bugs of a lesser kind:** [a NATS replica](nats-replica-keeps-lost-records-and-leads.md#why-what-is-left-is-no-wrong-answer), and [PGlite behind a lock](one-locked-table-hides-a-revocation-from-pglite.md#why-it-is-no-leak).

## Not reached

Every script has been fixed, tried or weighed. These older issues have not. [The known issues](../../docs/known-issues.md) describe those that users can meet.

- **Harm and stalls:** K34, K35, K38, K39 and K51. K40 no longer freezes a node, and is still slow.
- **Refetches and refusals:** K54 to K57, K59 to K62, K64, and most of K63 and K65. K58 is fixed, and K67.
- **Lateness:** K68 to K84, and K86.
- **Weakened promises:** K100 to K104 are not restored.
- **The checkers:** K89 to K98, but for two of K97's tests. K87 and K88 are mended, and [K109 to K125 were read](../eased-tests.md).

## The last run of the scripts

On a release build of `4a650dc1`, beside `.ci/run`, 160 of the reviews' 166 scripts passed, as did the last searches' 20. Four failed, and two gave no verdict.

- Those that failed are `admitted/refusal-shows-that-hidden-rows-are-large`, `operator/dump-without-the-engines-schema-does-not-restore`, and the two of generated columns.
- Three that passed stay open, since they pass narrowly or only sometimes: the two in `clock` that are listed above, and `related/hidden-related-rows-put-the-node-out-of-service`. `clock/one-users-time-filters-exhaust-memory` had failed on `b8bc4c40`.
- `assumptions/valid-tokens-of-a-jwks-get-401` gave no verdict, since a token of its control was not accepted within 12 s. It passed about twenty other runs. **That is unexplained.**
- `writes/one-unreadable-record-loses-all-later-writes` **can no longer give a verdict.** It requires one file for a large write, and [the copy for older tabs](old-tab-overtakes-a-new-tabs-write.md) makes two, so a pending write takes twice the disk. A changed script that expects two passed with either file removed, and with both. Nobody else has checked that change.
- `restores/going-back-gives-wrong-aggregates` had failed on `b8bc4c40`, for [a bug of a fix](old-engine-ignores-a-grouping.md) that was then mended.

Of the 152 older scripts, 136 passed on `b8bc4c40`, on busy cores, against 138 at `e2cbe868`. The same ten gave no verdict, and that of `pglite-sync` failed. Five in `late` failed, where three had: all are open bugs, and they were not run again on idle cores.

## Tests that these fixes changed

| test | change | read by another model |
|---|---|---|
| Two in `shape_changes.rs` | A node that starts with a replaced file must answer 503, where it served the newer file. | yes |
| `a_connection_that_has_not_authenticated_holds_at_most_256_kib` | It waits for the node between connections. A burst also counted what the allocator had yet to reuse: 241 KiB with the node paused, against 182 to 193. | yes |
| `a_new_child_costs_only_its_parent` | It altered the event triggers, at which the engine ends its session on purpose. It now waits for that. | yes |
| The doctor's warning about reads with the engine's rights | It now requires the refusal. | yes |
| `restarts.rs`, `promotions.rs`, `handovers.rs` | They expect a 409 far past the log's end, and a promoted standby with a known address. | yes |
| The checker's rule for where an event stream opens | It accepts a padded witness. It would miss a lost witness after a subset. | yes |
| `writes.test.ts`, and the client's model of the API and the browser | The mutants moved with the source, and the API marks its refusals. The live test closes its API before its pool. | yes |
| `adapters-under-faults.test.ts`, `hydrate` in `react.test.ts` | Each was made less strict, and its reader restored it. | yes |
| The import's test of time zones; the random policies | The first has one more case. The second skips one internal error of Postgres's planner. | yes |
| Two stories in `saving.test.ts` and `ownership.test.ts` | Saved rows show before the token only with a `user`. The old story demanded the leak. | yes |
| `groups_are_ordered_by_their_collation_where_the_node_has_it`, and two in `collections.test.ts` | These new tests now expect Postgres's order in place of a 400, and give `patience` to the collection. | yes |
| `adapter-support.ts` | Its lists have `gcTime: 0`, so that a slow run cannot empty them. | yes |
| The size of the client | **The limit rose from 20,000 to 20,480 bytes,** since the fixes took it from 19,242 to about 20,340. | yes, as a real easing |
| The convention on known issues | It now wants each in the README, and counts the client's. | yes, and two holes were then closed |
| `a_row_that_many_views_move_together_is_not_decided_once_for_each` | Both cases became cheaper, which broke its ratio. It keeps the ratio on a workload in which each team also gains an empty project, and the old workload is a test of its own. | yes |
| `a_join_gives_up_before_another_session_would_find_a_deadlock` | This new test required a short wait that kept a busy table from joining. | yes |
| `what_an_event_trigger_writes_during_a_read_is_behind_its_watermark` | Its trigger is `ENABLE ALWAYS`, since an ordinary one no longer fires in a read. | yes |
| `cluster/upgrade.rs` | It starts from `e2cbe868`, and its two tests of unsigned handles became one that requires a refetch. **Nothing now upgrades from `2b732361`,** or checks that row-level security is noticed after that. | yes |
| Two stories in `outbox.test.ts` | A recorded outbox no longer goes to another engine, which asserted a bug. The old tab's story checks only the message, so a tab that starts later has no expected failure. | yes |
| The frozen server in `live/guesses.test.ts` | It was a live handler that awaited its own repeat. Its heartbeat is now stopped. | yes |
| `relief.rs`, `peers.rs`, `overload.rs` | New types, and more assertions. | yes, but for one later change of type |
| The fake database of the ingest tests | It orders incarnations by position, as the SQL does. | no |
| `valid-tokens-of-a-jwks-get-401` | Only its description, since half of its bug is fixed. | no |
| `collections.ts`, `adapters.test.ts` | They expect `loading` for a delay or a change of user, and `error` only for a refusal. | yes, but for one story that moved |
| `narrowing.test.ts` | It no longer judges a query that it has closed. | yes |
| `adapters-under-faults.test.ts` | It accepts PGlite's report of a wait only while the test's own transaction has been open for 10 s, and judges more states. | no |
| `tabs.test.ts`, on sharing rows | Tabs with different fixed values of an unknown claim no longer share. **It demands less,** since the old demand was the leak. | yes |
| `outbox.test.ts`, `live/guesses.test.ts`, `live/react.test.ts` | A change of issuer, groups by collated text, and an empty store were dropped from four stories. Their reader restored each case. | yes |
| The demo's check of scrolling | It stays off the first window's very end, where a colleague's insert moves the list. Under stress the old check failed 2 runs of 21, and the new one none of 41. | yes |
| The campaign's judge | Four rules were widened to end false alarms, and refetches, 500s and panics are judged more strictly. [Its reader](../eased-tests.md) tightened two rules again. | yes |
| The move by logical replication, in the source's tests | It uses a real subscription, and expects the former row to be deleted. | yes, but for that count |
| The story `15_a_window` | It has one read fewer, and the same events. | yes |
| Two tests of a long resume, in `lapses.rs` | The same history has smaller transactions and pages. One asks for more progress from each token. Both still fail without their fixes. | yes: the assertions are as strict, and **the workload is easier** |
| Four tests of short tokens | Three expected failures became tests. That of a large commit by POST first warms its subscription. | yes |
| The judge in `model/writing.ts` | It takes all guesses or none while a shape has no rows, since it rejected a right guess in seed 43. | yes |
| The takeover of a store of your own | Its expected failure allowed 1 s of the model's time, and the four tests that replace it allow 40 s. | yes |
| `savedWrites` in `writes.test.ts` | It leaves out the copies for older tabs, which other tests count. | yes |
| Two stories of an engine that is too old | They were deleted with their check, which [gave a wrong answer](old-engine-ignores-a-grouping.md). Their reader restored both. | yes |
| The story of a proxy's redirect; `sid` in `tabs.test.ts` | The first became six, and no longer counts requests. Tabs of two sessions must no longer share rows. | yes |
| Five tests of a lower `revision` | They require a 503 for the shapes that differ, where they required the newer rows. | yes |

The unit test of versions of shapes asks `shapes_after` in place of a deleted function, with the same expectations. The scripts' Postgres no longer limits its slots. A script that is `timed` does not fail CI when it passes.

## Promises that these fixes narrowed

The manual now states these more weakly than at `e2cbe868`. Each buys a right answer with a refusal, a refetch or some size.

- The client takes under 20 KiB, and not 20 KB.
- A stream that is held up gets no `up-to-date` every 20 s. While the leader lags, an idle long poll gets a 503.
- A new label in the middle of an enum makes some aggregates refetch.
- Queries that depend on the zone, some tables, and some on-demand filters are refused.
- A collection is empty and loading after a refetch of 10 s, and fewer guesses are placed in an order.
- A slow query of a server-rendered page can stay `behind` at an earlier commit than the client's others.
- A write's handler cannot run a bare `COMMIT` or `ROLLBACK`.
- A saved write needs the engine's URL or the API's to stay the same.
- A new query with a token is refused while Postgres is down.
- A shape that uses a claim other than `sub` refetches if a row changed twice between two tokens, as does a stream between two tickets. A private window behind a proxy refetches when it grows.
- A response that is being read may outlast its token. It holds nothing that was committed later.
- A row on which a named shape's filter fails is hidden, where Postgres fails the query.
- On a subscriber, queries with `now()` refetch after an outage.
- A transaction that fills Postgres's disk as it is decoded makes everybody refetch.
- A serve node that stays overloaded for a minute ends some open queries.
- A node with a lower `revision` refuses the shapes that differ, where it served the newer ones.
- A key's index that is rebuilt while no leader is connected makes its table refetch.
- A cluster on new disks refuses a dump that is restored on a new server at the same address, until its log is deleted.
- Beside a publication of all tables, the upgrade waits until the operator says that its subscribers have the engine's new table and column.
- A write waits while the device's store cannot be read, even if it could not be saved.
- Only tabs with the same claims share a connection, and an on-demand join can load every matching row.
- An aggregate's groups come in byte order if the node lacks their collation, and the unsigned handles of `2b732361` refetch.
- Tokens need Postgres's clock within 5 s of their issuer's. That is [an open leak](skewed-clock-reveals-a-lapse.md), and buys nothing.

## Runs that failed while fixing

Up to nine builds and test runs shared 32 cores, with a load average of 80 to 140. A fix's own failed attempts are in its file.

- In one full run, six end-to-end tests failed. That in `collections.test.ts` was a bug, which [a second reading](../on-demand-collections.md) mended. In `narrowing.test.ts`, TanStack DB probably collected a list that had no subscriber, which was not reproduced. Four ran out of time: `time.test.ts`, `faults.test.ts`, the demo, and Electric's progressive mode. The nodes of the first and third logged an overload. The other two were not traced.
- Through an edge, the first request of `a_subset_that_chooses_its_own_keys_pays_for_their_bytes_under_a_lookup_too` got a 503 once. It was not traced.
- `live/writes.test.ts` failed in its teardown in most runs, until that was mended.
- The conventions test failed twice on imports, and both were mended.
- The checker of offline writes gave no verdict twice for seed 3, and passed in 183 s when it had no time limit.
- Two open bugs' scripts gave no verdict: `admitted/node-outside-the-balancer-empties-a-late-one` and `searches/moving-projects-makes-filtered-windows-late`.
- In a second run of the open bugs' scripts, two in `core` used an interval of days in a database outside UTC, which is now refused, and one had another wording than expected. They now use hours, and expect both wordings. Both in `searches` had a late control, and `history/import-outruns-the-store-and-everybody-refetches` passed.
- No cause was found for the earlier failures in `covered_up.rs`, or of `a_fill_is_one_statement_on_an_index`. The other [earlier failures](#failed-runs) were not looked into.
- In a full run beside eight other builds, `rows_go_round_the_broken_links_on_their_way` timed out. The tests' proxy read the list of all sockets within a handshake of 600 ms, and now asks for one. At the same time `open_streams_outlast_a_serve_node_that_is_killed_paused_stopped_or_cut_off` had one failed request, after all its proxies had stalled on and off for 13 s. Both causes come from the logs, and neither failure was reproduced.
- `a_guess_is_what_postgres_then_has` failed once in a new test that moved its mock clock too early, which is mended.
- Seed 1009 of `delivery.test.ts` failed, which was [a bug](undone-write-is-overtaken-in-another-organization.md). Seed 127 failed under two fixes that were undone.
- Seed 7087 of the simulation said `Unrepeatable`, alone among 400. [Its checker was wrong](judge-of-the-campaign-raises-false-alarms.md). That seed was not replayed.
- The independent checker of a cluster failed in five of nine runs, each time for needless refetches or refusals that are listed as open. It found no wrong state.
- The conventions test failed on a link in a comment, which made a circle of imports.
- At `fa2ce820`, `nor_do_restores_or_a_migration_with_the_triggers_off` in the campaign's `short_round.rs` failed, while the reviews' scripts ran on the same cores. [The judge was wrong](slow-subset-fails-the-round-of-restores.md).
- `related/hidden-related-rows-put-the-node-out-of-service` failed on a debug build, and passed once on a release build. It is still counted as open.
- **CI refused `ccd6d130`,** since `each_adapter_shows_only_what_postgres_had_under_faults` saw a wrong state. That was two real bugs, of [PGlite's loads](app-transaction-stalls-a-load-of-pglite.md) and of [TanStack DB's status](tanstack-is-ready-and-empty-before-it-fails.md).
- The machine's disk was full for three minutes. Several builds, three end-to-end tests and a live test of access failed then, and passed afterwards.
- On drafts of the fixes of needless refetches, two of the source's tests failed, each for a bug in the draft. One end-to-end test failed against a stale binary.
- `narrowing.test.ts` failed once, since it judged a query that it had closed.
- The demo's test failed once with "the list jumped back", once in a new check of its own, and once because a fix had stopped guessing some counts by an enum.
- The client's bundle was over its limit for six minutes, and clippy failed twice on new code.
- Eight runs of the scripts of deploys gave no verdict, and passed when run again. Most found a port in use. The cause of the others is not known.
- The campaign's third round failed once under a first count of refetches that was too strict.
- The checker of React flagged some `behind` states just after reloads of a server-rendered page with pending writes. Only the first was traced, to `useWrites().pending` following the client while the rows are still the page's.
- At a load of 100 to 270, `time.test.ts` timed out once, as did the demo's test, and the campaign's short round with seed 3 gave one `FalseHealth`. Each passed with more processor time. The first needs about half a core, before these fixes and after them, and fails with a sixth. None was changed.
- The script of `explain`'s indexes failed after their first fix, which is mended.
- One seed of the fuzzer of deploys did not start its Postgres, and was not run again.
- `admitted/node-outside-the-balancer-empties-a-late-one` failed in a run of all 166 scripts beside `.ci/run`, with all 300 clients refused. It then passed twice. That run left no log. [A likely cause](node-outside-the-balancer-empties-a-late-one.md) was reproduced under harder starvation, and fixed.
- `.ci/run` at `382de411` failed in a test of an unreachable leader, for [a real bug](new-node-vouches-for-an-unreachable-one.md).
- `a_catch_up_by_post_keeps_its_progress_from_token_to_token` failed once at a load of over 100, and then in every run with a third of a core. [It raced a clock](long-resume-by-post-starts-again-at-each-token.md#test).
- The first three runs of Kestrel's rough mix [ended without a verdict](kestrel-ends-without-a-verdict.md).
- A first form of the trigger on restored rows broke three of the source's tests, and was redone.
- `large::a_million_rows…` took 406 MiB once beside a build, where 400 are allowed. Alone it took 340 and 342, and `a105ae6d` took 359.
- `a_subset_that_chooses_its_own_keys_pays…` got a 503 behind an edge once more, on four busy cores. It is still not traced.
- The first form of the expected failure for an import in a cluster missed its bug in 2 runs of 7.
- Of 200 engines that started eight at a time on one server, six gave one 503. Two were traced to a race to create a role.

# The bugs found earlier

Readers of `6a90f99` found over a hundred bugs that the tests had missed, and wrote 129 scripts against the real binary, of which 126 failed. At `9dca4370`, **125 pass and 4 fail.** One of the 125, `late/resumes-across-large-transactions`, passes only because its scans miss nothing on a fast machine, and that half of its bug is open.
Of the 114 promises, 79 hold and 35 are broken at `4b7e79f9`. [The list](../promises.md) has each verdict, and the counts for earlier builds.
Each file here says how a bug showed, what caused it, how it was fixed, what that cost, and which test shows it. Its "Second reading" is by someone who did not write the fix, and tried to break it.
Such readings broke many of the fixes, and readings of the repairs broke some of those. Some fixes were only read and not run against, and their files say so.

A name such as `query/lower-of-a-final-sigma-differs` is one of the readers' scripts. Those of open bugs are in [`tests/known-issues`](../../tests/known-issues/README.md), and the others have been replaced by tests in the crates.
[The page of known issues](../../docs/known-issues.md) lists what is open, and [the list of promises](../promises.md) has the independent check.

## Fixed

**Lost data and wrong answers**

- [The engine dropped the application's tables](engine-drops-the-applications-objects.md)
- [A data directory's other files were emptied or deleted](data-directory-destroys-other-files.md)
- [The slot passed a migration whose transaction was only partly saved](slot-passes-a-partly-saved-transaction.md)
- [Different plans had one digest](plans-with-one-digest.md)
- [An arrangement was found by its hash alone](arrangement-found-by-its-hash.md)
- [A subset across a migration spoilt other clients' order](sorted-run-across-a-migration.md)
- [A move lost its rows if one of its readers went away](move-traced-through-a-dropped-view.md)
- [A restored dump missed every migration](restored-dump-misses-migrations.md)
- [A partition's truncation from an old snapshot was ignored](truncation-from-an-old-snapshot.md)
- [Rows of a partition that the engine had not prepared stayed for good](writes-to-an-unknown-partition.md)
- [A partition that was announced in a rolled-back savepoint escaped its checks](partition-announced-in-a-savepoint.md)
- [Failing back decoded rows with an old definition](failing-back-to-an-old-slot.md)
- [A leader that was cut off went on serving the old primary](cut-off-leader-serves-the-old-primary.md)
- [A node answered before it had caught up](node-answers-before-catching-up.md)
- [The engine stayed with an old primary](old-primary-behind-one-name.md)
- [A seek by a primary key that is ordered by its bytes lost rows](seek-by-an-unordered-primary-key.md)
- [`lower` of a final sigma differed from Postgres's](final-sigma.md)
- [A failing row beyond a window's end might or might not end it](failing-row-beyond-a-window.md)
- [The package answered a new token from the old token's shape](new-token-is-served-the-old-users-changes.md)
- [The package dropped a delivery of over 512 MiB](huge-delivery-is-dropped-silently.md)
- [A checkpoint went back on a node that lagged](checkpoint-goes-back-on-a-lagging-node.md)
- [PGlite ignored everything after a restore](pglite-ignores-a-restore.md)
- [An on-demand client missed a row that an update moved into its subset](on-demand-misses-a-row-that-moves-in.md)
- [Changes were lost while a table was unlogged for a moment](table-that-was-unlogged.md)
- [A type of an extension began to print differently](type-that-prints-differently.md)
- [The store believed files that it had not written](store-believes-foreign-files.md)
- [A scalar subquery with two rows was answered as if it were `IN`](scalar-subquery-with-two-rows.md)
- [`awaitTxId` succeeded before the commit, or timed out after a restart](await-txid-guessed.md)
- [A migration with the triggers off could be covered up](covered-up-migrations.md)
- [A migration that was undone between two checks gave wrong states](migration-that-comes-and-goes.md)
- [A migration that committed during a check was missed for good](migration-that-commits-during-a-check.md)
- [A join could take in a migration that it had not examined](migration-that-commits-during-a-join.md)
- [A table's new type or partition could go unwatched](object-that-is-never-watched.md)
- [A partition's truncation was lost if its trigger failed](truncation-lost-when-its-trigger-fails.md)
- [Any role could mislead the event triggers](roles-mislead-the-triggers.md)
- [A subset's parameter was rounded if it was a JSON number](subset-rounds-a-json-number.md)
- [A migration could hide behind a table's departure, or behind a new baseline](migration-that-overtakes-a-departure.md)
- [A read got the wrong rows from a partition that changed while it was planned](partition-replaced-during-a-read.md)
- [A large transaction lost a change, or printed an old label, after it rolled a savepoint back](block-cut-short-forgets-a-migration.md)
- [A slot with `two_phase` lost every prepared transaction](slot-with-two-phase.md)
- [An ordered subset missed rows beside a costly subquery](ordered-subset-misses-a-row.md)
- [A row with a long array could be given another row's memo](long-row-given-anothers-memo.md)
- [The package gave a refetch's first page twice](package-gives-a-first-page-twice.md)
- [A primary key that Postgres was not enforcing gave wrong rows](primary-key-that-does-not-hold.md). Five readers in turn broke that fix or its mends, and the last two found three ways to lose a change during a table's slow rejoin. A slow join can still cost every client a refetch.

**Wrong answers that a fix caused**

- [A lifted shape's position went back on a channel](lifted-shape-goes-back-on-a-channel.md)
- [A large row moved into only some windows](window-misses-a-large-moved-row.md)

**Holes and crashes**

- [The unread part of a body was taken for a request](unread-body-smuggles-a-request.md)
- [A table's name became commands in the doctor's script](doctor-prints-an-owners-commands.md)
- [A page of another site read `dev`'s rows from the browser's cache](dev-readable-through-the-browsers-cache.md)
- [Parameters of the database URL were ignored](unknown-url-parameters.md)
- [A user could make the engine read other users' rows](client-chooses-which-rows-are-read.md)
- [A sort panicked in Canadian French](sort-panics-in-canadian-french.md)
- [A read whose client had hung up counted towards no limit](abandoned-reads-escape-every-limit.md)
- [A channel held memory that nobody was charged for, or was cut off for memory that it did not need](channels-hold-memory-before-they-have-a-shape.md)
- [Each stalled resume kept a whole page of catch-up](stalled-resumes-pin-their-pages.md)
- [The keys of empty groups had no bound](long-keys-of-empty-groups.md)
- [Decoding a batch could take thousands of times its size](batch-takes-thousands-of-times-its-size.md)
- [A transaction of wide rows was merged in memory](wide-rows-merged-in-memory.md)
- [A huge value of a flag made the node panic](huge-flag-value-panics.md)
- [Starting the engine stopped a subscriber](starting-the-engine-stops-a-subscriber.md)
- [A table's owner gained BYPASSRLS](table-owner-gains-bypassrls.md)
- [Any role's logical message disturbed every client](logical-messages-disturb-every-client.md)
- [A row was copied once for each group that it is in](row-copied-for-each-group.md)
- [A fill whose read was cancelled or retried was charged to nobody](fill-charged-to-nobody.md)
- [The cache of sort keys passed its bound, and emptied itself](sort-keys-pass-their-bound.md)
- [The store could open more files than were reserved for it](store-takes-the-reserved-descriptors.md)
- [Five suspicions about the `postgres` crate](suspicions-about-postgres.md)
- [A long `jsonb` path burnt processor time after its client had gone](long-path-burns-the-processor.md)
- [A downtime extended how far back a token reads](downtime-extends-how-far-back-a-token-reads.md)

**Stalls and needless refetches**

- [One unreadable definition stopped every table for good](unreadable-definition-stops-the-engine.md)
- [A race in the triggers could write an event that stopped the stream](migration-event-with-a-null.md)
- [A long search for a crash never ended](long-search-for-a-crash.md)
- [Another error hid the walsender's own](hidden-error-of-the-walsender.md)
- [A table whose definition cannot be streamed began epochs without end](unprintable-definition.md)
- [A saved log that had filled the disk was never trimmed](full-log-is-never-trimmed.md)
- [A store that started on a full disk never made room](store-starts-on-a-full-disk.md)
- [A file that gave EIO was never replaced](unreadable-history-is-never-replaced.md)
- [A node of another cluster evicted production's leader](stranger-evicts-the-leader.md)
- [The names of two engines collided](names-of-two-engines-collide.md)
- [A standby that could never lead said that it was ready](standby-that-cannot-lead.md)
- [The proxies' configurations refused wide tables, and nginx shunned healthy nodes](shipped-proxies-refuse-wide-tables-and-shun-nodes.md)
- [Every rolling restart multiplied the history](handovers-multiply-the-history.md)
- [Evicted rows stayed on disk](evicted-rows-stay-on-disk.md)
- [The store's directory was not synced when it was made](store-directory-not-synced.md)
- [A read that took longer than a lease began again for ever](long-read-is-restarted.md)
- [A derived key that the database's encoding lacks failed reads for ever](untranslatable-derived-key.md)
- [The package resumed for ever, with no progress and no error](package-resumes-for-ever.md)
- [A stream was given the handle that it had named as expired](expired-handle-issued-again.md)
- [A migration just after a promotion made every client refetch](first-check-after-a-promotion-comes-late.md)
- [Ordinary commands made every client refetch](ordinary-commands-begin-an-epoch.md)
- [A store with a full disk kept its shards](full-stores-keep-their-shards.md)
- [A slow read of Postgres and a lost one looked alike](silent-reads-of-postgres.md)
- [A reader got another's refusal, or one that had outlived a `TRUNCATE`](refusals-of-other-readers.md)
- [A process whose data directory was emptied stalled for good](data-directory-emptied-while-running.md)
- [Each eviction made the next failover slower](evictions-slow-down-failovers.md)
- [A store node was given up on when another took its address](reused-address-skips-patience.md)
- [Health said nothing of a stalled subscription, and was late about a standby](stalls-that-health-did-not-show.md)
- [A client that was being served got a 400](served-client-gets-a-400.md)
- [A migration made waiting requests get a 503](migration-refuses-waiting-requests.md)
- [A table that had been in doubt left again at every join](table-in-doubt-never-comes-back.md)
- [A first sync never ended if a page ended at a long key](long-key-in-an-offset.md)
- [An installation that took over 10 s never ended](installation-never-ends.md)
- [The metric of unsaved bytes stood still](unsaved-bytes-stand-still.md)
- [A label at the end of an enum made the windows that it orders refetch](last-label-makes-windows-refetch.md)
- [A channel waited for a cursor that a restore had undone](channel-waits-for-an-undone-cursor.md)
- [A channel gave the wrong reason for a refetch](channel-gives-the-wrong-reason.md)
- [A copy of the leader's disk cut the cluster off from its leader](two-nodes-with-one-id.md)
- [A first sync got a 503 while its table was migrated](first-sync-refused-during-a-migration.md)
- [An outage of the store closed live streams after 33 s, and not 90 s](store-outage-closes-streams.md)
- [A stream stalled if the app's wrapper held a request through a pause](package-and-requests-held-by-a-wrapper.md)
- [An abandoned fill kept the store's disk open after it had been closed](fill-outlives-the-closed-disk.md)
- [A `SERIALIZABLE` read held up a table's join](serializable-read-holds-up-a-join.md)

**Lateness**

- [Deep plans with small pages never caught up](small-pages-never-catch-up.md)
- [Joins of a large team, and a guard that flips, froze the node](joins-of-a-large-team.md)
- [Many rows behind one value froze the node](many-rows-behind-a-value.md)
- [`NOT EXISTS` on two columns read the whole shape for each commit](not-exists-on-two-columns.md)
- [A vacuum held up the stream](vacuum-holds-up-the-stream.md)
- [A live move waited in the store behind first syncs and sorts](moves-wait-behind-others.md)
- [Live clients waited behind first syncs' views, storms and overflows](live-clients-wait-in-the-engine.md)
- [A store that lagged was still asked first](lagging-store-is-asked-first.md)
- [A window over a very large subquery stopped its node](window-over-a-million-values.md)
- [A backfill that matched nobody made scans late](backfill-that-matches-nobody.md)
- [A first sync waited for a paused store node](first-sync-waits-for-a-paused-store.md)
- [A long array was read for each of a few subscriptions](long-array-read-for-each-of-a-few.md)
- [A planned reconnect looked like a failure](planned-reconnect-looks-like-a-failure.md)
- [Deleting a table's shapes also ended those whose subqueries read it](deleting-a-table-refetches-others.md)

## Fixed in part

What is left has a test that is expected to fail, unless the README says otherwise.

| bug | what is left |
|---|---|
| [A restore with RAM is missed if only a client remembers what it undid](restore-with-memory.md) | **A wrong answer** if Postgres reuses a client's position before its clock shows the time that has passed. [Witnesses](../witness.md) close it, except for Electric's SSE streams and subsets. One incarnation for each leader was tried, and failed. |
| [A new client's first subsets missed a change for good](first-subsets-miss-a-change.md) | **A wrong answer** without our package, if another stream puts `expired_handle` back. A second reader agrees that no node can tell. |
| [A response that reached a paused stream left a subset's rows stale](response-reaches-a-paused-stream.md) | **A wrong answer** without our package, for a client that has never had a 409, an event stream, a second subset that is read ahead, or a response that outlasts its pause. With the package, only for a subset within a few microtasks of a 409. |
| [A subset took a stream back over a change](subset-takes-a-stream-back-over-a-change.md) | **A change that comes twice,** for a stream that is not attached. |
| [A restore could go unseen after a subset was read ahead](provisional-mark-dropped-early.md) | **A wrong answer** for a stream of Electric's client that runs two loops, without our package. A client that never had a 409 still refetches at a promotion. |
| [PGlite loses changes if it is told to retry a response that was cut short](pglite-after-a-cut-response.md) | **Lost or stale rows** in `pglite-sync` itself, without our package and `refetchUnfinished`. Two fixes in the server were tried. Each lost other rows, and was undone. |
| [TanStack DB's progressive mode failed with a duplicate key](progressive-duplicate-key.md) | Without our package, a subset that is sent before the first page. A second reader agrees that no node can tell. |
| [A copy of the database, or another database, took over the log](copy-takes-over-the-log.md) | Two mistakes that look exactly like deliberate operations. |
| [The package announced checkpoints that some stream was not at](package-announces-torn-checkpoints.md) | **A wrong answer** in narrower cases of two streams that share one copy of attached options, or of streams that are not attached. Six cures by refusal or refetch were built, and each left the bug or broke documented use. A mark in every handle and offset was built in two forms: one made a sync 40 times slower, the other left the bug in 9 pages of 200, and both failed the story of a stale cache. Several silences remain. |
| [One filter could freeze a node, or use up its memory](one-filter-freezes-a-node.md) | The bound refuses a row that has to test 200 MB of `jsonb`. |
| [A subset's constants could keep glibc comparing for seconds](costly-constants-in-a-collation.md), and so could [long texts in a sort](long-texts-hold-up-a-sort.md) | Collations that have no usable sort keys, and texts of over 1 MiB in a store. |
| [An ordered read from stores of two builds skipped rows](costly-constants-in-a-collation.md#two-builds) | Such a read now waits until the upgrade ends. Two earlier builds still disagree with each other. |
| [A value that never committed replaced the slot](uncommitted-value-replaces-the-slot.md) | One that commits still makes everybody refetch, if the engine has no spare slot or may not read the WAL, if its transaction also migrates, if it is too deep even for a larger stack, or if over ten are waiting and take over 5 s to skip. Such a backlog first holds everybody up, for 6 to 23 s. |
| [The application's updates failed for lack of a replica identity](published-without-a-replica-identity.md) | A new partition with a deferrable key, without event triggers. Refusing such tables was tried, and undone. Publishing only the prepared partitions was not built, since a slip would be a wrong answer. |
| [The triggers made the application's commands fail](triggers-make-commands-fail.md) | One deadlock, for which four more ideas were tried, and failed. |
| [A check of the catalog that needed over 10 s never ended](large-migration-is-checked-for-ever.md) | Every client waits about 1 ms for each table that a harmless command touches. |
| [A change of over 512 MiB was refused for a day](oversized-change-refused-for-a-day.md), and [a read that was given up was charged to nobody](given-up-read-is-charged-to-nobody.md) | What a store node reads in the half second before it crashes or is cut off is not charged. |
| [A new leader read up to 30 s of WAL again](new-leader-reads-the-wal-again.md) | A role that cannot call `pg_log_standby_snapshot`, with fewer than three free slots. No failover was timed with the new means. |
| [A locked table held up users who need nothing from Postgres](locked-table-holds-up-others.md) | A cohort is now divided, but not if over 20 members need different locked rows, or the node has slow reads. |
| [A burst of wide rows made its readers catch up from the store](burst-of-wide-rows-overflows-the-buffer.md) | A transaction of 250,000 rows that is read by over ten keys. With three it took 2.3 s in a debug build on busy cores, and has not been timed in a release build. |
| [A storm of large windows was late](storm-of-large-windows.md) | Windows that each have rows of their own. |
| [Many shapes that scan fell behind in silence](many-scans-fall-behind.md) | Most are now refused explicitly, and refetch. A limit on their resumes made punctual ones late, and was undone. |
| After a promotion, changes were late while [everybody resumed](resumes-after-a-promotion.md), and [a popular query was served last](popular-query-is-served-last.md) | The reconnections take most of the 2 s, and more on busy cores. |
| [Windows that resumed lost ground to the log](resumed-windows-lose-ground.md) | Forty take 2 to 4 s each. |
| [A resume across large transactions is late](resumes-across-large-transactions.md) | Behind a guard it takes 0.9 s. A shape that scans still reads every change that it missed. |
| [Updates beside a wide value are late on a busy machine](wide-values-on-a-busy-machine.md) | A short stall of the store no longer replays the log. The store still writes the value twice. Writing it once kept an earlier build from reading the store, and was undone. |
| [Kestrel's rough mix is late](rough-mix.md) | Three causes are fixed, and it was not run again after the third. At full size on 20 cores it still falls ever further behind, and we do not know why. |
| [A table was refused while a partition was detached concurrently](concurrent-detach-holds-up-its-table.md) | It still waits for its open writers, and for the whole detach under one kind of publication. |
| [The engine's walsender crashed Postgres again and again](pending-partition-crashes-postgres.md) | The first three crashes, which are a bug of Postgres. |
| [A NATS replica stayed behind after the servers went back to old copies](nats-replica-stays-behind.md) | No node now applies an undone commit from it, which one could before. A replica that NATS patches with a snapshot still keeps lost records, and a repair that is cut short can drop the good one. |
| [A paused leader could append to a refilled log](append-matches-a-refilled-log.md) | An append that is held up on its way. It costs a refetch. |
| [A vacuum could make every client refetch](vacuum-taken-for-a-migration.md) | Its own table's clients still refetch. |
| [Short texts with a common prefix held up a node](short-texts-hold-up-a-node.md) | The store's sort of them is slow, for the query that needs it. |
| [Frequent moves through over 262,144 values](window-over-a-million-values.md#frequent-moves-fixed-in-part) | Groups that have rows are still read for each move. It was not timed. |
| [A paused ingester costs over 5 s at full load](paused-ingester-at-full-load.md) | Busy cores no longer stretch the wait. The run at full load has not been repeated. |
| [`NOT IN` on several columns read the whole shape](not-exists-on-two-columns.md#not-in) | Every change that could move a row with a NULL. A new form of key cured that, but stalled a rolling upgrade, and was undone. |
| [A backfill against many constants](backfill-that-matches-nobody.md), and [comparisons with a long array](row-copied-for-each-group.md) | The rarer operators of each. |

## Tried and failed

| bug | why |
|---|---|
| [A very large transaction delays everybody](large-transaction-delays-everybody.md) | Cutting its table loose spared the others, but made that table's clients refetch. Spreading it over more cores was not enough. Both were undone. |
| [A client that was away for minutes takes over 2 s to catch up](resume-after-minutes-away.md) | Larger pages gained too little for wide rows, and a window's work cannot shrink without a refetch. [Reads that name their columns](../unused-columns.md) came later. |
| [Two live pages drift apart](two-live-pages-drift-apart.md) | No fix exists: each page is its query's exact result. The proof has had a second reader. |
| [A lock on a row type stops every table](lock-on-a-row-type.md) | The walsender takes that lock to print a change. A warm cache of types gets past it, but prints a backlog wrongly. |
| [Huge rows are read again for each client](huge-rows-are-read-for-each-client.md) | Letting a client join a running cohort gained nothing that could be measured, and was undone. It is slow, but it ends, and is exact. |

## Traced, with no fix tried

| bug | why |
|---|---|
| [Two fault rounds were late behind large transactions](late-after-a-backfill.md) | The outage before them was not the cause. A move waits for a backfill twice. |
| [Recovery from a pause is slow](recovery-after-a-pause.md) | Most of the time is Postgres's walsender's. |
| [A `SERIALIZABLE` migration just before a promotion makes every client refetch](serializable-migration-before-a-promotion.md) | The first check on a new timeline cannot place a doubt. It probably explains a refetch that a reader once saw. |

## Not reached

- Two further causes of lateness have an expected failure and no fix: joins of a large team beside a slow store, and deep subqueries with a tiny buffer.
- The lateness of the `Awkward` round that the arrays do not explain.
- A node's panic after a restore of Postgres, which was seen once. Two readings of the paths that a new epoch takes found nothing, and nor did 4,073 such epochs on real directories. [A disk that stayed open](fill-outlives-the-closed-disk.md) was later found on that path, but nothing shows that it was the cause.
- What readers suspected and nobody reproduced. Each is in its bug's further readings.

The script `late/failover-of-windows` has always passed, at `6a90f99` too, so it has no file here.

## The checkers

The campaign has lost the excuses E1 to E5, and has gained power cuts and a round of the requests and faults behind these bugs. It found two bugs at once: a directory of the store that was never synced, and the 503 in a migration.
[The journal of faults](../faults.md) has the review of those changes, what they still excuse, and the review of the checks that were loosened before `6a90f99`. Two of those were restored.

## What the fixes cost

The changelog of `2b732361` sums up the costs in availability, refetches, formats and protocol, under "What the corrections cost" (`git show 2b732361:CHANGELOG.md`). [The list of promises](../promises.md#whether-anything-promises-less) has the places where the documents now promise less.
For a while, 17 free promotions under the campaign's load made clients of subsets refetch 291 times. They now refetch no more. [Kestrel's standard mix](costs.md) shows about 4% more memory at `0af34c3`, the last build that ran it. The worst p99 was 164 to 274 ms, against 118 to 159 ms, so one run of three **failed** the `latency` gate. It used 5.9 to 6.3 cores, against 5.6 to 5.9. Its two slower runs had a busier host, which may explain part of that.
Since `6299762`, a large transaction may take eight times the buffer, and nested DDL is about twelve times slower with 1,000 followed tables.
Since `e2070e1c`, a table with a deferrable key refetches at every commit that writes to it as a replica, so a busy subscriber's gets 503s. Dropping a schema of 500 followed tables takes 4.8 s, where it took 3.1. A small read of a table with a default partition takes half as long again.
A transaction of over 4 MB that is open across a migration, a table's first use or a change of leader is usually [decoded twice](block-cut-short-forgets-a-migration.md#cost). Another table's client then waits 1.6 s behind 250,000 rows, where it waited 0.2 s, and 5 to 6 s behind a million.
Streaming is then off for ten minutes, and the reconnect that ends those can fail a health check. It is the price of a change that was lost, so the fix stays.
Since `cf97684f`, a stream with `log=changes_only` and an `expired_handle` takes [two requests for each delivery](response-reaches-a-paused-stream.md#cost) by long poll. A subset between the two costs a refetch if Postgres restarts just then, and `forceDisconnectAndRefresh()` returns before changes that are due.

## Tests that changed

Someone who did not make each change has judged it.

| test | change | verdict |
|---|---|---|
| The campaign's checker, and `judgement.rs` | It excuses a refetch after any subset that the stream has not answered, and not only the first ([why](provisional-mark-dropped-early.md)). | **Looser,** by exactly the fix's cost. Two negative cases were added. |
| The same | It accepts an insert of a held key from a client of subsets, and now rejects an update to one ([why](on-demand-misses-a-row-that-moves-in.md)). | **Looser** in the first half. Whole rows are still compared. |
| `protocol/subsets.rs`, `subset-rules.mjs` | They follow the two 409s of [a first subset](first-subsets-miss-a-change.md). | As strict, but **looser** in one race, which no longer waits out the rewind. |
| A unit test in `snapshot.rs` | It asserted [the guess](await-txid-guessed.md) that was the bug. | Stricter. |
| Two tests in `inferred.rs`, and one in `covered_up.rs` | They expect [another set of clients to refetch](migration-that-comes-and-goes.md#tests-that-changed). | As strict: no change gets through. |
| The simulation's clients | They send their [expired handle](expired-handle-issued-again.md) on streams and channels. | As strict. |
| The store's golden test and reference database, `follower.rs`, the `like` test, and three planted patches | They follow a new field, arrays, empty parts of a fill, a new argument, and code that moved. | As strict. |
| The campaign's checker, later | It again requires a first subset or one that was read ahead, and `judgement.rs` has its `NeedlessRefetch` back. E1 to E5 are gone. | Stricter in those. **Looser** than at `6a90f99` in that the excuse dates from the stream's last answer, and that any adopted reply may have an empty offset. Gaps and rows are still checked. |
| Over twenty `known_issue_` tests | They became ordinary tests, and those of what is left were narrowed. | As strict or stricter, but for those below in `covered_up.rs` and `ordinary_commands.rs`. |
| Two tests of partitions that were not seen | They accept that the table leaves, and not only a new history. | As strict: no change gets through. |
| Two in `row_security.rs`, and one in `logical_messages.rs` | They expect rows where they expected a refusal, and only an earlier build's messages. | As strict or stricter. |
| The package's stories | A stream is absent until it is forgotten, and handles have new endings. | As strict. |
| The resume across a long array | It counts pages, turns and encodings, and not the store's copies. | **Looser** on those copies, and stricter on the rest. |
| The costly subquery | Its rows are behind one value, since the old query is now answered. | As strict. |
| `random`'s generator | It writes a long note out, with the same draws, so seeds 7104 and 7107 pass. | As strict. |
| The testbed's wait for a copied slot | It logs the standby's snapshot outside a transaction. | As strict. |
| `a_fill_is_one_statement_on_an_index` | It counts only the read's own connection. | Stricter there, and **blind** to other connections. |
| The script of a storm | It became the harder `late/storm-of-different-windows`. | The same limit. A test in the engine covers the old case. |
| Two tests of hostile filters | They measure their 400 MiB in a process of their own. | As strict. |
| A window whose group grows too large | Its new arrangements lack history, as real ones do. | As strict. |
| The checker's clients that rest | They record when they really woke, and not only when they meant to ([why](slow-readers-overslept.md)). | **Looser** only for time in which the client was not reading. The limits are the same. |
| A standby's hold, in the ingester's test of health | It allows 5.5 s and not 5.1, on a paused clock. | **Slightly looser.** |
| The former expected failures in `covered_up.rs` | They follow [their fixes](covered-up-migrations.md). | **Looser** in part, by design. A case without a grant had been lost, and was restored. |
| That of a temporary type, in `ordinary_commands.rs` | It expects such a table to be refused, where it asked that it cost nothing. | **Looser.** |
| Two of the package's stories | That a second loop costs no refetch, and that no stream is left absent, are now asserted only with `attach`. | **Looser** for a stream without it, which now has more silences and refetches: 27 to 39 of 200 random runs, against 14. |
| `a_page_inside…`, in `large_views.rs` | It replaced an expected failure, and allows 100,000 groups in each read and not in all ([why](window-over-a-million-values.md#moves-in-pages)). | **Looser:** it shows that no step is long, and not that needless reads are gone. |
| `a_partition_whose_maker_is_slow_to_release_it…` | It used to fail without its fix only by never coming to its pause. | Stricter: the table now leaves. |
| Tests in `placement.rs`, `bystanders.rs`, `printing.rs`, `slot.rs`, `continuity.rs` and `passing.rs`, that of scans, and nginx's configuration | They follow their fixes. | As strict. |
| The first of a channel's tests of migrations, in `serve` | It accepted a refetch, and now needs the new admission. | Stricter. |
| The campaign's checker, for a single process's standby | It allows a 503 from the process that is confirmed to stand by. Before, [every round of handovers failed on that](campaign-counts-a-standbys-503.md). | **Looser** by that one answer, which is the documented one. |
| The simulation's judge, for seeds 4469 and 26024 | It excuses a refetch of what only a replaced primary had ([why](../faults.md)). | **Looser** by those refetches, which are needed. It excuses no wrong row. A first change for 26024 altered the fault, which hid histories, and was undone. |
| `restart_points.rs` | It starts from the inserted WAL, and not the written. | Stricter. |
| Expected failures that became tests: of a long key, of a window's catch-up, of many skips, and two of the package | They follow their fixes. | As strict. That of many skips accepts the refetch, and has 5,000 commits where it had 20. That alone is **looser,** so two tests with a paused clock hold the exact bounds. |
| Three tests of a node's peak memory, in `attacks` | A peak that the kernel reports lower than before counts as no growth. | As strict: the bounds are the same. |
| The model of a paused node, in `placement.rs` | Bulk calls fail after 3 s, as real ones do, and not after 1 s. | As strict. |
| The readers' `check` and `documents` | [Two adaptations](../promises.md#changes-to-the-reviewers-checkers), by the model that ran them. | That for JetStream is sound. That for D25 is **looser** than the frozen text. |
| `migrations::partitions`, and the test of a new label in a window | They expect a join and exact changes, where they expected a refusal and a refetch. | As strict. |
| Expected failures that became tests after `6299762` | Most have a narrower successor. That of `NOT IN` is unchanged. | As strict. |
| `handovers::an_invisible_commit…` | It begins again if the monitor's commit carried the migration, which was a race in the test. | As strict. |
| `restart_points.rs`, `cluster/log.rs`, `a_change_that_another_leader_could_print…`, and the store's `bystanders.rs` | They ignore a temporary slot, lower a stack, and charge the read that was given up. | As strict. |
| The upgrade tests, and `a_shape_whose_history_is_gone…` | They follow one more filter, and demand the true reason. | Stricter. |
| `no_checkpoint_precedes_a_cursor…` | It asserted [a stall](channel-waits-for-an-undone-cursor.md), and was inverted. A new test has its real case, a node that lags. | As strict. |
| The expected failure of two builds, and two golden tests | `two_builds.rs` accepts a refusal beside a disputed text, and never a skip. The goldens decode two new flags. | As strict about rows. The refusal is a known issue. |
| `a_deep_value_does_not_crash…`, `misleading.rs`, and the test of a truncation under a lock, all new | The first two raced a session's opening and a join. The last followed a better fix. | As strict. |
| The simulation's last stage | It resumes each stream from two offsets, since `cohort-repeats-events` was no longer caught in time. | Stricter. Growing pages leave it a fifth fewer that end inside a transaction, and `deep` must have fewer too. |
| Expected failures that became tests after `e2070e1c` | Those of a deferrable key, a slow join, streaming that stayed off, a hidden rename, a refused first sync and frequent moves. The last has a narrower successor. | As strict or stricter. |
| `late/resumes-across-large-transactions` | It was replaced by a test that counts work. | That was **looser,** so the script was restored unchanged. On idle cores its scans miss nothing, and it passes. |
| `nor_can_one_who_may_lock_any_table`, new | It deadlocked with the engine once, and now takes its locks once all of the engine's connections have ended. | As strict. |
| Two planted patches, the test of a repair that is called off, and several fixtures | They follow code that moved, or share code. | As strict. Both bugs are still caught. |
| The readers' `check`, later | [It excuses a refetch](../promises.md#changes-to-the-reviewers-checkers) for a client that rewinds to an offset which a restore has undone. | **Looser** by those refetches, which are needed. The first draft excused too much. |
| The campaign's checker, and `judgement.rs`, for `.due` | It excuses a refetch at a restart after a subset that was asked with that handle. It accepts one such response that does not advance, and refuses two in a row ([why](response-reaches-a-paused-stream.md#third-reading)). | **Looser,** by exactly the fix's cost. |
| Two tests in `protocol/subsets.rs`, and `subset-rules.mjs` | They expect a handle's new ending, and the script has another race. | As strict. `tanstack.mjs`, which found the bug, is unchanged. |
| Two stories in `package-doubts.mjs` | One's stand-in sent a change to a stream that was past it. The other failed 10 of 2,160 runs whose process was stopped at random, and passed without its rule. It now moves the clock itself. | As strict or stricter. |
| `begin_announcing`, `slow_joins.rs`, and the test of a table that was in doubt | The first never called `skip_check`, which hid a lost change. The others share code. | As strict or stricter. |
| Three tests of a history that ends, in `inferred.rs`, `primary_keys.rs` and `slow_joins.rs` | They accept the monitor's reason as well as the check's, and each asserts a new identity or secret. One keeps the monitor out of its first step. | As strict. What that keeps out, a table that leaves twice, has an expected failure of its own. |

## Failed runs

[The list of promises](../promises.md#the-runs-at-9dca4370) has those of the independent checks. These are the others. Most ran on a machine whose load was two to four times its cores.

| run | what happened |
|---|---|
| `deep`, three copies to a core | Before [its fix](small-pages-never-catch-up.md), 10 of 12 ended with `NoRecovery`. After it, none of 42 did, but 3 of 12 were `Late`, by up to 1.4 s over the 15 s allowed. Seed 7100 was also `Late` beside three other tests, and passed alone. |
| The four `short_round` tests, all at once on four busy cores | They failed seven times, mostly with `NoRecovery` and "overloaded". Most of the verdicts were not kept. Each passes alone, and all pass in a whole run of the tests. One rerun showed a real bug in a fix, a false "name taken", which was mended. |
| `promotions::nor_does_one_without_event_triggers` | It failed once in six. [A race that explains it](first-check-after-a-promotion-comes-late.md) was forced, and fixed. |
| `health::every_role_says_why…` | A fix made `doctor` read a locked catalog. That was mended. |
| `known_issue_a_partition_that_a_long_transaction_rolled_back…` | It failed once for another reason, a missed partition, which was fixed. It then behaved in 48 runs of 48. |
| Simulation seeds 71, 707 and 2527 | The first was a wrong answer from a draft of [a fix](long-read-is-restarted.md). The others were [the expired handle](expired-handle-issued-again.md). |
| `random` with windows, seeds 7104 and 7107 | The generator puts `repeat()` in a filter, which the engine refuses. That flaw in the test was mended later. |
| Two whole runs of the tests | Only the checks of the documents failed, over links that had yet to be written. |
| A script that restored Postgres | A node logged a panic, and stayed out of service. The log was deleted unread. It did not recur in 210 restores, and **is unexplained**. |
| `make lint` at `88bb3b8` | Clippy refused a large variant in the simulation. That was mended. |
| `.ci/run` at `e744843`, at a load of 100 to 200 | Five tests failed. `names::a_migration_that_is_undone…` and `long_checks::a_check_is_kept…` showed real bugs in fixes, which were mended. Two tests of `sv-query` counted their neighbours' memory. Seed 0 of `deep` had two `Late`. |
| `.ci/run` at `6a6fe97`, and one more run of the end-to-end tests | Only seed 0 of `deep` failed, with 8 `Late` each time. [Its slow readers had overslept](slow-readers-overslept.md). |
| `deep`, seed 0, five copies on two cores | 3 of 5 were `Late` by up to 3.5 s, steady clients too, against 2 of 5 by 0.5 s at `19dc18a`. |
| `deep`, seed 1, five copies on four cores | Two were `Late` by 1 and 1.8 s. It also failed once beside a short round, and that message was not kept. |
| Campaign seed 7301, store and disk faults | 9, 8, 6 and 7 `Late`, from [a burst of wide rows](burst-of-wide-rows-overflows-the-buffer.md). After its fix, 3 resuming windows were still late. |
| Seeds 9101 and 9102, made smaller, on four busy cores | In the first, a promotion did not recover in 60 s, and the run was ended with no verdict. The second had 24 `Late`. A run of the older build did not recover either. |
| Seed 7, as a reader and as an owner, on three busy cores | 198 `Late` and 4 `NoRecovery`; 418 `Late` and 1 `FalseHealth`. |
| Seed 14, migrations | 84 `Refused` and 497 `Late`. After [the fix](migration-refuses-waiting-requests.md), 52 `Late` in one storm, which were not traced. |
| Seed 3, partitions; seed 11, `Awkward`; short seed 4; the whole timetable of power cuts | 722, 627, 8 and 131 `Late`, and nothing wrong. |
| The first short round of power cuts | 14 `NeedlessRefetch`, because the round did not declare the new incarnation. |
| The four `short_round` tests together on four cores, again | None recovered from its cold start. |
| Seed 9101 with 1,500 subscriptions, on shared cores | It did not recover from its cold start. With 300, it passed six promotions. |
| Both `cluster::upgrade` tests, together on three busy cores | They were late. One at a time, they passed. |
| `source/large-migration-is-checked-for-ever`, on busy cores | It failed many times, by [two real bugs](large-migration-is-checked-for-ever.md#third-reading), and twice more after their fixes, when the check alone used up its 45 s. |
| Kestrel's `smoke` with 10,000 clients | Failover took 5.2 and 6.1 s against 2.6 to 4.3 s before, and a third run did not end. |
| `passing::what_has_not_committed…`, once | A needless departure. Two causes that would explain it were mended, and it did not recur in 1,700 rounds. |
| Three overlap tests in `covered_up.rs`, once, in a stalled run | **Unexplained.** Freezing Postgres for 20 s fails two of them, by the engine's own timeouts. |
| `a_fill_is_one_statement_on_an_index`, once | It counted a second statement, which was not identified. It now counts only the read's connection. |
| The simulation with experimental settings; `random` seed 320 with tiny thresholds | The first was a gap shorter than the anchors' interval, which is not what runs. The second was a real bug in a fix, which was mended. |
| `.ci/run` at `f9f0a92`, on 12 cores at a load of 100 to 150 | It was cut off, after three tests had failed: TanStack DB's progressive mode never had every row after a kill, a client did not catch up in an upgrade, and seed 1 of `deep` had 39 `Late`. The first two were [reproduced by starving them](small-pages-never-catch-up.md#three-tests-that-failed-on-a-starved-machine), and were no stalls. |
| `deep`, seeds 7710, 7720 and 7721, with lowered thresholds on busy cores | `Late` and `NoRecovery`, and no wrong state. Seeds 7721 and 7722 did not end in 150 s. |
| Seed 620107, with a slower build on shared cores | 119 `Late` and one `FalseHealth`, and a recovery of 46 s. A first run on six cores never recovered. |
| The runs that traced the campaign's lateness, and those of the rough mix | Most were late. [These](../results/faults/896fb5a.txt) and [these](rough-mix.md#the-runs) are all of them. |
| The independent check of `f7c089b` | It was cut off, and its records were lost. One of its 11 faults of the leader took 5.14 s, where 5 are allowed, which led to [a fix](new-leader-reads-the-wal-again.md). |
| `large::a_million_rows…`, nine times | It took 406 to 484 MiB, where 400 are allowed. A fix of ours had made the buffer hold more. After two mends it takes 270 to 298. |
| `deep`, seed 7721, four times | It was up to 36 s late with a buffer of 2 KiB, as at `3c7e024`. That is a known issue. |
| `passing::what_came_and_went_costs_its_table`, once, on overloaded cores | A race between the monitor and the check would explain it, and was provoked and mended. That it was the cause is unproved. |
| Simulation seeds 4469 and 26024 | Each had a `NeedlessRefetch` after two split brains. Both were the judge's errors. |
| The independent check of `1f25e5a` | It was cut off, and [its records were lost](../promises.md#a-check-of-1f25e5a-that-was-lost). A run of `.ci/run` was cut off with it. |
| `.ci/run` at `65c043f` | `a_huge_change_is_not_copied_for_each_client` subtracted an earlier peak of memory from a lower one. The kernel's `VmHWM` is approximate, and a small program saw it fall by up to 1.8 MB. All three such subtractions were mended. |
| `make doc` | Four links were broken, and were mended. |
| Scratch builds with every offset counted, and tiny pages and caches | Four tests failed on those sizes. `deep` and a short round were late. No state was wrong. |
| A scratch test of the store's epochs | It looped, took 44 GB, and froze the machine for 14 minutes. Two runs of `check` in that time failed. |
| The four `short_round` tests together on four busy cores, four more times | One was cut off, and the rest ended with `NoRecovery`, some with `FalseHealth`. No state was wrong. They pass on 32 cores. |
| `check history 960105`, on a debug build | 210 `NeedlessRefetch`, reportedly because the checker had declared recovery a second after JetStream was emptied. No log was kept. The seed passed twice on a later release build. |
| `check nodes+tight 1030116`, and a rerun to trace it | 14 clients did not recover, and one refetch had the wrong reason. [Both](small-pages-never-catch-up.md) are [fixed](channel-gives-the-wrong-reason.md). |
| `handovers::an_invisible_commit…`, once | A race in the test, which was provoked and mended. |
| The package's story of one shape too many, at four copies to a core | It timed out three times, since a fix had made it costlier. It now takes less processor time than at `6299762`. |
| A run of the package's random pages | It did not end in 10 minutes, on a draft. **Unexplained.** One of 150 later pages got rows twice, which fits a known issue. |
| A long poll among forged requests, under tiny limits | It was aborted, and was not traced. |
| The upgrade tests with a `NOT IN` client | They stalled on a new form of key, which was undone. |
| `.ci/run` at `6b17391`, and one run of the source's tests | `a_deep_value_does_not_crash…` missed an error that came before its session had opened. That race was provoked, and mended. |
| `misleading::a_failed_trigger_costs_only_its_table`, 2 of 53 overloaded runs | A second doubt undid its join, which is safe. The test now waits for that, and passed 160 runs. Another test of that file had failed once in the same place. |
| The planted bug `cohort-repeats-events` | It survived 200 s of the simulation, which was then made stricter. Only 12 of the 47 planted bugs were run after `6299762`. | At `e2070e1c` all 47 were caught, and `make fuzz` passed.
| `check history 1040113`, and `mixed 1050109` twice | Each had a `NeedlessRefetch` after a restore. The one run that was recorded was the checker's error: its client had rewound to an undone offset. That the other two were the same is an inference. |
| `.ci/run` at `9906375` | Three tests failed, since the fix for deferrable keys had broken `explain`. That was mended. |
| The source's tests, on drafts of four fixes | Eight failed for the hidden rename, one for a read's new signature, one for the cut block, and one twice for the vacuum. Each was a bug in the draft, and the tests were left unchanged. |
| New tests of deferrable keys, of the vacuum and of `pg_maintain` | That of an old snapshot failed 1 run in 20, by a real bug in the fix, which was mended. The others failed five times: on an assertion that was too narrow or too early, a deadlock with the engine, and probably a race with a join. |
| Random nested subqueries, seeds 1001, 1002, 1007, 1011, 4000, 4001 and 4012 | The first three had too small a `--held-bytes`. The others did not settle in 15 s with a buffer of 64 KiB on shared cores. Run again with less load, and two with a longer limit, they were exact after 1 to 64 s. They count as failed. |
| The package's random pages, behind a wrapper that holds requests | They showed four bugs, which were fixed, and the known issues. Of 900 later pages with `attach`, one fell silent. Four causes of such a silence were found and mended later. Without `attach`, or with one copy of its options, 8 to 22 in 100 fell silent, and were not examined. |
| The store's model on a real disk, 1 run of 182 | It showed [a disk that stayed open](fill-outlives-the-closed-disk.md). |
| Three tests that count turns, in a scratch build that charged every comparison as a collated one | They exceeded their bounds. No state was wrong. |
| A scratch simulation whose cohorts gave way with no wait at all | It grew to 7 GB, and was stopped. With a wait of 10 ms, 3,100 seeds passed. The real wait is 3 s. |
| 2,000 tables that were first used together, on busy cores | 79 replies were not 200, before the fixes for deferrable keys and after them. In a later run all were 503s during [a planned reconnect](planned-reconnect-looks-like-a-failure.md). |
| Kestrel's standard mix at `0af34c3` | One run of three [failed the `latency` gate](costs.md), with 274 ms against 250, on a busy host. |
| Seeds 970121 and 1060121 at `3b8a5743` | 11 `Late` and 2 `FalseHealth`, from [reconnects that a mend had brought in](block-cut-short-forgets-a-migration.md#ten-minutes-without-streaming). Those now wait ten minutes. |
| `conventions`, several times | A merge had left `engine.rs` with 501 lines. |
| CI at `cf97684f`, which was refused | `tanstack_db_is_right_in_every_mode_while_nodes_are_killed` showed [a real bug](response-reaches-a-paused-stream.md), and then failed 13 of 303 runs on busy cores. Unchanged, it passed 455 of 455 after the first fix and 384 of 384 after the second. |
| Seed 1100101, on the first build of `.due` | One `NeedlessRefetch`, which is that fix's cost. The checker now excuses it. |
| The package's stories and random pages, on drafts | One story failed until its stand-in was mended. A draft silenced up to 18 of 150 pages, and two cures of one race fought until one was undone. Pages with 409s, wrappers or shared functions still show the known issues. Two runs beside 36 busy processes did not end in 250 s. Of 6,000 final pages with every fault, 53 had a change twice and 5 a stale row. One of those was traced, to the known window at a 409, and **the others were not**. |
| `a_table_that_was_in_doubt_comes_back`, four times on a draft | It showed that an earlier mend made a partitioned table leave at every join. That was fixed. |
| Nine runs of the source's tests, with the monitor running every 2 ms | Two had the monitor's reason for the end of a history. In seven, [one doubt made a table leave twice](primary-key-that-does-not-hold.md), which is safe, and is a known issue. |
| A stream that was hidden every 12 ms, and catch-ups with a subset every 25 ms | The first tripped the client's check for a fast loop, before `.due` and after. With a listener that waits, only `.due` ended in errors. The catch-ups [starved](response-reaches-a-paused-stream.md#third-reading). |

Three older suspects were looked into:

- `attacks::limits_hold_one_user…` failed before `ea88287` made a request wait for one that is closing, as far as the records show. It passed 96 runs of 96 with four copies to a core.
- Both recorded collisions of ports are from before `1d7f329`, which keeps the testbed out of the kernel's range.
- `attacks::tokens::a_user_can_make_the_source_read_only_so_much` also passed those 96 runs. Its one failure was on a change that was never committed, and **its cause was not found**. [A fill that was charged to nobody](fill-charged-to-nobody.md) would explain it, and is fixed.
