# New primary key ends queries that need the old one unique (open)

Found by a model's test of the operator's tools at `e2cbe868`. Its script, [`maintenance/new-primary-key-ends-queries-that-need-the-old-one-unique`](../../tests/known-issues/maintenance/new-primary-key-ends-queries-that-need-the-old-one-unique.mjs), is expected to fail. The cause comes from reading the code, and no fix has been tried.

- Harm: live queries with a `one` relation or a scalar subquery get an untrue 400, lose their rows and stay in `error`. New clients were refused for 58 s. (That they stay dead is apps/open-queries-stay-dead-after-a-deploy. The untrue 400 is new.)
- Takes: plain use: `ALTER TABLE users ADD UNIQUE (id), DROP CONSTRAINT users_pkey, ADD PRIMARY KEY (org, id)`.
- Promise: D52 (a new primary key costs a refetch), P18, D24.
- Cause: `Table::inherit` (crates/model/src/catalog.rs:150) puts the old `hints.unique_keys` over the announced ones. They decide whether a query is valid (query/src/relations.rs:265, bind/scalar.rs:171), but only `revise_statistics` updates them, once a minute. By reading, any shape that is deployed within a minute of its unique index is refused too.
- Suggested fix: take `unique_keys` from an announced definition, and revise that table's statistics before refusing a query for want of a unique key.
- Repeated: 2 of 2.
