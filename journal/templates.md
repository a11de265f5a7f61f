# A plan for each text

## The problem

At `4bf6f264` every query was parsed, bound and planned, which was a quarter of a serve node's time for an opening. A narrowed query now needs two plans, its own and its scope's, and after a failover a million queries must be admitted in two seconds. A census of Kestrel's screens had found that 227 texts predicted all of 259,000 plans.

The difficulty is that a plan can depend on its values. These are all the ways that reading the binder and the planner found:

| a value decides | where |
|---|---|
| a boolean or a NULL that stays in the plan, as in `done = $1`, `$1 = ''` or `nullif($1, '')` | `bind/typed.rs` |
| whether a list is empty, has one item, or is short enough for a composite or a unique key, and which charge applies | `bind/compare.rs`, `bind/scalar.rs`, `paths.rs`, `paths/client_keys.rs` |
| a range's grid, a prefix's length, a jsonb path, and whether any of those is a key at all | `lookups.rs` |
| whether two lists under `OR` are joined, or a route has the same keys as a path | `Expr::any`, `paths.rs` |
| whether a relation's subquery is implied by its parent's | `relations/implied.rs` |
| the moment that is compared with `now()`, and whether the time zone matters | `clock.rs`, `bind/zone.rs` |
| an error: a cast, a pattern, a rounded item, a zero byte, or one of four bounds on size and work | |

## Options

Only the last was built. The figures for the others are estimates.

| option | why not |
|---|---|
| Accept a parameter only if it goes through a cast into a comparison or a key | It was the first design. But even `a = $1 AND b = $2` derives a composite key, and `id = ANY($1)` has a charge for each length. Each further case would repeat a rule of the planner's in a second place. |
| Keep the syntax tree, and bind and plan again | It saves only the parsing. |
| Derive the constants, and run the choice of access paths again to compare it | It is exact without touching that code, but takes some 50 allocations for each select, and so 5 to 10 µs. |
| Key the cache by the lengths of lists as well | `= ANY($1)` would have a plan for each length, and it does nothing for ranges. |
| **Record what planning does with the values** | Chosen. |

[The recorder](../crates/query/src/recipe.rs) is given each function that derives a constant or makes a decision. It calls the function, and keeps it with the outcome. So a rule is written once, and a recipe is those functions in order. A text has up to 16 recipes, one for each course that planning has taken. Reading a constant in the ordinary way pins it to its present text, so a rule that was not converted, such as the field of `date_trunc`, costs a recipe for each value and is still right.

A recipe gives up, and the query is planned as before, if a list has a NULL or over 1,024 items, or the values take over 262,144 steps. No recipe is kept for a plan that earlier statistics chose, or that avoids a group which is too large.

[The cache](../crates/serve/src/templates.rs) holds a template for as long as the epoch, the catalog and the columns' leases last. A change to the catalog drops nothing at once, since freeing thousands of plans would stall the worker. It evicts stale templates first, then those that only one user has used, and then the least recently used. It asks the account for its share of any excess only once a second. Asking at each insertion would evict more than it added for as long as the row cache kept the account near its mark.

## What it gained

`cargo bench -p sv-query --bench recipes`, in release without LTO, on a 32-core Xeon VM with a load average over 100. Each figure is the best of 200 rounds, in one run. The named shape has two nested subqueries. Binding includes the cache's key and `Query::hash`.

| µs | parse and plan | and record | bind | `paths_hash` | bytes charged |
|---|--:|--:|--:|--:|--:|
| a whole named shape | 68 | 81 | 1.6 | 0.2 | 8,400 |
| narrowed by two equalities | 85 | 82 | 3.1 | 0.2 | 10,800 |
| a later page of a window | 120 | 129 | 3.3 | 0.2 | 11,200 |
| `ILIKE` | 110 | 107 | 3.5 | 0.2 | 10,900 |
| one row and its relation | 168 | 174 | 4.1 | 0.2 | 17,900 |
| `id = ANY($1)`, with 100 ids | 122 | 126 | 46 | 2.1 | 9,500 |
| a range, with no named shape | 21 | 23 | 2.5 | 0.2 | 6,600 |

