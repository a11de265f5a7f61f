# A unique index as a table's key

## The problem

Rails and Prisma make join tables with no primary key. They were seven of the ten tables that eight real schemas could not sync.

Only `ALTER TABLE` removes a primary key, and the event triggers announce that. An index can also go by `DROP INDEX`, whose event does not name the table. `DROP INDEX CONCURRENTLY` stops enforcing it a transaction before any trigger fires, and can be cancelled there.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Announce commands on indexes | It is too late for a concurrent drop. |
| Put the index in the table's baseline | Every `DROP INDEX` or `REINDEX CONCURRENTLY` would be an unannounced migration, and every client would refetch. |
| Look for duplicates in the stream | The ingester has no rows. |
| **Record the index's version at the join, and put the table in doubt if it differs** | A doubt already makes one table leave before any commit that has not been passed on. The triggers are unchanged. |

The version has the index's oid, and the `xmin` of its row. The oid alone would miss a cancelled drop that `REINDEX` mends. It [once had](bugs/default-on-a-key-column-makes-clients-refetch.md) those of its columns' rows too.
A partitioned table still needs a primary key.

## A child that no trigger announces

It was a deviation from the baseline, and ended the history. A table with such a child cannot be followed at all, so it is now excused as an owner's doing is, and only it leaves. A partition that is attached unannounced still ends the history, since the stream has its rows.

## Tests

`unique_keys.rs` changes the key in 14 ways, as each kind of role, with the engine up and down. Our first assertion was wrong: we expected no changes after a departure, but a session that polls still sends those that it had decoded, and ingest drops them.
The child's case moved from `each_change_of_values_ends_the_history` to `a_new_child_costs_only_its_parent`.

## A join that is undone

`no_change_of_the_index_lets_a_duplicate_through` failed in five of nine runs while polling, and once with notices, always at its last step. A table whose index had been replaced joined again, and the check that followed put it in doubt a second time, which undid the join. No change was passed on, and the request got a 503. The planner now asks for the join again, within its usual number of attempts.
The likely cause is that the monitor finds the same doubt, as it can for [a deferrable key](bugs/primary-key-that-does-not-hold.md#eighth-reading). An expected failure in `slow_joins.rs` shows that for a unique index. A mistake in excusing it could give a wrong answer, so the check is unchanged, and the test now allows one more join.
