# One home and one judge for the shapes in force

## The problem

[The first design](shapes-file.md) kept the version in force in one epoch's log and in data directories. A start and a signal changed it by different paths, requests and streams judged it by different rules, and limits ignored it. A review of `e2cbe868` found eight bugs in those seams, and seven of them could leak rows.

## What was built

- **Postgres keeps the versions.** The leader writes them there before it logs a change. It answers no request in a new epoch until the catalog has them, so no table joins before that. After a restore of Postgres, the log or a node's record puts the later version back. All three copies are merged by one function.
- **One judge on each node** says which definitions the node serves, and under what limits. The serve role gives it each new catalog before delivering any event under that catalog, and ends the streams that it disowns. An edge judges its own clients, so a serve node does not judge what it relays.
- **One path** checks and proposes a file, at a start, at a signal, and under `dev`. A node fails its health check until its own file has been through it.
- **Doubt is a state.** If the operator may have meant another file, the node serves only the shapes on which both agree, under the lower of each limit.

| option | verdict |
|---|---|
| A table for the versions | Every subscriber to a publication `FOR ALL TABLES` would stop until somebody made the table there. One row that stays in `facts` needs no change of schema. |
| One default pool, whose highest revision every node takes | Nodes for customers would take the file for staff, in a cluster that follows the released manual. So files with no pool only make each other's nodes refuse. |
| Let any start with an earlier file go back | A node that crashed during a rolling deploy would undo a tightening everywhere. |
| Go back once no running node has the later file | It would also happen while the only node that got a `SIGHUP` restarts. |

## What it costs

- A node that starts with a replaced file and an equal revision used to serve the newer shapes. It now answers 503 for those that differ.
- With revisions, no pool and no kept directories, the old nodes of a rolling deploy answer 503 for the changed shapes once the first new node is up. Two sets of nodes whose files share a shape's name and have different revisions need a `pool`.
- A file of over 1 MiB used to be left out of the log, and so did not reach other nodes. It now travels with each change of the catalog, as does any file with a revision.
- A leader reads `facts` once when it begins to lead. A node asks the leader for its position once before it is healthy.

## What failed

The first judge also judged the names that edges relay, so an edge with another file than its serve node's got a 503 for every shape. An existing test caught that.
At first a node was healthy at once if its file was the one in force. A change in its first 100 ms then looked older than its start, and left it in doubt.

## Two more rules

Reviews of `37179653` found six more leaks, which two rules cover.

**Every version names its database, and comes into force in no other unless the deployment is known to have moved.** That is known if the saved log followed the database from which the dump came, if a node has run all along, or if a node's own file is that version. A dump from a database that the log did not follow is ignored. Anything else is *hearsay*. No node serves it, and nodes whose file it would replace refuse the shapes that differ until a `SIGHUP`.

**Every instruction is dated when it is given, and keeps that date.** A signal is read at once, even by a standby. The date is saved in the data directory, so a crash does not renew it. A request is logged even if its file is in force.

## Dates and departures

A review of `ccd6d130` found nine more bugs. Five of them had one of two causes.

**Some places ordered instructions by something other than their dates.** Now a signal, or a start that knowingly goes back, is ordered only by its revision and its date. A node's own file yields only to a later instruction, and the node retries its last one. The lists of replaced files could not be dropped altogether: a late start has a late date, and only they keep it from undoing a change that the log has lost.

**A node could leave a version without a trace,** by joining other nodes or by moving to another database. It now logs its new file as hearsay against the former version, if the two share a shape's name. That entry lists neither the new file nor its pool, so a signal that settles it joins no two sets of nodes by accident. The cost is that moving a node between two sets with no pool makes its former fellows refuse the shapes that differ, until one of them is signalled.

## What is left

With no `revision`, a late deploy of B after A, B and A cannot be told from a second try, and is applied. With neither a revision nor a pool, a node with an empty directory serves a file that the cluster has never seen replaced.

[No node can fix that late deploy](bugs/rollback-to-a-lower-revision-keeps-the-higher.md#a-late-deploy-with-no-revision). It has an expected failure in [`shape_instructions.rs`](../crates/sharedview/tests/protocol/shape_instructions.rs).

[A physical copy at the original's address](bugs/physical-copy-brings-its-shapes-along.md#at-the-very-same-address) takes the original's shapes. A standby does not own its directory and saves no date, so its own restart counts as a new deploy.

After a promotion, a change that was signalled just before can wait about 10 s, since its node first waits for the old primary's position. The node warns meanwhile. That wait has an expected failure in [`incarnations.rs`](../crates/serve/tests/serve/incarnations.rs).

## Tests that changed

Two tests in `shape_changes.rs` expected a node that starts with a replaced file to serve the newer shapes. They now require a 503 for exactly the shapes that differ, and the reason in the health check.

## Second reading

Another model read the change, and ran the real programs against it. Five things broke, and all are fixed:

- [A node that was cut off](bugs/slow-start-undoes-a-later-tightening.md), and [a standby](bugs/standby-brings-back-the-file-of-its-start.md), undid a later tightening.
- [A seventeenth pool](bugs/many-files-in-one-cluster.md) made the cluster forget the first.
- [A bad file with the first revision](bugs/bad-first-revision-stops-the-other-nodes.md) stopped the other nodes.
- [`SIGHUP` killed ingest and store nodes](bugs/sighup-kills-a-node-that-takes-no-clients.md).

These held:

- Forty streams on an edge and three serve nodes got no later row when a shape was tightened while one of those nodes was paused.
- A tightening by `e2cbe868` outlasted the upgrade, a lost data directory, and a dump restored on another server. A later one outlasted the promotion of a standby that lacked it. The role was no superuser, and the encoding was LATIN1.
- Rolling upgrades that brought a tighter file worked, with the leader first and with the leader last.

The new tests all fail against `e2cbe868`. Three stop early there, at `pool`, at the large file and at the change of limits. The two changed tests are as strict as before: neither allows a row under the replaced shape, and both require the other shape to be served.

Three things were left. A tool that rolled back to a lower revision got healthy nodes that served the higher one, which [is fixed](bugs/rollback-to-a-lower-revision-keeps-the-higher.md). More than sixteen unrelated files with no pool still push each other out of the catalog. A bad file that is the first of its pool passes the health check with a warning.
