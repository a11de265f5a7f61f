# Making the tests faster

## The problem

At `4bf6f264`, CI took 27 minutes on 32 cores, as one chain: Clippy, the client's tests, 56 test programs one after another, a release build with LTO, and 19 scripts of known issues. Nothing printed its time. Several programs hold one long test, so the machine was nearly idle for minutes at a time.

## What the parts cost

These are from one run each, on four cores of a machine whose load average was about 60. So trust the CPU times more than the elapsed ones.

| part | CPU | elapsed |
|---|--:|--:|
| Building the tests, with the libraries already built | 50 min | |
| Building `cargo-nextest` | 6 min | |
| Building an earlier release, for the upgrade tests | 15 min each | |
| The client's own tests, of which `tabs.test.ts` is the longest | 3.5 min | 93 s for that file |
| The planted bugs, on one thread | 178 s | |
| The engine's 16 random tests, on eight threads each | 40 to 162 s each, of the four timed | |
| The longest round of faults, and the power cuts | 275 s, and 207 s | 138 s, and 122 s |
| The 189 end-to-end tests | 14 s each, in a sample of 23 | 18 s each |
| The 349 tests of the protocol | 3.4 s each, in a sample of 47 | 8 s each |
| The 504 tests of the source | 9 s each, in a sample of 28 | 16 s each |
| The nine scripts that are not timed, on a debug build | 62 s | 88 s, one at a time |

That comes to roughly 15,000 CPU-seconds of tests, or 8 minutes of 32 full cores. With the build, no arrangement can do much better than 12 minutes.

## Options

| option | verdict |
|---|---|
| Run the test programs side by side | Each starts a thread for every core, so hundreds of servers would run at once. |
| One program for all tests | It keeps the single pool of `cargo test`. But several tests need a process of their own, and each edit would link everything. |
| **`cargo-nextest`, with weights** | One pool, a process for each test, and an order. It is built from its own crate while the tests are. |
| Lint and the client's tests beside the pool | It hides about two minutes, but puts compilers beside tests that have deadlines. They run beside the build instead, which has idle cores and no deadline. |
| Keep the release build, for the scripts | The scripts that are not timed show the same failures on the debug build. `cargo check --release` still finds code that compiles only in tests. **CI no longer links or runs an optimised build,** which `make dist-test` and `make bench` do. |
| Keep the timed scripts in CI | It accepted them whether they passed or failed. They are now `make known-issues-timed`. |

No test was dropped, and none is retried. There are no doctests today, and `cargo test --doc` still runs, since nextest would skip one.

## The weights

A test takes one of the pool's slots, and more if it is known to keep several cores busy. A round of faults used about two cores and takes four slots. A cluster with a browser takes two, and a test with eight threads takes eight. Before, 32 end-to-end tests ran at once, with a compiler beside them, so they now have more room than they had.

Nextest starts tests strictly in order. A wide test at the head of the queue therefore leaves slots idle until enough are free. Our first order put the widest just after the rounds of faults, where it would have waited for minutes. It now follows short tests.

## What we guessed wrongly

- **The earlier release did not share the libraries.** Its comment said so, but `codegen-units` was set for the whole profile, which gave every library another hash. It is now set for each of the workspace's own packages.
- **Nextest cannot be run as a bare program.** The upgrade tests call Cargo, and only `cargo nextest` passes the toolchain on. Without it, one library's own `rust-toolchain` file chose a compiler that was not installed.
- **Two releases cannot be unpacked at once.** They share their files in the target folder, so the second would have taken the first's build for its own. A lock now covers the unpacking, the build and the copy. This was found by reading.

## What it takes

`make test` took 982 s in a clean clone of `73920182`, on 32 cores that other builds shared, though at a lower priority. Of that, 684 s was the pool of 2,252 tests. `make check` has not been timed.

A later run at a load of 110 had failures that were not all the load's. One was [a real wait for a lock](bugs/watermark-is-taken-for-a-locked-table.md). Another showed that the fault campaign's guard on old offsets had gone blind, since it forged them without a hash, and [those are now always refused](bugs/bare-offset-keeps-what-a-restore-undid.md). Only its planted leak showed that.
