# Reading a table without lending the engine's rights

**The problem.** Planning a query folds the constants in a table's index expressions, index predicates and extended statistics, and so calls functions that its owner chose. With a superuser's URL, an owner made
itself superuser at the next first sync. The test for this, run on the old engine, also found a wrong answer: the function said `SET TimeZone`, and the client got `09:00:00+09`.

Reading for other places where an owner's code runs found three: a cast from `text` to the owner's enum, in a key of several columns and in the check of invalid keys; the checks of a domain inside a composite;
and a table that is swapped for a view between the plan and the read. Output functions are C, which only a superuser can add. Publication row filters allow only built-in functions, `row_security = off` makes a policy
an error, the engine uses no `COPY`, and its triggers pin their search path and read only the catalog. A partition key with an expression cannot go with a primary key.

## Whose rights

| option | why not |
|---|---|
| `SET ROLE` or `SET SESSION AUTHORIZATION` | The function resets it. |
| Isolate only tables that have such functions | `CREATE INDEX` and `CREATE STATISTICS` do not wait for a reader, so the check can be raced. |
| A second login | It needs a password and a line in `pg_hba.conf`, and one role would read every owner's tables. |
| A `SECURITY DEFINER` function of the table's owner, as `VACUUM` does it | It needs no role and no grant, which was tempting. But a partition, a type or a function can have a weaker owner than its table, and `FORCE ROW LEVEL SECURITY` would fail the read. |
| One role for each owner | Every read must then check that the owner has not changed. |
| **One role for each table** | Chosen. It leaves a role for each table in the cluster, and a `GRANT` to it in dumps. |

The function that the role owns is temporary. A permanent one would be in dumps, where `--no-owner` would give a function that runs any SQL to whoever restores it, and a newer one would stop `pg_restore --clean` from dropping the schema.

## Getting the rows out

A set-returning function collects its whole result first. These are prototypes in `pgbench` on Postgres 18, at a load average of 30 to 35, in two or three runs each:

| | 50 rows, ms | 2 million rows, s | |
|---|--:|--:|---|
| a plain `SELECT` | 0.15–0.17 | 1.4–2.2 | |
| all at once, each value as text | 0.36–0.39 | 3.2–3.6 | |
| all at once, built-in types as they are | 0.24–0.26 | 2.0–2.4 | 220 MB in a temporary file |
| **1,000 rows at a time from a cursor**, built-in types as they are | 0.38–0.50 | 2.0–2.4 | |

All at once is simpler, and can roll back whatever the owner's function did. But it writes a copy of the table to the source's disk, and fails at `temp_file_limit`, so the cursor won. A cursor does not survive a rollback,
so the read instead fails if its transaction has been given an id, which every write needs, and discards the session state that needs none. That stops the two ways of running code later: a deferred trigger and a held cursor.

The calls are driven by a recursive query, so that a fill is still one statement. My first version asked `EXISTS (SELECT FROM pg_cursors)` there, which Postgres evaluated once. It must be a volatile function.
