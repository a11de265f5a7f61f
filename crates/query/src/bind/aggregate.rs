//! Binds an aggregate, and refuses any whose result Postgres might print otherwise.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use sv_expr::{Expr, Function, Op};
use sv_model::{Order, SortColumn, SortType, Table, TypeKind};

use super::{Binder, Binding, Typed};
use crate::aggregate::{Formula, Measure};
use crate::dependencies::Dependencies;
use crate::narrowing::MAX_NODES;
use crate::parse::{AggregateSyntax, CallSyntax, Checked, Node};
use crate::value::{Allowance, Ty};
use crate::{Aggregate, AggregateFunction, Collations, QueryError, ResultColumn};

/// `table` has only the columns that the aggregate may name.
pub fn aggregate(
    syntax: &AggregateSyntax,
    table: &Arc<Table>,
    collations: &Collations,
    dependencies: &mut Dependencies,
    allowance: Rc<Allowance>,
) -> Result<Aggregate, QueryError> {
    let mut binder = Binder {
        binding: Binding::new(allowance),
        ..Binder::new(std::slice::from_ref(table), collations, dependencies)
    };
    let (columns, by, measures, reads) = Default::default();
    let order = Order { columns: Vec::new() };
    let mut aggregate = Aggregate { columns, spare: syntax.spare, by, order, measures, reads };
    let column = |name: &String, ty: &Ty, function| ResultColumn {
        name: name.clone(),
        ty: ty.to_string(),
        is_enum: matches!(ty, Ty::Enum(_)),
        function,
    };
    for (slot, (name, node)) in (0..).zip(&syntax.by) {
        let (typed, ty) = binder.group(node).map_err(QueryError::about("group_by"))?;
        aggregate.columns.push(column(name, &typed.ty, None));
        aggregate.order.columns.push(SortColumn { slot, ty, descending: false, nulls_first: false });
        aggregate.by.push(Formula::new(typed.expr, typed.ty));
    }
    for (name, call) in &syntax.calls {
        let (measure, ty) = binder.measure(call).map_err(QueryError::about("select"))?;
        aggregate.columns.push(column(name, &ty, Some(call.function)));
        aggregate.measures.push(measure);
    }
    let (formulas, _) = aggregate.parts();
    if formulas.iter().map(|it| it.expr.size()).sum::<usize>() > MAX_NODES {
        let message = format!("an aggregate may have at most {MAX_NODES} operators and operands");
        return Err(QueryError { parameter: "select", message });
    }
    let reads = BTreeSet::from_iter(formulas.iter().flat_map(|it| it.expr.columns()).map(|(_, slot)| slot));
    let own = dependencies.on(table.id);
    let used = reads.iter().chain(&own.cast_to).filter_map(|slot| table.column(*slot));
    own.ordered.extend(used.filter(|it| matches!(it.ty.kind, TypeKind::Enum(_))).map(|it| it.slot));
    Ok(Aggregate { reads: reads.into_iter().collect(), ..aggregate })
}

impl<'a> Binder<'a> {
    /// Values that are equal must have the same text. Otherwise Postgres prints whichever it happens to read first.
    fn group(&mut self, node: &'a Node) -> Checked<(Typed, SortType)> {
        let typed = self.bind(node)?.resolved()?;
        typed.collation.check_deterministic()?;
        let has_one_form = match (&typed.expr.op, &typed.expr.arguments[..]) {
            (Op::Column { slot, .. }, _) => {
                self.tables[0].column(*slot).is_some_and(|it| it.ty.modifier >= 0)
            }
            (Op::Call(Function::Round(_)), [_, places]) => matches!(places.op, Op::Literal(..)),
            (op, _) => matches!(op, Op::Call(Function::Extract(..))),
        };
        let advice = match (&typed.ty, SortType::of(&typed.ty)) {
            (Ty::Numeric, _) if !has_one_form => "give its values one scale, as with round(price, 2)",
            (Ty::Char, _) if !has_one_form => "cast it to text",
            (Ty::Float4 | Ty::Float8, _) => "cast it to an integer, as with floor(score)::int",
            (ty, Some(order)) if ty.prints_exactly() => {
                // Groups are right in any order, so a collation that this node lacks refuses only a query that names it.
                let order = match node {
                    Node::Collate(..) => self.group_order(&typed)?,
                    _ => self.collations.optionally(|| self.group_order(&typed)).unwrap_or(order),
                };
                return Ok((typed, order));
            }
            (Ty::Jsonb, _) => "take text from it, as with data ->> 'kind'",
            _ => "group by text, a number, a boolean, an enum, a uuid, a date or a time",
        };
        Err(format!("grouping by this {} is not supported: {advice}", typed.ty))
    }

