//! A subset: some of a shape's rows, which a client chooses with a filter, an order and a limit of its own.
//!
//! The shape comes from a proxy or from the operator, and the subset from a client that nobody trusts. The two are
//! therefore never joined into one query. The subset is planned alone, against a table that has only the columns which
//! it may name, and its filter is tested only on rows that the shape has admitted.

use std::collections::BTreeMap;
use std::sync::Arc;

use sv_expr::NoSubqueries;
use sv_model::{Arrangement, Catalog, ColumnId, Group, Key, Order, Position, Row};

use crate::seek::{Seek, SeekPlanner};
use crate::value::Ty;
use crate::{
    AccessPath, Collations, EvalError, KeyChoice, Keys, OrderBy, Params, Plan, Query, QueryError, Select,
    narrowing,
};

/// A subset, as the client's request describes it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Subset {
    pub filter: Option<String>,
    /// The values of `$1`, `$2` and so on in the subset's filter. The shape has its own.
    pub params: BTreeMap<u32, String>,
    pub order_by: Option<String>,
    pub limit: Option<u64>,
    /// How many rows to skip.
    pub offset: u64,
    /// The columns that it may name, separated by commas. `None` means those that the shape returns. It comes from
    /// whoever wrote the shape.
    pub queryable_columns: Option<String>,
}

impl Subset {
    /// Plans the subset of a shape whose plan holds in the catalog.
    pub fn plan(
        &self,
        shape: &Plan,
        keys: KeyChoice,
        catalog: &Catalog,
        collations: &Collations,
    ) -> Result<SubsetPlan, QueryError> {
        let table = &catalog.tables[&shape.table.id];
        let table =
            Arc::new(narrowing::visible_part(table, &shape.columns, self.queryable_columns.as_deref())?);
        let query = Query::without_subqueries(&table, self.filter.as_deref(), &self.params)?;
        let catalog = Catalog {
            tables: [(table.id, table.clone())].into(),
            zone: catalog.zone.clone(),
            ..Catalog::default()
        };
        let (mut plan, params) = query.plan_before(None, keys, &catalog, collations)?;
        let bind = |text| OrderBy::parse(text)?.bind_noting(&table, collations, &mut plan.dependencies);
        let order = self.order_by.as_deref().map(bind).transpose()?;
        for column in order.iter().flat_map(Order::slots).filter_map(|slot| table.column(slot)) {
            plan.dependencies.on(table.id).read.insert(column.slot);
            plan.since = plan.since.max(column.schema_version);
        }
        let seeks = SeekPlanner::new(&plan, &params);
        let seek = order.clone().map_or_else(|| seeks.unsorted(), |order| Some(seeks.sorted_by(order)));
        Ok(SubsetPlan { plan, params, order, is_limited: self.limit.is_some(), seek, uses_own_paths: false })
    }
}

/// A subset that has been checked against the catalog. It is made for one request.
#[derive(Debug)]
pub struct SubsetPlan {
    /// The plan of the subset's filter, as if that were a shape by itself.
    plan: Plan,
    params: Params,
    order: Option<Order>,
    is_limited: bool,
    seek: Option<Seek>,
    uses_own_paths: bool,
}

impl SubsetPlan {
    /// The plan that finds rows through the subset's own access paths, and not through the shape's.
    pub fn on_own_paths(self) -> SubsetPlan {
        let seek = self.order.clone().map(|order| SeekPlanner::new(&self.plan, &self.params).along(order));
        SubsetPlan { seek, uses_own_paths: true, ..self }
    }

    pub fn uses_own_paths(&self) -> bool {
        self.uses_own_paths
    }

    /// The ordered read that finds the rows in their groups. Without one, the groups are read whole.
    pub fn seek(&self) -> Option<&Seek> {
        self.seek.as_ref()
    }

    /// Whether the seek needs no other order than the one that the client asked for.
    pub fn seeks_in_its_own_order(&self) -> bool {
        self.seek.as_ref().is_some_and(|seek| Some(&seek.order) == self.order.as_ref())
    }

    /// The last position at which a column that the subset reads was migrated.
    pub fn since(&self) -> Position {
        self.plan.since
    }

    pub fn used_columns(&self) -> impl Iterator<Item = ColumnId> {
        self.plan.used_columns()
    }

    pub fn holds_in(&self, catalog: &Catalog) -> bool {
        self.plan.holds_in(catalog)
    }

    /// Whether the subset's filter is true of a row. The shape must have admitted the row first, since an error or a
    /// delay would otherwise tell the client something about it. `charge` is told the steps that it took.
    pub fn matches(&self, row: &Row, charge: &dyn Fn(usize)) -> Result<bool, EvalError> {
        self.select().matches(row, &self.params, &NoSubqueries(charge))
    }

    /// How many operators and operands the filter has.
    pub fn size(&self) -> usize {
        self.select().size()
    }

    /// Whether a group of one of the shape's access paths can have a row that matches. It cannot if the subset asks
    /// for other values of one of the group's key columns.
    pub fn may_match(&self, path: &AccessPath, key: &Key) -> bool {
        let seeks = SeekPlanner::new(&self.plan, &self.params);
        path.index.by.0.iter().zip(key.cells()).all(|((slot, form), cell)| {
            let own_form = self.plan.table.column(*slot).and_then(|column| Ty::of(&column.ty).key_form());
            let listed = seeks.listed_values(*slot).filter(|_| own_form.as_ref() == Some(form));
            listed.is_none_or(|keys| keys.binary_search(&Key::new([cell])).is_ok())
        })
    }

    /// The number of rows that the subset's own access paths are expected to find. It is `None` if Postgres has no
    /// index for one of them, or if one is the range that a page of the order begins with, and so far too large.
    pub fn rows_by_own_paths(&self) -> Option<u64> {
        let is_indexed = |path: &AccessPath| {
            let first = self.order.as_ref().filter(|_| self.is_limited).map(|order| order.columns[0].slot);
            let mut parts =
                path.index.by.0.iter().filter(|(slot, form)| form.is_plain() || Some(*slot) != first);
            parts.any(|(slot, form)| self.plan.table.column(*slot).is_some_and(|it| form.is_indexed(it)))
        };
        self.select().paths.iter().all(is_indexed).then(|| self.plan.expected_rows(&self.params))
    }

    /// The arrangements of its own access paths.
    pub fn arrangements(&self) -> Vec<Arrangement> {
        self.plan.arrangements()
    }

    /// The groups of its own access paths.
    pub fn own_groups(&self) -> impl Iterator<Item = Group> {
        self.select().paths.iter().flat_map(|path| {
            let group = |key: &Key| Group { arrangement: path.index.arrangement, key: key.clone() };
            self.keys_of(path).iter().map(group)
        })
    }

    /// The first of its own groups that has the row. An `OR` or an array can put a row in several.
    pub fn first_own_group_of(&self, row: &Row) -> Option<Group> {
        let groups = self.select().paths.iter().flat_map(|path| {
            let keys = path.index.by.keys(row).into_iter();
            let wanted = keys.filter(|key| self.keys_of(path).binary_search(key).is_ok());
            wanted.map(|key| Group { arrangement: path.index.arrangement, key })
        });
        groups.min()
    }

    fn keys_of(&self, path: &AccessPath) -> &[Key] {
        let Keys::Constant(list) = path.keys else { unreachable!("a subset has no subqueries") };
        self.params.keys(list)
    }

    fn select(&self) -> &Select {
        &self.plan.selects[Plan::OUTER]
    }
}
