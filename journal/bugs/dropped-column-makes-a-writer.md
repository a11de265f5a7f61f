# A grant on a dropped column made a role's time zone count

A second model's reading of [the new search for writers](roles-with-zones-stop-the-engine.md) found it, with `dropped-column-makes-a-writer`. It was in no release.

- **How it showed.** A role with its own zone could once update one column, which was then dropped. It could only read, but filters that depend on the zone got a 400.
- **Cause.** Postgres 15 keeps a dropped column's grants in the catalog, and the search read them.
- **Fix.** It leaves out dropped columns, at no cost.
- **Test.** `a_role_counts_however_it_may_write` in the source's tests.
