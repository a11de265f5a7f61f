//! Binds a subquery that is used as one value, as in `team_id = (SELECT team_id FROM users WHERE id = $1)`.
//!
//! Postgres fails if such a subquery returns two rows, so it is accepted only if it gives a value to every column
//! of a unique key. It then differs from `IN` or `EXISTS` in one way: with no row, a comparison is NULL and not
//! false.
//!
//! A unique index other than the primary key can be dropped without a trace in the log. So where the key is such an
//! index, the filter also looks for a second row, and fails as Postgres would if it finds one.

use std::collections::BTreeSet;

use sv_expr::{Comparison, Expr, Function, Op, Subquery};
use sv_model::{KeyForm, Slot};

use super::subquery::{Use, has_own_form};
use super::{Binder, Context, Typed};
use crate::parse::{Checked, Node, SubquerySyntax};
use crate::recipe::Recorder;
use crate::value::{Ty, Value};

impl<'a> Binder<'a> {
    /// Binds `left <comparison> (subquery)`.
    pub fn compare_with_scalar(
        &mut self,
        comparison: Comparison,
        left: &'a Node,
        syntax: &'a SubquerySyntax,
        context: Context,
    ) -> Checked<Expr> {
        let left = match left {
            Node::Row(items) => self.bind_all(items)?,
            left => vec![self.bind(left)?],
        };
        if let [constant] = &left[..]
            && constant.is_constant()
        {
            return self.test_scalar(syntax, context, &|binder, value| {
                binder.compare(comparison, constant.clone(), value)
            });
        }
        if comparison.orders() {
            return Err("a subquery's value can be compared with a column only by = or <>".into());
        }
        let has_row = self.has_its_row(syntax, left.len())?;
        let is_in = self.subquery_as(syntax, Use::In(left))?;
        let context = if comparison == Comparison::Equal { context } else { Context::Value };
        let truth = match (comparison, context) {
            (Comparison::Equal, Context::Filter) => is_in,
            (Comparison::Equal, Context::Value) => or_null_unless(is_in, has_row.clone()),
            _ => or_null_unless(is_in, has_row.clone()).negated(),
        };
        Ok(self.unless_second_row(truth, has_row, context))
    }

    /// Binds a subquery that stands alone, which must be boolean.
    pub fn scalar(&mut self, syntax: &'a SubquerySyntax, context: Context) -> Checked<Expr> {
        self.test_scalar(syntax, context, &|_, value| match value.ty {
            Ty::Bool => Ok(value.expr),
            ty => {
                Err(format!("a subquery that returns {ty} must be one whole side of a comparison or IS NULL"))
            }
        })
    }

    pub fn scalar_is_not_null(&mut self, syntax: &'a SubquerySyntax, context: Context) -> Checked<Expr> {
        let has_row = self.has_its_row(syntax, 1)?;
        let test = Use::Exists(&|binder, value| Ok(binder.call("IS NOT NULL", vec![value])?.expr));
        let passes = self.subquery_as(syntax, test)?;
        Ok(self.unless_second_row(passes, has_row, context))
    }

