# A tightened policy leaked through an imported shape

A model found this while it reviewed the known issues at `4bf6f264`. The manual admitted it, and the list of leaks did not. It has no script.

## How it showed

After `import-rls`, a migration tightened a policy. Postgres hid the rows, and the engine went on sending them, with no warning.

## Cause

The file was a copy of the policies, and nothing compared the two outside CI.

## Fix

`import-rls` writes, under each shape's `policies`, a hash for every table with row-level security that the shape reads. The leader keeps the present hashes in the catalog. It looks before it begins to lead, and within a second of each write to Postgres's catalog. A node refuses a shape whose hashes differ, and any shape whose relations lead to it, and ends their streams as it does for a changed file. `shapes check` fails too.

The first version had only that look, so an open stream got what committed in the second after the change, or in the rest of an outage. The event trigger now names each table whose policies a command touches, and each function, and their shapes are refused from that very commit until the leader has compared them. It names the objects and hashes nothing, so a migration of a thousand policies pays a constant for each. A command that changes no meaning, such as a rename, costs about a second of 503s.

The hash covers the policies for reading, their roles, `FORCE ROW LEVEL SECURITY`, and every function that they may call. It is of their printed text, so a file that is imported in CI serves production.

Printing a policy locks its tables, and the monitor must not wait behind a migration. So the catalog also has a stamp of the stored form, which takes no lock, and a policy is printed only when that changes. If a lock is in the way then, its shapes are refused until it has gone.

## Files of earlier releases

Those have no hashes, but each imported shape follows a comment `# Policies: …`. We weighed:

| option | why not |
|---|---|
| Refuse them | They must keep working. |
| Compare the names in the comment | It misses `ALTER POLICY` and every function. |
| Translate again, and compare the text | The file does not record `--setting`, and a better translator would refuse a right shape. |
| Only warn | The leak stays. |

So such a shape goes by the hash that its table had when this build first synced it. Postgres keeps that hash, since a new epoch would otherwise trust the tightened policy. The health check asks for a new import, which alone can show an earlier change.

## Options that lost

- **A hash for each role,** with its grants and memberships, would notice a `REVOKE`, and ignore other roles' policies. The leader does not know which roles the files are for, and tables times roles has no bound.
- **Hashing the grants** would tie a file to one database, since owners differ.

## What is left

Without event triggers, and for `ENABLE` or `FORCE ROW LEVEL SECURITY` on a table of a subquery, the refusal begins only when the leader notices. A look that commits just after a change, but began before it, can also undo the refusal until the next one. Grants, memberships and a role's settings are not watched. A change to another role's policy for reading, or a Postgres that prints a policy differently, asks for a needless import.

## Tests

[`changed_policies.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_policies.rs).

## Second reading

Three cases still leaked, and are fixed:

- A table of a subquery gained row-level security, and first syncs were served for up to a second more.
- A new table took a synced one's name, and was served by that one's policies for up to a second.
- For a file with no hashes, the first case was never noticed, since the table's first hash was taken only afterwards.

A table's definition already says whether it has row-level security. So when a table joins or is altered, and the catalog has no policies for that very table, they are in doubt from that commit. A table that was synced without row-level security has the first hash `none`. We first had the trigger name such tables in an event, and dropped that: a name that is not UTF-8 would have made the event unreadable.

## Why the rest stays

The rest has [since been fixed](policy-changes-with-no-trigger.md).

Without event triggers, nothing in the log says that a commit changed a policy. The leader learns it by reading the catalog afterwards. It could close the leak by holding up the stream until it has looked, or by doubting every imported shape at each write to the catalog. Neither is built, so this is no proof that a fix is impossible. `FORCE ROW LEVEL SECURITY` has the same delay with triggers. The remedy is to let an administrator install the triggers, or to deploy the new shapes before the migration.
