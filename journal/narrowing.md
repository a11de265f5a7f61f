# Narrowing a named shape

## The problem

Every filter and sort of a screen needed a named shape of its own. Opening one issue read all 100,000 that its user could see, since rows were always looked up by the claim. A longer list downloaded all its rows again. The first part landed in `be983327`.

## Where the client's filter goes

Only the last was built.

| option | verdict |
|---|---|
| `AND` it to the shape's filter | Results are safe, since false overrides an error. But the log's screen, a cohort's common conditions and a filter that is sent to the store would all run it on hidden rows, and in shared work. |
| `CASE WHEN shape THEN client END` | It evaluates the shape twice, and a shape with no subquery would still take the client's work to the store. |
| A field of its own beside the filter, as a subset has | Every walk of a filter would have to know of it: digests, enums' labels, columns read, constants. One that did not would give wrong rows. |
| **One conjunct, `Op::Narrowing`, which evaluates to true** | Every walk sees inside it, and no evaluation does. Code that does not know of it sifts by the shape alone, which is safe. Only `Select::matches` tests it. |

The price is that the log is not screened by a client's conditions. Its plain equalities do route, since a lookup in a hash table cannot fail. A window seeks by the client's bounds only if its groups have no hidden rows, and otherwise scans from its start.

## Which of its keys are used

| for `project_id = 7` under the user's projects | verdict |
|---|---|
| Look up the constant, and test afterwards | It reads other people's groups. |
| Choose between two plans at admission, by asking the views | The handle's paths would depend on data. Rejected on paper. |
| Always copy the condition into the subquery | The subquery is then not keyed. It gets views of its own, and opening walks all 50,000 values. Kept only where it selects a primary key, and so becomes one lookup. |
| **Keep the claim's path, and list only the wanted keys that the views contain** | `AccessPath::only`. Whatever ignores it is slow and safe. Moves ignore it. |

A unique key is allowed in the outer query and in its own subqueries, and no deeper, since hydration follows a view's values without testing its filter. A catch-up during which one of the views changed may read the history under a hidden parent. Nothing of it is sent or charged.

A unique lookup is charged by its number of keys. That is rounded up to a power of four and kept in the plan, so that a subscription needs no more memory and an edge no further call.
A narrowed query that reads only the shape's own groups is charged nothing. Otherwise one division by zero would have cost two minutes of 429s.

## Growing

| option | verdict |
|---|---|
| Change the limit inside the stream | The stream would no longer be a function of the query and the log. |
| Read at the head, and skip the rows whose hash the client sends | A busy list would seldom match. |
| **Read at the client's position, and skip the smaller limit** | The smaller window's handle is checked as for a resume, so the larger stream begins no earlier than that one did. |

The client's core does this for any query that differs from a published one only by its limit. So React and tabs need no code for it. It takes a page, a catch-up and a frame, which is two round trips more than it need be.

## TanStack DB

Its pages become one growing window, and its cursors are ignored, so no row can fall between two pages. With its default order of strings, which timestamps are to it, its loader follows the first page by asking for every row. The adapter therefore sets `lexical`.
Version 0.9.2 also asks for every row when one leaves a list. Answering that with the window would be right until the list grew, of which the adapter would not be told. So it gets what it asks for.

## Tests

The engine's random test, the simulation, the comparison with Postgres and the checker each have narrowed queries. With a catch-up that forgot keys which are admitted during its span, the random test failed at its third seed. The simulation's channels have none, and it grows no window.

| changed test | why |
|---|---|
| `a_path_from_a_claim_is_taken_before_one_that_the_client_chose` | Its `id` is no longer unique. Its cases and answers are the same. |
| `a_token_reaches_its_own_rows_and_nothing_else` | `where=true` gets a 200. |
| `a_shape_gets_the_status_that_its_request_would`, and the client's list of mistakes | The refused option is `columns`, and not `where`. |
| The adapters' refused mode | It is `progressive`, and not `on-demand`. |

## Second reading

A model that wrote none of this read the server's side. It found these, and each has a test that failed first.

| bug | fix |
|---|---|
| A plan's charge was the largest of its selects'. So if one select had a `request` key or a listed column, another's unique lookup was charged by bytes, and a 429 revealed a hidden row and its size. | Such a query is planned again without those lookups. |
| A subset that chose its own keys paid only for the shape's lookups, and so had no budget. | It is charged by bytes. |

These guesses were wrong:

- *Shared work runs a client's filter, or skips it.* A narrowed select is never `keyed`, so it is not decided once for all, and has no summary. The store's filter, the screen and common conditions leave `Op::Narrowing` out. Sifting uses only its plain equalities.
- *An order fails on a hidden row whose text is too long.* Only admitted rows are checked. A test now shows it, for a first sync and a change.
- *A window grows across a restore or a migration.* The smaller handle is judged as a resume, and the larger window must have the same identity and incarnation. This was only read.
- *A partial unique index counts as a unique key.* The catalog leaves those out.
- *`23bc984e` weakened the simulation.* Its second pass had resumed a narrowed stream with the plain shape, which is another query. The checks and the random draws are unchanged.

These stay open, and none was measured:

- A user's lists and plans are bounded only by their number of queries ([since closed](filter-memory.md)). Removing a plan visits every sieve.
- A window under a keyed subquery ignores `AccessPath::only`, and the store is not given a client's filter. So a selective narrowed window reads all of its user's rows up to its last.
