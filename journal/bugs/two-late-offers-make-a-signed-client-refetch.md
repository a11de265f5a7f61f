# Two late offers make a signed client refetch

**Open.** The campaign's awkward round found it with seed 34, once its nodes had a secret.

- **How it shows.** With `--electric-subsets`, a signed client begins with three subsets at once, and the first 409s of two of them arrive late. Its stream is then told `too_old`. Two of the round's clients met that while a cut-off leader delayed their requests. No answer was wrong.
- **Cause.** The client keeps the first offer's start as its offset, and the last offer's handle, whose seal begins later. `reaching_back`, in `crates/http/src/electric/subsets.rs`, takes an earlier seal from `expired_handle`. But the second offer has replaced the first there.
- **Test.** `known_issue_two_offers_that_come_late_cost_no_refetch`, in `crates/sharedview/tests/protocol/attacks/newcomers.rs`. With one late offer, the test before it passes.
- **What is left to try.** Only the offset still comes from the first offer, so a subset's offset could carry its seal. That changes its format, and was not tried.

The awkward round can fail for this until it is fixed. The rounds that CI runs have no client that asks for subsets at once.
