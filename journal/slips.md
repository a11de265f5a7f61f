# Slips that opened more than was meant

## The problem

Seven reproductions showed one kind of fault: something was missing, misspelt or migrated, and the engine took the widest reading in silence. Each fix below refuses, and says what to change.

## A new column captures a name

`EXISTS (SELECT FROM members WHERE project = project_id AND member = $1)` reads `tasks.project_id` until `members` gains a column of that name. It then compares two columns of one row, and every member gets every task. Postgres binds a policy's names once. We bind the text on every node, at any time.

| option | why not, or why |
|---|---|
| Remember each name's binding on the node. | A node that starts after the migration has nothing to remember. |
| Refuse a name that the catalog's `name_changes` shows to be new. | The history begins when a table joins, and a `TRUNCATE` clears it. It also cannot say whether the shape was written before or after. |
| Require every name in a subquery to be qualified. | It breaks nearly every example in our own documents. |
| Refuse a name that both tables have. | It breaks `team_id IN (SELECT team_id FROM …)` and `WHERE user_id = $1`, which are the commonest filters of all. |
| **Two narrow rules that read only the present catalog.** | Chosen. |

The narrow rules come from a limit of the planner: a subquery may use an outer column only in an equality with one of its own. Anywhere else, a name that moved outwards is an error already, and one that is inner was never outer.

1. A named shape may not use an outer column unqualified. So its author hears of the danger before any migration.
2. Where there is a secret, no filter may have an equality between two columns of one inner table, if the outer table has one side's names too. That is what a capture leaves behind. Between two joined tables it would close a cycle, which is refused anyway.

A proxy's filter gets only the second rule, because the first would break proxies that work today and that Postgres itself accepts. A migration that moves the column from one table to the other would get past it, so a name that the outer table has lost counts too. The catalog forgets such names at a `TRUNCATE` or a new epoch, so that case is still open if nobody mends the filter before then.
With `--insecure` neither applies, and names mean what they do in Postgres. No rule can notice two columns or tables that swap names, since that is also how a column is replaced on purpose.

### Second reading

A reader who had not written the rules ran twenty pairs of a filter and a migration through a proxy. Four filters that had been served gave Bob all of Alice's rows afterwards.

| guess | outcome |
|---|---|
| The column is added to a *joined* table. | **Leaked,** in two spellings. Rule 2 was wrong about cycles: a second equality between the same two tables is a join on two columns, which the planner accepts. |
| The column moves inwards, and the outer table is truncated, or is replaced by a new one. | **Leaked.** With a new table there was never a 400 to warn anybody. |
| The name is inside a subquery on one side of the `=`. | Found by reading: the rule did not look there. It is now in the test. |
| The correlation is a row comparison, `IN (x)`, `ANY`, `BETWEEN` or `IS NOT DISTINCT FROM`. | Wrong guess. The planner refuses those before the migration, so nobody can have been using one. |
| The inner table loses a column, and its name falls to the outer one. | Wrong guess. The planner refuses each result. |

Keeping the history of names across a `TRUNCATE` would have left the new table and the new epoch open. So rule 2 now asks nothing of the outer table. A subquery's tables must be joined without its correlation, so a capture always leaves an equality that joins nothing new: within one table, or beside another between the same two.
Such an equality must have qualified names. The price is that an innocent `WHERE paid = total` in a subquery is refused too, until its author qualifies it. Under `OR` or `NOT`, which the first rule refused as well, it is now accepted, since no correlation can be there.
One filter in `a_name_that_can_only_be_the_inner_one_need_not_be_qualified` is of the innocent kind, and was qualified. The test's moved column no longer has a history.

## A forgotten policy

A named shape with no claim, on a table with row-level security, is refused unless it has `public = true`. The flag is a field of the catalog's table, so every node sees it change at one position.
Making it a new schema version would have been one line, but every client of the table would refetch, at the upgrade too. Instead the table's subscriptions are planned again, as for a name that may have changed, and only the refused shapes end.
Without event triggers the monitor brings the change, as it does for a catalog of the last release. The decoder used to drop a table whose checked definition differed in any way, and now lets this one field differ.

`require` counts as a claim. A subquery's table counts as well as the outer one. A declared claim is unused if the shape still parses without its parameter, which needs no walk of the tree, and is not fooled by `'$1'` or a comment.

The second reading guessed at partitions, views and the upgrade, and all held: a partition or a view cannot be synced, and the flag was in the catalog by the first request. With event triggers, a row that is inserted in the transaction that enables row-level security is not sent.
Without them it is, and the shape was refused 957 ms later. Closing that second would need the check that holds up the stream to treat the flag as a migration. We documented it instead, since the rule guards a shape that was public until then.
We did not try to judge whether a claim restricts enough. `$1 = 'admin'` and `owner = $1 OR is_public` are honest filters that look like the slips.

## Variables

A name is nearly a real one if it is within two slips of it, or one for a short name, or if it is made of its words, as `ALLOWED_TABLES` and `ONLY_NAMED_SHAPES` are. Three slips would catch the first of those, but also take `API_SECRET` for `JWT_SECRET`.
Refusing every unknown name would stop any pod beside a Kubernetes service called `sharedview`. An empty variable is refused, and not taken for unset, because of `SHAREDVIEW_ALLOW_TABLE=${TABLES}`.

A second reading found that a name with one word more, such as `ALLOW_TABLE_LIST` or `PEER_SECRET_FILE`, was only logged. So was one with both a slip in the prefix and another form of a word. Both are now refused, but a longer name only while the real variable is unset, since entry points read `_FILE` into it.
A single word, such as `SHAREDVIEW_TABLES`, is still only logged. `URL` and `HOST` are single words too, and belong to applications.

Trimming a secret's line end would have broken a set-up in which both sides read the same file, which worked. So both spellings are accepted.

## Caches

With a secret, responses are `private, no-store`. `private, max-age` would let a browser keep pages, and then give them to the next user who signs in there.
A proxy opts in by sending the secret as `shared_cache_secret`. A plain `cache=public` was the first idea, but many proxies pass on whatever parameters the client adds, and the choice also switches [signed handles](signed-handles.md) off.
Our `nginx.conf` makes equal requests wait for the first, and they would have waited for a response that it may not share. It now bypasses its cache for them.

## The data directory

The process sets its umask, which covers the files of every library, and closes whatever it finds in the directory at each start. A mounted volume often belongs to root and cannot be closed, so it is then enough that its contents are. Spool files were already inside it, and have no name.

## Tests

No test was deleted or loosened. `published_keys_rotate_and_cannot_be_used_as_secrets` gained the 503. The test bed starts its nodes with open metrics, so that the attacks on a node's memory still make it render them.

## A 414 that a page can read, which was taken out

Hyper's own 414 has no CORS headers, so a browser reports a network error. `e23254b6` watched the request's line, answered for itself, and then read the rest of the request so that closing would not reset the connection.
Its test passed on busy cores, and failed on idle ones with a broken pipe while it was still sending. By reading, the cause is that the rest is charged to an anonymous connection, which is closed after about 100 KB. A longer URL then works only if the kernel's buffers take it first.
The change was reverted with its test. A second try must discard that input without charging it as memory, and bound it in some other way.
