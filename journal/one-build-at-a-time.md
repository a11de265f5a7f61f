# One build at a time

## The problem

`2b732361` could run beside builds back to `869e205`, none of which was released. That took a flag on every ordered read and page, a second start of a window's read when a page came from an older store, and a refusal in two roles.
It also had a bug of its own: a text that the builds ordered differently held up a window for as long as the upgrade lasted. The reads and pages that carried all this are about to be redesigned.

## The options

| | |
|---|---|
| Keep mixed clusters, from `2b732361` on only. | The old flags could still go. But the new signature on handles would be skipped by any old serve node, the witness needs stores that keep times, and every later change to reads would need both forms. |
| **Stop all nodes to upgrade.** | Clients wait for as long as a restart takes. The slot keeps Postgres's changes. |

We chose the second, for this release. The encoding still names its fields and skips unknown ones, since stored data needs that, and a later release can use it to run beside this one.
Calls between nodes went to version 4, so a forgotten old node is refused with a message. Announcements are stored in NATS, and keep their 3.

What had to stay, although its comments speak of earlier builds: everything that goes into a plan's version, since that is in every handle, and the older forms of offsets and log records, which are stored.

## Tests

| test | what became of it |
|---|---|
| `cluster::upgrade`, two tests that replaced one node at a time and rolled back | Three tests stop `2b732361` and start this build. They add windows, an `OR`, a client between two pages, and a count of the rows that are read from Postgres again. Going back is no longer tested or promised. |
| `engine`'s `two_builds`, three tests | `costly_texts` keeps the texts and the filters, with one build. The expected failure went with its bug. |
| `store`'s `two_builds` | `costly_texts` keeps the writes and the reads, without the cautious ones. |
| `cluster`'s `two_builds` | It went with the refusal that it tested. |
| `store`'s `a_group_that_no_row_is_put_in_for_the_length_of_its_key_is_refused`, the end of the test of copies before it, and one assertion in `key_spec` | They went with `check_keys` and `may_cut_copies`. That the planner never asks for such a key is tested in `query`, and by `cluster::long_keys`. |
| Five recorded `peer-` messages | Two were recorded again, and three had only the deleted flags. |

## Wrong guesses

- The old build was compiled without optimisation, as its predecessors had been. `2b732361` then overflows a thread's stack as it starts.
- `cluster`'s stand-in for a store put its charges in the page, as only old builds did. So three tests of charges had been passing through the code for old builds, and not the code that real stores use. They now use the tab, and still pass.
- A second reader found that the cluster's upgrade tests no longer made a first sync on the new build, because it might have spoilt the count of rows read again. They now make one, and a move, after that count. The other changed tests were as strict as before for the code that remains.
