# The memory of stores and cached rows, and a bound that holds

## The problem

With `screens` at full size on one machine, the engine held 31 to 34 GiB against a gate of 24. The two stores had 6.1 GiB, and the serve nodes' cached groups 5.3. In [the fleet](fleet-on-the-new-path.md) a serve node had 5.2 GB resident while `--memory` counted 2.6.

## Stores

A store kept up to 1.5 GiB of [small groups in memory](store-rows-in-memory.md), so that a change to one need not be written to the LSM tree. Serve nodes now cache those groups, so the store's copy is seldom read.

| option | |
|---|---|
| A smaller cache | The groups that leave are written row by row, and so is each later change. That was a third of a store's CPU. |
| Each group as one value of the tree | Compaction would copy every block several times, and it would be a new stored format. |
| **The compressed blocks of an idle group go to a scratch file, and its list of changes stays in memory** | Chosen. The file has no name, so it needs no format and no recovery. |

Nothing moves until the cache has 128 MiB. The kernel keeps the file's pages while it has room, so the machine's memory is not freed so much as made available. The file can take half of `--held-bytes` more disk.

With 1.5 million clients, six stores that held the same 12 GB of rows went from 16.3 GiB to 8.6, and their caches from 8.4 GB to 1.3. Those are the fleet's first two runs, and no other change to the stores lay between them. Its cost in CPU was not measured, since the first run was overloaded.

## Cached rows

A group that had only one visit now leaves a cache of over 1 GiB after 90 s, and not after 5 minutes. By estimate, screens reads 10 MB a second of such groups, so that is 2 GB less once a run has lasted 5 minutes.

**Rows were not made more compact.** A row of 186 bytes still takes 238 with two orders. A table of symbols might halve the text, and save about 1.8 GiB. But every row that is read would need an allocation and about 0.1 µs of decoding, which we put at 0.3 core, and cores are further from their gate than memory is. That is an estimate, and nothing was built.

## `--memory`

Subscriptions, conversations and a store's caches charged nothing to the account.

| option | |
|---|---|
| Charge each of them | The next new structure would be forgotten. |
| Count in the allocator | It needs unsafe code, and costs every allocation. |
| Charge the resident memory less what is charged | What a cache frees stays resident for a while, so each eviction would cause the next. |
| **The same, but let that charge rise only when the process is larger than ever, or over its limit** | Chosen. |

The default rose from half of the machine to three quarters, since it now covers everything. A node whose resident memory is over the limit refuses new subscriptions too.

The first version had two faults. It refused as soon as the account was full, which windows and tails alone can cause under a small limit. And the allocator kept what a large transaction had freed, so the node refused for good.
