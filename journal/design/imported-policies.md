# Importing policies without guessing

`shapes import-rls` must give exactly a policy's rows, or leave its table out. At `e2cbe868` it leaked in two ways. It recognised functions by the words in their bodies, and it trusted that SQL which Postgres has printed means the same when it is parsed again.

## The design

**Every function is written out, and only then are claims found.** `auth.uid()` is no longer special. What is left is Postgres's own operations on `current_setting`, and a few identities that hold for every token turn those into parameters. For example, `coalesce(nullif(x, ''), x)` is `x`. Whatever no identity covers, such as a lone `nullif`, stays in the filter.

**A claim has the value that Postgres would read.** `optional` makes an absent claim NULL, and `as` names the operator. A shape's parameters are texts, so `NULL` is written into that user's filter, and no message between nodes changes.

**Printed text is checked against the stored tree.** Postgres keeps a policy, a default or a parsed body as a `pg_node_tree`, which has the id of each operator and the collation of each call. The printed text is parsed again with the operators that a filter has, and the two lists of ids must be equal. Each must be Postgres's own or `citext`'s.

## What was not chosen

- Passing the whole token as one `jsonb` would need no identities. But each renewed token would be another query, and no shape could be planned before a user asks for it.
- Matching Supabase's bodies exactly would fail on the several versions that are in use.
- Comparing whole trees would leave out right policies, since printing moves casts, as into the items of an array.

## Checks

[A test](../../crates/sharedview/tests/protocol/shape_tools/random_policies.rs) writes 60 random policies with helper functions, serves what is imported, and compares five users' rows with Postgres's. Its default seed fails on the program of `e2cbe868`.
Seeds 2 to 25 (`SV_POLICY_SEED`) made 1,440 policies, of which 83 were left out. Seed 13 failed, because Postgres's own planner gave the internal error "cannot cope with variable-free clause" for a comparison of a claim with itself. The test now passes over a policy that gets an internal error. No other difference was seen.

## What is left

The engine casts a claim before it tests any row. So a token whose claim cannot be cast is refused, even where Postgres might not have reached the cast. A table is left out if a `CASE` tests the very claim that it casts. A claim with a float of 2^53 or more is refused too, since it may be a rounded id.

## Second reading

Another model imported about 100 more policies, and compared three users' rows with Postgres's. They had domains, length limits, views, partitions, scalar subqueries and odd names of claims. On tables of 120,000 rows, tokens that lacked an optional claim got the right rows, also with a filter, a window or a relation. Three things leaked, and are fixed:

- [a collation that ignores case](../bugs/imported-function-loses-a-collation-that-ignores-case.md)
- [a test for a missing setting](../bugs/imported-policy-opens-every-tenant-to-a-token-with-none.md)
- [the text of a `json`](../bugs/imported-policy-prints-json-as-jsonb.md)

`an_expiry_in_local_time_is_imported_only_from_a_database_in_utc` kept every assertion, and is stricter than before. It is right to pass over a comparison to which Postgres's planner gives no answer. But any internal error was passed over, and now only that one message is.

One regression is open. The example of a text parameter is no longer `1`, so `shapes check` can only warn about a filter such as `nullif($1, '')::bool`, and misses a misspelt column after it. It has an expected failure in [`shape_tools.rs`](../../crates/sharedview/tests/protocol/shape_tools.rs).
