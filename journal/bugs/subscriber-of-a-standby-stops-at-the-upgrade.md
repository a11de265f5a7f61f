# A subscriber of a standby stopped at the upgrade

A model's second reading at `4bf6f264` found it, with `reread/subscriber-of-a-standby-stops-at-the-upgrade`.

- **How it showed.** A subscriber read a publication `FOR ALL TABLES` from a physical standby. It stopped at the engine's first start, or at [the upgrade](upgrade-stops-a-subscriber.md), and `doctor` had exited with 0.
- **Cause.** The engine asked first only if the primary had another program's slot, and a standby's slots do not show there.
- **Fix.** From Postgres 16 the publication alone makes the engine refuse, until the operator has said to go ahead. Signs of a standby are not enough, since [one that is away leaves none](standbys-subscriber-loses-an-old-key.md). Postgres 15 cannot decode on a standby, so there the slots still decide.
- **Cost.** Beside such a publication that nobody reads, a first start needs one `CREATE SCHEMA`. The upgrade from SQL schema 38 adds no table or column, and asks nothing.
- **Test.** `nor_one_that_reads_from_a_standby`, in [`subscribers.rs`](../../crates/postgres/tests/source/subscribers.rs).
