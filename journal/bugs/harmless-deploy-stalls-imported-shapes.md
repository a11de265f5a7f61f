# A function that was created again unchanged stalled imported shapes

Found by a model's review of the operator's work at `abec9e5b`. Its script is `oncall/harmless-deploy-stalls-imported-shapes`.

- **How it showed.** A deploy ran `CREATE OR REPLACE FUNCTION` with the same text, and then locked a table that the policy names. Live clients got nothing for the 12 s of that lock.
- **Cause.** Any write of the function put the shape in doubt, and only printing the policy, which takes that lock, could end the doubt.
- **Fix.** The stamp has the stored definition, so there is no doubt. Each function is also printed apart from the policies that call it. [The design](../design/imported-premises.md) has the options and the cost.
- **Test.** `a_change_that_keeps_the_meaning_ends_no_stream_even_if_a_lock_follows`, in [`changed_rights.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_rights.rs).
