# A client that was being served got a 400

## How it showed

A 400 stops Electric's client for good, with the rows that it has, so it can hide a revocation. Clients got one although a first sync of their query worked:

- after joining or leaving a group that is over `--group-bytes` (`engine/move-reads-an-oversized-group-and-ends-the-client`, `store/resume-gets-400-for-a-group-it-left`);
- because of a row that their query never reaches (`query/strangers-row-fails-a-guarded-subquery`).

They also got one when a revision of the statistics moved them to access paths that could not serve them (`engine/revision-of-paths-ends-served-clients`).

## Cause

Working out a change reads more than the query does: the whole group of a value that flipped, and rows as they were long ago. A failure there was reported as a fault in the query.
A long poll moved to new paths without trying them. The planner took a best plan that was a refused scan, and never looked at the earlier ones.

## Fix

A catch-up that fails in such a way gives a 409, with the reason `unreadable`. It gives the 400 only if a client could not even begin at the head of the log, because its views or its window cannot be read. Otherwise a client
that asks only for changes would refetch without end.

A client moves to new paths only once they have passed that same test. A plan that is a refused scan gives way to an earlier one whose arrangements still exist.

A *new* client was refused too, if the statistics chose a key whose group is too large although another key would serve it. If the store refuses a read of its first request, it is now tried on up to two other sets of paths: those of earlier
statistics, or those that the planner chooses when the best paths' columns are taken to have one value and no index. That depends only on the query and the catalog, so any node finds the paths by the handle's hash.
A group that only a later page of the first sync meets, beyond its first 512 groups, still gives the documented 400.

## Cost

A refetch, where there was a 400. The protocol has one more reason for a 409. A query with a group that is too large can begin two more arrangements, and cost Postgres two more long reads, before it is refused.

## Tests

`unreadable.rs` in the serve role's tests.

## Second reading

By reading, `unreadable` replaces only a 400, and a client that starts again at the head meets it again only after another such change. The tests' new limit is off unless a test sets it.
A row that a query never reaches made its clients refetch, because the search for flips tests every changed value. A failure there now counts as a possible flip, and is reported only if deciding a row meets it again.
With every value forced to count so, `random` showed that this is unsafe for the key of another view, which may not be hydrated. A failure there has all the subscription's rows decided instead, and `random` then passed.
A third reader read that mend for a hidden error. A failure only adds values or groups to those whose rows are decided again, so it can lose no move. No new case was run.

A fourth read the search for other paths. A node remembered for good that the best paths were usable, so once their group had grown it moved a window from its other paths to those, and gave it a 400.
A refused read now ends that memory, and a client whose move fails in that way goes on where it was (`it_stays_there_on_a_node_that_once_found_the_best_paths_usable`).
A fifth reader read that mend, and found no wrong answer. A subset that is refused a group of its own also marks the shape's paths, which only keeps clients from being moved to them.

## A group that grows

A window that was already on the best paths got a 400 when their group grew too large, although a new client was served on others. Admission now makes the new client's search for it,
and if a client could begin on other paths, it gives a 409 whose handle names those. A first request keeps the paths that its handle names. Without that, a client that asks only for changes
would be put back on the best paths, and refetch without end. The test is `a_window_whose_group_grows_too_large_refetches_once_if_other_paths_can_be_read`.

It costs a refetch, and up to two more arrangements and long reads before a 400. A later page of a first sync is left alone: the search reads no such page, so the client could go from one set of paths to the other for ever.

## Subsets and metered requests

A subset is read after admission, on the paths of the client's handle, and got a 400 if their group was too large. It is now tried on the paths that a first sync would try, and on the shape's if its own keys were refused.
Those may have less history. It is then read where they begin, as a subset that needs a new arrangement always was, and the stream makes up the difference.
A metered live request loaded its views on the best paths before admission, and got their 400. It now makes a new client's search, all of it under the meter.

A refused read is charged when the user's turn ends, and no longer at once, or the next paths could not have been read. So each such subset costs a metered user two minutes of budget, as such a first sync does.
The tests are `a_subset_is_tried_on_other_paths` in `unreadable.rs`, and `a_group_that_is_too_large_refuses_no_request_that_another_key_can_serve` in `attacks/subsets.rs`.

A reader found that this broke the rule for `log=full`, by which a subset is read at the client's offset: a diverted one had newer rows than the first sync and the other subsets.
Such a subset now gets the 400 unless the other paths have history from that offset (`a_subset_of_a_full_log_is_not_diverted_to_a_key_that_is_newer_than_its_offset`).
A second reader found that this also refused a client with a stale handle, whose subset is read at the newest position in any case. That one is diverted again (`but_that_of_a_stale_client_is`).
The 400 comes at the first paths that are too new, so a third key with a longer history is not tried. That refuses more than it must, and gives no wrong answer.
A third reader saw that test fail without the fix. By reading, a request that has once been found stale stays so, and a key that was chosen for it is never read at the client's offset.
By reading, a diverted subset has the same shape and parameters, and its identity is checked again, so it has nobody else's rows.

## Nodes that disagree

A further reading found a loop. A node that has the window in memory never meets the refusal, so it moved the client back to the best paths after each refetch, and the next node gave it another.
The client now goes on with the other paths, and keeps its rows, if they have history from its position. It refetches only if they do not, which cannot recur (`it_does_not_refetch_again_and_again_between_nodes_that_disagree_about_the_best_paths`).
It may still be moved to and fro, at the cost of a new handle and a refused read. The earlier test's store gave every new arrangement all of history, and there it now gives none, as a real one does.

Another reader read that change, and found no wrong answer. A client changes over only between transactions, on the conditions of an ordinary move, and at most once in a request.
The changed test keeps every assertion, and the case that its store no longer gives is in the new test. Not run: a changeover through HTTP or a channel.
