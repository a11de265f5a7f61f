# The engine dropped the application's tables

## How it showed

`operations/engine-drops-the-applications-table`. A role named `sharedview` creates its tables in the schema of that name. The next start found that the schema differed from what it had installed, and dropped it with the tables.
A first start, the administrator's script and `uninstall` did the same to a schema that had only the engine's name. They also dropped views and columns elsewhere that depended on the schema, and the tables of any role named `sharedview_reader_*`.

## Cause

The engine took everything in its schema for its own, and used `DROP SCHEMA … CASCADE` and `DROP OWNED`. An upgrade dropped every function that it had not just written, and the repair of privileges revoked the application's grants.

## Fix

`sql/contents.sql` says of each object in the schema whether it is the engine's: by its name, its columns or first argument, and a mark on the schema. The names are read from the scripts. Another version's functions are known by its checksum.

- The checksum and the repairs cover only the engine's objects. So an engine whose own objects are sound carries on beside the application's, with a warning.
- Every script that installs, upgrades or removes the schema first refuses, with the names, if there is anything else in it. The test is in the script, since an administrator may run that long after `doctor` printed it.
- Objects are dropped one kind at a time and without `CASCADE`, except for the engine's own triggers. So Postgres itself refuses if something depends on them, even if it was made a moment before.
- `uninstall` drops a reader only if it has a reader's exact form of name, cannot log in and owns nothing.
- The engine does not make a schema that has the name of a role which owns the database or some tables, unless that role's `search_path` leaves out `$user`. Besides taking in new tables, the schema would hide a table named `settings`.

A trigger on one of the engine's tables, and a lesser role's overload of one of its functions, are still removed. They are changes to the engine's objects, and it would otherwise run them.

## Cost

The engine refuses to install, upgrade or repair by reinstalling until the operator has moved such objects, and delivers nothing meanwhile. An application whose role is named `sharedview` needs `--name`, or a `search_path`. The SQL is at version 27.

## Tests

`crates/postgres/tests/source/others_objects.rs`.

## Second reading

An installation of `6a90f99` was upgraded, taken back and upgraded again, for a superuser, an owner and a role that owns nothing. Every handle stayed the same.
With psql's `ON_ERROR_ROLLBACK`, the administrator's script went on after its refusal, and dropped the application's functions in the schema. Making the `COMMIT` fail was not enough, since the statements in between still ran:
a trigger that the schema's lesser owner had put on `settings` ran as the administrator. An upgrade also ran a trigger that was added after `doctor` had printed it, and left a function to the lesser role that owned it.
Each script is now a single `DO` statement, so nothing runs after a refusal, and an upgrade refuses if another role has any part in the schema. `planted_code.rs` tests that.
