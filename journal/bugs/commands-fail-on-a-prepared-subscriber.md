# `shapes check` and `explain` failed on a prepared subscriber

A model's test of the operator's tools at `a105ae6d` found it, with `runbooks/commands-fail-on-a-prepared-subscriber`.

- **How it showed.** Where the manual's query had made stand-ins for the engine's tables, both commands failed with an error of Postgres for a table whose key is a unique index.
- **Cause.** They read any `key_choices` in the engine's schema, and the stand-in's columns are text.
- **Fix.** They also ask for a column's type, and otherwise go by the indexes alone.
- **Cost.** None.
- **Test.** `the_tables_made_for_a_subscriber_are_replaced_once_nothing_feeds_them`, in `grants.rs` of `postgres`.
