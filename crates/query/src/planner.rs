//! Turns a typed filter into a plan. Its constants are lifted out, and each subquery becomes a [`Select`].

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use serde::Serialize;
use sv_expr::{Expr, Function, ListPart, Op};
use sv_model::{
    Clock, Column, Key, KeyForm, KeySpec, Order, Position, Slot, SortColumn, SortType, Table, planted,
};

use crate::dependencies::{Dependencies, description};
use crate::parse::Checked;
use crate::paths::client_keys::push_into_subqueries;
use crate::paths::{AccessPathChooser, Choice, Origins, rivals};
use crate::recipe::{List, Recorder};
use crate::value::{Allowance, TOO_MUCH_WORK, Ty};
use crate::{
    AccessPath, Charge, Digest, Index, Keys, Origin, Params, Plan, Query, ReplicaMode, Select, SelectId,
    Term, TimeCondition, clock, digest, narrowing,
};

/// The parser allows fewer subqueries than this, but `BETWEEN` and `IN` repeat their operand with any that it
/// has.
const MAX_SELECTS: usize = 33;
/// Limits the size of a filter. It may be evaluated for every change to its table, while other subscribers
/// wait.
const MAX_NODES: usize = 10_000;
/// The fixed part of a filter is tested without an allowance, so it may read a value only this many times.
const MAX_FIXED_READS: usize = 32;
pub const MAX_PARAMS_BYTES: usize = 2 << 20;

