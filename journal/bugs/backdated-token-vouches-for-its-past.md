# A backdated token vouches for the time before it was issued

The manual said not to backdate `iat`, and the list of leaks lacked this. The engine uses that claim twice.

## A new member and an old primary (fixed for six minutes)

A token that is new makes the leader [look for a promoted standby](new-member-reads-the-old-primary.md#a-primary-with-no-trace-of-the-promotion) first. One whose `iat` was over 5 s old did not count as new, although some issuers put that claim back by five minutes. Such a user could be sent a row that the new primary had deleted.

A token now counts as new for six minutes after its `iat`, unless the node had seen it before its last look. So more first syncs wait up to 50 ms, once for each token and node. `a_new_member_is_not_sent_a_row_that_the_new_primary_has_deleted` now has a token that says it is 300 s old.

Ignoring `iat` would close this for any age. But every token that a node has not seen would then wait for a new connection to Postgres, as all do after a restart or a failover, and `tokens_from_before_the_last_check_cost_postgres_no_connections` promises otherwise.

## Proof that no fix closes the leak

A user's token expires at 12:00, and a row comes and goes at 12:02. At 12:05 they resume with a token that says it was issued at 11:59.

In one history it was, and their device was offline until 12:05. The manual promises that this client resumes exactly, with both changes, since its tokens leave no gap. In the other the user was shut out at 12:00, and the issuer signed the same bytes at 12:04. The log, every request and every clock are the same in both, so a node does the same in both. It must break the promise in the first, or send the row in the second. The same two histories show that an old token cannot be spared the look for a new primary unless a backdated one is.

What leaks is bounded by what the issuer signed. The user learns only what they could have read if they had been given that token at its `iat`.

The expected failure is `known_issue_a_backdated_token_vouches_for_a_time_before_it_was_issued`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs).
