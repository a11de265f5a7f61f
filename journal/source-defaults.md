# Safe defaults for the source

## The slot of `dev`

It stayed after `dev` ended, and a laptop's Postgres kept WAL for ever. Dropping it on the way out misses a kill, a closed terminal and a crash. So it is a temporary slot, which Postgres drops with its connection.

The price is a refetch whenever that connection ends, as when Postgres restarts or over 32 tables come to be followed. Postgres also drops such a slot at any error of its session, and some of our probes expect errors, so it is made just before the stream starts.
A permanent slot of the same name is dropped at the start, so there is one mechanism.

## An unbounded slot

The engine only warned if `max_slot_wal_keep_size` was unset. It now refuses to create the slot, before it installs anything, unless given `--unbounded-slot`. A slot that exists goes on, and so does its replacement by the same attempt: to refuse there would turn an upgrade into an outage and protect nothing.

The testbed's servers have a limit now. So the check for the warning moved from a test of moves to `serve_makes_an_unbounded_slot_only_if_told_to_and_goes_on_with_one`, and `a_role_that_owns_nothing_works_after_the_doctors_sql` no longer runs that `ALTER SYSTEM`.

## Passwords

Under the default `sslmode`, whoever answered could ask for the password in clear text. Now that goes only to a Unix socket, to a name whose addresses are all loopback, or to a server whose certificate was checked against roots.
What counts is the handshake that happened, and not the URL: with `sslmode=prefer` and roots, a server can decline TLS. `require_auth=password` is no way out, since it says nothing of who is asking.

MD5 is still allowed. Its answer can be relayed or guessed at offline, but so can SCRAM's without channel binding, and `require_auth=scram-sha-256` rules it out.

The tests need a remote server on one machine. They dial `0.0.0.0`, which Linux takes to loopback, and which the rule does not count as local.

## Minor releases

15.13, 16.9 and 17.5 pass catalog invalidations between open transactions so that they multiply, and any role that can make a temporary table can make the walsender take gigabytes. No option of ours avoids it, so those releases are refused.
