# An aggregate's groups ignored their collation

## How it showed

A model's test of the core at `e2cbe868` found it. Its script is `core/groups-ignore-the-collation`. Groups came as Zoe, adam, bea and Émile, where Postgres and a window had Zoe last. A `COLLATE` in `groupBy` was accepted and ignored.

## Cause

A group's sort key was made from its type alone, so text was in the order of its bytes.

## Fix

The key is made in the expression's collation, as for a window. If the node cannot reproduce that collation, or it has no sort keys, a `groupBy` that names it with `COLLATE` is refused. Any other keeps the order of code points, as the manual now says. SQL promises no order for groups, and to refuse them would break every count by status on a managed Postgres.

## Cost

These aggregates refetch once at the upgrade. Like windows, they need the collation's library on an edge, and Postgres must be reachable when a node first uses that collation.

## Tests

`groups_are_ordered_by_their_collation_where_the_node_has_it` in the end-to-end tests.

## What is left

`groups_are_ordered_by_code_point_where_the_node_lacks_their_collation` shows the order of code points. The groups and their totals are right. A node cannot make the keys without the library, and Postgres has no function that gives them. Both other answers were built, and run on a node whose library differs from the database's:

- **A refusal** passes that test. But a plain `group_by` of a text column then gets a 400 on every such node, as is common with managed Postgres, although SQL promises it no order. Every count by status that `e2cbe868` served there would stop.
- **The engine's Unicode order** is right for plain words, and still wrong for labels such as `in progress`, `inbox` and `_under`. It would replace a rule that the manual states with one that only looks like Postgres's.

Neither was kept.

## Second reading

Another model kept sixteen aggregates open in the old client and the new, through an upgrade from `e2cbe868`, two new labels of an enum and a restart of Postgres. One label was added while the engine was down. Each then had Postgres's values and order, or was rightly refused for its time zone. But [one odd text ended a count](one-odd-text-ends-a-count-by-text.md), which is fixed.

## Why the order of code points is no wrong answer

An aggregate has no `ORDER BY`, so Postgres may return its groups in any order, and a hash aggregate does. The groups and their totals are exact. A `groupBy` that asks for a collation is refused if the node lacks it, and the manual gives the order of the others.

A model checked this as a sceptic at `4bf6f264`. The test now requires exactly the groups and the order that Postgres gives for `COLLATE "C"`.
