# Windows fill a node that has room

**Found by** a model's review of the fixes to `--memory`, with `opscheck/ways-to-fill-a-small-node`, case `windowsOnce`. No release had it.

**How it showed.** One user opened 40 windows of the same 1,000 wide rows on a node with `--memory 512MiB`. In each of three runs 24 got a 503, and sometimes another user did too. The process had 200 MiB, and its account said 540 to 900. `abec9e5b` served all 40.

**Cause.** Each page that a window reads counts all its rows, although pages can share one copy with the cache of groups. `abec9e5b` counted as much, but was full only if the process really was that large. That check went when the account alone came to decide.

**Fix.** A worker's caches are charged no more than the whole process has resident. Capping them at `--window-bytes` would have hidden the pages that really are copies.

**Test.** `windows_that_count_the_same_rows_many_times_do_not_fill_a_small_process`, in `crates/serve/src/memory.rs`.

**Cost.** One atomic load at each tick. Several workers can still count the same rows once each.
