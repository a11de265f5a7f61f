# A long search for a crash never ended

## How it showed

After a crash of Postgres, a search of the WAL that needed over 60 s was begun again for ever (`failover/long-search-for-a-crash-never-ends`).

## Cause

Nobody reads the stream during the search, so `tcp_user_timeout` ended the walsender, and the search was dropped with its session.

## Fix

The ingester remembers the last record that the search reached, for that server and starting point. The next session goes on from there.
It forgets this when an incarnation begins.

## Cost

A long search reconnects once a minute. Another ingester, or one that has restarted, searches from the start.

## Tests

`a_search_for_a_crash_goes_on_where_the_last_one_stopped` in `crates/postgres/tests/source/restarts.rs`.

## Second reading

It survived. Every test in `restarts.rs` that finds a crash now searches twice, and the search that resumes finds the same place at a torn record, after a switch of file and at a fork.
By reading, what was searched is out of date if the machine is [restored with its memory](restore-with-memory.md) during a search and then crashes at an earlier place, before any incarnation has begun. That was not tried.
