# A table that had been in doubt left again at every join

## How it showed

A run of random migrations, judged against Postgres, ended with a partitioned table whose clients got a 503 for as long as anybody waited, while health said 200. It did so in 2 of 32 runs.
With the event triggers, it takes two `VACUUM FULL`s of a partition before the table joins, and one after. It lasts for as long as Postgres keeps the dead catalog rows, which a long transaction or another idle slot can make for ever.

A second way was found by reading, and then reproduced. A table never joined if its row type has privileges, it has a column that was added with a default, and it was lately renamed and renamed back.

## Cause

Dead rows put a table [in doubt](covered-up-migrations.md#fix) only if one of its objects has changed since the last check. In both cases an object seemed to have changed when it had not.

- An object's version was a hash of its rows in the order in which the plan gave them. The check and a join have different plans, so each join found the partition changed.
- A doubt wrote the table's row in `followed`, even if nothing in it differed. That row is one of the watched ones, so the next check found the same doubt.

## Fix

A version is a sum of the rows' hashes, which does not depend on their order. A doubt writes the row only if it differs.

## Cost

None that shows: the versions of 4,000 tables took at best 37 ms, against 42 ms before, on a busy machine. After an upgrade every table is examined once, since its versions differ.

## Tests

`a_table_that_was_in_doubt_comes_back` in `crates/postgres/tests/source/covered_up.rs`.

## Second reading

Nothing was found. The test fails for `p` on the earlier scripts, and for `q` with only the needless write put back. The rest was only read.

A sum cannot tell which row has which `xmin`. But a write that commits after a check brings an id that the check did not see, and a removal takes one away. `record_doubts` used to look at some objects that had not changed, and now does not.
Each sign that it looks for comes with a new version of a watched row of the same object. A check looks for those signs in the transaction that records the version, so none falls between the two.
