# Reads, pages, events and plans, for the work that follows

This is an agreement, so that the store, the engine and the operators can be written at once. None of it is built or measured, unless it says so. [Tails and feeds](tail-and-feeds.md) have an entry of their own.

## Read

```rust
pub struct Read {
    // ... history, groups, want, heard, after, limit_bytes, priority and tab, as now
    /// Other cells may come as NULL. Slots keep their numbers, as with `Row::keep`.
    pub columns: Option<Box<[Slot]>>,
    pub filter: Option<Arc<Filter>>,
    /// Whether the page may leave out groups that are not ready, and name them.
    pub may_be_partial: bool,
}

/// Conditions with no subquery. `CommonConditions` in the query crate has just these fields, and should become this.
pub struct Filter { pub conjunction: Expr, pub reads: Vec<Slot>, pub params: Params }

pub enum Want {
    // ... Rows, Changes and Ordered, as now
    /// For each group, an item for each value of `fold.by`. That value is the cursor's primary key.
    Folds { at: Position, fold: Arc<Fold> },
}

pub struct Fold { pub by: Vec<Expr>, pub measures: Vec<Measure> }
pub enum Measure { Rows, NotNull(Expr), Sum(Expr) }
```

`ReadRequest` in the engine gains the same three fields.

- **The filter and the columns are permissions to leave things out.** The engine tests every row again, so a store that ignores them is slow, and right. The store drops a row only if `passes` gives `Ok(false)`. A row on which the filter fails is sent, since that
  is an error only for a subscription that needs the row. A change is dropped only if both its rows would be.
- **A fold's filter is exact,** since no row comes back to be tested. If it fails on a row, the store names the group, and the engine reads its rows.
- **Folds are for each group,** and never for the whole read. Two teams can reach one project, and a move subtracts one group. A sum's cell also counts the NaNs, the infinities and each scale, so that it can be subtracted. `min` and `max` are ordered reads of one row.
- **The columns must cover** what is sent, what the filter reads, the primary key, the order, and the key of every access path, route and term. A load serves all the families of a group, so it asks for the union.
- **`PageRequest` must include the filter,** or a window would be given a page that was filtered for another.

### A filter on the wire

`Expr` has only `Serialize`, and digests depend on it, so the order of variants is fixed. It needs `Deserialize`, and so do `Op`, `Function`, `Ty` and their parts. `Params` needs both. Three things will not work by merely deriving it:

- The bytewise `TextOrder` is written as a unit, but only a string can be read.
- A `TextOrder` arrives as its identity, and the store must open it, as it does for an ordered read. If it cannot, it ignores the filter, or refuses the fold.
- The evaluator indexes arguments and constants without checking, and recurses. So the decoder must check their numbers and the depth, and be fuzzed.

## Page

```rust
pub struct Page {
    // ... items, more and filled_bytes, as now
    /// By index into the read's groups. None of them has an item here, and `more` says nothing about them.
    pub not_ready: Vec<(u32, NotReady)>,
    /// The groups that have no item only because of the filter.
    pub filtered_out: Vec<u32>,
    /// The sort columns of the last row that an ordered read looked at, if the filter dropped it.
    pub last_seen: Option<Row>,
}

pub enum NotReady { Filling, Locked, HistoryAway, TooOld, Invalid(String), FoldFailed }
```

- **`not_ready` replaces bisection.** Loads, moves and cohorts each find a locked table by dividing their reads. With the groups named, each parts those who need them from the rest, once. The reader asks again for those groups from its first cursor, without `may_be_partial`.
  A first sync never sets it, since its rows have one order.
- **`filtered_out` keeps the cache of empty groups right.** `EmptyGroups::learn` takes a group with no item to be empty for every plan, and `learn_unchanged` takes it to be unchanged. With a filter, or with groups that are not ready, that would be a wrong answer.
  Both now see only a `PageSummary`, so `PageSummary::of` is the one place that must count such groups as having items.
- **`last_seen` bounds the store's work.** A filter that matches little must be able to end a page with no items. `Scan::advance` and `Stream::next_range` go on from the last item, and must go on from this.

## Event

[Built](operators.md#events): `relation`, `weight`, and a message for each `Encoding`. What follows from them is not:

- A stream's order becomes position, *relation*, group, primary key, and `Progress::Within` gains the relation. An offset leaves out the outer relation, so every stored offset keeps its meaning. `Event::put_in_order` must then add the weights of equal events, where it now drops all but one.
- A related row is an insert with a positive weight for its new references, or a delete with a negative one. The client counts.
- An aggregate is a relation whose primary key is the value of `by`. An event's `after` has the differences of the measures, and its weight is the difference in the number of rows. So a group ends when its weight reaches zero, by the same rule.

## Plan

```rust
pub struct Plan {
    // ... digests, since, selects, tables and dependencies, as now
    /// By `Relation`. A parent comes before its children.
    pub relations: Vec<RelationPlan>,
}

pub struct RelationPlan {
    pub select: SelectId,
    // ... table, columns, replica and format, which move here from the plan
    pub output: Output,
    pub parent: Option<Link>,
}

/// It takes the place of `Plan::window`. `Operator::of` maps each variant to an operator.
pub enum Output { Rows, Window(Order), Aggregate(Fold) }

pub struct Link { pub relation: Relation, pub parent_key: KeySpec, pub child: Index, pub is_one: bool }
```

- **A plan with one relation, of rows or a window, must keep its digests.** Handles carry them.
- **A limit stays a constant,** so that windows of all sizes share a plan. There can now be several, so `Plan::limit` takes a relation, and no longer the last constant.
- **A client's narrowing is further conjuncts of the outer select,** which are tested only on rows that the shape admits. It is not an operator.
- **An aggregate's `columns` include those that it groups by and sums,** because the decision drops an update that changes none of `columns`.
- **Related rows are an operator around their parent's.** Its `advance` runs the parent's, and then reads the children of the rows that entered or left. A changed child must be routed to it, so a link adds a route. That is the one part which is outside `operator/`.
