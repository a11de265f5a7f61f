# A REVOKE did not reach an imported shape

Found by a model's review of the admitted limits at `abec9e5b`. Its script is `outbox/revoke-leaks-through-an-imported-shape`.

- **How it showed.** After `import-rls`, a migration revoked `SELECT` on a table or a column, or took the role out of a group. Postgres hid the data, and the engine went on sending it, new rows too.
- **Cause.** The file had no role, and its hashes covered no grant, membership or setting.
- **Fix.** The file lists every right that the translation relied on, and the shape is refused from the commit that takes one away. A file with no hashes is refused until it is imported again. [The design](../design/imported-premises.md) has the options and the cost.
- **Test.** `each_loss_of_a_right_ends_the_shapes_streams_at_its_commit`, in [`changed_rights.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_rights.rs).
