//! A client's own filter on a named shape.
//!
//! The shape is a permission, and nobody trusts the client. So the two texts are never joined. The client's is parsed
//! alone, bound against only the columns that it may name, and kept under an [`Op::Narrowing`], which hides it from
//! all that sifts or routes rows. Only [`Select::matches`] looks inside, once the shape has admitted the row.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sv_expr::{Evaluator, Expr, Filter, Op};
use sv_model::{Key, Row, Slot, Table, TableName, planted};

use crate::parse::{self, Node};
use crate::value::Allowance;
use crate::{EvalError, Joined, Joins, Params, Plan, Query, QueryError, Select, SelectId, Shape, Subqueries};

/// Any user can have many such filters, so each gets far less than a shape's own: this many operators and operands, and
/// for each row about a millisecond, with more steps for each byte that it reads.
pub(crate) const MAX_NODES: usize = 1000;
const STEPS_PER_ROW: usize = 1 << 20;
const STEPS_PER_BYTE: usize = 64;
/// Several conditions may read one long value, so its first 32 KiB bring more. Those take some tens of milliseconds.
const STEPS_PER_REREAD_BYTE: usize = 1024;
const MAX_REREAD_BYTES: usize = 32 << 10;
/// Smaller rows all count as this large, so that they need not be measured.
const SMALL_ROW_BYTES: usize = 4096;
/// Whoever reads the rows is given conditions with at most so many operators and operands in all.
const MOST_SIMPLE_NODES: usize = 48;

/// The steps that a client's filter or aggregate may take on a row, of which it reads so many bytes.
pub(crate) fn steps_for(bytes: usize) -> usize {
    let reread = bytes.saturating_sub(SMALL_ROW_BYTES).min(MAX_REREAD_BYTES);
    STEPS_PER_ROW + STEPS_PER_BYTE * bytes.max(SMALL_ROW_BYTES) + STEPS_PER_REREAD_BYTE * reread
}

/// What a client has added to a named shape. Its order and limit are the shape's [`Window`](crate::Window).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Narrowing {
    pub filter: Option<String>,
    /// The values of `$1`, `$2` and so on in this filter. The shape has its own.
    pub params: BTreeMap<u32, String>,
    /// The columns that it may name besides those that the shape returns. The operator lists them.
    pub queryable_columns: Option<String>,
    /// The shapes that its subqueries may name.
    pub joins: Option<Box<Joins>>,
}

/// A filter that a client wrote.
#[derive(Debug)]
pub(crate) struct ClientsFilter {
    pub syntax: Node,
    pub reads_clock: bool,
    /// The name of the narrowed shape, and the shapes that the subqueries name. The syntax numbers those from 1.
    pub own_name: String,
    pub joined: Vec<(String, Joined, Query)>,
}

impl Narrowing {
    pub(crate) fn parse(&self) -> Result<Option<ClientsFilter>, QueryError> {
        let Some(text) = &self.filter else { return Ok(None) };
        let shape = Shape { params: self.params.clone(), ..Shape::default() };
        // No subquery can name the narrowed shape's own place.
        let mut tables = vec![TableName { schema: String::new(), name: String::new() }];
        let (syntax, reads_clock) = parse::filter(text, &shape, &mut tables)?;
        let joined =
            Joins::of(self.joins.as_deref(), &syntax, &tables[1..]).map_err(QueryError::about("where"))?;
        let joined =
            joined.into_iter().map(|(name, it)| Query::parse(&it.shape).map(|query| (name, it, query)));
        let own_name = self.joins.as_ref().map(|it| it.own_name.clone()).unwrap_or_default();
        Ok(Some(ClientsFilter { syntax, reads_clock, own_name, joined: joined.collect::<Result<_, _>>()? }))
    }
}

impl Shape {
    /// The shapes that the subqueries of its client's filter may name, by their names.
    pub fn joined(&self) -> impl Iterator<Item = (&String, &Joined)> {
        self.narrowing.iter().flat_map(|it| &it.joins).flat_map(|it| &it.shapes)
    }
}

/// The table without the columns that a client may not name, so that no error can tell a hidden column from one that
/// does not exist.
pub(crate) fn visible_part(
    table: &Table,
    returned: &[Slot],
    queryable_columns: Option<&str>,
) -> Result<Table, QueryError> {
    let names = queryable_columns.map(parse::columns).transpose();
    let names = names.map_err(QueryError::about("queryable_columns"))?.unwrap_or_default();
    let mut table = table.clone();
    table.columns.retain(|column| returned.contains(&column.slot) || names.contains(&column.name));
    Ok(table)
}

