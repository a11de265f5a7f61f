# A skewed clock reveals part of a lapse

A model's review of the core at `a105ae6d` suspected it, and the last check of the promises showed it, with [`admitted/skewed-clock-reveals-a-lapse`](../../tests/known-issues/admitted/skewed-clock-reveals-a-lapse.mjs). **Open.**

- **How it shows.** Postgres's clock is 30 s ahead of the token issuer's. A user who regains a claim is sent a row that was written and deleted 10 s before they were let back in. With a right clock they refetch.
- **Cause.** [The rule for lapses](returning-member-is-sent-what-was-deleted-meanwhile.md) compares a token's times with commit times. So it misses as much of a lapse as the skew, less 5 s. At `e2cbe868` the whole lapse was sent.
- **No fix was built.** It was found shortly before the build was frozen. The leader could measure Postgres's clock against its own, and nodes could widen each lapse by the difference. That would still trust the issuer's clock, as a token's expiry does.
- **The manual** said that clocks never affect an answer. It now names this exception, which weakens D97.