/// Makes the plan. `dependencies` has what binding took from the catalog, and planning adds to it.
pub fn plan(
    query: &Query,
    (table, clock): (Arc<Table>, Option<&Arc<Table>>),
    (columns, window): (Vec<Slot>, Option<Order>),
    (filter, of_client): (Expr, Option<Expr>),
    dependencies: Dependencies,
    uses_collation_report: bool,
    (allowance, recorder): (&Allowance, &Recorder),
) -> Checked<(Plan, Params)> {
    let lookup_columns = query.lookup_columns(&table)?;
    let outer = (&table, &lookup_columns[..], clock);
    let planner =
        plan_selects(query, outer, window.as_ref(), (filter, of_client), dependencies, (allowance, recorder));
    if allowance.left() == 0 {
        return Err(TOO_MUCH_WORK.to_string());
    } else if let Some(refusal) = planner.refusal {
        return Err(refusal);
    }
    let Planner {
        mut selects, tables, constants, nodes, mut dependencies, charges, origins, found_by, ..
    } = planner;
    let had_wrong_rows = window.is_none() && origins.is_some_and(|it| rivals::had_wrong_rows(&selects, &it));
    let may_fail = |it: &Expr| it.op != Op::Narrowing && it.has(&|op| matches!(op, Op::Call(_)));
    let hides_failing_rows =
        query.is_named() && selects.iter().flat_map(|it| narrowing::conjuncts(&it.varying)).any(may_fail);
    selects.iter_mut().for_each(|select| select.hides_failing_rows = hides_failing_rows);
    let charge = match charges.into_iter().max().unwrap_or_default() {
        Charge::Nothing if query.has_client_params() => Charge::Bytes,
        charge => charge,
    };
    let params = recorder.params(constants, query.limit());
    if selects.len() > MAX_SELECTS || nodes > MAX_NODES || params.bytes() > MAX_PARAMS_BYTES {
        return Err("the filter is too large: use fewer terms and subqueries, or shorter lists".into());
    } else if query.max_constant_bytes().is_some_and(|most| params.bytes() > most) {
        return Err(crate::footprint::OUTGROWN.into());
    }

    let returned: Vec<&Column> = columns.iter().filter_map(|slot| table.column(*slot)).collect();
    let mut since =
        returned.iter().map(|column| column.schema_version).fold(Position::default(), Position::max);
    let unlabelled = Vec::from_iter(selects.iter().map(unlabelled_select));
    let mut parts = Vec::new();
    for (select, table) in unlabelled.iter().zip(&tables) {
        let versions = ColumnVersions::of(table, select.reads.iter().copied().chain(slots(&select.output)));
        since = versions
            .columns
            .iter()
            .map(|(_, schema_version, _)| *schema_version)
            .fold(since.max(table.schema_version), Position::max);
        let paths: Vec<_> = select
            .paths
            .iter()
            .chain(select.routes.iter().flatten())
            .map(|path| (&path.index.by, path.keys))
            .collect();
        parts.push((versions, &select.fixed, &select.varying, &select.output, paths));
    }
    let schema: Vec<_> = returned.into_iter().map(description).collect();
    let schema = (&table.name, ColumnVersions::of(&table, columns.iter().copied()), schema);
    // Listing every column is not the same as listing none, since only the second shape gains a new column.
    let replica = query.replica();
    let returns = (schema, query.lists_columns(), replica == ReplicaMode::Full);
    let format = digest(&(&returns, window.as_ref().map(|order| (order, sv_model::SortKey::VERSION))));
    let mut digest = digest(&(&returns, &parts));

    // These are hashed only where they apply, so that the handles of all other plans stay as they were.
    let (names_changed_at, casts) = (dependencies.names_changed_at(), dependencies.settle_casts());
    if names_changed_at > Position::default() || !casts.is_empty() {
        digest = crate::digest(&(digest, names_changed_at, &casts));
        since = casts.iter().map(|(.., version)| *version).fold(since.max(names_changed_at), Position::max);
    }
    let filters = parts
        .iter()
        .map(|(versions, fixed, varying, output, _)| (versions, fixed, varying.unnumbered(), output));
    let mut version = crate::digest(&(returns, Vec::from_iter(filters), names_changed_at, casts));
    if let Some(order) = &window {
        [digest, version] = [digest, version].map(|hash| crate::digest(&(hash, unlabelled_order(order))));
        // Earlier builds lost rows if the filter read such a column, and the new version makes their clients refetch.
        if order.columns.iter().any(|it| is_misordered(it, &table, &selects[Plan::OUTER])) {
            version = crate::digest(&version);
        }
        let enums = order.columns.iter().filter(|column| matches!(column.ty, SortType::Enum(_)));
        dependencies.on(table.id).ordered.extend(enums.map(|column| column.slot));
    }
    // Without an `OR`, each select has one path and each route has one, and their keys decide the rest. With one, the
    // same keys can be divided into paths in several ways, and may or may not leave rows to test, so every field is
    // hashed. Earlier builds confused such plans, and the new version makes their clients refetch.
    let has_or = |filter: &Expr| filter.has(&|op| *op == Op::Or);
    if selects.iter().any(|select| has_or(&select.fixed) || has_or(&select.varying)) {
        (digest, version) = (crate::digest(&(digest, &unlabelled)), crate::digest(&version));
    }
    for select in selects.iter().filter(|select| !select.timed.is_empty()) {
        digest = crate::digest(&(digest, &select.timed));
    }
    let (unlabelled_digest, labels) = (digest, dependencies.ordered_labels());
    if hides_failing_rows {
        digest = crate::digest(&(digest, "hides failing rows"));
    }
    if !labels.is_empty() {
        digest = crate::digest(&(digest, labels));
    }
    let is_timed_by_client = crate::clock::clients_times(&selects[Plan::OUTER]).next().is_some();
    Ok((
        Plan {
            digest,
            unlabelled_digest,
            version,
            format,
            since,
            table,
            columns,
            window,
            aggregate: None,
            replica,
            is_timed_by_client,
            found_by,
            had_wrong_rows,
            selects,
            tables,
            uses_collation_report,
            charge,
            relations: Vec::new(),
            dependencies,
            memo: Default::default(),
        },
        params,
    ))
}

/// Whether the filter reads a column of the order, and compares its values in another way.
fn is_misordered(sorted: &SortColumn, table: &Table, outer: &Select) -> bool {
    let column = table.column(sorted.slot).filter(|_| outer.reads.contains(&sorted.slot));
    column.is_some_and(|column| !sorted.ty.compares_as(&Ty::of(&column.ty)))
}

