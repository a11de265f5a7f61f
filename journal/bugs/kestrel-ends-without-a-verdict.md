# Kestrel ended without a verdict

A model found this at `a105ae6d`, while timing the fixes. It has no script.

**How it showed.** All three runs of the rough mix ended with "invalid digit found in string", after their load and before their report. So did the `smoke` profile. No test runs Kestrel with Electric's client, so CI had passed.

**Cause.** [A fix](event-stream-keeps-a-row-that-a-restore-undid.md) puts white space after the position on that client's event streams. Kestrel's own clients were taught that, and its reader of Electric's clients was not. It is the break that the changelog warns of, in our own program.

**Fix.** That reader trims the position. It costs nothing.

**Test.** `a_position_from_an_event_stream_is_read_without_its_witness`, in `tools/benchmarks/kestrel/src/client/real.rs`.
