//! Conditions that one node can send to another, so that rows which fail them need not be sent back.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use sv_model::value::Evaluated;
use sv_model::{Cells, Key, KeyForm, Row, Slot};

use crate::prepared::Prepared;
use crate::{Expr, Function, NoSubqueries, Op, Params, passes};

/// A deeper expression would exceed the nesting that a message may have.
const MAX_DEPTH: usize = 8;

/// It is a permission to leave rows out. Whoever asks must still test the rows that come.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Unchecked", into = "Unchecked")]
pub struct Filter {
    conjunction: Expr,
    reads: Vec<Slot>,
    params: Params,
    prepared: Prepared,
}

#[derive(Serialize, Deserialize)]
struct Unchecked {
    conjunction: Expr,
    reads: Vec<Slot>,
    constants: Vec<Vec<Key>>,
}

impl Filter {
    /// Keeps the conjuncts that another node can test, and is `None` if there are none. `reads` is the columns that the
    /// whole condition reads.
    pub fn of(conjuncts: impl IntoIterator<Item = Expr>, reads: &[Slot], params: &Params) -> Option<Filter> {
        let conjuncts = conjuncts.into_iter().flat_map(|it| it.split(&Op::And));
        let conjunction = Expr::all(conjuncts.filter(|it| is_portable(it, params, MAX_DEPTH - 1)));
        (conjunction != Expr::all([])).then(|| Filter::exactly(conjunction, reads, params))
    }

    /// It must [be able to have](Filter::can_have) each conjunct. There may be none.
    pub fn exactly(conjunction: Expr, reads: &[Slot], params: &Params) -> Filter {
        // Without the other constants, the filters of users who ask for the same thing are equal.
        let is_used = |number: &usize| {
            conjunction.has(&|op| matches!(op, Op::Constant(_, its) | Op::Member(_, its) if its == number))
        };
        let params = params.only(&Vec::from_iter((0..params.all().len()).filter(is_used)));
        Filter::new(conjunction, reads.to_vec(), params)
    }

    /// A filter that tests this one first, and the other only on the rows that pass. So the time of a read does not depend on
    /// whether a row that this one hides would have passed the other.
    pub fn then(&self, other: Option<Filter>) -> Option<Filter> {
        if self.truth() == Some(true) {
            return other;
        }
        let Some(Filter { mut conjunction, mut reads, params, .. }) = other else {
            let choice = [self.conjunction.clone(), Expr::boolean(true), Expr::boolean(false)];
            return Some(Filter::new(Expr::new(Op::Case, choice), self.reads.clone(), self.params.clone()));
        };
        renumber(&mut conjunction, self.params.all().len());
        reads.extend(&self.reads);
        reads.sort_unstable();
        reads.dedup();
        let params =
            Params::new(self.params.all().iter().chain(params.all()).map(|keys| keys.to_vec()).collect());
        Some(Filter::new(
            Expr::new(Op::Case, [self.conjunction.clone(), conjunction, Expr::boolean(false)]),
            reads,
            params,
        ))
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        2 * self.conjunction.size() * size_of::<Expr>() + self.params.bytes()
    }

    /// Its answer, if that is plainly the same for every row.
    pub fn truth(&self) -> Option<bool> {
        let conjuncts = conjuncts(&self.conjunction);
        let is_never =
            conjuncts.iter().any(|it| matches!(&it.op, Op::Literal(_, text) if text.as_deref() != Some("t")));
        (conjuncts.is_empty() || is_never).then_some(!is_never)
    }

    /// If it tests [first](Filter::then) a condition that has no constants, such as `deleted_at IS NULL`, that condition with the
    /// [lists](Filter::lists) of the rest.
    pub fn lists_behind(
        &self,
    ) -> Option<(Filter, impl Iterator<Item = (Slot, impl Iterator<Item = &[u8]>)>)> {
        let (Op::Case, [first, rest, otherwise]) = (&self.conjunction.op, &self.conjunction.arguments[..])
        else {
            return None;
        };
        let is_common = !first.has(&|op| matches!(op, Op::Constant(..) | Op::Member(..)));
        (is_common && rest.lists(&self.params).next().is_some() && *otherwise == Expr::boolean(false)).then(
            || (Filter::new(first.clone(), Vec::new(), Params::new(Vec::new())), rest.lists(&self.params)),
        )
    }

    fn new(conjunction: Expr, reads: Vec<Slot>, params: Params) -> Filter {
        Filter { prepared: Prepared::of(&conjunction, &params), conjunction, reads, params }
    }

    /// Whether a conjunct can be sent to another node, even [behind](Filter::then) another filter.
    pub fn can_have(conjunct: &Expr, params: &Params) -> bool {
        is_portable(conjunct, params, MAX_DEPTH - 2)
    }

