# The journal

Each entry is one decision: the problem, the options with their numbers, what was chosen, and what was guessed wrongly.
An entry describes the code when it was written. [The architecture](../docs/architecture.md) describes it now.
Every reader and reviewer that an entry mentions was a model.

## Designs in detail

These describe whole parts at more length than the manual has room for, as they were when [the manual was shortened](manual.md).

- [A tour of the code](../docs/tour.md) follows one commit from the slot to a socket.
- The parts are [the log](design/log.md), [the store](design/store.md), [the serve role](design/engine.md), [the cost of queries](design/queries.md), [Postgres](design/postgres.md), [migrations](design/migrations.md) and [Electric's subsets](design/subsets.md).
- The tests are [the checker and its faults](design/checks.md), [the simulation](design/simulation.md) and [Kestrel's load](design/kestrel.md).
- Past results are of [one machine](results/performance.md), [the fleet](results/fleet.md) and [the sweep](results/sweep.md). There are also the runs of [windows](results/windows.md) and [subsets](results/subsets.md), and failed runs of [channels](results/channels/failed-runs.md), [an upgrade](results/upgrade/slow-resume.md) and [the simulation](results/simulation/seed-519.md).

## The source

- [Reading the slot](walsender.md): the socket rests between reads, so that a commit's three messages do not cost three wake-ups, and its window is kept just too narrow, so that they do not cost three packets.
- [Clean restores](clean-restores.md): why `pg_restore --clean` failed after an upgrade, and the layout that lets it through.
- [Migrations](migrations.md): event triggers write each new definition into the log, and the decoder never asks the live catalog.
- [Trust](trust.md): facts are rows that only the engine can write, and every batch waits for a look at the catalog.
- [Triggers that harm nobody](triggers.md): strangers' commands, SERIALIZABLE, restores and thousands of partitions.
- [Readers](readers.md): each table is read by a role that may do nothing else, since planning runs its owner's functions.
- [The catalog check](catalog-check.md): Postgres's plan cache says whether any followed table has changed.
- [Notices of writes to the catalog](catalog-notices.md): the walsender says where to check, which gives a migration a position without event triggers.
- [Writes that are open across a change to a type](open-writes.md): a change's own place in the log says that its text may be old, so nothing has to be locked.
- [Migrations that are undone](names.md): each table remembers where its names last changed, and a plan remembers which it looked up, so it is never planned again.
- [Which commits a read has seen](snapshots.md): a streamed commit is in doubt until a snapshot sees it, and the slot stays behind every doubt.
- [Postgres 19, and tables that are not streamed](postgres-19.md): a catalog row and a WAL flag changed their meanings, so an unknown major version is refused.
- [Upgrades of Postgres](postgres-upgrades.md): installed SQL asks for the version when it runs, and the publication is repaired before anything can refuse.
- [Putting a replica identity back](replica-identity.md): the record is a trigger on the table, and admitting a table no longer touches it.
- [Safe defaults for the source](source-defaults.md): a temporary slot for `dev`, no unbounded slot, and no clear-text password to a stranger.

## Ingest and the log

- [The engine waits for one lock at a time](lock-order.md): six places where it could get a migration cancelled, and the harms that cannot be closed.
- [Room in Postgres's table of locks](lock-room.md): reads share half of it, and a table with thousands of partitions is read in ranges of its key.
- [The waits before the log](waits.md): the poll of the catalog cost more than the batch interval, and what removing each costs in CPU.
- [Batching in proportion to load](pacing.md): a lone commit waits for nothing, and only the source gathers commits.
- [Transactions in progress](streaming.md): their blocks wait in a file, and the commit log says which savepoints were rolled back, because the stream does not always.
- [Wide rows](wide-rows.md): a wide column is left out of the log while no query uses it, and an update that leaves one alone logs it once.
- [Netting](netting.md): a transaction becomes one change a key, matched by content and sorted on disk when it is large.
- [Continuity](continuity.md): a source proves that it is the same history by streaming the last broadcast transaction again, and a handle names the life that its offset belongs to, which ends where Postgres says that it was broadcast to.
- [Witnesses](witness.md): a hash of the last commit's time goes in every offset, and the stores keep those times, so a restore that only a client remembers is noticed.
- [Promotions](promotions.md): the proof of continuity needs no timeline, but a slot stops being a lock, so the saved log names its server.
- [A crash that cannot be located](unlocated-crash.md): a node that was ahead proves its own history, so the epoch goes on.
- [Failover](ingest-failover.md): one slot that is handed over, and not a slot for each ingester.
- [Taking over during an election](takeover-in-an-election.md): a standby goes on from the end that it remembers, under the old leader's lease.
- [The log](log.md): broadcast first and save alongside, so that no reader waits for JetStream.
- [Formats that can grow](formats.md): fields have names, except inside the long lists, and what cannot be read is never taken for lost.
- [One build at a time](one-build-at-a-time.md): all nodes stop for this upgrade, and what was stored must open whole.

## The store

- [History](store-history.md): each change is stored once in indexed segments, and not once an arrangement in an LSM tree.
- [Reads of many groups](many-groups.md): an empty group is answered from memory, a page pays only for the groups that it reaches, and polling replaces offers.
- [Long resumes](long-resumes.md): a refetch replaces a history that is counted to be many times the rows, and decoded blocks are cached.
- [Unused columns](unused-columns.md): a backfill of a column that a query does not use is sifted out, and a resume does not read it.
- [Windows under bulk updates](windows-under-bulk-updates.md): the store keeps sorted keys at old positions, and a bulk update's deliveries queue apart.
- [Directories, cached rows and filters](store-directories-and-filters.md): the store went from 1.74 to 1.24 cores, and compaction was not its largest cost.
- [Small groups in memory](store-rows-in-memory.md): writes to the tree are rationed, so compaction costs almost nothing, and a crash costs fills.
- [Clustered history](clustered-history.md): a resident group's changes are written a second time, together, so a resume decodes only its own.
- [Late readers](late-readers.md): a group's first key is kept for each recent position, so a large team's window costs 16 ms two minutes late, and not 2.8 s.
- [Stores under overload](stores-under-overload.md): a short outage copies no shard, reads share the cores by priority, and abandoned ones are withdrawn.
- [Held rows](store-held-rows.md): they are written blindly, and a read rolls them back through the history.

## Serving

- [One choice of access paths](one-choice-of-paths.md): a scope and its narrowed queries agree by construction.
- [Lenses are not for large teams](large-teams.md): a scope is weighed by its rows times its readers, and what that costs screens.
- [Loops that never stop](loops-that-never-stop.md): a blocked channel finishes its reads, and no wait stops its heartbeats.
- [The memory of a process](memory-of-a-process.md): one account for every cache, and the real size for the rest.
- [What an imported shape relies on](design/imported-premises.md): it is refused when its meaning changes, and only then.
- [One rule for writes](one-rule-for-writes.md): what refuses a write, how a hold's reason travels, organizations and overtaking.
- [One owner for rows and writes](one-owner-for-rows-and-writes.md): one place decides whose data a client holds.
- [When rows go](when-rows-go.md): which refusals take rows away, and how the cache learns of a revocation.
- [A new path from a view to a socket](new-path.md): scopes, lenses, the row cache and the link, and the interfaces that lost.
- [The row cache](row-cache.md): one copy of the rows for all threads, exact at any recent position. [Its second reading](row-cache-review.md) found no wrong answer, and why first syncs had become slow.
- [Why reads miss the row cache](misses.md): related rows double the reads of the source, and ordered reads reach only a slow store. A fix for those lost.
- [Fewer reads of the store](fewer-reads-of-the-store.md): workers share a move's read, and quiet groups' changes are not asked for.
- [A plan for each text](templates.md): planning records what it does with the values, and what admitting a query still costs.
- [The cost of an opening](cost-of-an-opening.md): a shape as a shared text and its values, what waiting for the source costs, and why the goals were missed.
- [Three attempts at cheaper openings](cheaper-openings.md): the profile is flat. Warm blocks for the allocator and a deflater of our own both lost, and a first page now wakes no task.
- [The layers of `http`](http-layers.md): two protocols on one gate and one admission, with no circles.
- [One writer, and workers that only read](writer-and-workers.md): a task leaves requests for the owner of the views, and what still keeps workers on one thread.
- [Workers on threads](workers-on-threads.md): the writer reads and routes each move once, and the workers decide side by side.
- [Workers that are whole engines](whole-workers.md): one log and one set of limits for several engines, which never wait for each other, and where that does not scale.
- [What following the log costs](following-the-log.md): keys are made once for the node, and a takeover needs workers in proportion to the users.
- [How many workers](how-many-workers.md): too many cost cores and too few lose a takeover, so they grow with the square root of the queries.
- [One message on a link for each batch](one-message-for-a-batch.md): commits that concern nobody are a twentieth of a serve node, and a worker's cost is work that the others repeat.
- [A serve node under steady load](steady-load.md): a flat profile, two builds in one run, and resumes that made a long run late.
- [Operators](operators.md): plain rows and windows behind one type, and events with a relation, a weight and several encodings.
- [One tuning](tuning.md): every threshold counts when it is reached, and random tests shrink them until they are.
- [Reads, pages, events and plans](seams.md): the types that filtered reads, folds and related rows will have.
- [Aggregates](aggregates.md): differences that the client adds up, tallies for first results, and what joining a large team cost.
- [`now()`](time.md): the latest commit time is a table in the log, since ticks that the leader writes would leak after an outage.
- [Tails and feeds](tail-and-feeds.md): the interface at which workers and edges will be cut.
- [Edges](edges.md): how that cut was made, where it left the plan, and how a lost serve node is replaced.
- [Thin edges](thin-edges.md): why edges lost their tails and their mirror of the log, and what a link carries instead.
- [Taking over many channels](takeover.md): why a standby has no queries, and how a worker sets the pace at which channels come to it.
- [Who costs what, and who waits](top.md): a ledger that exists only while `sharedview top` asks, and how it names users whom workers know only by a hash.
- [Balancing that does not feed itself](stable-balancing.md): why conversations moved with no fault, and how a worker now sets the pace of moves that can wait.
- [Where a takeover waits](where-a-takeover-waits.md): half of screens misses 2 s at a kill for want of CPU, and what would and would not change that.
- [One queue for all who arrive](one-queue.md): why an overload fed itself at the edges, how arrivals get only spare time, and what channels do while Postgres is down.
- [What a busy link costs](busy-links.md): one stream in both directions at a pace, why long polls stay dear, and where an edge's memory goes.
- [Cheaper writes, polls and connections](cheap-writes.md): a link without HTTP/2, long polls from one stream, and why heartbeats stay with the workers.
- [Edges at full size](edges-at-full-size.md): the small reproducer hid stalls, a slow failover and half the edges' cost.
- [Many edges](many-edges.md): what breaks first at a thousand edges, and at 5 million clients.
- [Spares](spares.md): a second node keeps each subscription live, and a failover is one note.
- [The gates with Postgres as the source](with-postgres.md): the walsender is the limit, and opening its window made it late every six seconds.
- [Filters](filters.md): evaluated exactly as in Postgres, on rows that stay text, or else refused.
- [Spellings](spellings.md): our own lexer follows Postgres's rules, and a test enumerates what can be written.
- [The gaps in the language](language.md): `CASE`, row comparisons and subqueries as values are rewritten into terms that already have access paths.
- [Revising access paths](revisions.md): a handle names its paths by a hash, and a client changes over between two transactions.
- [Views](views.md): one for each key with its versions, and no stored result for any subscriber.
- [Moves that do without the store](moves-without-the-store.md): a directory of the groups that have rows, and the smaller side of a join in memory.
- [Deciding once](deciding-once.md): routing proves what each subscription used to probe for, and plans share their sifting.
- [Catch-up and moves](catch-up.md): any stretch of a stream can be pulled from the store, and live delivery is a short cut. The next entry replaces it.
- [One evaluator](evaluator.md): a batch's work is done once for each plan, waiting is by view, and every join works from its smaller side.
- [Derived keys](derived-keys.md): ranges, prefixes, arrays and jsonb are all equality lookups, and a route is chosen apart from the access path.
- [Ordering text](collations.md): the engine loads a library that provably sorts as the source's does, since no built-in order is the database's.
- [A team's first rows](summaries.md): kept once with their versions, so that first syncs, joins and resumes of windows read none of its groups.
- [Windows](windows.md): a fence and a cache of the rows near it, with an index so that a change beyond the fence visits nobody.
- [Subsets](subsets.md): they are read at the client's own offset, and sought in the shape's rows once the store has those.
- [Sleepers](sleepers.md): a resume from long ago has its own lane, turn and connection, so that a wave of them delays nobody who stayed.
- [Signed handles](signed-handles.md): a handle is signed with where its stream began, for proxies too, and the catalog says where unsigned ones end.
- [Where a signed stream may begin](stream-starts.md): after Postgres's position at the request, which a token asks for only once.
- [Slips that open too much](slips.md): stateless rules refuse a name that a migration could capture, a forgotten policy and a misspelt variable.
- [A deposit for each read](deposits.md): it stands in for what a lost store node cannot report.
- [The protocol](protocol.md): a handle and an offset say all that any node needs.
- [Fan-out](fan-out.md): a live response is written on the bare socket, so that an idle client keeps none of hyper's buffers.
- [Relays](relays.md): a change is framed once for a query's event streams, and written to them in a loop.
- [Crowds](crowds.md): small changes overtake a broadcast on an edge, which helps quiet seconds but not the worst.
- [Bulk updates](bulk-updates.md): a large transaction is routed on several threads, and later changes overtake it, for a modest gain.
- [CPU for a write and a node](cpu.md): a batch is routed an index at a time, and wakes one thread unless it has deliveries.
- [Storms on the wire](storms.md): a large transaction is gzipped once for all its clients, with no compressor for each connection.
- [Channels](channels.md): many shapes are merged from their ordinary feeds, for about the CPU of one. What a heartbeat costs.
- [Phones and bad networks](phones.md): a poll is a POST that ends early, probes tell a dead link from a slow one, and closed queries are kept with their offsets.
- [A client of our own](own-client.md): it owns its state and follows five rules, where the old package guessed at another library's.
- [Saved state and tabs](saved-state.md): checksummed segments for each query, nothing read until the user is known, and tabs that can each lead from memory.
- [The real clients](clients.md): what four libraries needed, how a first sync confirms a write, and Electric's own test suites.
- [Adapters](adapters.md): TanStack DB's collections change inside one listener, and the PGlite store keeps its own copy and writes as a replica does.
- [On-demand collections](on-demand-collections.md): how TanStack DB's live queries stay exact through joins, failures and changes of user.
- [The outbox](outbox.md): the store is the only truth about pending writes, and a write's author is fixed when it is made.
- [A reading of the client's fixes since `4bf6f264`](client-reading-since-4bf6f264.md): what was saved opens whole and the rule hides what it should, but a second tab and a cookie got around the holds.
- [Held writes](held-writes.md): the engine names the claims that may mean an organization, and Postgres records that a device has passed its saved writes.
- [Optimistic writes](optimistic-writes.md): each page load numbers its own writes, and only a row that is synced with the others settles one.
- [A refetch that is not a download](comparing-rows.md): an invertible table of hashes costs only what differs, where hashes of ranges could not meet the target.
- [A second reading of the client](client-second-reading.md): the five rules held, and the faults were in listeners, in changes of user and in who owns a store. Sort keys stay on for every client.
- [Subsets behind a flag](subsets-behind-a-flag.md): why Electric's on-demand mode is refused by default, `pglite-sync` is unsupported, and a `box[]` is text.
- [Removing Electric's subsets](subsets-removed.md): why the flag went, and what became of saved places and of the tests.
- [Strangers and slow readers](strangers.md): a connection has no rights until it authenticates, a slow client's page is dropped and read again, and a claim picks the rows that are read.

## The cluster

- [Membership](membership.md): nodes announce themselves and agree on nothing, and "too old" is believed only from every copy.
- [Zones, and a far region](zones.md): copies go to different zones, and a far store at first slowed the region at home.
- [Slow nodes](slow-nodes.md): a standby replaces a slow leader, and a late node gives its clients only to one that is on time.
- [Power cuts of the rewritten store](power-cuts.md): 13 real cuts gave no wrong answer or refetch, but all three runs had late changes.
- [The census](census.md): the store nodes are listed beside the log, so a new node knows whom to wait for.
- [Salvage](salvage.md): history that no copy has is read back from the saved log, which ended the simulation's needless refetches.
- [Claims](claims.md): two copies read a group from the source once between them. Most second reads had needed no fault.
- [Calls between nodes](calls-between-nodes.md): HTTP/2 on a connection for each priority, so that a move never queues behind a copy.
- [Recovering from an outage](recovery.md): clients stay while nobody hears the log, and a stall leaves only shared work.
- [Replacing one process](standby.md): a standby on the same directory takes over as in a restart, and a replaced process no longer takes the slot back.
- [Testing an upgrade](upgrades.md): old commits are built from the history. The SQL in Postgres turned out to be a fourth format, and a long resume took quadratic time.
- [One binary for every distribution](packaging.md): it is linked against an old glibc, since a static one could not order text as Postgres does.
- [Overload](overload.md): a node that hears the log but is too busy to deliver it fails its health check, and refuses nobody.
- [Holding the log](holding-the-log.md): a node that cannot keep up takes its backlog in order, by one measure of lag.
- [Overloads that end](overloads-that-end.md): new statistics and a starved engine made a node give up its backlog, and the scenario was wrong twice.
- [A wave of resumes](waves-of-resumes.md): the survivor of a failover lacked time for them, and not history.
- [Seeing and refusing scans](scans.md): the cost is measured time by table, and the refusal goes by name and not by size.
- [Health](health.md): the leader judges whether it delivers and every node asks it. Errors say who is to blame, and a locked table holds up nobody else.
- [Hot groups](hot-groups.md): each serve node keeps a copy of what it reads most, current from the log. They were removed, and built again for [screens](screens.md).
- [What earned its place](optional-mechanisms.md): on the rough mix the steered TCP window is needed, and hot groups gain nothing.

## Checking

- [The bugs](bugs/README.md): over a hundred that readers found and the tests had missed, each with its cause, its fix and its cost.
- [The checker](checker.md): an oracle that holds every state of every client against Postgres's own answer.
- [Everyday operations](everyday-operations.md): migrations are judged by answers that the source writes into its own log, since a replay is fooled as the engine was.
- [The fault campaign](faults.md): its counts, and what it found.
- [The simulation](simulation.md): a paused runtime for each process, so that a kill and a pause are real. The bugs that it found.
- [Recorded streams](recorded-streams.md): every build must give the release's events, and what it took to make a workload independent of the engine.
- [Recording narrowed queries and channels](recorded-screens.md): one run in step with the log fills in a table, and a second at random is judged against it.
- [Work takes time in the simulation](virtual-time.md): an overload that outlasts its cause, with controls. Removing the bounds is not the whole cure.
- [Planted bugs are switches](planted-bugs.md): a release has none, and CI searches for seeds instead of listing them.
- [Tests that were eased](eased-tests.md): a second reading of each, and which were restored.
- [Checking under load](kestrel-checking.md): how the load generator checks 150,000 clients without slowing the run.
- [A load generator that measures the engine](kestrel-yardstick.md): it parses a storm once, reconnects in turns, and reports its own delay. Two later builds are compared with `2b732361` under it.
- [A generator that can judge the full size](kestrel-generator.md): shared cores and TLS signatures made every run void, and what a wave of reconnections still costs.
- [Where the time goes at `4bf6f264`](time-at-4bf6f264.md): screens at full size and at a tenth, by stage, thread and unit, beside the limits.
- [Where the time goes at `c11c7339`](time-at-c11c7339.md): the same table for the new path. A quarter of screens fits, and the full size does not.
- [The runs after the joining](joined-runs.md): what each landing gained, what became dearer, and the changes to Kestrel.
- [Where the time goes at `7badca7b`](time-at-7badca7b.md): a third of screens passes, the full size collapses, and twelve runs beside the release.
- [Where the time goes at `1a88be36`](time-at-1a88be36.md): a third of screens passes one run in three, and a tenth takes under half of the release's cores.
- [Whole-program optimisation](whole-program.md): it gains about 6%, and only the files of a release pay for its build.
- [Kestrel's runs before the baseline](earlier-runs.md): the results of earlier builds, under the earlier generator.
- [Levelling off](levelling-off.md): two runs of half an hour, in which cores, memory and disk stop growing, and what became of their p99.
- [Measuring cliffs](measuring-cliffs.md): a sweep over sizes and a rougher load, both of which fail the old evaluator.
- [Hostile use](hostile-use.md): what one client can do to the others, from outside, before and after the fixes.
- [A second reading](second-reading.md): what other publications, proxies and operators did to the parts that the simulation does not run.
- [The fixes, read together](fixes-together.md): the random tests with the thresholds of the rare paths lowered, which found nothing, and the Postgres side under mixed faults, which found a stall.
- [A short manual](manual.md): what went where, and where the long one was wrong.
- [The documents, tried by an outsider](documents.md): every command worked, but steps were missing between pages, and five claims were too strong.
- [The 250 promises of `e2cbe868`](promises-at-e2cbe868.md), and [three searches for bugs](searches-of-e2cbe868.md) in that build, with their leads. [Three more](searches-of-37179653.md) went at its first fixes, and then [three](searches-of-ccd6d130.md) and [three](searches-of-a105ae6d.md) at the later ones. [The last check](promises-at-4a650dc1.md) has a verdict on each promise, and [these runs](bugs/costs-since-e2cbe868.md) what the fixes cost.
- [The promises at `40393311`](promises-at-40393311.md): the first check of the new path from outside, and the three bugs that reading it found.
- [The promises at `c6439185`](promises-at-c6439185.md): the last check of the frozen build, a stalled event stream, and which verdicts were tried.
- [A second reading since `18539c38`](second-reading-since-18539c38.md): a lost page, a poll that outlasted its token, and who read what.
- [The record again, at `6df271de`](promises-at-6df271de.md): the same check after a day of changes for speed.
- [The promises](promises.md): a frozen list of 114, with the verdict of an independent check on each build.

## Speed

- [The baseline](baseline.md): the first commit that did the whole job, against which later ones are measured.
- [Beside Zero](peer.md): huge pages were 45% of our memory, and the first load flattered us.
- [Narrowing a named shape](narrowing.md): how a client's filter is kept from hidden rows, which of its keys may be used, and how a window grows.
- [A user's share of memory for filters](filter-memory.md): why it is estimated from the text.
- [Four slow seeds and a wrong one](failed-seeds.md): a related query opened afresh for every page of catch-up, and a store kept rows that a restore had undone.
- [Related rows](related-rows.md): why they are a stage after the engine's effects, and what they cost.
- [Errors that told of hidden related rows](hidden-related-rows.md): each limit that counted them, and the followers that keep only what they may see.
- [Parties](parties.md): what a second reading of related rows found, and how equal lists share their counts and work.
- [The shapes in force](shapes-in-force.md): Postgres keeps them, one judge on each node applies them, and a node in doubt refuses.
- [Imported policies](design/imported-policies.md): what `import-rls` can prove, and what it leaves out.
- [The file of shapes](shapes-file.md): what may stop a start, and why the log says which file replaced which.
- [A unique index as a key](unique-keys.md): no trigger announces its loss in time, so the table is put in doubt.
- [Screens at `73920182`](screens-at-73920182.md): the row cache and shared plans save 5% of the cores, first syncs are slower, and no size passes.
- [Lenses](lenses.md): narrowed queries are derived from their named shape's subscription, exactly. They lost until plans were shared.
- [Narrowed queries in large tenants](large-tenants.md): gaps for large moves, tallies that readers keep, and what a support desk costs.
- [Filters that are tested in place](filters-in-place.md): searches and permissions are tested on encoded rows, and what a second application showed.
- [Reading ahead](reading-ahead.md): a small arrangement is filled whole once its single fills have cost as much.
- [Storms, hot rows and shares](fair-shares.md): filtered windows share a storm's pages, and users take turns at the store. A refetch does not rescue a hot row's team.
- [A hot row's readers start again](hot-rows.md): the evidence is shared, and the verdict comes from a timer, since a feed that counts its backlog starves with it.
- [What one narrowed query costs](resting-lenses.md): a lens rests with its scope, is planned once, and lingers for its client.
- [What a delivery costs its worker](cost-of-a-delivery.md): windows step in place with a margin of keys, and a channel sleeps through changes that it does not want. Three tenths went, and the aim is missed.
- [Tests that changed with the new path](tests-changed-with-the-new-path.md): what each no longer shows, by a reader who changed none.
- [Absences](absences.md): a lingering lens goes on for its client, so a resume costs about what it did in the release, and what else a small process spends.
- [Related rows as a lens](related-lenses.md): a lens watches the groups that it has read, for rows and permissions alike.
- [Filters by a related row](related-filters.md): a client's subquery is the named shape's own filter, with the client's conditions tested last.
- [Opening a query](opening-a-query.md): one frame halves the cost, and first syncs share their encoded rows by content.
- [Screens](screens.md): the mix costs five times its budget, and collapsed in two ways.
- [Late seconds](late-seconds.md): the latency gate was missed for a TCP window that never closed and for too many threads, and not for the disk.
- [What is still late](what-is-still-late.md): why each known issue of lateness remains, and which promises each keeps broken.
- [Faster tests](faster-tests.md): what each part of CI costs, and one weighted pool in place of a chain.
- [Flaky tests](flaky-tests.md): what failed by chance, how often and why, and the memory of a million rows.
- [Overload at `4bf6f264`](overload-at-4bf6f264.md): six ways in which restarts, outages and too much load made clients late, with no wrong answer.
- [A reading of the engine's fixes since `4bf6f264`](engine-fixes-reading.md): what held on the real programs, the leaks that remained, and tests that a new 409 had made vacuous.
- [Field reports at `4bf6f264`](field-reports-at-4bf6f264.md): faults that other engines' users have reported, and a support desk's queries, tried on this one.
- [The fleet through a lost zone](fleet-through-a-lost-zone.md): 1.5 million clients with faults, a cold start from Postgres, and what the load generator had got wrong.
- [The fleet on the new path](fleet-on-the-new-path.md): each run with 1.5 million clients, where its time went, and what breaks first in a larger one.
- [Placing standbys and colleagues](placing-colleagues.md): a standby is where another zone would serve, and a team's channels share a node.
- [The memory of stores and cached rows](memory-of-stores.md): idle groups go to a scratch file, and `--memory` bounds the whole process.
- [The fleet](fleet.md): on 52 machines the limit was packets, not cores or the log. Bundling them let 1.5 million clients pass.
