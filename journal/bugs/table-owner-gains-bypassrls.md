# A table's owner gained BYPASSRLS

## How it showed

`access/table-owner-gains-bypassrls`. An owner switched row-level security on for their table, and put a function in an index. It ran as the table's reader, and read another table that `PUBLIC` may select under a policy, with the policy off.

## Cause

The reader of a table with row-level security has `BYPASSRLS`, which applies to every table, and every role has the rights of `PUBLIC`. The reader also kept `BYPASSRLS` after row-level security was switched off.

## Fix

Before each read as a reader with `BYPASSRLS`, `exposed_table` looks for another table with policies that `PUBLIC` may select from, and that the owners of this table, its partitions and its types do not own. If there is one, the read does not run as that reader:

- If the table no longer has row-level security, the reader loses `BYPASSRLS`.
- If the engine's role has the owner's rights, and the policies do not apply to the owner, the read runs as the owner, who gains nothing by it.
- Otherwise the read is refused, and the health check gives the fix.

Two other ways were rejected. A view that a role with `BYPASSRLS` owns would keep the application from altering or dropping the table. A policy for the reader would not lift restrictive policies, would change the application's table and its dumps,
and would stop indexes from serving operators that are not leakproof.

## Cost

A read of a table with row-level security scans `pg_class`, unless its owners have `BYPASSRLS` themselves. In a database where `PUBLIC` may select from one owner's table with policies, an engine that owns nothing gives a 503 for other owners' tables
with row-level security, until that grant goes to named roles. A role that can create a table can bring that about.

## Tests

`crates/postgres/tests/source/row_security.rs`.

## Second reading

The fix let an owner become a superuser. An owner that reads run as owns their temporary function, and with `pg_read_all_data` could give it `SECURITY INVOKER` and a role from another session. The function now checks the session's roles too, with no name that a search path can change.
A table whose policies show every row to everybody no longer counts as exposed. The 503 could not be narrowed further: a table with no code of its owner's can gain some between the check and the plan, and only a lock that stops vacuum would prevent that.
**Two things are open,** each with a `known_issue_` test in `row_security.rs`: that 503, and a grant to `PUBLIC` that is made while an owner's code keeps a read going, which that read can use.
A third reader found that an owner could read any synced table, if the installer's default privileges gave it `EXECUTE` on new functions. Its code runs in the engine's session, and called the other table's temporary function there. That function is now taken from every role but its owner and the engine's, and `row_security.rs` tests it.
A fourth reader found that the function stayed open to `PUBLIC` if the installer was `NOINHERIT`, since its `REVOKE` then only warns. From Postgres 16 the installer now inherits the rights of each reader that it creates. **On Postgres 15 this is open,** since a membership
has no such option there: give the installer `INHERIT`. `readers.rs` has a test for each. A reader that was created earlier keeps its membership as it is.
