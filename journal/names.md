# Migrations that are undone, and judging a migration without planning

Two problems had one answer: a plan must know what it took from the catalog.

## A handle that came back

**The problem.** A handle carries a digest of the plan. If two columns swapped names and swapped back while a client was away, the digest was the same again. The client resumed,
and passed through states in which its query had meant the other column. The class is any catalog that *looks* as it did, so I went through all that planning reads.

| what planning reads | could it come back? |
|---|---|
| Which table a name means | No. Renaming a table or its schema starts a schema version, and those are positions, which only grow. |
| A column's type, collation, labels and NOT NULL | No, for the same reason. Labels can be added but never dropped. |
| Which column a name means | **Yes**, by renames. |
| Which columns there are, for a shape that lists none | **Yes**: add one and drop it. |
| That a subquery's table *lacks* a name, which therefore means the outer table's column | **Yes**: add it and drop it. |
| Which enum a cast names | **Yes**, by renaming types or their schemas. |
| A returned column's type name, in `electric-schema` | Yes, and it is left so. No row shows it. |

| option | why not |
|---|---|
| A rename starts a schema version for the column | The store would drop the table's resident rows, and renaming a key would make every shape refetch. It also says nothing of a name that is absent. |
| One position for each table, moved by any change to its names | Adding any column would refetch every shape that joins the table or has a correlated subquery on it. |
| **One position for each name** | Chosen. A table keeps at most 4,096, and one more starts a schema version, which clears them. |

Binding notes each name that it looks up in each table, found or not, and the newest of their positions goes into the digest. It is left out when it is zero, so nearly every handle
is what it was before this change.

## A node that planned everything again

**The problem.** A plan held if its tables' definitions were equal to the catalog's, and otherwise the query was planned again to compare digests. After one harmless migration they were
never equal again. So every later change to the catalog, of any table, planned every query under the node's lock.

Caching the last verdict would have left the first migration as slow as ever. Planning outside the lock would have delayed the log instead. But binding was now recording names anyway, so
the plan also records the columns that it reads, returns and orders, and compares those. It no longer keeps its query at all.

A bystander's slowest request, with 1,000 plans that each have a list of 6,000 numbers. One run each, at a load average of 30:

| | at `6afde86` | now |
|---|--:|--:|
| no migration | 7 ms | 9 ms |
| a new column in those plans' table | 5,312 ms | 7 ms |
| then a new column in another table | 5,522 ms | 7 ms |
| and another | 4,585 ms | 5 ms |

**The risk** is that the cheap check and the digest disagree. One way a client keeps a wrong plan, and the other way it refetches for nothing. `crates/query/tests/query/migrations.rs` keeps
planning again as the judge, over 4,000 random migrations of 33 shapes. It also asks each plan about the *other* queries that share it, and checks that a plan which has ended never comes back.
It found the last row of the first table.

**Queries that differ in spelling share a plan**, and a migration can change only one of them: `user_id` is captured by a new column, and `tasks.user_id` is not. Such a plan's clients are
asked to reconnect, and each one's handle then decides. Putting the spelling into the digest would have removed that case, but would have changed the handles of existing clients.

## Two enums of one name

A cast used to go by the name alone, so `'a'::two.mood < 'b'` could be judged in the order of `one.mood`. The catalog now has each enum's schema, and a bare name means `public`, as it does for
tables, unless a built-in type has that name. Renaming a schema had not been reported to the tables that only use an enum in it, and an enum's name was not watched at all without event triggers.