The floor is about 1 µs, for the three to six BLAKE3 hashes that handles fix. A list cost 0.45 µs an item, because its text is parsed, printed and parsed again, as in planning. Printing was a third of its instructions, and now writes to one string.

`cargo bench -p sv-http -- 1500 lenses` opens six queries on each of 1,500 channels, and resumes them on a second node. It counts the CPU time of the whole process, with the client, the engine and an allocator that counts bytes. The three variants were one binary with temporary switches, run in turn three times at a load average of about 100.

| µs for each query | `add` | resume |
|---|--:|--:|
| no templates | 783, 888, 767 | 1,122, 1,016, 870 |
| templates | 199, 158, 129 | 152, 135, 109 |
| and the rule's terms remembered | 161, 123, 107 | 126, 148, 127 |

A resume sends no rule, so the last two figures of that column show the noise. The gain is several plannings' worth, because a narrowed query is planned at each of its admissions, and again if it gives up its lens. Without lenses, templates alone gave 173 and 137 µs in one run, and no baseline was measured.

Lexing the named shape's filter for each page's `rule` was a surprise: 7.4% of all samples, and 0.8% afterwards. A token's claims were already remembered, but only for the last 1 MiB of tokens, so a busy node verified a channel's token again at each navigation. It now also remembers the hashes of 100,000 tokens, and then only decodes the claims. That gain was not measured.

## How it is tested

- A debug build plans each query that a template has answered, and compares the two. So do all the simulations.
- [A random test](../crates/query/tests/query/recipes.rs) gives each text 16 sets of awkward values, with claims, narrowing, windows, aggregates and relations. Every recipe that accepts a set must agree with planning. It passed on 15,000 texts.
- Each of 22 checks in the recorder was switched off in turn, in a scratch copy. The first tests noticed 17. Fixed cases were added for the other five: the bounds on a list, on the parameters' bytes and on the constants' bytes, a trimmed item, and a route with the keys of a path. The test that was meant for the bounds had passed because its recipes gave up for other reasons. The bounds on a filter's weight and on an aggregate's lists, and the check of `_` in `SQL_ASCII`, have no such test.
- The planted bug `template-outlives-its-catalog` is caught by one seed of `screens` in three.

A text with no values gets no template. Until that was so, each shape with inline constants left its plan behind, and a further subscription cost 10 KB in place of 2.

## What is left

The aim was 10 µs from a URL to a plan and a holder. **It was missed:** in the benchmark above, authorizing takes about 19 µs, and all of a query's uses of templates 17. These are shares of its samples with lenses, where the whole was 136 µs for a query, and some overlap. No one function is worth much, and most of the rest needs a change in how the callers are arranged.

| % | what | what to do |
|--:|---|---|
| 12 | `Templates::bind` | It runs for each `Serve::subscribe`, and again in `make` if the query gives up its lens. Pass the `Planned` on, and admit once. |
| 7 | `Admission::meter` | It subscribes only to ask `has_clients_time`, and on a resume admits a second time to load the views. Do both on the subscription of the real admission. |
| 7 | `KeptShape` | `Member` and `Narrowed` each compress the shape, and each admission unpacks it. Keep one. |
| 5 | building the `Shape`, `name_of` | See below. |
| 2 | `revised_at`, in `is_outdated` and elsewhere | It walks the plan's columns at each `find`. It can change only with the catalog. |
| 2 | `Holder` | Four hashes that handles fix. `Cipher::sign` and `Dictionaries::keep` encode into a vector that grows from nothing, so give them one of 1 KiB, as `sv_query::digest` has. |
| 2 | the token | One real verification for six queries. |
| 1 | quotas and `footprint` | `hold_filter` and `count_shape` scan the user's lists, and `footprint` scans the filter. |

The root of most of these is that a `Shape` holds its texts, so about 500 bytes are copied, encoded or hashed a dozen times for each query. A `Shape` that was an `Arc` of its text, with that text's digest, and its own values would replace `KeptShape`, `Shape::text`, the cache of rules and most of `name_of`. It would also be what a query keeps, where the benchmark now holds 3.8 KB for each, of which `Member` and `Grant` were not reduced. It touches every crate that builds a shape, so it was not begun.

In a wave of one new text, every query that arrives while the first still waits for its arrangements or leases is planned too.
