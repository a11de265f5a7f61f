# A NATS server stayed unhealthy after all three went back to old copies

This bug is fixed in part. No node [applies a lost record](#what-a-node-takes-from-such-a-replica) that is not true, but [NATS can still keep some](#what-is-left).

## How it showed

`check history 740105` and `check history 960105` put the directories of all three NATS servers back to old copies. A minute later one of them still failed its own health check, though not in every run.
It kept logging "Expected first catchup entry to be a snapshot and peerstate, will retry". Every node of the engine was healthy, and no client had a wrong state.

## Cause

The copies are made one after another, so the last one can have records that the other two lack. If those two elect a leader, it saves other records under the same numbers.
The third has committed its own, and Raft never gives up what is committed. So it refuses all that follows. The stuck server is the one with the *newest* copy, and it is enough that the other two go back.

In NATS 2.15.3 that replica does this:

| | |
|---|---|
| It confirms nothing. | Every new record is on both of the other servers, and saving stops if either is down. |
| It votes, and cannot lead. | Its log ends in an older term than theirs. Either of those has all that was saved, so its vote loses nothing. This is by reading. |
| It answers direct reads, with the records that the others lost. | We saw it do so. That is harmless unless Postgres went back too: see [below](#what-a-node-takes-from-such-a-replica). |
| It becomes healthy at the leader's next snapshot, after about two minutes or 8 MiB. | It then fetches only the records after its own last one. It keeps the lost ones, and can lead. |

## Fix

Whoever keeps a stream's settings right, which is every 10 s, now also looks at its replicas ([`replicas.rs`](../../crates/jetstream/src/replicas.rs)). One is stuck if it has been behind and has stored nothing for 15 s, while both followers answered one leader and the other was current.
The stream is then cut down to two replicas, and a second request names the one to drop. The next look adds the third again, as a new copy. If NATS has not finished by the look after that, the repair is called off. The leader and the good follower keep their records throughout.

The wait doubles after each repair, until all three are current. So a large copy that holds up its replica is not begun again for ever.

These were weighed, by NATS's source:

| idea | why not |
|---|---|
| Only ask NATS to remove that peer. | 2.15 refuses unless a fourth server can take its place. |
| Cut the stream down to its leader. | For a while the log would have one copy. |
| Make the stream anew, with a new epoch. | Every client would refetch, for a fault that costs them nothing. |

## What a node takes from such a replica

If only NATS went back, the lost records hold the same commits as the ones that replaced them, in other batches. They are like a late broadcast.

If Postgres was restored too, as when a whole site comes back from backups, they hold commits that were undone. We had thought that a reader's own checks kept those out, and a test showed that they did not:

- A reader from before the fork applied the undone commits, since it did not know yet that their incarnation had ended. A serve node's connected clients could get them. It later met the new incarnation, and ended the epoch.
- A reader from after the fork refused them, but took them for a second history in the log. That ended the epoch too, and every client refetched.

To read only through the stream's leader would not do, since the bad replica can lead. So every replayed batch is now vetted, whoever supplied it ([`vetting.rs`](../../crates/log/src/vetting.rs)). It is taken only if the present history includes its incarnation as far as its end.
A broadcast of the last 5 s, in that incarnation and at least that far, shows this. So gaps are still repaired while NATS elects a leader. Otherwise the lineage in the last record's catalog must show it, as the stream's leader has it. No format has changed.

The other uses of the saved log needed no change:

| use | if the bad replica leads |
|---|---|
| The last record: for a new leader, a node's start, the lease and the slot's acknowledgement | Once the log has passed that replica's old end, its last record is the others' too. Before that, it is as if all three servers had gone back to its copy, and only Postgres further. The record then names another server, so the writer stops and acknowledges nothing. The next must prove that Postgres continues the log, or begin an epoch. |
| The catalog | It is found by its checksum. If the replica lacks it, the writer saves it again. A new leader that comes first begins an epoch. |
| A store's reading of old history | It already took only batches of its own lineage, and only as far back as they have no gap. |
| The member list | An old list costs time, and changes no answer. |

## What is left

- **A snapshot can come first,** as it does if 8 MiB are saved within half a minute, or if the leader is restarted. The replica then seems current. NATS tells a client nothing by which to find it.
  It differs only in the records from the fork to its old end, until those are trimmed. If it leads, a node that replays that stretch can find a gap, and start afresh. To purge the stretch would have that same effect for certain.
- **A repair that is cut short can cost the good replica.** The ingester must die between its two requests, that server must be shut down cleanly at the same moment, and a snapshot must come before the next ingester calls the repair off. See [naming the replica](#naming-the-replica).
- **Servers before 2.15 do not choose by lag,** and could drop the good follower. The request names the API's level, so they refuse it, and the engine logs that. With 2.14.5 the stream kept its three replicas, and the third stayed stuck.
- A stream to which the operator has given five replicas is left alone. So is NATS's own list of streams, which is replicated in the same way.

In each case, stopping that server and emptying its directory mends it.

## Cost

A repair takes 30 to 40 s, and copies the whole stream to that server. For 10 s of those the stream has two replicas, and needs both, as it did while the third was stuck.
A replica that answers the leader and stores nothing for 15 s for any other reason is made anew too.

A replay that no broadcast vouches for reads the last record and the catalog every 5 s, and whenever it passes that record. It waits while the stream has no leader, or has lost its catalog.

## Tests

In `jetstream/tests/servers.rs`, `a_replica_that_has_records_which_the_others_lost_is_made_anew` makes the fork on purpose, and then reads the whole log with a good server down.
`a_reader_passes_over_the_lost_records_that_a_replica_keeps_when_it_is_given_a_snapshot` shows the first open case, and checks the batches that a reader gets from it. `replicas::tests` has the replicas that must be left alone.

`log/tests/log/lost_records.rs` restores Postgres too, with the bad replica as a follower, during an election, and as the leader. Its three tests of readers fail without the vetting. With it, `check history 960105` passed with all its faults.

`check history 960105`, with only this fault and a debug build, put the servers back three times. The third time one was stuck, and was healthy after 37 s. Nobody refetched for it.
With all its faults that seed met no stuck replica, and failed with 210 `NeedlessRefetch`. The check had declared a recovery 1 s after JetStream was emptied, and so before the new epoch which that requires.

## Second reading

We forked the log, cut the stream down by hand, and then let a new writer take over, as if the first had died. No saved record was lost.

| fault | the log was saved again | three equal replicas |
|---|---|---|
| none | at once | at once |
| The good follower is killed, or also emptied, just before. | when it was back | after another repair |
| The follower or the leader is emptied while there are two replicas. | when it was back | then |
| The good follower is shut down cleanly just before. | when it was back | **no** |

**The last broke.** NATS ranks a server that has said goodbye last, so it chose the good follower to drop, and waited for the stuck one to catch up. The engine waited for NATS. After two minutes the snapshot came, and the good replica was dropped.
The engine now calls the repair off if two of its looks in a row find it unfinished. The test is `a_repair_is_called_off_if_the_good_follower_was_away_when_it_began`. A snapshot within those 20 s can still cost the good replica, which is then copied from the leader.

**Only read.** NATS removes no replica unless those that stay are current, so a wrong verdict, or one from a deposed leader, costs only a copy. A server that is paused or cut off is not heard, and is left alone. A large copy counts as progress.
The third replica comes back only while an ingester leads. Until then the log needs both of its servers.

## Third reading

The calling off was only read, and held. A repair that is only slow is called off too, and is tried again later. A new ingester counts its own two looks, so each change of leader can add to the 20 s.
While the good replica is being copied again, only the leader has the right records from the fork to the stuck replica's old end. To lose the leader's disk just then would lose those.

## Naming the replica

The chance of losing the good replica was larger than we had said. NATS reports a follower as current for 10 s after it has gone, so the engine could begin a repair at any time in those 10 s. It now wants both followers to be online and heard.

Once the stream is cut down, NATS also accepts a request to *evacuate* a named peer, which it refuses while three replicas are wanted. The engine sends that straight after. NATS still drops nothing until those that stay are current, which it would not check for a request to *remove* a peer.
If NATS refuses, and the good follower is offline, the engine calls the repair off at once.

The test is `a_repair_keeps_the_good_replica_although_its_server_has_just_been_shut_down`. `known_issue_a_repair_that_is_cut_short_as_the_good_follower_leaves_can_cost_its_replica` does the same with only the first request.

We kept the repair, since the old bug was worse. Without it the bad replica always keeps the lost records, and for two minutes or more nothing can be saved if either other server is down. With it, the worst case leaves the same bad replica, and one good copy of that stretch until the third is made.

## Reading of the vetting and the naming

**A replay fetched the whole catalog for every eight records,** unless a broadcast vouched for them. That is any replay of an earlier incarnation, as after a promotion, and any that begins before an ingester leads.
With a catalog of only one arrangement, a reader fetched 4.4 MB for a log of 1.4 MB. A real catalog is far larger. What the last record showed now counts for 5 s, like a broadcast.
The tests are `a_replay_that_no_broadcast_vouches_for_does_not_fetch_the_catalog_at_every_step`, and `what_the_last_record_showed_before_a_restore_vouches_for_nothing_after_it`.

No lost record got through, by reading. Nor does a failover, a promotion or a restore leave a true batch outside its incarnation: a new leader ends that no earlier than the saved log, as `6a90f99` does too.
The exception would be a deposed leader's append that lands after its successor has read the log's end, and that passes the end which the successor then gives the incarnation. A new server forbids such an append, and the broadcast limit covers it.
That leaves a gap in the source's time, with the old leader cut off. A reader that replayed that batch would start afresh. This was only read.

A gap that spans two incarnations is not replayed while the stream has no leader. The leading ingester can still fill it, if it has those batches.

The repair was run under writes, with a forked replica:

| NATS | outcome |
|---|---|
| 2.15.3, with three servers or four | The stuck replica went after 29 s, and there were three again after 39 s. No save took over 0.2 s. |
| 2.15.3, with `PEER.EVACUATE` denied to the user | The same. Such a user only waits 10 s before it can call a wrong choice off. |
| 2.14.5, with three servers or four | The stream kept its three replicas for 75 s, and the third stayed stuck. |

[A paused writer could match a refilled stream](append-matches-a-refilled-log.md), which is an older bug.

## Reading of the remembered answer

It held, by reading. Its age counts from before the request, and it vouches only as far as the end that it saw. So it can vouch for an undone record only if JetStream loses that record and the source is restored, both within 5 s. A broadcast has the same limit.