    /// Clients put the groups in order, so the collation must have sort keys.
    fn group_order(&self, typed: &Typed) -> Checked<SortType> {
        let order = self.sort_type(typed)?;
        if !order.text_order().has_sort_keys() {
            return Err(
                "that collation has no exact sort keys: use COLLATE \"C\" or sharedview.unicode".into()
            );
        }
        Ok(order)
    }

    /// Returns the type of its result too.
    fn measure(&mut self, call: &'a CallSyntax) -> Checked<(Measure, Ty)> {
        let (function, mut filter, mut order) = (call.function, self.filter(&call.filter)?, None);
        let mut argument = call.argument.as_ref().map(|node| self.bind(node)?.resolved()).transpose()?;
        if let Some(counted) = argument.take_if(|_| function == AggregateFunction::Count) {
            filter = Expr::all([filter, Expr::new(Op::IsNull, [counted.expr]).negated()]);
        }
        let name = function.name();
        let ty = match (function, &argument) {
            (_, None) => Ty::Int8,
            (AggregateFunction::Min | AggregateFunction::Max, Some(typed)) => {
                let (ty, descending) = (extreme_type(name, typed)?, function == AggregateFunction::Max);
                let column =
                    SortColumn { slot: 0, ty: self.sort_type(typed)?, descending, nulls_first: false };
                order = Some(Order { columns: vec![column] });
                ty
            }
            (AggregateFunction::Sum, Some(Typed { ty: Ty::Int2 | Ty::Int4, .. })) => Ty::Int8,
            (_, Some(Typed { ty, .. })) if ty.is_exact() => Ty::Numeric,
            (_, Some(Typed { ty: Ty::Interval, .. })) => {
                // It is then parsed where an error can be reported.
                argument = argument.map(Typed::computed);
                Ty::Interval
            }
            (_, Some(Typed { ty, .. })) if ty.is_float() => {
                return Err(format!(
                    "{name}({ty}) is not supported, since it depends on the order of the rows: store the values as \
                    numeric, or scale them to integers, as in {name}((price * 100)::bigint)"
                ));
            }
            (_, Some(Typed { ty, .. })) => {
                return Err(format!(
                    "{name}({ty}) is not supported: it takes an integer, a numeric or an interval"
                ));
            }
        };
        let (filter, argument) =
            (Formula::new(filter, Ty::Bool), argument.map(|it| Formula::new(it.expr, it.ty)));
        Ok((Measure { function, filter, argument, order }, ty))
    }
}

/// The type of `min` or `max`.
fn extreme_type(name: &str, Typed { expr, ty, .. }: &Typed) -> Checked<Ty> {
    let is_column = matches!(expr.op, Op::Column { .. });
    match ty {
        Ty::Bool => Err(format!("Postgres has no {name}(bool): use count(*) FILTER (WHERE …)")),
        Ty::Uuid => Err(format!("Postgres has no {name}(uuid): cast it to text")),
        Ty::Varchar => Ok(Ty::Text),
        _ if SortType::of(ty).is_none() => {
            Err(format!("{name}({ty}) is not supported: it takes text, a number, an enum, a date or a time"))
        }
        _ if is_column || ty.prints_exactly() && *ty != Ty::Char => Ok(ty.clone()),
        _ => Err(format!("{name} of a computed {ty} is not supported: give it a plain column")),
    }
}
