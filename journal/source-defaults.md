# Safe defaults for the source

## The slot of `dev`

It stayed after `dev` ended, and a laptop's Postgres kept WAL for ever. Dropping it on the way out misses a kill, a closed terminal and a crash. So it is a temporary slot, which Postgres drops with its connection.

The price is a refetch whenever that connection ends, as when Postgres restarts or over 32 tables come to be followed. Postgres also drops such a slot at any error of its session, and some of our probes expect errors, so it is made just before the stream starts.

At first a permanent slot of the same name was dropped, so that there was one mechanism. A second reading started `dev` beside a `serve` and restarted that. `dev`, which had stood by, dropped its slot and kept it from serving, and all its clients refetched.
Now `dev` refuses to start while a permanent slot is being read, and leaves an idle one in place. It cannot tell an earlier `dev`'s from a `serve`'s, so that one stays too, and its case moved from `dev_leaves_no_slot_even_if_it_is_killed` to a test that it is kept.
Ctrl-C, `SIGTERM`, a hangup and two `dev`s at once left no slot.

## An unbounded slot

The engine only warned if `max_slot_wal_keep_size` was unset. It now refuses to create the slot, before it installs anything, unless given `--unbounded-slot`. A slot that exists goes on, and so does its replacement by the same attempt: to refuse there would turn an upgrade into an outage and protect nothing.
An invalidated slot is the exception, which the second reading found. It keeps no WAL, so its replacement is a new risk, and an operator who has just lost one is likely to have lifted the limit.

The testbed's servers have a limit now. So the check for the warning moved from a test of moves to `serve_makes_an_unbounded_slot_only_if_told_to_and_goes_on_with_one`, and `a_role_that_owns_nothing_works_after_the_doctors_sql` no longer runs that `ALTER SYSTEM`.

## Passwords

Under the default `sslmode`, whoever answered could ask for the password in clear text. Now that goes only to a Unix socket, to a name whose addresses are all loopback, or to a server whose certificate was checked against roots.
What counts is the handshake that happened, and not the URL: with `sslmode=prefer` and roots, a server can decline TLS. `require_auth=password` is no way out, since it says nothing of who is asking.

MD5 is still allowed. Its answer can be relayed or guessed at offline, but so can SCRAM's without channel binding, and `require_auth=scram-sha-256` rules it out.

Every kind of connection logs in through one function, and a second request to authenticate ends it. The second reading found no way round that.

The tests need a remote server on one machine. They dial `0.0.0.0`, which Linux takes to loopback, and which the rule does not count as local.

## Minor releases

15.13, 16.9 and 17.5 pass catalog invalidations between open transactions so that they multiply, and any role that can make a temporary table can make the walsender take gigabytes. No option of ours avoids it, so those releases are refused.
