# A table's owner could read with the engine's rights

A model's review of the admitted bugs at `e2cbe868` showed it, with `admitted/table-owner-reads-with-the-engines-rights`.

## How it showed

The engine's role was a member of two roles that own tables. One of them put a function in an index, and through it read the other's table. It happened without `CREATEROLE`, and also with it if the table was in an administrator's schema. `doctor` warned only of the first.

## Cause

`isolate_reads` turned any missing privilege into a read with the engine's own rights, and a warning.

## Fix

A read has the engine's rights only if the owners of the table, its partitions and its types can all become the role that the engine logs in as. Each such read checks that again once it has the table's lock, since an owner can change.
Otherwise, if no reader role can be prepared, the read runs as the owner, inside the `SECURITY DEFINER` function that tables with policies already used. If that is impossible too, or would give the owner's rights to a type's owner, the table is refused.
A join finds that out before it alters the table. `doctor` names each such table, with the grants that it needs, and the general warning is gone.

## Cost

An engine that installed itself without `CREATEROLE` now refuses a table that has a lesser role's type, and one that it may only select from.
The owner of a table that is read as its owner cannot be dropped while a pooled connection has its temporary function.
`doctor` works before the schema exists, so it foretells the refusal by a query of its own, which overlooks a partition or a range's subtype that has another owner. The refusal does not depend on it.

## Tests

`without_a_reader_role_a_table_is_read_as_its_owner`, `a_table_that_cannot_be_read_in_isolation_is_refused_untouched` and `an_engine_that_gives_its_table_away_stops_lending_its_rights`, in `crates/postgres/tests/source/readers.rs`.
`the_doctor_says_which_table_is_refused_for_want_of_a_reader` replaces the protocol test of the warning.

## Second reading

A model upgraded from `e2cbe868` on Postgres 15 and 18, with nine kinds of table. The engine was the owner, a login under `SET role`, an administrator with and without `CREATEROLE` and event triggers, and a role that owns nothing.

One case broke. An administrator with `CREATEROLE` who owned the database, and had revoked all rights on it from `PUBLIC`, lost every table to a 503. A reader must have `TEMP` to be given its temporary function, and the advice was to grant that to everybody. The installer now grants it to the reader if it may, and `doctor` asks only for the right to do so. A table with policies also gets a reader if its owner lacks `TEMP`. The test is `the_databases_owner_needs_no_rights_for_public`.

The protocol test that replaced that of the warning is as strict: it requires the doctor's finding, the refusal, and a sync once the right is given.
