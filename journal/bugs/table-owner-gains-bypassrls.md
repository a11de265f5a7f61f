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
