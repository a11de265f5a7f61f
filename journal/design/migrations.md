# Migrations in detail

[The manual](../../docs/postgres.md#migrations) says what each migration costs. This entry has the rare cases, and how the engine finds them.

## Migrations

- **Keep your migration tool out of the `sharedview` schema.** `drizzle-kit push` offers to drop what it does not know, so give it `schemaFilter: ["public"]`.
- **A running engine blocks `DROP DATABASE`,** and so a reset that uses it. Stop the engine first.

The table below says which clients refetch after each kind of migration. A shape *uses* the columns that it returns, and the columns in its filter and its subqueries. A shape that lists no `columns` returns all of them.

| the migration | who refetches |
|---|---|
| an index, constraint, default, comment or grant; `SET NOT NULL`; `VACUUM FULL`, `CLUSTER`; a new or empty partition | Nobody. |
| adding a column | Shapes that list no `columns`. |
| renaming or dropping a column | Shapes that list no `columns`. Shapes that name the column get a 400. |
| making a `varchar` longer | Shapes that return that column. |
| renaming an enum type, or moving it to another schema | After a rename, shapes that return a column of that type. Shapes that cast to the old name get a 400. |
| adding an enum label | Nobody. Shapes that order the enum are planned again, and their clients keep their rows. |
| `ALTER … TYPE`, `DROP NOT NULL`, renaming an enum label, changing a composite type | Shapes that use the affected columns. |
| `TRUNCATE` of the table or of a partition; attaching a partition that has rows; detaching or dropping a partition; a new primary key | Every shape that reads the table. `DETACH PARTITION CONCURRENTLY` can cost a refetch as it begins and another as it ends. The first waits for the table's open writers, which is [a known issue](../../docs/known-issues.md). |
| renaming or dropping the table; dropping its primary key or its replica identity; removing it from the publication; revoking the engine's access | Every shape that reads the table. The engine looks the name up again at its next use, and answers 400 if the table can no longer be synced. |

A migration counts even if it is undone, whether in the same transaction or while a client is away. For example, if two columns swap names and then swap back, the shapes that
name them refetch. So do shapes with a subquery, if a column is added to the subquery's table and dropped again, and an unqualified name in the subquery referred to that column meanwhile.

If a transaction has both a migration and ordinary writes, the shapes that do not refetch receive those writes as usual.

Two cases cause more refetches than they need to. Postgres does not report which columns a table rewrite changed. So the engine may also count a column as changed if its name appears anywhere in the same query string, and it has no statistics yet.
And any `ALTER TYPE` that reaches a composite or a range type counts as a change to the columns of that type.

The event triggers add [some milliseconds](../trust.md#keeping-the-evidence) to each DDL command, and more as more tables are followed. They add [0.4 s](../triggers.md#thousands-of-partitions) to
a command on a followed table with 4,000 partitions, while that command holds its lock. Each command in an extension's script counts, so with 1,000 followed tables `CREATE EXTENSION btree_gist` takes [6 s](../bugs/roles-mislead-the-triggers.md#cost).

A partition's `TRUNCATE` is told only by its trigger, which writes to the engine's table `facts`. If that is locked, the `TRUNCATE` goes ahead and its table leaves, and every client's changes wait for the lock.
If the trigger can record neither, the `TRUNCATE` fails, or waits for as long as your `lock_timeout` allows.

If an event trigger fails, your command still goes ahead. If the trigger had already identified the table, that table
*leaves*: the engine stops following it, its clients refetch, and the engine follows it again at its next use. Otherwise the trigger records that it failed, and the tables that the command changed leave.
If it cannot record even that, as at the very end of the stack or on a full disk, your command fails. So it does after a few seconds if the engine's table `trigger_failures` is locked, unless both you and whoever locked it have the rights of the role that installed it.
A table whose definition the engine cannot get or cannot read leaves too, and no other table is affected.

A table also leaves after the few migrations that the triggers cannot describe exactly:

- **A migration that writes a catalog row which another transaction has replaced since the command began,** such as the second of two commands on one column that wait for the same lock, or the second of two that add a column.
- **A migration at `REPEATABLE READ` or above.** Every table leaves that the engine began to follow, or that was migrated, after this transaction took its snapshot. No table leaves if the command only creates a plain table, or only concerns temporary tables.
- **A migration that overlaps another open migration** of the same table, its partitions or its types, or that gives the table a new type while any type is being changed. It waits for the other one, for up to a second or so, and then that table leaves.
- **A `SERIALIZABLE` migration that overlaps another transaction at that level which has run any DDL.** Its tables leave, unless it was the first to run a command. That is how the triggers avoid making either fail with a
  serialization failure (SQLSTATE 40001). A transaction that has committed still counts for as long as any at that level overlaps it.

### Commands that do not wait for writers

Most migrations lock the table, so no writing transaction is open across them. The commands below do not. That matters because Postgres decodes each change with the catalog as it was when the change
was *written*. Suppose that a transaction writes the enum label `'open'`, you rename the label to `'active'`, and the transaction then commits. Postgres streams its row after the rename, but with `'open'`, a label that no longer exists.

The engine detects this from the LSN of the change itself. **When such a transaction commits, the shapes that use the column refetch once more.**
Other shapes receive its changes as usual. The engine takes no lock for this, and neither the command nor the writer waits. It works for prepared transactions, and across
restarts. Each open writer can cost one refetch, so rename labels at a time when no long transaction has written to the tables that use them.

| command | what it changes | outcome |
|---|---|---|
| `ALTER TYPE … RENAME VALUE` | The text form of the enum, and of every array, domain, range, multirange and composite that contains it, at any depth. | One refetch, and one more for each open writer. |
| `ALTER TYPE … ADD ATTRIBUTE` or `DROP ATTRIBUTE`; `DROP TYPE` or `DROP DOMAIN … CASCADE` of an attribute's type | The text form of the composite, and of every type that contains it. | As for a renamed label. |
| `ALTER TABLE … ADD` or `DROP COLUMN`, where that table's row type is the type of a column in a second table | The text form of that row type, and of every type that contains it. The command locks the first table, but not the second. | As for a renamed label. |
| `ALTER EXTENSION … UPDATE` | Whatever the commands in the extension's script change. The event triggers see each of them. The text form of the extension's own types may change too. | As for those commands. For the extension's types, as for a renamed label. |
| Replacing or altering the output function of a type that is written in C | The text form of that type, and of every type that contains it. | As for a renamed label. |
| `ALTER TYPE … RENAME ATTRIBUTE`; any other `ALTER TYPE` or `ALTER DOMAIN` that reaches a composite or a range | Nothing, but the triggers cannot tell that. | As for a renamed label. |
| `ALTER TYPE … ADD VALUE` | Neither any text, nor the order of the existing labels. | Open writers cause no further refetch. |
| `ALTER TYPE` on an enum with `RENAME TO` or `SET SCHEMA`; `ALTER SCHEMA … RENAME` | What a name in a query refers to, but no text. | Open writers cause no further refetch. |
| `ALTER DOMAIN` over a built-in type or an enum | Nothing. | Nobody refetches. |
| `ALTER COLLATION`, `ALTER DATABASE … REFRESH COLLATION VERSION` | Neither any text, nor any order. | Nobody refetches. Clients that [order text](../../docs/queries.md#ordering-text) refetch when Postgres restarts with another collation library. |
| `ATTACH PARTITION`; `TRUNCATE` of another partition | Which rows the table has, but no text. | Open writers cause no further refetch. |
| Renaming a table, role, function or the like | The text form of `regclass`, the other `reg…` types and `aclitem`. | [Columns of those types are refused.](../../docs/queries.md) |
| Setting `DateStyle`, `TimeZone`, `IntervalStyle`, `extra_float_digits`, `bytea_output` or `client_encoding` | The text that other sessions get. | No effect, because the engine's sessions set their own. |
| Setting `lc_monetary` | The text form of `money`. | [Every client refetches.](../../docs/postgres.md#values-that-cause-trouble) |

Postgres itself refuses `ALTER ATTRIBUTE … TYPE` on a composite that a column uses. The engine detects open writers in the same way [without event triggers](../../docs/postgres.md#without-event-triggers).

Nothing in the catalog says whether an extension's type prints the same from one day to the next, since its code may read a setting. So the engine [syncs only the types whose code it knows](../../docs/queries.md).
It relies on those libraries to keep their text form from one release to the next, as it relies on Postgres for the built-in types.

### How the engine learns of a migration

Logical replication does not carry DDL. The engine's event triggers announce most migrations. To catch the rest, the engine also checks the system catalogs, and **it passes no change on until such a check has covered it**.
It has two ways to know when to check:

| | when it is used | what it costs |
|---|---|---|
| Notices | By default. | The walsender sends a notice that names each transaction which wrote to a catalog, and the stream stops for a check only there. The walsender also sends a small notice for every other commit. |
| Polling | With `--poll-catalog`, if there are event triggers. When more than 32 tables and partitions are followed, the engine reconnects once to use notices, with no refetch. | Every batch of commits waits for one query of the followed tables' catalog rows, which adds about 5 ms to each change. |

With notices, a batch costs the same [however large the schema is](../catalog-notices.md). A write to a catalog in any database on the server holds up the stream for one check. `ANALYZE` and temporary tables count as such writes.
With 1,000 tables and 4,000 partitions, a check takes 10 to 25 ms. If your application makes temporary tables all the time, or the walsender has no CPU to spare, `--poll-catalog` can be faster.

Postgres does not document these notices. So the engine tests them each time that it connects, by creating and removing an empty large object. It falls back to polling, whatever the size of the schema, if the server sends no notices or does not let the role call `lo_create`.
If the server sends notices but they do not name the test's transaction, the engine refuses to stream.

### Without event triggers

At each check, the engine compares each table's catalog rows with those from the previous check. Suppose that the stream stopped at a transaction, and that this transaction wrote every catalog row that differs. The migration then takes effect at that transaction's place in the log, and causes the refetches that
[the table above](../../docs/postgres.md#migrations) lists. In any other case, anything may have been done to the table and undone again, so all of that table's shapes refetch. Other tables are not affected. [Managed Postgres](../../docs/postgres.md#without-event-triggers) says how to keep refetches small.

**Every client refetches** only when the engine cannot place a migration in the log. That happens in three cases:

- The engine is polling, because it cannot use notices.
- A standby was promoted, and the migration came after the last check that the standby had received.
- One transaction created a partition with `REPLICA IDENTITY FULL`, wrote to it and truncated it. The partition then looks unused, but the stream has its rows.

A partition or a child that comes and goes between two checks leaves no visible row in the catalog. Nor does a schema that is renamed and renamed back. The engine finds both by
[counting the dead rows](../bugs/migration-that-comes-and-goes.md) that its slot keeps, and all of the table's shapes refetch. If one of the engine's reads saw such a partition, the engine repeats the read.
Postgres usually keeps the dead row of a partition that was removed for under a minute. In that minute the table's shapes may refetch once more if the detached table is altered or dropped, or if other tables' partitions are removed.

Every client waits for the check. So once it has found 20 migrated tables and has run for half a second, all shapes refetch on each remaining table whose columns or types have changed.

### Migrations that no trigger announces

Even where the event triggers are installed, a superuser can bypass them: with `event_triggers = off`, by disabling the triggers, in single-user mode, or by updating the catalog directly.
(`session_replication_role = replica` does not switch them off.) The engine's check of the catalog finds these migrations.

If such a migration may have changed any values, the engine passes nothing more on and begins a new epoch. **Every client then refetches**, whichever tables it reads, unless an ordinary role's command is the first to find the signs, a trigger has just failed, a table has just begun to use a type, or it has got a child by plain inheritance, as from an extension. Then only that table leaves. These changes to a followed table have that effect:

- adding, renaming or dropping a column, changing its type, or dropping `NOT NULL`;
- changing a type that the table uses, or the name of an enum;
- changing the table's primary key, its partitions, or its place in the publication;
- renaming or dropping the table.

A table counts as followed from its first use until such a change. Almost any other change makes at most that table's clients refetch, within a second or so.

The check finds a migration even if it is undone at once, or if it overlaps a command that the triggers did announce. Either leaves a new version of some catalog row, or a dead one.

Some signs of a hidden migration can also be left by harmless commands. The table is then *in doubt*, and **only its own clients refetch**, before they get any later commit. These put a table in doubt:

- a dead row of a partition or a child that no trigger saw go;
- dead rows which show that its schema, its enum or the table itself may have had another name for a while. Many grants on a schema look like that if any schema is made, renamed or dropped in the same minute;
- a `VACUUM FULL` or a `REASSIGN OWNED` that writes the catalog row of a column that was added with a default or has privileges, unless the engine can prove that nothing else wrote that row. It cannot if the row has two older versions that
  Postgres was free to remove and has not. Nor can it if something else happens before it has remembered the write, which usually takes a second: a second such write, a promotion, or a rewrite of a `pg_attribute` of over 1 MB. The same goes
  for a write to a promoted standby that the engine has yet to look at;
- a change to a type or a schema that the table has just stopped using, or to anything of a table that has just left, if the triggers did not account for it before the next check. They do not for `REASSIGN OWNED`, for a
  `SERIALIZABLE` transaction's commands, for a concurrent detach from a table that has already left, or for a command that overlaps the transaction in which the table gave the object up;
- two cases of `VACUUM FULL` or `CLUSTER`, in a table that has no TOAST table, as when its columns all have a fixed width. One is the first such command after a column was added with a default that has since been dropped.
  The other is one that commits while a change to a column is waiting behind it;
- two rewrites of a partition, or of a table under a publication `FOR ALL TABLES`, of which the engine did not see the first. The table may have been unlogged in between.

A doubt makes every client refetch only if the engine cannot tell what has been passed on. That is so while it catches up after Postgres has crashed or been promoted, or after a change between polling and notices.

The check mistakes some harmless things for such a migration:

- An unannounced change to a column that alters nothing that matters to the engine, such as `SET STATISTICS`, a default or a `GRANT`.
- A `REASSIGN OWNED` that is undone within a second.

The check does not cover a type's output function that is replaced and put back, or edits to the catalog that no `ALTER` command could make.

### Whom the engine trusts

The engine trusts whoever can write to its schema: its own role, superusers and members of `pg_write_all_data`. It takes catalog events only from rows of a table in that schema. Logical decoding messages, which any
role can write, mean nothing to it. Reading the schema, as `pg_read_all_data` and backups do, gives no power over the engine.

**The engine revokes any other privilege on its schema.** It does so at installation if the privilege comes from default privileges, and within a second if it is granted later. If another role has overloaded one of its functions, or put a trigger on one of its tables, the engine installs the schema again.
An engine that is not a superuser also trusts a schema that was installed by a role with `CREATEROLE` and the rights of the database's owner, because that is what the administrator has on a hosted Postgres.

**The engine does not trust the owners of the tables that it reads.** When Postgres plans a query, it runs functions that the table's owner chose: those in index expressions and predicates, extended statistics and
check constraints. Casts and domains can run more. So the engine reads each table as a separate role, which has `SELECT` on that table and nothing else. The read runs inside a `SECURITY DEFINER`
function, where Postgres refuses `RESET ROLE`. A read that writes anything fails, and any settings, cursors and advisory locks that it leaves behind are discarded.

A read must get past its own table's row-level security, and past no other's. `BYPASSRLS` applies to every table, so a reader has it only if the owners of the table, its partitions and its types have it too.
Otherwise the engine reads as the table's owner, if it has that owner's rights and the policies are not forced. Failing that, it reads through a temporary view that the schema's installer owns, which it makes and drops within each read.
That takes [a few milliseconds](../bugs/table-owner-gains-bypassrls.md#cost) and about a dozen rows of the system catalogs for each read, and fires your own event triggers as the installer, with only `pg_catalog` in their search path. If you trust the owner, give it `BYPASSRLS` to save that.

Whoever installs the schema must be able to create those roles. That takes a superuser, or a role with `CREATEROLE` that may grant `SELECT` on the table. If the table has row-level security, that role must also be able to grant `BYPASSRLS`, on Postgres 16 or later.
Otherwise the reads run with the engine's own rights, though they still may not write. `doctor` and the engine's log tell you when that is so.

A role that can only connect is able to fire the event triggers, and to make them fail. But a command that changes nothing causes no refetch, and does not delay the engine from following a new table.

## What differs without event triggers

A migration can make clients *refetch*, which means discard their rows and download them again. The engine learns of migrations through event triggers, and all four providers document that their administrator can make those.
`sharedview doctor` has a note if the engine has none. With the triggers, [this table](../../docs/postgres.md#migrations) says who refetches.

Without them the engine [infers each migration from the catalog](../../docs/postgres.md#without-event-triggers), and that table still holds: after you widen a `varchar`, the shapes that return the column refetch, and after you add an enum label,
none do, unless Postgres has to renumber the labels, as after dozens have been put in one place. The clients of other tables are not disturbed. There are four differences:

- **Put each migration in one transaction.** If a transaction migrates a table before the engine has checked the previous write to any catalog, every shape on that table refetches.
  That is usually a matter of milliseconds, but it is longer while the stream is behind or the engine is down. `ANALYZE` and temporary tables write to a catalog too.
- If a migration also writes rows to the table, the shapes that use the columns which it altered refetch. If it adds or renames a column after writing, every shape on the table does.
- If a change of type rewrites the table, the shapes that use any column whose catalog row it wrote refetch. On the builds of Postgres 16 to 18 that are tested, that is the altered column and every column after it. On a partitioned table every shape refetches.
- If one transaction migrates more than a hundred tables or so, every shape refetches on those that the engine has no time to check. Migrate fewer at a time, with a second's pause.
