# A table's owner gained BYPASSRLS

## How it showed

`access/table-owner-gains-bypassrls`. An owner switched row-level security on for their table, and put a function in an index. It ran as the table's reader, and read another table that `PUBLIC` may select under a policy, with the policy off.

## Cause

The reader of a table with row-level security had `BYPASSRLS`, which applies to every table, and every role has the rights of `PUBLIC`. The reader also kept `BYPASSRLS` after row-level security was switched off.

## Fix

An owner's code never runs with `BYPASSRLS`, unless that owner has it. A table with row-level security is read in the first of these ways that applies:

- If the owners of the table, its partitions and its types all have `BYPASSRLS`, so does its reader. That reader has another name, since roles are shared between databases.
- If the engine's role has the owner's rights, and the policies do not apply to the owner, the read runs as the owner, who gains nothing by it.
- Otherwise `lend_rows` makes a temporary view that the installer owns. Postgres applies policies to a view's owner, and runs functions as the plain reader. A lasting view would keep the application from altering or dropping its table,
  so this one is made and dropped in the read's own transaction. That transaction then has an id, so a write by the owner's code is found from a gap in the command ids.

The first fix kept `BYPASSRLS`, and refused a read if `PUBLIC` could select from another owner's table with policies. It failed twice over. An owner's code could keep a read going until such a grant was made, and any role with a table could cause the refusal.
Looking for the owner's code first does not help: `CREATE STATISTICS` can add some between the check and the plan, and only a lock that stops vacuum would prevent that.
A policy for the reader would not lift restrictive policies, and would change the application's table and its dumps.

Readers found three more ways in, through the temporary function that a read runs in:

- An owner that reads run as owns that function, and with `pg_read_all_data` could give it `SECURITY INVOKER` and a role from another session. The function now checks the session's roles, with no name that a search path can change.
- If the installer's default privileges gave an owner `EXECUTE` on new functions, its code could call another table's function in the engine's session. The function is now taken from every role but its owner and the engine's.
- It stayed open to `PUBLIC` if the installer was `NOINHERIT`, since its `REVOKE` then only warns, and it could not be made again. `run_as` now runs those statements as the reader, which also works on Postgres 15.

## Cost

A read through the view writes about a dozen catalog rows, fires the application's event triggers, and makes the engine check the catalog. It holds a transaction id for as long as it lasts.
For one row, that took a median of 4.9 ms and 9 KB of WAL, against 1.0 ms and 0.2 KB, in 300 runs of the statement on Postgres 18 at a load average of 80. The SQL is at version 28.

## Tests

`row_security.rs` and `readers.rs` in `crates/postgres/tests/source`.

## Tests that changed

Two tests in `row_security.rs` expected the refusal in some of their cases. They now expect the rows in all, and the first still checks that nothing leaks.

## Reading the view's fix

Two things broke, and each has a test in `row_security.rs`.

- Postgres reads a foreign table with the user mapping of the view's owner. An owner who may use a foreign server could attach a foreign child or partition, and a read that began before the table had left connected as the installer.
  The view now reads `ONLY` a plain table. A partitioned one must have a valid primary key, which rules out foreign partitions, so one whose key is still being built a partition at a time is refused.
- The read saw what the application's event triggers wrote when the view was made, and that commits after the watermark. A synced log of commands then had a row before its commit. A read through the view now writes a second watermark, which costs one more round trip and commit.

On Postgres 15 and 18, the rows were right under a restrictive policy that hides all, and with `TEMP` or the row type's `USAGE` revoked from `PUBLIC`. Eight readers on three busy cores made 150 to 190 reads a second for 12 s, with and without our event triggers, against 300 to 360 as the owner.
Nothing left or refetched, the slowest read took 0.3 s, and `pg_rewrite` grew by under 2 KB a read, which is left to autovacuum. The application's event triggers run as the installer, with only `pg_catalog` in their path, so one that names a table without its schema fails the read.
Only by reading: no write can avoid the gap in the command ids, and finding that gap takes longer with each thousand rows, which may tell on a read of a hundred million.
On a very busy machine, `a_fill_is_one_statement_on_an_index` once counted two statements. It counted every connection's but for a list of exceptions, and did not print the second. It now counts all those of the read's own connection, and prints them.

Another reader read both mends, and ran no new case. `ONLY` loses no row: a parent in plain inheritance is refused, a read that ends while the table has a child fails, and a partitioned table is still read whole.
The second watermark is written on the same connection after the read's commit. The changed test no longer excuses any statement on the read's connection, but would miss one that a fill sent on another.