    /// Moves a test of the subquery's value into its `WHERE`. The result is NULL if there is no row.
    fn test_scalar(
        &mut self,
        syntax: &'a SubquerySyntax,
        context: Context,
        test: &dyn Fn(&Binder<'_>, Typed) -> Checked<Expr>,
    ) -> Checked<Expr> {
        let has_row = self.has_its_row(syntax, 1)?;
        let passes = self.subquery_as(syntax, Use::Exists(test))?;
        if context == Context::Filter {
            return Ok(self.unless_second_row(passes.clone(), among(passes, has_row), context));
        }
        let fails =
            self.subquery_as(syntax, Use::Exists(&|binder, value| Ok(test(binder, value)?.negated())))?;
        Ok(self.unless_second_row(or_null_unless(passes, fails), has_row, context))
    }

    /// Checks that the subquery returns at most one row of so many columns, and binds it as `EXISTS`.
    fn has_its_row(&mut self, syntax: &'a SubquerySyntax, columns: usize) -> Checked<Expr> {
        if syntax.output.len() != columns {
            return Err("a subquery must select as many columns as it is compared with".into());
        }
        let exists = self.subquery_as(syntax, Use::In(Vec::new()))?;
        match &exists.op {
            Op::Subquery(subquery)
                if syntax.from.len() == 1
                    && has_at_most_one_row(subquery, UniqueKeys::All, &self.binding.recorder) =>
            {
                Ok(exists)
            }
            _ => Err(format!(
                "a subquery that is used as one value could return {}: read one table, and give \
                      each column of a unique key with =, or else use IN (SELECT …) or EXISTS",
                crate::QueryError::SEVERAL_ROWS
            )),
        }
    }

    /// Makes a test of a subquery's value fail if the subquery, which `has_row` asks about, has two rows.
    fn unless_second_row(&self, truth: Expr, mut has_row: Expr, context: Context) -> Expr {
        match &mut has_row.op {
            Op::Subquery(subquery)
                if !has_at_most_one_row(subquery, UniqueKeys::Primary, &self.binding.recorder) =>
            {
                subquery.needs_two_rows = true
            }
            _ => return truth,
        }
        let check = Expr::new(Op::Call(Function::NoSecondRow), [has_row]);
        match context {
            // This keeps the access path. It passes over only rows that neither of the two would admit.
            Context::Filter => Expr::all([truth, check]),
            Context::Value => Expr::new(Op::Case, [check, truth, Expr::boolean(false)]),
        }
    }
}

/// Makes `truth OR (NULL AND NOT is_known)`.
fn or_null_unless(truth: Expr, is_known: Expr) -> Expr {
    Expr::any([truth, Expr::all([Typed::constant(&Value::Null, Ty::Bool).expr, is_known.negated()])])
}

/// Narrows a correlated `has_row` to the keys for which some row `passes`. A second row matters for no others, and the
/// search for one then has an access path wherever the test has.
fn among(mut passes: Expr, mut has_row: Expr) -> Expr {
    let (Op::Subquery(passing), Op::Subquery(all)) = (&mut passes.op, &mut has_row.op) else {
        return has_row;
    };
    let column = |(slot, form): &(Slot, KeyForm)| {
        let ty = Ty::of(&all.table.column(*slot)?.ty);
        (ty.key_form().as_ref() == Some(form)).then_some((*slot, ty))
    };
    // A filter with subqueries of its own would be planned once more at each level.
    let is_flat = !all.filter.has(&|op| matches!(op, Op::Subquery(_)));
    let columns = all.output.0.iter().map(column).collect::<Option<Vec<_>>>();
    let Some(columns) = columns.filter(|it| is_flat && !it.is_empty() && passing.output == all.output) else {
        return has_row;
    };
    passing.left = Some(all.output.clone());
    passing.types = columns.iter().map(|(_, ty)| ty.clone()).collect();
    passes.arguments =
        columns.into_iter().map(|(slot, ty)| Expr::new(Op::Column { relation: 0, slot, ty }, [])).collect();
    all.filter = Expr::all([all.filter.clone(), passes]);
    has_row
}

/// Which of a table's keys are trusted to be unique.
#[derive(Clone, Copy, PartialEq)]
enum UniqueKeys {
    Primary,
    All,
}

fn has_at_most_one_row(subquery: &Subquery, trusted: UniqueKeys, recorder: &Recorder) -> bool {
    let table = &subquery.table;
    let correlated = subquery.output.0[subquery.listed..].iter().filter(|part| has_own_form(table, part));
    let terms = subquery.filter.clone().split(&Op::And);
    let given: BTreeSet<Slot> = correlated
        .map(|(slot, _)| *slot)
        .chain(terms.iter().flat_map(|term| given_by(term, trusted, recorder)))
        .collect();
    let unique_keys = table.unique_keys().filter(|_| trusted == UniqueKeys::All);
    unique_keys.chain([&table.primary_key]).any(|key| key.iter().all(|slot| given.contains(slot)))
}

/// Returns the columns that have only one value in the rows that pass a condition.
fn given_by(condition: &Expr, trusted: UniqueKeys, recorder: &Recorder) -> Vec<Slot> {
    let columns = match &condition.op {
        Op::Column { .. } => std::slice::from_ref(condition),
        Op::Not => &condition.arguments,
        Op::List(_, parts, _)
            if recorder.decide(&[&recorder.join(parts.clone())], |lists| lists[0].len() <= 1) =>
        {
            &condition.arguments
        }
        Op::Subquery(inner)
            if inner.listed == condition.arguments.len() && has_at_most_one_row(inner, trusted, recorder) =>
        {
            &condition.arguments
        }
        _ => &[],
    };
    columns.iter().filter_map(|column| Some(column.key_column()?.0)).collect()
}
