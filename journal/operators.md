# Operators, and what an event carries

## The problem

A window was `if plan.window.is_some()` in nine files. Live delivery, cohorts and first syncs each had a second path for it, and aggregates and related rows would each have added a third.

## The type

`Operator` has `open`, `advance` and `watches`. The first two return work that can pause or wait for the store (`Opening`, `Advance`), and `State` is what one advance leaves for the next. A cohort had two last stages, `Deciding` and
`Windows`, and now has one.

| option | |
|---|---|
| A trait, with `Box<dyn Advance>` | Each plain delivery would allocate. The plan could not hold the object either, since operators use `Shared`, which has the plans. Not built. |
| **Enums, all in `operator/mod.rs`** | Chosen. A plain delivery costs about 130 instructions more than before, [of 9,600](writer-and-workers.md#cost). |

I thought that three calls would be enough. But the code *before* the operator must know how much it may leave out, so there are also three properties:

| property | who asks |
|---|---|
| `has_state` | Going live, which must first read the state. A cohort, whose members can share that read. |
| `takes_cuts` | Moves that are too large to list, and a page that ends inside a transaction. I began with "needs whole transactions" as another, but only a cut makes that possible. |
| `order` | Moves, which are read in that order and cut short, and the index of fences. |

Twins still reach into a window through `Advance::window`, and the index of fences reads margins directly. Twins are to go once views keep their first rows, so they were not made general. `State` is stored in `Windows`, and the next operator with state needs a place beside it.

## Events

An event has a `relation` and a `weight`. Both fit in its padding, so it is still 16 bytes. They are not in the candidate, since plans share candidates and a relation's number is a plan's own. For the same reason a cached message leaves them out, and the
framer adds them. So far every event is of the outer relation, with a weight of 1, 0 or -1, which the random test checks.

A candidate had a place for the message of each of three operations, 72 bytes. Two protocols would have made that 144, though nearly every candidate is sent in one way. It now has one place, tagged with the protocol and the operation, and a chain for any others: 48 bytes.
`Event::charge` still counts one message for each candidate, so it must learn of a second protocol once there is one.

## Expressions

They moved to a crate of their own, `expr`, in `47dbafa5`. Putting them in `model` would have given every role the evaluator, and letting the store use `query` would have given it the SQL parser. `Expr` still has the two variants that exist only
before planning, since a second tree type would copy every node for no gain. [What they need in order to travel](seams.md#a-filter-on-the-wire) is not built.
