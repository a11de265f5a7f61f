# Raising the tickets' lifetime revealed a lapse

Found by a model's review of the permissions at `abec9e5b`. Its script is `guards/longer-ticket-lifetime-reveals-a-lapse`.

- **How it showed.** A proxy refused a user for 25 s, and then let them have a ticket of 8 s. The node restarted with `--ticket-lifetime 10m`. The user resumed their old stream with that ticket, and was sent a row that had existed only while they were shut out.
- **Cause.** A ticket had only an expiry. The node that opened it took its own lifetime off that, to learn when it had been issued.
- **Fix.** [The ticket](../../crates/http/src/access/tickets.rs) seals its time of issue, after the fields that it had, so nodes of the last release still open it. One without that time vouches only from the moment at which it is shown. The lifetime in a ticket's prefix could not serve, since the client can change it.
- **The same mistake elsewhere.** A proxy's handle from before `abec9e5b` is also dated by the opening node's lifetime. Every later handle has its own end, so we left that.
- **Cost.** About 14 more characters in a ticket. A client that resumes with an old ticket just after the upgrade may refetch.
- **Tests.** `a_longer_lifetime_does_not_make_an_earlier_ticket_vouch_for_more`, in [`lapses.rs`](../../crates/sharedview/tests/protocol/attacks/lapses.rs), and one for undated tickets beside the code.
