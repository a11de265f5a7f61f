# A role with a time zone for each tenant stopped the engine

A model's test of the operator's tools at `a105ae6d` found it, with `runbooks/roles-with-zones-stop-the-engine`. It came with [the rule for roles that write](filters-ignore-the-databases-time-zone.md).

- **How it showed.** With 5,000 tenants, each with a role, a table and a zone, no table was ever served. With 2,000, the monitor kept most of a core of Postgres busy.
- **Cause.** Each second, it tested every role that had a zone against a table of every owner.
- **Fix.** `zones.sql` reads the grants once, and follows them to their roles' members.
- **Cost.** A login that can write only after `SET ROLE` now counts too, so its zone has such filters refused. They were answered in UTC before. If any login has a zone, the grants are still read each second.
- **Tests.** `zones.rs` in `crates/postgres/tests/source` counts the rows that the query looks at, and tries each way in which a role can come to write.

## Second reading

[A grant on a dropped column counted](dropped-column-makes-a-writer.md), and no longer does.
