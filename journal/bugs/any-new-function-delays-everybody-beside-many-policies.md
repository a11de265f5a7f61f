# Any new function delayed everybody beside many policies

Found by a model's review of the operator's work at `abec9e5b`. Its script is `oncall/any-new-function-delays-everybody-beside-many-policies`.

- **How it showed.** With 80 policies that reach 100 functions, each `CREATE FUNCTION` made every client 5 s late, although no shape was imported.
- **Cause.** The stream waited for a query that searched each function's body once for every caller, for all tables with row-level security.
- **Fix.** Only the premises of imported shapes are looked at, and they name their functions. For a file of the last release, each body is searched once. [The design](../design/imported-premises.md) has the options and the cost.
- **Test.** `no_policy_is_looked_at_unless_a_shape_is_imported`, in [`changed_rights.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_rights.rs).
