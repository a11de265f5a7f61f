# Whole-program optimisation, for the files of a release only

[The new path's profile](time-at-c11c7339.md) is flat, so a gain from the compiler would count everywhere. [An earlier trial](cpu.md#what-is-left) found 5 to 8% for fat LTO with one codegen unit, on another design.

Both builds are of `40393311`. They ran in turn, thin first, on an idle VM with 32 AMD EPYC cores.

```sh
SEED=9201 SECONDS_MEASURED=20 tools/benchmarks/kestrel/measure target/release/sharedview screens/4
```

| | thin LTO, the default | fat LTO, one codegen unit |
|---|--:|--:|
| engine cores | 9.43, 8.62, 8.28 | 8.54, 7.83, 7.75 |
| of those, the serve nodes | 5.69, 5.23, 4.99 | 5.15, 4.79, 4.72 |
| the time for all clients to gather | 32.0, 30.7, 28.7 s | 28.3, 27.6, 26.0 s |
| the build of the engine, Kestrel and the producer, both at once | 177 s | 673 s |

Each pair differs by 6 to 9%. Every run was cheaper than the last of its kind, and NATS, which did not change, also took a sixth less beside the fat build. So some of that is drift, and the gain is probably 5 to 7%.

**`make dist` takes it, and `cargo build --release` does not.** The last step of a fat build uses one core for several minutes, which `make demo` and every benchmark would pay. The manual's figures are those of the ordinary build.

Optimising by a profile was not tried. A stored profile goes stale with each change and compiler, and it would be tuned to whatever load had made it.
