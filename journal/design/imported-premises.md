# Refusing an imported shape when its meaning changes, and only then

## The problem

At `abec9e5b` an imported shape had one hash for each table, of the printed text of all its policies and of every function that they might call. That was wrong in both directions.

- It knew nothing of the role, so [a `REVOKE` leaked](../bugs/revoke-leaks-through-an-imported-shape.md).
- [A restore changed the text](../bugs/restored-dump-locks-out-imported-shapes.md), and so did another role's policy.
- The leader did not know what was imported. So it [looked at every policy](../bugs/any-new-function-delays-everybody-beside-many-policies.md), and [doubted any function that was written](../bugs/harmless-deploy-stalls-imported-shapes.md).

## The design

**The translator writes down each question that it asks the database.** Such a [premise](../../crates/model/src/policies.rs) is, for example, "which policies apply to this role on this table", or "may the owner of that function read these columns". The file has each with a hash of its answer. An answer has outcomes and no owners' names or oids, so it is the same in CI and in production.

**What a name in a quoted body resolves to is a premise too,** since Postgres [looks it up at each call](../bugs/migration-changes-what-a-helper-means.md).

**The leader answers the premises of the files in the log, and no others.** A single process now logs its first file too, as a cluster did. [One query](../../crates/postgres/sql/policies.sql) answers them from the catalog, with no privilege.

**The stream compares stamps at each write to a catalog,** as before. A stamp now has a function's stored definition in place of its `xmin`, and the outcome of each test of a privilege. A harmless change so causes no doubt at all, and needs no lock. No event trigger fires for a role, so the trigger's event for policies is deleted, and a session that polls reads the digest before every batch.

**Printed SQL is [made canonical](../../crates/sharedview/src/shapes/rls/canonical.rs) before it is hashed.** Three rules undo what a dump changes: a cast of an array, a nested `AND` or `OR`, and an invented name for a subquery's column. Comments and white space go too.

## What was not chosen

None of these was built.

| option | why not |
|---|---|
| Translate again in the engine, and compare the filters | It is exact by construction, and was our first plan. But translating creates temporary functions, locks tables, and needs `USAGE` on every schema that a policy names. The import is often run by an administrator, so the engine's own role would have refused right shapes for good. Each better translator would have, too. |
| Record at the import how the text prints after a dump | A file that was imported from a restored database would not serve a fresh one. |
| Put all grants and memberships in the catalog, for nodes to judge | Tables times roles has no bound, and each change would go to every node. |
| Hash a role's rights to every table that the shape reads | A table inside a `SECURITY DEFINER` function is read by another role. Only the translator knows which. |
| One premise on each line of the file | Built first, and easier to read. But the manual says to delete the key, and our own tests did that by deleting its line. |

## Files of earlier releases

A file from `abec9e5b` keeps its hashes, which are computed as before. Its role is the one in `require`, and the shape's columns and schema must be readable by that. Its other rights go by what this build first saw while the hashes held. If it names no role, that covers every role which may read the table. A file from before has no hashes, and is refused: its policies may have been tightened at any time.

## Cost

The import translates everything twice, since the hashes must be read before the translation that counts. With `--poll-catalog` and an imported shape, each batch takes one more query. Nodes of the last release refuse imported shapes under a new leader, and cannot read a new file.

## What is left

- A policy that is rewritten in other words is refused. So is one that a future Postgres prints in a way that no rule covers.
- A change that is undone before the leader looks is not noticed.
- A body that is only reformatted gets its shapes up to about a second of 503s.
- A database with no row-level security at all used to serve any imported shape, and now serves none.

## Tests

[`changed_rights.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_rights.rs), [`changed_names.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_names.rs) and [`changed_policies.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_policies.rs).
