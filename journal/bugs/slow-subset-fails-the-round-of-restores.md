# A slow subset failed the round of restores

CI found it at `fa2ce820`. `nor_do_restores_or_a_migration_with_the_triggers_off` failed once with two `NeedlessRefetch`, and its record was kept.

- **How it showed.** After `Restore(Unsaved)`, two clients of subsets were told `restored`. That 409 named a new start in epoch 3, which ended 0.7 s later. Their next subset was answered after 10.7 s, and they were then told `epoch`, 7 s after the disturbance had ended.
- **Cause.** The judge's. It dated a session by its first event, and so took the client's place to be newer than the disturbance. But a client of subsets has its place from the previous 409. The engine was right to refuse a place in an epoch that had ended.
- **Fix.** A session of subsets that has heard nothing from its stream is dated from that 409. The kept record then has no violation, and the round is unchanged.
- **Test.** `a_refetch_is_judged_by_when_the_client_was_given_its_place`, in `tools/testing/checker/tests/answers.rs`. The same events are still needless if the first 409 came after the disturbance.

Why a subset that meets the end of an epoch takes 10 s was not traced. It began during the failure, for which no time is promised.
