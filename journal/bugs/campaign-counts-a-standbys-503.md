# The campaign counted a standby's 503 as a needless refusal

**How it showed.** At `a2b0756`, `faults run --seed 740111 --only Handover --subscriptions 200 --commits 200` failed with 581 `Refused`. Seed 740110 with `--power-cuts` failed with 583.
Every round of handovers would have, so a plain `make faults` could not pass. `make test` allows refusals, and so did not show it.

**The cause** was in the checker. That round sends its clients to both processes, and a standby rightly answers 503. [The rule that replaced E5](../faults.md#the-checkers-excuses-removed) allows a 503 only during a failure.
In both records, every refusal outside a failure was a 503 from the standby of that moment. Neither had any other violation.

**The fix.** The round notes which process each handover leaves as the standby. That process may answer 503 until the next handover. Any other status from it, and a 503 from the process that serves, are still violations.
The load, the limits and the seeds are unchanged, and so is the rule for a cluster. Both seeds then passed, against the same engine.

**The test** is `only_the_standby_of_the_moment_may_answer_503`, in [`answers.rs`](../../tools/testing/checker/tests/answers.rs). It fails without the fix.

The model that ran the check of `a2b0756` made this change.

**A second reader** found that it hides no refusal of the process that serves. The round names a standby only after that has answered 202 and the other 200, and the next handover replaces the name from its start.
A cluster's rounds name none. The test also fails if any process is excused, and a round with seed 740311 passed. The rule does not read the reason of the standby's 503, but a standby has no other answer to give.
