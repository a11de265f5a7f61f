# A tour of the code

This page follows one commit from Postgres's replication slot to a client's socket, and names the functions that it passes through. Keep the code open beside it.
It assumes that you have read [the architecture](../../docs/architecture.md) as far as its list of words.

## The example

Alice is user 7. Her browser is connected to a serve node, and follows the tasks of her teams' projects:

```sql
SELECT * FROM tasks WHERE project_id IN (
  SELECT project_id FROM team_projects WHERE team_id IN (
    SELECT team_id FROM team_members WHERE user_id = 7))
```

She is in team 1, which has project 10. Team 2 has project 20, with tasks 200 and 201. Now somebody commits this, at a position that we will call P:

```sql
INSERT INTO team_members (team_id, user_id) VALUES (2, 7);
```

Alice must receive tasks 200 and 201, as one transaction at P. That is harder than it looks. No row of `tasks` has changed, so the slot says nothing about those tasks. Nobody has asked for team 2 before, so no node has its projects or their tasks.
And while the engine fetches them, Postgres goes on committing, and other users must not be kept waiting.

| step | role | what happens |
|---|---|---|
| [1](#1-reading-the-slot) to [3](#3-the-log) | ingest | The insert is decoded, put in a batch and broadcast. |
| [4](#4-into-the-state-machine) to [6](#6-finding-the-rows-that-moved) | serve | Alice's view of her teams gains team 2, which leads to project 20. |
| [7](#7-the-store-answers) | store | The tasks of project 20 are read, as they were at P. |
| [8](#8-routing) to [11](#11-onto-the-socket) | serve | The tasks are routed to Alice, judged, encoded and written. |

## Before the commit

When Alice first connected, `Shapes::answer` in [`http/shapes.rs`](../../crates/http/src/electric/shapes.rs) took her request, and `admit` in [`serve/admission.rs`](../../crates/serve/src/admission.rs) checked its handle and offset.
`Planner::subscribe` in [`serve/planner.rs`](../../crates/serve/src/planner.rs) had the [`query`](../../crates/query/src/plan.rs) crate split her filter into a *plan*, which every user shares, and one constant, 7. After her
[first sync](../../crates/engine/src/first_sync.rs), the node holds this for her:

```
subscription (plan, 7) ──► view: teams of user 7 = {1} ──► view: projects of team 1 = {10}
```

The second view is shared with everybody else in team 1. The serve node keeps no list of Alice's tasks.

## 1. Reading the slot

The leading ingester has one replication connection. `Stream::run` in [`postgres/stream.rs`](../../crates/postgres/src/stream.rs) reads it, and [`pgoutput.rs`](../../crates/postgres/src/pgoutput.rs) parses Postgres's messages. For our commit they are `Begin`, `Insert` and `Commit`.

`Decoder::decode` in [`decoder.rs`](../../crates/postgres/src/decoder.rs) turns those into `SourceEvent`s, in which a change has its whole old row and its whole new row. The decoder does no I/O. In particular it never asks Postgres what a table looks like, because
the live catalog may be far ahead of the stream. It keeps its own definitions, and changes them at the migrations' places in the log.

The events then wait in `run` in [`gate.rs`](../../crates/postgres/src/gate.rs), which gathers a batch's worth of commits and makes one query to Postgres for all of them. If a transaction has written to a catalog, the stream first stops in `CatalogNotices::check`. That confirms that no
[migration has bypassed the event triggers](migrations.md#how-the-engine-learns-of-a-migration), since the rows would otherwise have been decoded with the wrong definition.

Our transaction is small. One of over 1 MB would have arrived before its commit, and would have waited in [`spool.rs`](../../crates/postgres/src/spool.rs).

## 2. Making a batch

`Leader::take` in [`ingest/leader.rs`](../../crates/ingest/src/leader.rs) receives the events. The `ingest` crate does not know that they come from Postgres. It sees only the interface in [`ports/source.rs`](../../crates/ports/src/source.rs), which is how the simulation can put
a model in Postgres's place.

At the commit, `Leader::commit` calls `Netting::commit` in [`netting.rs`](../../crates/ingest/src/netting.rs), which reduces the transaction to one change for each primary key. If the transaction had inserted the membership and deleted it again, nothing would be left.
[`Batcher`](../../crates/ingest/src/batcher.rs) packs the result into a [`Batch`](../../crates/model/src/batch.rs), which holds everything in the log after its `from` and up to its `to`. Those two bounds let any reader tell whether it has missed something.

## 3. The log

`BatchPublisher::publish` in [`log/publisher.rs`](../../crates/log/src/publisher.rs) broadcasts the batch at once. It need not wait for a disk, because Postgres has already made the commit durable and the slot still holds it.
It also puts the batch in a backlog, which [`Appender::run`](../../crates/log/src/appender.rs) saves to JetStream or to a local disk. Only after that does `Leader::acknowledge` let the slot advance.

On every store node and serve node, `Follower::next` in [`log/follower.rs`](../../crates/log/src/follower.rs) receives the broadcast. `Follower::advance` checks that the batch continues what this node has already seen, and drops any overlap. If a batch is missing, the follower asks the leader for it, or replays the saved log.
So all the code after this point can assume a log with no gaps and no duplicates.

## 4. Into the state machine

On Alice's node, one task feeds the engine: `run` in [`serve/driver.rs`](../../crates/serve/src/driver.rs). It is a loop over the log, the store's answers and a timer. For our batch it calls `State::follow` in [`state.rs`](../../crates/serve/src/state.rs), which calls
`Engine::step` in [`engine/engine.rs`](../../crates/engine/src/engine.rs):

```rust
pub fn step(&mut self, now: Duration, input: Input) -> Vec<Effect>
```

This is the boundary that matters most in the project. The `engine` crate has no I/O, clock, lock or task. When it needs rows, it returns an `Effect::Read`, and is later given an `Input::Page`. When it has changes for a subscription, it returns an `Effect::Deliver`.
[`interface.rs`](../../crates/engine/src/interface.rs) lists all the inputs and effects, and `State::carry_out` acts on the effects.

## 5. The view changes

`Writer::apply` in [`writer.rs`](../../crates/engine/src/writer.rs) first calls `Views::apply` in [`views/mod.rs`](../../crates/engine/src/views/mod.rs). The new row has `user_id = 7`, and this node has a view for that key, so the value 2 is added to it. On a node with no subscription of Alice's there is no such view, and the
change goes no further.

The view does not forget what it was. [`Versions`](../../crates/engine/src/views/versions.rs) records that team 2 is absent before P and present from P on, and `present_at` answers for either position. Step 9 depends on that.

Next, `Plans::sift` in [`plans.rs`](../../crates/engine/src/plans.rs) picks out the changed rows of `tasks` that may concern a plan. Our batch has none. So `Pipeline::follow` in [`live/mod.rs`](../../crates/engine/src/live/mod.rs) is called for Alice's plan with no changed rows, and one changed view.
It is called once for the plan, however many subscriptions the plan has. From here on the work is the [worker's](../../crates/engine/src/worker.rs), which can read the views but not change them.

Alice's stream must now stop before P until the engine knows what moved. `Unlocated::hold_back` raises a [barrier](../../crates/engine/src/live/barriers.rs) on the view that changed. The engine does not list who reads that view. Instead, a subscription looks for barriers when it has something to deliver. Users who do not
read the view never meet the barrier, and go on receiving later commits.

## 6. Finding the rows that moved

`Pipeline::locate` does this in two stages.

**It loads the views that the new value leads to.** `hydrate_first` calls `Reach::walk` in [`reach.rs`](../../crates/engine/src/reach.rs), which goes forwards from team 2 and finds that the view of its projects is missing. The worker [asks the writer](../../crates/engine/src/requests.rs) for it, and [`loads.rs`](../../crates/engine/src/loads.rs) reads that view's rows from the store, and also its
recent changes, so that the view is known just before P as well as at P. The node now holds:

```
subscription (plan, 7) ──► teams of user 7 = {1, and 2 from P} ─┬─► projects of team 1 = {10}
                                                                └─► projects of team 2 = {20}
```

**It names the groups to read.** `start_moves` calls `Locator::locate` in [`moves.rs`](../../crates/engine/src/moves.rs). Here `by_value` follows the flipped value from view to view: team 2 leads to project 20, and so to the group "tasks of project 20".
The header of that file describes two other ways. One is for a subscription whose own rows are fewer than the team's, and the other is for `NOT IN`.

A [`MovedRows`](../../crates/engine/src/moved_rows.rs) then keeps track of the read. `Pipeline::run_move` asks for its first page, which leaves the engine as an `Effect::Read`.

## 7. The store answers

`Reads::carry_out` in [`serve/reads.rs`](../../crates/serve/src/reads.rs) sends the read to the store, through the interface in [`ports/store.rs`](../../crates/ports/src/store.rs). In a cluster, [`cluster/sharded.rs`](../../crates/cluster/src/sharded.rs) sends it to a node that keeps
the group's shard. If that node is slow, it asks the other copy too.

`StoreSession::read` in [`store/node/session.rs`](../../crates/store/src/node/session.rs) first waits until that store node has applied the log as far as the read's position. It then finds that the tasks of project 20 are not resident, so it *fills* the group:

1. [`node/fill.rs`](../../crates/store/src/node/fill.rs) calls `fill_from_peers`, in case the other copy has the group. It does not, so `fill_from_source` asks the ingester.
2. [`ingest/fills.rs`](../../crates/ingest/src/fills.rs) combines the request with any others that are waiting for the same arrangement, and [`postgres/read.rs`](../../crates/postgres/src/read.rs) runs one statement. That returns the rows and their snapshot. It also commits a *watermark*, a marker that comes back through the log after every commit that the snapshot saw.
3. The rows may include commits that came after P. [`postgres/visibility.rs`](../../crates/postgres/src/visibility.rs) works out a position up to which the snapshot certainly saw everything.
4. The store node waits for the watermark to arrive through the log. `Intake::finish` in [`replica/intake.rs`](../../crates/store/src/replica/intake.rs) then writes the group's history since that position over the rows. The group is now exact, and the log keeps it so.

The rows on disk are always at the newest position, but the engine asked for an earlier one. So `PageBuilder::run` in [`replica/read.rs`](../../crates/store/src/replica/read.rs) [undoes any later changes](../../crates/store/src/replica/rollback.rs), using the history. If a later batch has already deleted task 201, it is still in this page,
and Alice will get the delete next.

The view of team 2 in step 6 was read in the same way. When the next user joins team 2, Postgres is not asked for any of these rows again.

## 8. Routing

The page comes back as an `Input::Page`, and `run_move` gives it to `MovedRows::take_page`. Each task becomes a [`Candidate`](../../crates/engine/src/event.rs), which is a row that a transaction changed or may have moved. All the subscriptions of a plan share the same candidates.

`Router::route` in [`routing.rs`](../../crates/engine/src/routing.rs) finds the subscriptions that each candidate may concern. In general it walks the views backwards, from a task's project to the teams that have the project, and on to their members. For a move it can also start from the view that changed, since only
that view's readers can be affected. Here that is Alice alone, even if team 2 has 40,000 members.

Routing hands each subscription a reference to a [`Bundle`](../../crates/engine/src/bundle.rs) of candidates, and not a copy. `run_move` then calls `Workers::lift` to remove the barrier, and `Workers::post_moved` to queue the bundle. It does both in one step, so Alice's stream cannot pass P without the moved rows.

## 9. The decision

When [the scheduler](../../crates/engine/src/scheduler.rs) gives it a turn, `Deliveries::run` in [`live/deliveries.rs`](../../crates/engine/src/live/deliveries.rs) gives Alice's bundles to her plan's [`Operator`](../../crates/engine/src/operator/mod.rs). For plain rows, `advance` runs an `Evaluation` over them. The heart of it is `decide` in [`evaluation.rs`](../../crates/engine/src/evaluation.rs):

```rust
let now = reader.at(candidate.position, memo);
let earlier = now.before();
let was = candidate.before.as_ref().map_or(Ok(false), |row| earlier.includes(row))?;
let is = candidate.after.as_ref().map_or(Ok(false), |row| now.includes(row))?;
```

`includes` evaluates the whole filter, and [`probe.rs`](../../crates/engine/src/probe.rs) answers its subqueries from the views, at the position that it is given.

| in the result just before P | in the result at P | the client gets |
|---|---|---|
| no | yes | an insert. This is the case for tasks 200 and 201. |
| yes | no | a delete |
| yes | yes | an update, if a column that it selects has changed |
| no | no | nothing |

If team 1 also had project 20, both answers would be yes, and Alice would get nothing. That is why the earlier steps may safely offer too many rows to too many subscriptions. They must only never offer too few.

`Evaluation::finish` sorts the events into the stream's one order, and they leave the engine as an `Effect::Deliver`. If Alice's shape were a window, her operator would first pass them through [`WindowStage`](../../crates/engine/src/window/stage.rs), which keeps only the changes to the first rows.

## 10. The tail and the feed

`State::deliver` appends the events to the subscription's [`Tail`](../../crates/serve/src/tail.rs), and wakes its clients. If Alice has three tabs open, they all read that one tail, and no client has a queue of its own.

Each connection is waiting in `Feed::next` in [`serve/feed.rs`](../../crates/serve/src/feed.rs), which returns whatever the tail has after that client's place. A client that reads too slowly finds that the tail no longer reaches back to it, and `Feed::catch_up` then asks the engine for the same events from the store's history.

## 11. Onto the socket

Alice uses server-sent events, so her response is the loop in `events` in [`http/events.rs`](../../crates/http/src/electric/events.rs). It passes each event to `Framer::change` in [`framer.rs`](../../crates/http/src/stream/framer.rs).
That calls `change` in [`message.rs`](../../crates/http/src/stream/message.rs), which encodes the row as JSON the first time and keeps the bytes in the candidate. Any other client of the plan that is sent this insert reuses them.

If other clients of the node have her very query, her loop sleeps, and a [relay](../../crates/http/src/electric/relay.rs) does the same once for all of them.

`Framer::up_to_date` ends the transaction, and [`connection/http1.rs`](../../crates/http/src/server/connection/http1.rs) or [`http2.rs`](../../crates/http/src/server/connection/http2.rs) writes it to the socket. With most headers and columns left out, Alice receives:

```
data: {"key":…,"value":{"id":"200","project_id":"20",…},"headers":{"operation":"insert","lsn":"P",…}}
data: {"key":…,"value":{"id":"201","project_id":"20",…},"headers":{"operation":"insert","lsn":"P",…}}
data: {"headers":{"control":"up-to-date",…}}
```

Her client shows both tasks when the `up-to-date` arrives. On a channel, [`Channel::next`](../../crates/serve/src/channel/mod.rs) would have held them until her other shapes had reached P too, and a checkpoint would take the place of the `up-to-date`.

## If Alice had been offline

She would come back with an offset before P, perhaps to another node. A [`Cohort`](../../crates/engine/src/cohort.rs) would read the changes since that offset from the store's history, and then take steps 6 to 9 with the same code. She would get the same two messages, in the same order.
No node had to remember her, because her stream depends only on her query and the log.

## Run it

The engine's [stories](../../crates/engine/tests/stories) are scripts that play steps 4 to 9, with you as the store. [The first](../../crates/engine/tests/stories/01_join_a_team_and_move_a_task.txt) is this tour's example, except that the same transaction also moves two tasks between projects.
It shows each read that the engine asks for, and each event that Alice gets. Change the script, and see what the engine does:

```sh
REWRITE=1 cargo test -p sv-engine stories && git diff crates/engine/tests/stories
```

[The second](../../crates/engine/tests/stories/02_a_storm_is_one_read.txt) gives a project to a team of a thousand, and shows a barrier at work.

## Names in the code

The code uses [the architecture's words](../../docs/architecture.md#words), and these:

| name | meaning |
|---|---|
| source | Postgres, or what stands in for it in a test. |
| frontier | The newest position that a node has applied. |
| mark | A point in the log. It is a position, or a place inside a transaction that is too large for one batch. |
| span | The transactions after one position, up to and including another. |
| hydrate | To load a view's rows and enough of its history from the store. |
| reach | The views and groups that a subscription's constants lead to. |
| hold | A reader's claim that keeps a view's history from being trimmed. It expires by itself. |
| candidate, bundle | A row that a transaction changed or may have moved, and a shared set of such rows. |
| barrier | A position that the readers of one view may not pass until the rows of a move have been found. |
| writer, worker | The owner of all that subscriptions share, such as the views, and the owner of the subscriptions themselves. |
| operator | What a plan makes of the rows that pass its filter: all of them, or a window. |
| margin | The rows near a window's fence that a node caches. |

To read further, follow [the crates' reading order](../../docs/architecture.md), and within the engine the table in [`lib.rs`](../../crates/engine/src/lib.rs). [CONTRIBUTING.md](../../CONTRIBUTING.md) says how to test a change.
