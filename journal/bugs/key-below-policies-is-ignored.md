# A key below a shape's policies was ignored

Found by a model's review of the operator's tools at `abec9e5b`. Its script is `operator/key-below-policies-is-ignored`.

- **How it showed.** A TOML library had printed `policies` as a table of its own. A `columns` line that was added below it was accepted, and the column that it was to hide was sent.
- **Cause.** `policies` was a free map, in which only the keys of the shape's tables were looked at. The new form refuses unknown keys, but a premise has `columns` of its own.
- **Fix.** A file is refused if a key of the old form is not a table's name, or if a premise has `columns` that it does not use. A file that is already in the log keeps its meaning.
- **Test.** `a_key_below_the_policies_is_refused`, in [`changed_names.rs`](../../crates/sharedview/tests/protocol/shape_tools/changed_names.rs).
