# Starved writes, piled orders, and panics

A model's review of the design at `abec9e5b` found these by reading. None has a script, and none was seen on the real programs.

| what could happen | cause | fix | test |
|---|---|---|---|
| No write of over 8 KiB moved on a busy link. | One went only when no small write of any conversation was left. | It waits only for those that came before it. | `a_large_write_waits_only_for_the_small_ones_that_came_before_it` |
| A stalled worker's orders grew by up to 100 frames a second for each client. | Only a blocked socket stopped the client's frames. | An order drops those that it undoes: a removal its shape's addition, and a renewal the last one. | `a_stalled_worker_is_left_only_the_orders_that_still_matter` |
| A query that kills its node was carried to every other in turn. | The edge counted no attempts. | A call ends if a second node in a row dies after it was given the queries, and before it had served them. | `clients_are_not_carried_on_from_a_second_node_that_dies_before_it_has_served_them` |
| A test passed although a node's task had panicked. | Only releases aborted. | The program aborts at a panic in every build. | None. |
| A node aborted if a store refused a witness's read as invalid, which none does yet. | An `unreachable!`. | The channel closes with 1013. | None. |
| A node aborted if a limit on processes refused a new worker's thread. | An `expect`. | It goes on with the workers that it has. | None. |

For the orders we also considered a limit on the queue, which must allow thousands of 72 KiB each, and credit for orders, which needs a new message. Dropping needs neither a number nor a message.

**The fatal query is only slowed.** Its client connects again, and can then kill more nodes, at the pace of its own retries. A standby also reads a query's scope before any node is lost. Only containing a panic would end that.
The rule costs innocent clients a reconnection if two nodes die within one takeover. A long poll counts as served only when it is answered, so it gets a 503 if it loses two nodes.