fn plan_selects<'a>(
    query: &Query,
    (table, lookup_columns, clock): (&Arc<Table>, &'a [Slot], Option<&'a Arc<Table>>),
    window: Option<&Order>,
    (filter, of_client): (Expr, Option<Expr>),
    dependencies: Dependencies,
    (allowance, recorder): (&'a Allowance, &'a Recorder),
) -> Planner<'a> {
    let has_client = query.has_client_params() || of_client.is_some();
    let is_scope = query.is_scope() && !planted!("scope-has-rival-keys");
    let attempt = |filter, dependencies, may_look_up_hidden_rows| {
        let (selects, tables, constants, nodes, charges) = Default::default();
        let mut planner = Planner {
            selects,
            tables,
            constants,
            nodes,
            origins: (has_client || is_scope).then(Origins::default),
            dependencies,
            leading: window.map(|order| order.columns[0].clone()),
            allowance,
            recorder,
            lookup_columns,
            may_look_up_hidden_rows,
            charges,
            found_by: None,
            clock,
            refusal: None,
        };
        let filter = match has_client {
            true => with_clients_conditions(filter, of_client.clone(), may_look_up_hidden_rows),
            false => filter,
        };
        planner.select(table, filter, KeySpec::default(), None, false);
        planner
    };
    let spare = has_client.then(|| filter.clone());
    let mut planner = attempt(filter, dependencies, true);
    // Bytes are counted for the whole query, so those of a hidden row would be among them.
    if let Some(filter) = spare
        && planner.charges.contains(&Charge::Bytes)
        && planner.charges.iter().any(|it| matches!(it, Charge::Lookups(_)))
    {
        planner = attempt(filter, planner.dependencies, false);
    }
    planner
}

/// Adds the client's filter to the shape's, as its last conjunct.
fn with_clients_conditions(filter: Expr, of_client: Option<Expr>, may_look_up_hidden_rows: bool) -> Expr {
    let (mut conjuncts, added) =
        (filter.split(&Op::And), of_client.as_ref().map_or(&[][..], narrowing::conjuncts));
    if added.iter().any(|it| matches!(it.op, Op::Literal(..)) && it.op != Expr::boolean(true).op) {
        return Expr::boolean(false);
    }
    if may_look_up_hidden_rows {
        push_into_subqueries(&mut conjuncts, added);
    }
    Expr::new(Op::And, conjuncts.into_iter().chain(of_client.map(|it| Expr::new(Op::Narrowing, [it]))))
}

/// The list to which a conjunct of the shape's or the client's confines a key of one column.
pub(crate) fn listed_keys(varying: &Expr, by: &KeySpec) -> Option<usize> {
    let own = narrowing::conjuncts(varying);
    own.iter().chain(narrowing::among(own).into_iter().flat_map(narrowing::conjuncts)).find_map(|it| match it
        .op
    {
        Op::Member(_, list) if by.0 == [it.arguments[0].key_column()?] => Some(list),
        _ => None,
    })
}

/// The select as it goes into a handle, which must stay the same when an enum gains a label.
fn unlabelled_select(select: &Select) -> Cow<'_, Select> {
    let is_ranked = |filter: &Expr| filter.has(&|op| matches!(op, Op::Call(Function::Rank(_))));
    if !is_ranked(&select.fixed) && !is_ranked(&select.varying) {
        return Cow::Borrowed(select);
    }
    let mut select = select.clone();
    for filter in [&mut select.fixed, &mut select.varying].into_iter().chain(&mut select.unproved) {
        *filter = filter.unlabelled();
    }
    // A view's digest has the labels too, and nothing else that the plan's lacks.
    select.paths.iter_mut().for_each(|path| path.view = Default::default());
    Cow::Owned(select)
}

fn unlabelled_order(order: &Order) -> Order {
    let mut order = order.clone();
    for column in &mut order.columns {
        if let SortType::Enum(labels) = &mut column.ty {
            labels.clear();
        }
    }
    order
}

