# A proxy's handle from an earlier release had no term

The model that gave a proxy's requests their terms left this open, and [a second one](../engine-fixes-reading.md) closed it.

- **How it showed.** A user who kept a handle from `4bf6f264` could return with it at any later time, and was sent all that had come and gone. Only a change of `--secret` ended that.
- **Cause.** Such a handle has no end of its term, and was taken to have had no lapse.
- **Fix.** A leader that finds tables in the catalog and no `terms_since` records the time there. A handle with no term and no user is treated as if its last request had been made then.

| option | verdict |
|---|---|
| Refuse such handles | Every client of a proxy would refetch at the upgrade. |
| Count from the node's start | Each restart would begin a new term. |

The rule begins with the upgrade. The earlier release kept no record of when it had served a handle, so it stays as open as it was for what happened before, until that passes `--retention`.

The test is `a_proxys_handle_vouches_for_one_term_from_the_upgrade`, in [`upgrade.rs`](../../crates/sharedview/tests/end_to_end/cluster/upgrade.rs).