    /// Whether it is true of an encoded row, if its [everyday](Expr::is_everyday) conditions decide that. It adds to `steps`.
    #[inline]
    pub fn verdict(&self, row: &[u8], steps: &mut usize) -> Option<bool> {
        let verdict = self.prepared.value(row, &self.params, steps).ok()? == Some(true);
        debug_assert_ne!(self.evaluate(&Row::new(Cells::of(row)), &drop), Ok(!verdict), "{self:?}");
        Some(verdict)
    }

    fn evaluate(&self, row: &Row, charge: &dyn Fn(usize)) -> Evaluated<bool> {
        passes(&[&self.conjunction], (row, &self.reads), &self.params, &NoSubqueries(charge))
    }

    /// Some columns, each with the only texts that a row can have there and not be rejected.
    pub fn lists(&self) -> impl Iterator<Item = (Slot, impl Iterator<Item = &[u8]>)> {
        self.conjunction.lists(&self.params)
    }

    /// A row on which the filter raises an error is not rejected, since only the reader knows whether that matters.
    pub fn rejects(&self, row: &Row, charge: &dyn Fn(usize)) -> bool {
        self.passes(row, charge) == Ok(false)
    }

    pub fn passes(&self, row: &Row, charge: &dyn Fn(usize)) -> Evaluated<bool> {
        let mut steps = 0;
        let verdict = self.verdict(row.encoded(), &mut steps);
        charge(steps);
        verdict.map_or_else(|| self.evaluate(row, charge), Ok)
    }
}

fn conjuncts(condition: &Expr) -> &[Expr] {
    if condition.op == Op::And { &condition.arguments } else { std::slice::from_ref(condition) }
}

fn renumber(expr: &mut Expr, first: usize) {
    if let Op::Constant(_, number) | Op::Member(_, number) = &mut expr.op {
        *number += first;
    }
    expr.arguments.iter_mut().for_each(|it| renumber(it, first));
}

impl Expr {
    /// Some columns, each with the only texts that a row can have there if the condition is to be true of it, or to fail on it.
    pub fn lists<'a>(
        &'a self,
        params: &'a Params,
    ) -> impl Iterator<Item = (Slot, impl Iterator<Item = &'a [u8]>)> {
        conjuncts(self).iter().filter_map(|it| {
            let Op::Member(_, list) = it.op else { return None };
            let (slot, KeyForm::Verbatim) = it.arguments[0].key_column()? else { return None };
            Some((slot, params.all()[list].iter().filter_map(|key| key.cells().next()?)))
        })
    }
}

/// Whether it needs no subquery and no collation library, and has every argument and constant that evaluation indexes.
fn is_portable(Expr { op, arguments, .. }: &Expr, params: &Params, depth: usize) -> bool {
    let count = arguments.len();
    let is_complete = match op {
        Op::Column { .. } | Op::Literal(..) | Op::And | Op::Or | Op::Coalesce | Op::Case => true,
        Op::Constant(_, number) => params.all().get(*number).is_some_and(|keys| keys.len() == 1),
        Op::Member(_, number) => count == 1 && *number < params.all().len(),
        Op::Not | Op::IsNull => count == 1,
        Op::IsDistinct | Op::Call(Function::JsonGet | Function::JsonContains | Function::JsonHas { .. }) => {
            count == 2
        }
        Op::Compare(_, order) | Op::Quantified { order, .. } => count == 2 && order.is_bytewise(),
        Op::Call(Function::Greatest(order) | Function::Least(order)) => order.is_bytewise(),
        Op::Call(_) => true,
        _ => false,
    };
    is_complete && depth > 0 && arguments.iter().all(|argument| is_portable(argument, params, depth - 1))
}

impl PartialEq for Filter {
    fn eq(&self, other: &Filter) -> bool {
        (&self.conjunction, &self.reads, &self.params) == (&other.conjunction, &other.reads, &other.params)
    }
}

impl Eq for Filter {}

impl Hash for Filter {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.params.all().hash(state);
    }
}

impl From<Filter> for Unchecked {
    fn from(Filter { conjunction, reads, params, .. }: Filter) -> Unchecked {
        Unchecked { conjunction, reads, constants: params.all().iter().map(|keys| keys.to_vec()).collect() }
    }
}

impl TryFrom<Unchecked> for Filter {
    type Error = &'static str;

    fn try_from(Unchecked { conjunction, reads, constants }: Unchecked) -> Result<Filter, &'static str> {
        let params = Params::new(constants);
        let is_valid = is_portable(&conjunction, &params, MAX_DEPTH);
        is_valid.then(|| Filter::new(conjunction, reads, params)).ok_or("a filter that cannot be evaluated")
    }
}