/// The identity and schema version of a table and of some of its columns, as they go into a digest.
#[derive(Serialize)]
struct ColumnVersions<'a> {
    table: (u32, Position, &'a [Slot]),
    columns: Vec<(Slot, Position, Ty)>,
}

impl ColumnVersions<'_> {
    /// Includes the primary key besides `slots`, since that is what tells rows apart.
    fn of(table: &Table, slots: impl Iterator<Item = Slot>) -> ColumnVersions<'_> {
        let slots: BTreeSet<Slot> = slots.chain(table.primary_key.iter().copied()).collect();
        let columns = slots.into_iter().filter_map(|slot| table.column(slot));
        ColumnVersions {
            table: (table.id.0, table.schema_version, &table.primary_key),
            columns: columns.map(|column| (column.slot, column.schema_version, Ty::of(&column.ty))).collect(),
        }
    }
}

fn slots(spec: &KeySpec) -> impl Iterator<Item = Slot> {
    spec.0.iter().map(|(slot, _)| *slot)
}

struct Planner<'a> {
    allowance: &'a Allowance,
    recorder: &'a Recorder,
    dependencies: Dependencies,
    selects: Vec<Select>,
    tables: Vec<Arc<Table>>,
    constants: Vec<List>,
    nodes: usize,
    /// Who chose each constant. It is tracked only if the client chose a parameter or a filter, and for a scope, which
    /// must choose as the queries with a filter do.
    origins: Option<Origins>,
    lookup_columns: &'a [Slot],
    may_look_up_hidden_rows: bool,
    /// That of each select.
    charges: Vec<Charge>,
    /// See [`Plan::found_by`].
    found_by: Option<Digest>,
    /// The first column of a window's order.
    leading: Option<SortColumn>,
    /// The clock's table, if the query uses `now()`, and why it may not use it as it does.
    clock: Option<&'a Arc<Table>>,
    refusal: Option<String>,
}

