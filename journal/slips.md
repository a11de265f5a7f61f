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

## A forgotten policy

A named shape with no claim, on a table with row-level security, is refused unless it has `public = true`. The flag is a field of the catalog's table, so every node sees it change at one position.
Making it a new schema version would have been one line, but every client of the table would refetch, at the upgrade too. Instead the table's subscriptions are planned again, as for a name that may have changed, and only the refused shapes end.
Without event triggers the monitor brings the change, as it does for a catalog of the last release. The decoder used to drop a table whose checked definition differed in any way, and now lets this one field differ.

`require` counts as a claim. A subquery's table counts as well as the outer one. A declared claim is unused if the shape still parses without its parameter, which needs no walk of the tree, and is not fooled by `'$1'` or a comment.

## Variables

A name is nearly a real one if it is within two slips of it, or one for a short name, or if it is made of its words, as `ALLOWED_TABLES` and `ONLY_NAMED_SHAPES` are. Three slips would catch the first of those, but also take `API_SECRET` for `JWT_SECRET`.
Refusing every unknown name would stop any pod beside a Kubernetes service called `sharedview`. An empty variable is refused, and not taken for unset, because of `SHAREDVIEW_ALLOW_TABLE=${TABLES}`.

Trimming a secret's line end would have broken a set-up in which both sides read the same file, which worked. So both spellings are accepted.

## Caches

With a secret, responses are `private, no-store`. `private, max-age` would let a browser keep pages, and then give them to the next user who signs in there.
A proxy opts in by sending the secret as `shared_cache_secret`. A plain `cache=public` was the first idea, but many proxies pass on whatever parameters the client adds, and the choice also switches [signed handles](signed-handles.md) off.
Our `nginx.conf` makes equal requests wait for the first, and they would have waited for a response that it may not share. It now bypasses its cache for them.

## The data directory

The process sets its umask, which covers the files of every library, and closes whatever it finds in the directory at each start. A mounted volume often belongs to root and cannot be closed, so it is then enough that its contents are. Spool files were already inside it, and have no name.

## Tests

No test was deleted or loosened. `published_keys_rotate_and_cannot_be_used_as_secrets` gained the 503. The test bed starts its nodes with open metrics, so that the attacks on a node's memory still make it render them.
