# A backdated token vouches for the time before it was issued

The manual said not to backdate `iat`, and the list of leaks lacked this. The engine uses that claim twice.

## A new member and an old primary (fixed for six minutes)

A token that is new makes the leader [look for a promoted standby](new-member-reads-the-old-primary.md#a-primary-with-no-trace-of-the-promotion) first. One whose `iat` was over 5 s old did not count as new, although some issuers put that claim back by five minutes. Such a user could be sent a row that the new primary had deleted.

A token now counts as new for six minutes after its `iat`, unless the node had seen it before its last look. So more first syncs wait up to 50 ms, once for each token and node. `a_new_member_is_not_sent_a_row_that_the_new_primary_has_deleted` now has a token that says it is 300 s old.

Ignoring `iat` would close this for any age. But every token that a node has not seen would then wait for a new connection to Postgres, as all do after a restart or a failover, and `tokens_from_before_the_last_check_cost_postgres_no_connections` promises otherwise.

## A lapse that is revealed (fixed)

A model's review of the proofs at `abec9e5b` rejected the proof below. It rests on the manual's promise of an exact resume, but the five promises always allow a refetch, and never a leak.

A token now counts from when the node first saw it, whatever its `iat`. An ordinary renewal leaves no lapse, since the client shows the new token before the old one expires, or within 5 s after. Its handle then records the new expiry for every other node.

| option | outcome |
|---|---|
| Count from `iat` plus six minutes, or from first sight if sooner | Not built. It leaks for an issuer that backdates by more, and saves little: a token that is renewed shortly before the last expires opens the same lapse. |
| Learn the issuer's backdating from the freshest token that a node has seen | Not built. It needs no flag, but leaks if one key signs both fresh and backdated tokens, as our own test does. |
| Count from first sight | Chosen. |

**Cost.** A client may have renewed in time, but be unable to show the token until over 5 s after the old one's expiry, because it or its node was away. It now has a lapse, and refetches if a row changed twice in that. `--jwt-trust-iat` gives honest issuers the old rule. The fault campaign and the simulation use it, since their tokens say `iat: 1` so as to have no lapses, for which their judges have no rules.

**What is left.** The look for a new primary still allows for only six minutes. That matters only while an old primary runs on behind a name that has moved, for at most 5 s.

**Tests.** `a_backdated_token_does_not_vouch_for_a_time_before_it_was_issued`, which was the expected failure, now backdates by up to a day. `tokens_that_follow_each_other_leave_no_lapse` is unchanged. Both are in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs).

## Proof that no fix closes the leak

This is the earlier argument. It shows only that the fix must cost some honest clients a refetch.

A user's token expires at 12:00, and a row comes and goes at 12:02. At 12:05 they resume with a token that says it was issued at 11:59.

In one history it was, and their device was offline until 12:05. The manual promises that this client resumes exactly, with both changes, since its tokens leave no gap. In the other the user was shut out at 12:00, and the issuer signed the same bytes at 12:04. The log, every request and every clock are the same in both, so a node does the same in both. It must break the promise in the first, or send the row in the second. The same two histories show that an old token cannot be spared the look for a new primary unless a backdated one is.

What leaks is bounded by what the issuer signed. The user learns only what they could have read if they had been given that token at its `iat`.
