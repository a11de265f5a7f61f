# The former owner of a table with policies could not be dropped

A model's test of the operator's tools at `e2cbe868` found it, with `maintenance/owner-of-a-table-with-policies-cannot-be-dropped`.

- **How it showed.** `DROP ROLE` failed after the table had been given to another role.
- **Cause.** Such a table is read through a temporary function that its owner owns, and a pooled session kept that.
- **Fix.** The monitor [discards stale functions](dropped-tables-leave-roles-and-functions.md), which include a former owner's.
- **Test.** `a_former_owner_can_be_dropped_and_a_recent_dump_still_finds_its_roles` in `crates/postgres/tests/source/leftovers.rs`.
- **Cost.** None beyond that fix's.

`DROP ROLE` still fails for about 5 s after the table has changed hands, and so within the same transaction, unless `REASSIGN OWNED` or `DROP OWNED` comes first.

**Second reading.** A second model read the fix, and found no fault.