/// The operands of an `AND`, or else the condition itself.
pub(crate) fn conjuncts(condition: &Expr) -> &[Expr] {
    if condition.op == Op::And { &condition.arguments } else { std::slice::from_ref(condition) }
}

/// The client's filter, if it is among these conjuncts.
pub(crate) fn among(conjuncts: &[Expr]) -> Option<&Expr> {
    conjuncts.iter().rfind(|it| matches!(it.op, Op::Narrowing)).map(|it| &it.arguments[0])
}

/// Those of some conditions that whoever reads the rows can test in a few steps, and whether they are all.
pub(crate) fn simplest<'e>(conditions: impl Iterator<Item = &'e Expr>, params: &Params) -> (Vec<Expr>, bool) {
    let (mut simple, mut nodes, mut are_all) = (Vec::new(), 0, true);
    for condition in conditions {
        let size = condition.size();
        if nodes + size <= MOST_SIMPLE_NODES && condition.is_everyday() && Filter::can_have(condition, params)
        {
            simple.push(condition.clone());
            nodes += size;
        } else {
            are_all = false;
        }
    }
    (simple, are_all)
}

impl Plan {
    /// Whether a client's filter has a subquery, and so decides what some views keep.
    pub fn has_clients_subquery(&self) -> bool {
        self.selects[Plan::OUTER + 1..].iter().any(|it| among(conjuncts(&it.varying)).is_some())
    }
}

impl Select {
    /// The simplest conditions of the client's filter, for whoever reads the rows to test first. There are none unless
    /// the shape admits every row that is read, since the time that a read takes would tell about the others.
    pub fn narrowing_filter(&self, params: &Params) -> Option<Filter> {
        self.narrowing_filter_with(params, &mut |_| None)
    }

    /// The same for a read at one position. A column that must be `IN` a subquery is tested against the list of that subquery's
    /// values, if `values` gives them. So a rare label is looked up among the rows, as a list of ids would be.
    pub fn narrowing_filter_with(
        &self,
        params: &Params,
        values: &mut dyn FnMut(SelectId) -> Option<Vec<Key>>,
    ) -> Option<Filter> {
        let filter = among(conjuncts(&self.varying)).filter(|_| !self.reaches_hidden_rows)?;
        let listed = conjuncts(filter).iter().find_map(|it| match (&it.op, &it.arguments[..]) {
            (Op::In { select, types, .. }, [column]) if column.key_column().is_some() => Some((
                Expr::new(Op::Member(types[0].clone(), params.all().len()), [column.clone()]),
                values(*select)?,
            )),
            _ => None,
        });
        let simple = self.simplest_narrowing(params).0;
        let Some((member, list)) = listed else { return Filter::of(simple, &self.reads, params) };
        let params = Params::new(params.all().iter().map(|keys| keys.to_vec()).chain([list]).collect());
        Filter::of([member].into_iter().chain(simple), &self.reads, &params)
    }

    pub(crate) fn simplest_narrowing(&self, params: &Params) -> (Vec<Expr>, bool) {
        simplest(among(conjuncts(&self.varying)).into_iter().flat_map(conjuncts), params)
    }

    /// Whether the client's filter, if there is one, is true of a row that the shape has admitted.
    pub(crate) fn passes_narrowing(
        &self,
        row: &Row,
        params: &Params,
        views: &dyn Subqueries,
    ) -> Result<bool, EvalError> {
        let Some(filter) = among(conjuncts(&self.varying)) else { return Ok(true) };
        // Only its own columns count, or running out of steps would tell how long a hidden one is.
        let mut read = if row.encoded().len() > SMALL_ROW_BYTES { filter.columns() } else { Vec::new() };
        read.sort_unstable();
        read.dedup();
        let bytes: usize = read.iter().filter_map(|(_, slot)| row.cell(*slot)).map(<[u8]>::len).sum();
        let steps = steps_for(bytes);
        let (allowance, subscription) = (Allowance::new(steps), Some((params, views)));
        let wanted = !planted!("narrowing-admits-null");
        let truth = Evaluator { row, subscription, memo: None, allowance: &allowance }.is(filter, wanted);
        views.charge(steps - allowance.left());
        Ok(truth? == wanted)
    }
}
