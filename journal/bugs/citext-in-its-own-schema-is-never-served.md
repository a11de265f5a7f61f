# A `citext` key was never served if the extension had its own schema

Found by a model's review of aggregates and types at `e2cbe868`. Script: `totals/citext-in-its-own-schema-is-never-served`.

**How it showed.** With `citext` in a schema that `PUBLIC` cannot use, as on Supabase and Heroku, `email = $1` got a 503 for ever once the table had an index on `lower(email)`.

**Cause.** A read cast each key column that is not built in to its type, by name. The table's reader role has no right to look up names in the extension's schema.

**Fix.** A key that is the `lower` or `upper` of a column casts it to `text`, which is also how Postgres spells the index. The only other type that a key names is an enum, whose schema the reader is granted. It cost nothing, and nothing failed on the way.

**Test.** `a_citext_is_a_key_even_if_its_extension_has_a_private_schema`, in [`filters.rs`](../../crates/sharedview/tests/end_to_end/filters.rs), got a 503 without the fix.

**Second reading.** Of 39 queries on `citext`, `ltree`, `hstore`, enums and domains in private schemas, 34 gave as many rows as Postgres, and 5 were refused as unsupported.
