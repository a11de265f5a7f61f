# A leader that was cut off went on serving the old primary

## How it showed

A node with every role lost NATS, and a standby was promoted. Its health stayed 200. It told a client of the new primary to refetch, and then served it the old primary's rows as up to date
(`failover/cut-off-node-serves-the-old-primary`, and simulation seeds 1581 and 14002726).

## Cause

A leader learnt that it had been replaced only by reading the saved log. One that could not read it went on broadcasting, and its own process heard that.
A serve node also took a client's history to have been undone on the word of any leader, without asking whether its own history was the dead one.

## Fix

Two mechanisms, of which the first needs no clock:

1. Before a node says `restored`, it gets the source's head from a leader that has just found itself named in the saved log. It then checks that the batches it follows come from the server that the saved log names.
   If it cannot, the client gets a 503. The same holds for a client that comes with the handle from a 409.
2. A leader stops broadcasting, to its own process too, 3 s after the saved log last confirmed it if it hears nothing from NATS either, and after 20 s otherwise. It goes on trying to save. Its readers then find the log silent, and answer 503.

### The seconds of the lease

Within those seconds the node still serves the old primary. That is a late answer followed by a 409, and never a wrong one. A request can bring three things:

| the client has | it gets |
|---|---|
| a handle of the new primary, from a 200 or a 409 | A 503. The handle names an incarnation or an epoch that this node does not know, and the node cannot confirm its own. So no client goes back from the new history to the old. |
| no handle, or a position up to the fork | Its query at a position of the old primary's log, in order. Up to the fork that is the new primary's state too. |
| a position past the fork | More of the same. Every other node, and this one once it is back, refuses that position with a 409, since the old incarnation ends at the fork or the epoch has ended. |

The commits past the fork are committed on the old primary, and it is the promotion that loses them. A client can be sent such a commit with no cut-off at all: by a healthy leader, just before a standby that lacks it is promoted.
No lease could prevent it, not even one of no length. The promotion happens in Postgres, before any ingester can write it in the saved log, so a leader that read the saved log before each batch would broadcast those commits too.
Only Postgres can prevent it, and with `synchronized_standby_slots` it does. The lease bounds how long such a client goes without its 409.

`known_issue_a_leader_that_is_cut_off_broadcasts_nothing_once_a_standby_has_the_log`, in `ingest`, shows those seconds. To read the saved log before each batch would pass it, but would stop all changes during each election in JetStream, and still leave the time before a new leader writes there.

## Cost

Availability: if JetStream cannot be read for 20 s, changes stop until it can. They used to flow until 128 MiB were unsaved. A refetch for a restore, and a resume from an incarnation that the node has yet to hear of, wait for JetStream.

Format: an envelope has the optional field `server`, and there is a new call, `ConfirmedHead`. An earlier build skips the field, and is asked for `Head` instead.

## Tests

- `ingest`: `a_leader_that_cannot_confirm_its_place_falls_silent_until_it_can` and `a_leader_that_has_been_replaced_does_not_confirm_its_head`.
- `log`: `a_process_that_follows_a_replaced_leader_cannot_confirm_its_epoch`.
- `serve`: `a_node_that_cannot_confirm_its_history_does_not_say_that_a_clients_was_undone`.

## Second reading

It survived a reading of the lease under an idle log, a paused leader and a full JetStream, each of which renews it. A later reading of [the seconds of the lease](#the-seconds-of-the-lease) found no wrong answer there. Nothing was changed.

A third reading, which ran nothing, agrees. The table leaves out a subset that is read past the fork while the client's stream is still short of it. That rests on the rule that a subset which the stream has not yet answered costs a refetch in a new incarnation.

## Proof that no fix exists

1. When a commit reaches the engine, two futures are possible: the primary lives on, or a standby that lacks the commit is promoted. Nothing that the engine can read yet differs between them.
2. In the first, the fourth promise has the engine send the commit within 2 s. So it sends it in the second too, and the client holds a state that the promotion undoes.
3. The same is true after the promotion, while the old primary runs on. A leader that is cut off from the new primary and from NATS sees what it would see during an outage of NATS with no promotion.

The only way out is to remove the second future, by sending a commit only once every standby that could be promoted has it. The engine cannot know those. `pg_stat_replication` omits a standby that is disconnected or is fed from an archive, and that is just the one that lacks commits. The operator can name them in `synchronized_standby_slots`, and Postgres then holds the commit back, as [the manual](../../docs/postgres.md#promoting-a-standby) advises.

A model checked this as a sceptic at `4bf6f264`. **The proof shows that the window cannot be closed, and not that it must be 20 s.** That figure is the lease, and a shorter one would stop all changes during a slow election in JetStream.

The 20 s hold only if some ingester reaches the new primary. [If none does, there is no bound.](unreachable-new-primary.md) That entry also weighs waiting for the standbys in the URL.
