# A rename locked out a fresh import, or leaked through the old one

Found by a model's review of the operator's tools at `abec9e5b`. Its scripts are `operator/renamed-column-locks-out-a-fresh-import` and `operator/renames-leak-through-an-imported-shape`.

- **How it showed.** A migration renamed a column, a table or an enum's label that a policy used. A fresh import passed `shapes check` and answered 503, through restarts too. The old file was still served, so if the old name passed to something else, it sent rows that Postgres hid.
- **Cause.** The hash is of the printed policy, which the leader printed again only if its stamp had changed. The stamp was of the stored tree, which has numbers and no names.
- **Fix.** The [redesign](../design/imported-premises.md) had cured both by the time that the scripts were run on it. A stamp has the names of all that the policy depends on, and the labels of its enums.
- **Test.** `a_name_that_a_policy_gives_up_gets_its_shape_refused_until_the_next_import`, in [`changed_names.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_names.rs).
