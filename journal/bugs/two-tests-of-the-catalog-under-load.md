# Two tests of the catalog's check that failed under load (open)

## An undone change of a column's type was missed

`a_vacuum_or_a_new_owner_does_not_hide_an_undoing` failed twice in about 60 runs, at a load average over 60 on 32 cores. Both failures were its last case, and the one whose version was read was on Postgres 15.

In that case no node leads, a superuser switches the event triggers off, a column with privileges changes its type and changes back, and `REASSIGN OWNED` then writes the same catalog row. The change in between was passed on, and the table did not leave. **That can be a wrong answer.**

The cause was not found. `column_versions.sql` is as it was at `4bf6f264`, which was not tried. The 46 runs that printed the remembered versions or the statements all passed. One suspect is a recheck by the stopped leader's monitor that is still running during the steps. Another is the layout of the page, which depends on when Postgres prunes it.

## An idle session that polls takes its check to be late

`an_index_that_is_replaced_while_the_stream_is_behind_hides_no_load_with_it_off` failed in 4 of 14 runs side by side, at its last step, when the session polled. A table left after a harmless `REINDEX CONCURRENTLY`, which costs its clients a refetch and is no wrong answer.

Such a session dates its check by the last position that it has cleared. In an idle database the end of the WAL stayed up to 1,664 bytes beyond that position for over two seconds, so the check seemed over 3 s late.

The engine is unchanged. The test now has the stream pass the end of the WAL first, and passed 16 of 16. It still shows that an old previous check does not make the next one late, but it no longer covers an idle database.
