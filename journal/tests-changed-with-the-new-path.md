# Tests that changed when the new path was joined

A model that wrote none of these changes compared the tests of `430626c5` and `b63ed5b7`, by reading. It compared the old edges' tests only by name, and skipped the benchmarks and the simulation's network. Nothing below has been restored yet.

## Weaker because the design changed

| test | what it no longer shows | how to get that back |
|---|---|---|
| A standby is not sent shapes again | A standby now gets its queries at a takeover, and no test bounds those bytes. | Cut the link in the new test, and bound them. |
| `a_move_waits_for_no_fill…` | A move may now wait for the first page of an equally urgent fill of its own groups. | Add a case that bounds that wait. |
| `every_state_of_a_relation_is_right_through_an_edge…` | Its windows are now derived, so the engine's cut windows with relations are not run there. | Run it again with queries that are not derived. |

## Weaker for other reasons

| test | what it no longer shows | how to get that back |
|---|---|---|
| `locked_tables_do_not_delay_the_others` | The forty joins after the lock have a minute, and not 10 s. They must now succeed, and the bystanders' deadline is unchanged. | Give them a deadline from the commit. |
| The simulation's check of a gap's sum | A hidden group whose totals are all zero would pass, the `end` of a list of extremes is not checked, and nothing asserts that any sum was checked. | Check all three. |
| The script of a count with a search | It was deleted, though counts that are not derived still have its bug. | Restore it for such a count. |
| The demo | Its guard against hanging went from 240 to 480 s, with four more scenarios. Each step still has 60 s. | |
| `recipes.rs` | It lost the nested `CASE`, and the assertion that huge values fail. It gained five other cases. | Add both again. |

Some tests went with the old edges and the workers in lockstep, and have no successor of a like name: that the source's reads are charged on an edge, that an edge outlasts an outage of the store, and four on real threads, one of which was of collated orders. The rerun of the protocol's tests through an edge skips two more known issues.

## Kestrel's broadcasts

A broadcast's reach now scales with a run's clients, as the specification has it for smaller profiles. Before, no fraction of screens had any broadcast, and so none could pass. At a tenth, this moves commits that reach 101 to 1,000 clients from a limit of 100 ms to one of 250. The named profiles are unchanged.
