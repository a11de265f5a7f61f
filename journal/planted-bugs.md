# Planted bugs are switches

The 47 deliberate bugs were patches. Any change near one failed CI until its patch was moved, `make planted` built the engine once for each, and so CI never ran any. A refactoring of the engine would have broken 26 at once.

| how to keep them out of a release | verdict |
|---|---|
| A Cargo feature | Features are unified across a workspace, so `cargo build --release --workspace` would have switched it on for the binary. |
| A `--cfg` flag | It rebuilds every library in a second target folder. |
| `debug_assertions` | **Chosen.** Every test build has the switches, and in a release the macro expands to `false`. `make dist` searches the binary for the names. |

The switch is one atomic for the process and not for a thread, so that it will reach a node's workers. CI's hunt therefore has a test binary to itself. The cost is a condition in the real code, and that a debug build of `sharedview` obeys `SV_PLANTED_BUG`.

## No known seeds

The plan was to list a seed that catches each bug. But a seed replays only on one commit: `overrun-unproven` was caught first by seed 9, and an hour later by seed 40. Such a list would fail CI whenever the engine's timing changed, just as the patches did.
So the list says how rare a catch is, and CI searches. It hunts the bugs that one seed in three catches. With one in ten, the test had not ended after four minutes on three busy cores. I blamed the 600 virtual seconds that a stuck client was given, and made that 60 without a response. It was not enough: with `move-late`, one seed of streams ran for over 20 s, while others failed at once.
A round waits for every seed that has begun, so CI now hunts on one thread. A bound on the work of a seed would be the better cure.
The figures come from one to three catches each, and can be off by a factor of five: `undone-rows-kept` measured 36 and then 202.

## Tests that changed

`every_planted_bug_still_applies` went with the patches. `the_planted_bugs_are_those_that_are_listed` takes its place. `make planted END_TO_END=1` became the variable above.