impl Planner<'_> {
    /// Plans the outer query or a subquery, and the subqueries in its filter.
    fn select(
        &mut self,
        table: &Arc<Table>,
        mut filter: Expr,
        output: KeySpec,
        term: Option<Term>,
        needs_two_rows: bool,
    ) -> SelectId {
        let id = self.selects.len();
        let mut reads: BTreeSet<Slot> = filter.columns().into_iter().map(|(_, slot)| slot).collect();
        reads.extend(table.primary_key.iter().filter(|_| needs_two_rows));
        self.dependencies.on(table.id).read.extend(reads.iter().copied().chain(slots(&output)));
        let timed = self.time_conditions(&mut filter, table);
        // A select is numbered before its subqueries. Its access paths are chosen after theirs, which they
        // depend on.
        self.tables.push(table.clone());
        self.selects.push(Select {
            table: table.id,
            paths: Vec::new(),
            routes: Vec::new(),
            keyed: false,
            reaches_hidden_rows: false,
            hides_failing_rows: false,
            needs_two_rows,
            reads: reads.into_iter().collect(),
            output,
            term,
            timed,
            fixed: Expr::boolean(true),
            varying: Expr::boolean(true),
            unproved: None,
            reads_when_reached: Vec::new(),
            outlined: Vec::new(),
            constants: self.constants.len()..self.constants.len(),
        });
        self.lift(&mut filter, id, true);
        let mut reads_left = MAX_FIXED_READS;
        let mut fits = |it: &Expr| reads_left.checked_sub(values_read(it)).map(|left| reads_left = left);
        let (fixed, varying): (Vec<_>, Vec<_>) = Expr::all([filter])
            .split(&Op::And)
            .into_iter()
            .partition(|it| is_fixed(it) && fits(it).is_some());
        let Planner {
            selects, tables, constants, origins, leading, allowance, recorder, lookup_columns, ..
        } = self;
        let leading = leading.as_ref().filter(|_| id == Plan::OUTER);
        let Choice { paths, keyed, replaced, routes, charge, found_by } = AccessPathChooser {
            table,
            selects,
            tables,
            constants,
            origins: origins.as_mut(),
            lookup_columns,
            may_look_up_hidden_rows: self.may_look_up_hidden_rows,
            leading,
            allowance,
            recorder,
        }
        .choose(id, &fixed, &varying);
        let keyed = keyed && !needs_two_rows;
        self.charges.push(charge);
        self.found_by = self.found_by.or(found_by);

        for (by, keys) in paths.iter().filter(|(by, _)| by.is_whole_table()) {
            // A guard's one value names the whole table. Only as a path is that worth an arrangement.
            if let Keys::Values(guard) = keys {
                let term = self.selects[*guard].term.as_mut().expect("a subquery has a term");
                term.index = Some(Index::new(table.id, by.clone()));
            }
        }
        let select = &mut self.selects[id];
        select.constants.end = self.constants.len();
        select.reaches_hidden_rows = narrowing::among(&varying).is_some()
            && varying
                .iter()
                .chain(&fixed)
                .enumerate()
                .any(|(place, it)| it.op != Op::Narrowing && !replaced.contains(&place));
        let route = |(by, keys)| AccessPath {
            index: Index::new(table.id, by),
            keys,
            only: None,
            view: Default::default(),
        };
        select.routes = routes.into_iter().map(|ways| ways.into_iter().map(route).collect()).collect();
        let parts = paths.iter().flat_map(|(by, _)| &by.0);
        let arrays =
            BTreeSet::from_iter(parts.filter(|(_, form)| form.is_multivalued()).map(|(slot, _)| *slot));
        let reads =
            |condition: &Expr, slot: Slot| condition.columns().into_iter().any(|(_, its)| its == slot);
        let is_proved = |(place, condition): &(usize, &Expr)| {
            replaced.contains(place)
                && arrays.iter().any(|slot| reads(condition, *slot))
                && !condition.has(&Op::reads_views)
        };
        let unproved =
            Vec::from_iter(varying.iter().enumerate().filter(|it| !is_proved(it)).map(|(_, it)| it));
        let is_needed = |slot: &Slot| {
            !arrays.contains(slot)
                || table.primary_key.contains(slot)
                || fixed.iter().chain(unproved.iter().copied()).any(|condition| reads(condition, *slot))
        };
        select.reads_when_reached = select.reads.iter().copied().filter(is_needed).collect();
        let is_jsonb = |slot: &Slot| table.column(*slot).is_some_and(|it| Ty::of(&it.ty) == Ty::Jsonb);
        select.outlined = select.reads_when_reached.iter().copied().filter(is_jsonb).collect();
        select.unproved = (unproved.len() < varying.len()).then(|| Expr::all(unproved.into_iter().cloned()));
        (select.keyed, select.fixed, select.varying) = (keyed, Expr::all(fixed), Expr::all(varying));
        for (by, keys) in paths {
            let kept = (!keyed).then_some(&select.reads_when_reached);
            let used = select.fixed.columns().into_iter().map(|(_, slot)| slot).chain(slots(&by));
            let versions = ColumnVersions::of(
                table,
                used.chain(slots(&select.output)).chain(kept.into_iter().flatten().copied()),
            );
            let view = digest(&(versions, &by, &select.output, &select.fixed, kept));
            // Such a view's rows are indexed by these columns.
            let view = select.time_columns().fold(view, |view, column| digest(&(view, column.slot)));
            let has_values = id == Plan::OUTER && matches!(keys, Keys::Values(_));
            let only = listed_keys(&select.varying, &by).filter(|_| has_values);
            select.paths.push(AccessPath { index: Index::new(table.id, by), keys, only, view });
        }
        id
    }

    fn time_conditions(&mut self, filter: &mut Expr, table: &Table) -> Vec<TimeCondition> {
        if self.clock.is_none() {
            return Vec::new();
        }
        clock::pin_constants(filter, self.recorder);
        let timed = crate::local_time::check(filter).and_then(|()| clock::conditions(filter, table));
        timed.map_err(|refusal| self.refusal = Some(refusal)).unwrap_or_default()
    }

    /// Replaces each constant with a reference to the parameters, and each subquery with a reference to its
    /// select. `positive` says that only `AND` and `OR` enclose the expression.
    fn lift(&mut self, expr: &mut Expr, select: SelectId, positive: bool) {
        self.nodes += 1;
        if let Op::Call(Function::Rank(_)) = expr.op {
            let ordered = expr.columns().into_iter().map(|(_, slot)| slot);
            self.dependencies.on(self.selects[select].table).ordered.extend(ordered);
        }
        let stays_positive = positive && matches!(expr.op, Op::And | Op::Or | Op::Narrowing);
        let first_constant = self.constants.len();
        for argument in &mut expr.arguments {
            self.lift(argument, select, stays_positive);
        }
        if let (Op::Narrowing, Some(origins)) = (&expr.op, &mut self.origins) {
            origins.constants.extend((first_constant..self.constants.len()).map(|it| (it, Origin::Client)));
        }
        expr.op = match std::mem::replace(&mut expr.op, Op::And) {
            // Two spellings of one query may number their tables differently.
            Op::Column { slot, ty, .. } => Op::Column { relation: 0, slot, ty },
            Op::Literal(ty, Some(text)) if ty != Ty::Bool => {
                let origin = std::mem::take(&mut expr.origin);
                if let Some(origins) = &mut self.origins {
                    origins.constants.insert(self.constants.len(), origin);
                }
                self.constants.push(self.recorder.scalar(&text, expr.place.take()));
                Op::Constant(ty, self.constants.len() - 1)
            }
            Op::List(ty, parts, origin) => {
                if let Some(origins) = &mut self.origins {
                    origins.constants.insert(self.constants.len(), origin);
                }
                self.constants.push(self.recorder.join(parts));
                Op::Member(ty, self.constants.len() - 1)
            }
            Op::Subquery(subquery) => {
                let index = subquery.left.map(|by| Index::new(self.selects[select].table, by));
                let term = Term { parent: select, index, positive, listed: subquery.listed };
                let select = self.select(
                    &subquery.table,
                    subquery.filter,
                    subquery.output,
                    Some(term),
                    subquery.needs_two_rows,
                );
                if let Some(origins) = &mut self.origins {
                    origins.selects.entry(select).or_insert(subquery.origin);
                }
                Op::In { select, types: subquery.types, listed: subquery.listed }
            }
            Op::Now(_) => Op::Now(self.clock_for(select)),
            other => other,
        };
    }

    /// To the engine, `now()` is the subquery `SELECT reading FROM clock WHERE id = 1`.
    fn clock_for(&mut self, parent: SelectId) -> SelectId {
        clock::clock_among(&self.selects, parent).unwrap_or_else(|| {
            let id = Expr::new(Op::Column { relation: 0, slot: Clock::ID, ty: Ty::Int8 }, []);
            let only = ListPart { keys: vec![Key::new([Some(Clock::ONLY_ID)])], place: None };
            let filter = Expr::new(Op::List(Ty::Int8, vec![only], Origin::Author), [id]);
            let (table, output) =
                (self.clock.expect("the parser has noted now()"), vec![(Clock::READING, KeyForm::Verbatim)]);
            let term = Term { parent, index: None, positive: false, listed: 0 };
            self.select(table, filter, KeySpec(output), Some(term), false)
        })
    }
}

/// Whether a condition is the same for every subscriber, and cannot fail.
fn is_fixed(condition: &Expr) -> bool {
    use Op::{And, Coalesce, Column, Compare, IsDistinct, IsNull, Literal, Not, Or};
    !condition.has(&|op| match op {
        Compare(_, order) => !order.is_bytewise(),
        _ => !matches!(op, Column { .. } | Literal(..) | And | Or | Not | IsNull | IsDistinct | Coalesce),
    })
}

/// How many times an expression reads a value that may be large.
fn values_read(expr: &Expr) -> usize {
    match (&expr.op, &expr.arguments[..]) {
        (Op::IsNull, [Expr { op: Op::Column { .. }, .. }]) => 0,
        (Op::Column { ty, .. }, _) => usize::from(*ty != Ty::Bool),
        (_, arguments) => arguments.iter().map(values_read).sum(),
    }
}
